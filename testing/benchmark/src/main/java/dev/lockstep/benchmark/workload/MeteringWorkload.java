package dev.lockstep.benchmark.workload;

import static dev.lockstep.benchmark.data.Row.Field.AMOUNT;
import static dev.lockstep.benchmark.data.Row.Field.COUNT;
import static dev.lockstep.benchmark.data.Row.Field.MEMBER;
import static dev.lockstep.benchmark.data.Row.Field.NOISE;
import static dev.lockstep.benchmark.data.Row.Field.TENANT;
import static dev.lockstep.benchmark.workload.QueryClass.HISTORICAL;
import static dev.lockstep.benchmark.workload.QueryClass.PANEL;
import static dev.lockstep.benchmark.workload.QueryClass.RECENT;
import static dev.lockstep.benchmark.workload.QueryClass.RECONCILE;
import static dev.lockstep.benchmark.workload.QuerySupport.listRecentScans;
import static dev.lockstep.benchmark.workload.QuerySupport.listScans;
import static dev.lockstep.benchmark.workload.QuerySupport.sumByBucket;
import static dev.lockstep.benchmark.workload.QuerySupport.sumByGroup;
import static dev.lockstep.benchmark.workload.QuerySupport.sumByMember;

import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.Totals;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The held-out workload, which shows whether a gain generalizes; do not tune the engine on it.
 *
 * <p>API usage with 32-bit keys, long strings, BETWEEN, HAVING, UNION ALL, a join in the WHERE
 * clause and a flat skew.
 */
public final class MeteringWorkload implements TenantWorkload {
  private static final Column ACCOUNT = createIntegerColumn("account", TENANT);
  private static final Column ENDPOINT =
      new Column("endpoint", "VARCHAR", MEMBER, value -> "/api/v2/resources/" + (100 + value));
  private static final Column CHARGE =
      new Column("charge", "DECIMAL(18, 4)", AMOUNT, value -> BigDecimal.valueOf(value, 4));

  @Override
  public double getDefaultSkew() {
    return 0.6;
  }

  @Override
  public TableShape getShape(TableKind kind) {
    Column client = new Column("client", "VARCHAR", NOISE, bits -> "sdk-java/2." + (bits & 63));
    Column status = new Column("status", "INTEGER", NOISE, bits -> 200 + (int) (bits >> 6 & 3));
    Column trace = Column.ofBigint("trace_id", NOISE);
    Column calls = Column.ofBigint("call_count", COUNT);
    return switch (kind) {
      case FACT ->
          new TableShape(
              kind,
              "calls",
              List.of(
                  Column.ofTime("called_at"), ENDPOINT, ACCOUNT, client, status, CHARGE, trace));
      case ROLLUP ->
          new TableShape(
              kind,
              "usage",
              List.of(
                  ACCOUNT,
                  createIntegerColumn("tier", MEMBER),
                  Column.ofTime("since"),
                  calls,
                  CHARGE));
      case SESSION ->
          new TableShape(
              kind,
              "quotas",
              List.of(ACCOUNT, createIntegerColumn("api_key", MEMBER), CHARGE, client));
      case DIMENSION ->
          new TableShape(
              kind, "tariffs", List.of(ACCOUNT, ENDPOINT, createIntegerColumn("plan", AMOUNT)));
    };
  }

  @Override
  public Map<QueryClass, Integer> getPercentages() {
    return Map.of(PANEL, 55, RECENT, 20, RECONCILE, 20, HISTORICAL, 5);
  }

  @Override
  public Query createPanelQuery(TableSpec rollupTable, Scope scope) {
    String sql =
        "SELECT since, sum(call_count), sum(charge) FROM %s WHERE %s GROUP BY ALL HAVING count(*) > 0 ORDER BY ALL"
            .formatted(rollupTable.getQualifiedName(), formatFilter("", "since", scope));
    return Query.of(
        new Statement(sql, List.of(), listScans(scope, rollupTable)),
        model -> toRows(sumByBucket(model, rollupTable, scope), Timeline::toDateTime));
  }

  @Override
  public Query createRecentQuery(Dataset dataset, Scope scope) {
    String sql =
        """
        SELECT t.plan, count(*) FILTER (c.status < 500), sum(c.charge) FROM %s c, %s t
        WHERE t.account = c.account AND t.endpoint = c.endpoint AND %s GROUP BY 1 ORDER BY 1\
        """
            .formatted(
                dataset.getFactTable().getQualifiedName(),
                dataset.getDimensionTable().getQualifiedName(),
                formatFilter("c.", "called_at", scope));
    return Query.of(
        new Statement(sql, List.of(), listRecentScans(dataset, scope)),
        model -> toRows(sumByGroup(model, dataset, scope), plan -> plan));
  }

  @Override
  public Query createReconcileQuery(Dataset dataset, Scope scope) {
    TableSpec rollup = dataset.getRollupTable();
    TableSpec facts = dataset.getFactTable();
    String sql =
        """
        SELECT ifnull(sum(call_count), 0), ifnull(sum(charge), 0) FROM %s WHERE %s
        UNION ALL SELECT count(client), ifnull(sum(charge), 0) FROM %s WHERE %s\
        """
            .formatted(
                rollup.getQualifiedName(),
                formatFilter("", "since", scope),
                facts.getQualifiedName(),
                formatFilter("", "called_at", scope));
    return Query.of(
        new Statement(sql, List.of(), listScans(scope, rollup, facts)),
        model -> {
          Totals totals = Cell.sumAll(model.listCells(facts, scope));
          List<Object> row = List.of(totals.count(), CHARGE.encoder().apply(totals.amount()));
          return Stream.of(row, row);
        });
  }

  @Override
  public Query createHistoricalQuery(Dataset dataset, Scope scope) {
    TableSpec facts = dataset.getFactTable();
    String sql =
        "SELECT endpoint, count(DISTINCT trace_id), sum(charge) FROM %s WHERE %s GROUP BY 1 ORDER BY 1"
            .formatted(facts.getQualifiedName(), formatFilter("", "called_at", scope));
    return Query.of(
        new Statement(sql, List.of(), listScans(scope, facts)),
        model -> toRows(sumByMember(model, facts, scope), ENDPOINT.encoder()));
  }

  /** BETWEEN includes its upper bound, which is therefore the last microsecond of the scope. */
  private static String formatFilter(String qualifier, String timeColumn, Scope scope) {
    return "%saccount = %d AND %s%s BETWEEN '%s' AND '%s'"
        .formatted(
            qualifier,
            scope.tenants().getFirst(),
            qualifier,
            timeColumn,
            Timeline.formatTime(scope.fromTime()),
            Timeline.formatTime(scope.toTime() - 1));
  }

  private static Stream<List<Object>> toRows(
      SortedMap<Long, Totals> sums, LongFunction<Object> keyEncoder) {
    return QuerySupport.toRows(sums.entrySet().stream(), keyEncoder, CHARGE.encoder());
  }

  private static Column createIntegerColumn(String name, Row.Field field) {
    return new Column(name, "INTEGER", field, Math::toIntExact);
  }
}
