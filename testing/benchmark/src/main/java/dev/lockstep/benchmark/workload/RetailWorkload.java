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
import dev.lockstep.benchmark.data.ResultTable;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Retail orders with string keys, decimals, window functions, outer joins, pages of two statements,
 * inline literals and a steeper skew.
 */
public final class RetailWorkload implements TenantWorkload {
  private static final List<String> CURRENCIES = List.of("EUR", "GBP", "CHF", "SEK");
  private static final Column SHOP = createCodeColumn("shop_code", TENANT, "münchen-");
  private static final Column SKU = createCodeColumn("sku", MEMBER, "SKU-");
  private static final int TOP_ROW_COUNT = 5;

  @Override
  public double getDefaultSkew() {
    return 1.3;
  }

  @Override
  public TableShape getShape(TableKind kind) {
    return switch (kind) {
      case FACT ->
          new TableShape(
              kind,
              "order_lines",
              List.of(
                  new Column("order_id", "VARCHAR", NOISE, Long::toHexString),
                  Column.ofTime("ordered_at"),
                  SHOP,
                  SKU,
                  createMoneyColumn("net_price"),
                  new Column(
                      "currency", "VARCHAR", NOISE, bits -> CURRENCIES.get((int) (bits & 3))),
                  new Column(
                      "email", "VARCHAR", NOISE, bits -> "u" + (bits >>> 44) + "@example.com")));
      case ROLLUP ->
          new TableShape(
              kind,
              "sales",
              List.of(
                  Column.ofTime("slot_start"),
                  SHOP,
                  createCodeColumn("price_band", MEMBER, "band-"),
                  Column.ofBigint("line_count", COUNT),
                  createMoneyColumn("revenue")));
      case SESSION ->
          new TableShape(
              kind,
              "carts",
              List.of(
                  SHOP,
                  createCodeColumn("cart_id", MEMBER, "cart-"),
                  createMoneyColumn("cart_value")));
      case DIMENSION ->
          new TableShape(
              kind,
              "products",
              List.of(
                  SHOP,
                  SKU,
                  Column.ofBigint("department_id", AMOUNT),
                  new Column("title", "VARCHAR", NOISE, bits -> "Article no. " + (bits & 0xFFFF))));
    };
  }

  @Override
  public Map<QueryClass, Integer> getPercentages() {
    return Map.of(PANEL, 45, RECENT, 35, RECONCILE, 15, HISTORICAL, 5);
  }

  @Override
  public Query createPanelQuery(TableSpec rollupTable, Scope scope) {
    String template =
        """
        SELECT slot_start, sum(line_count), sum(sum(revenue)) OVER (ORDER BY slot_start)
        FROM %s WHERE %s GROUP BY slot_start ORDER BY slot_start\
        """;
    return Query.of(
        createStatement(template, rollupTable, scope),
        model -> {
          List<List<Object>> rows = new ArrayList<>();
          long runningAmount = 0;
          for (var slot : sumByBucket(model, rollupTable, scope).entrySet()) {
            runningAmount += slot.getValue().amount();
            rows.add(
                List.of(
                    Timeline.toDateTime(slot.getKey()),
                    slot.getValue().count(),
                    toMoney(runningAmount)));
          }
          return rows.stream();
        });
  }

  @Override
  public Query createRecentQuery(Dataset dataset, Scope scope) {
    TableSpec facts = dataset.getFactTable();
    String sql =
        """
        WITH lines AS (SELECT sku, net_price FROM %s WHERE %s),
          assortment AS (SELECT sku, department_id FROM %s WHERE shop_code = %s)
        SELECT department_id, count(*), sum(net_price) AS revenue
        FROM lines LEFT JOIN assortment USING (sku) GROUP BY department_id
        QUALIFY row_number() OVER (ORDER BY revenue DESC, department_id) <= %d
        ORDER BY revenue DESC, department_id\
        """
            .formatted(
                facts.getQualifiedName(),
                scope.formatPredicate(facts.shape()),
                dataset.getDimensionTable().getQualifiedName(),
                SHOP.formatLiteral(scope.tenants().getFirst()),
                TOP_ROW_COUNT);
    return Query.of(
        new Statement(sql, List.of(), listRecentScans(dataset, scope)),
        model -> toTopRows(sumByGroup(model, dataset, scope), department -> department));
  }

  @Override
  public Query createReconcileQuery(Dataset dataset, Scope scope) {
    return new Query(
        List.of(
            createStatement(
                "SELECT coalesce(sum(line_count), 0), coalesce(sum(revenue), 0) FROM %s WHERE %s",
                dataset.getRollupTable(), scope),
            createStatement(
                "SELECT count(*), coalesce(sum(net_price), 0) FROM %s WHERE %s",
                dataset.getFactTable(), scope)),
        model -> {
          Totals totals = Cell.sumAll(model.listCells(dataset.getFactTable(), scope));
          return Collections.nCopies(
              2, ResultTable.ofRow(totals.count(), toMoney(totals.amount())));
        });
  }

  @Override
  public Query createHistoricalQuery(Dataset dataset, Scope scope) {
    String template =
        "SELECT sku, count(order_id), sum(net_price) FROM %s WHERE %s GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT "
            + TOP_ROW_COUNT;
    return Query.of(
        createStatement(template, dataset.getFactTable(), scope),
        model -> toTopRows(sumByMember(model, dataset.getFactTable(), scope), SKU.encoder()));
  }

  /** Fills the table name and the predicate into {@code template}. */
  private static Statement createStatement(String template, TableSpec table, Scope scope) {
    return new Statement(
        template.formatted(table.getQualifiedName(), scope.formatPredicate(table.shape())),
        List.of(),
        listScans(scope, table));
  }

  /** Returns the rows with the largest amounts. The sort is stable, so ties stay in key order. */
  private static Stream<List<Object>> toTopRows(
      SortedMap<Long, Totals> sums, LongFunction<Object> keyEncoder) {
    return QuerySupport.toRows(
        sums.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> -entry.getValue().amount()))
            .limit(TOP_ROW_COUNT),
        keyEncoder,
        RetailWorkload::toMoney);
  }

  /** Codes have a fixed width, so that they sort like the numbers that they encode. */
  private static Column createCodeColumn(String name, Row.Field field, String prefix) {
    return new Column(name, "VARCHAR", field, value -> prefix + (1_000_000 + value));
  }

  private static Column createMoneyColumn(String name) {
    return new Column(name, "DECIMAL(14, 2)", AMOUNT, RetailWorkload::toMoney);
  }

  private static BigDecimal toMoney(long cents) {
    return BigDecimal.valueOf(cents, 2);
  }
}
