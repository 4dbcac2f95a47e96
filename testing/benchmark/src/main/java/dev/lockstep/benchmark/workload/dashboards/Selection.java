package dev.lockstep.benchmark.workload.dashboards;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The stores and the time range that a user has selected on a dashboard.
 *
 * @param catalogDataset another dataset, whose products have the same names, brands and costs
 * @param middleTime a bucket boundary within the time range
 */
record Selection(Dataset dataset, Dataset catalogDataset, Scope scope, long middleTime) {
  private static final Pattern VARIABLE = Pattern.compile("\\{(\\w+\\.|)(\\w+)}");
  private static final int ROLLUP_PERIOD_COUNT = 12;

  /**
   * Replaces the variables of {@code template}: the tables {orders}, {sales}, {carts}, {products}
   * and {catalog}; the times {from}, {middle} and {to}; and the predicates {stores}, {filter} for
   * orders and {last_hour} for sales. A predicate may have a table alias, as in {o.filter}.
   */
  Statement createStatement(String template) {
    List<Statement.Scan> scans = new ArrayList<>();
    String sql =
        VARIABLE
            .matcher(template.strip())
            .replaceAll(
                variable ->
                    formatVariable(
                        requireNonNull(variable.group(1)),
                        requireNonNull(variable.group(2)),
                        scans));
    return new Statement(sql, List.of(), scans);
  }

  /** Returns the selected rows of the table that the variable {@code name} stands for. */
  Statement.Scan getScan(String name) {
    Scope stores = new Scope(scope.tenants(), 0, Long.MAX_VALUE);
    return switch (name) {
      case "orders" -> new Statement.Scan(dataset.getFactTable(), scope);
      case "sales" -> new Statement.Scan(dataset.getRollupTable(), getLastHour());
      case "carts" -> new Statement.Scan(dataset.listTables(TableKind.SESSION).getFirst(), stores);
      case "products" -> new Statement.Scan(dataset.getDimensionTable(), stores);
      case "catalog" -> new Statement.Scan(catalogDataset.getDimensionTable(), Scope.ofTenant(0));
      default ->
          throw new IllegalArgumentException("unknown template variable '%s'".formatted(name));
    };
  }

  private String formatVariable(String alias, String name, List<Statement.Scan> scans) {
    return switch (name) {
      case "from" -> formatTime(scope.fromTime());
      case "middle" -> formatTime(middleTime);
      case "to" -> formatTime(scope.toTime());
      case "stores" -> hasAllStores() ? "1 = 1" : formatStores(alias);
      case "filter" -> formatFilter(alias, "ordered_at", scope);
      case "last_hour" -> formatFilter(alias, "period_start", getLastHour());
      default -> {
        scans.add(getScan(name));
        yield scans.getLast().table().getQualifiedName();
      }
    };
  }

  private Scope getLastHour() {
    return Scope.ofWindow(
        scope.tenants(), scope.toTime() - 1, Timeline.PERIOD, ROLLUP_PERIOD_COUNT);
  }

  private boolean hasAllStores() {
    return scope.tenants().size() == dataset.tenantCount();
  }

  private String formatFilter(String alias, String timeColumn, Scope range) {
    String times =
        "%1$s >= %2$s AND %1$s < %3$s"
            .formatted(
                alias + timeColumn, formatTime(range.fromTime()), formatTime(range.toTime()));
    return hasAllStores() ? times : times + " AND " + formatStores(alias);
  }

  private String formatStores(String alias) {
    List<Integer> stores = scope.tenants();
    return alias
        + (stores.size() == 1
            ? "store_id = " + stores.getFirst()
            : SalesSchema.STORE.formatInList(stores));
  }

  private static String formatTime(long time) {
    return Column.ofTime("time").formatLiteral(time);
  }
}
