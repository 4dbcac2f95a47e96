package dev.lockstep.benchmark.volume;

import static dev.lockstep.benchmark.volume.EventColumn.DISTANCE_M;
import static dev.lockstep.benchmark.volume.EventColumn.EVENT_TIME;
import static dev.lockstep.benchmark.volume.EventColumn.EVENT_TYPE;
import static dev.lockstep.benchmark.volume.EventColumn.FUEL_ML;
import static dev.lockstep.benchmark.volume.EventColumn.IS_IDLE;
import static dev.lockstep.benchmark.volume.EventColumn.SPEED_KMH;
import static dev.lockstep.benchmark.volume.EventColumn.TENANT_ID;

import com.google.common.base.Suppliers;
import dev.lockstep.benchmark.data.ResultTable;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The statements of the benchmark. Their answers are computed from the generator, without SQL. */
record QueryForms(EventHistory history) {
  private static final int WEEK_DAY_COUNT = 7;
  private static final int MAX_LABEL_COUNT = 8;

  List<QueryForm> listColdForms() {
    return List.of(
        createTenantForm("direct", WEEK_DAY_COUNT, "WHERE tenant_id = {tenant} AND {period}"),
        createTenantForm(
            "join",
            WEEK_DAY_COUNT,
            "JOIN history.tenants USING (tenant_id) WHERE name = 'tenant-{tenant}' AND {period}"),
        createTenantForm(
            "subquery",
            WEEK_DAY_COUNT,
            "WHERE tenant_id IN (SELECT tenant_id FROM history.tenants WHERE name = 'tenant-{tenant}') AND {period}"),
        createTenantForm(
            "cast",
            WEEK_DAY_COUNT,
            "WHERE tenant_id::BIGINT = {tenant} AND event_time::DATE BETWEEN '{start}' AND '{last}'"),
        createForm(
            "limit",
            "SELECT * FROM history.events LIMIT 10",
            (_, actual) -> computeArbitraryRows(actual, 10)),
        createForm(
            "latest",
            "SELECT * FROM history.events ORDER BY event_time DESC LIMIT 50",
            (_, _) ->
                computeRows(
                    LongStream.rangeClosed(1, 50).map(rank -> history.getRowCount() - rank))),
        createForm(
            "count",
            "SELECT count(*) FROM history.events",
            (_, _) -> ResultTable.ofRow(history.getRowCount())),
        createForm(
            "max",
            "SELECT max(event_time) FROM history.events",
            (_, _) -> ResultTable.ofRow(computeValue(EVENT_TIME, history.getRowCount() - 1))),
        createTenantForm(
            "trunc",
            WEEK_DAY_COUNT,
            "WHERE tenant_id = (SELECT tenant_id FROM history.tenants WHERE name = 'tenant-{tenant}') AND date_trunc('day', event_time) BETWEEN '{start}' AND '{last}'"),
        createTenantForm(
            "exists",
            WEEK_DAY_COUNT,
            "e WHERE EXISTS (SELECT 1 FROM history.tenants t WHERE t.tenant_id = e.tenant_id AND name = 'tenant-{tenant}') AND {period}"),
        createTenantForm(
            "vehicles",
            WEEK_DAY_COUNT,
            "LEFT JOIN history.vehicles USING (vehicle_id) WHERE owner_id = {tenant} AND {period}"),
        createTenantForm("text", WEEK_DAY_COUNT, "WHERE tenant_id::TEXT = '{tenant}' AND {period}"),
        createTenantForm("day", 1, "WHERE tenant_id = {tenant} AND {period}"),
        createTenantForm("month", 30, "WHERE tenant_id = {tenant} AND {period}"),
        createForm(
            "tenant-latest",
            "SELECT * FROM history.events WHERE tenant_id = {tenant} ORDER BY event_time DESC LIMIT 50",
            (window, _) ->
                computeRows(
                    history
                        .streamRows(window)
                        .map(row -> -row)
                        .sorted()
                        .limit(50)
                        .map(row -> -row))),
        createForm(
            "extent",
            "SELECT min(event_time), max(event_time), count(*) FROM history.events",
            (_, _) ->
                ResultTable.ofRow(
                    computeValue(EVENT_TIME, 0),
                    computeValue(EVENT_TIME, history.getRowCount() - 1),
                    history.getRowCount())));
  }

  List<QueryForm> listRepeatedForms() {
    return List.of(
        createTenantForm("all-time", history.getDayCount(), "WHERE tenant_id = {tenant}"));
  }

  List<QueryForm> listScanForms() {
    return List.of(
        createScanForm(
            "by-type",
            "SELECT event_type, count(*), sum(distance_m), sum(fuel_ml) FROM history.events GROUP BY 1 ORDER BY 1",
            rows -> computeTotals(rows, EVENT_TYPE, DISTANCE_M, FUEL_ML)),
        createScanForm(
            "by-tenant",
            "SELECT tenant_id, count(*), sum(distance_m) FROM history.events WHERE speed_kmh > 60 AND NOT is_idle GROUP BY 1 ORDER BY 1",
            rows ->
                computeTotals(
                    rows.filter(
                        row ->
                            SPEED_KMH.computeCode(history, row) > 60_000
                                && IS_IDLE.computeCode(history, row) == 0),
                    TENANT_ID,
                    DISTANCE_M)));
  }

  private QueryForm createForm(
      String name, String sql, BiFunction<TenantWindow, ResultTable, ResultTable> model) {
    return new QueryForm(name, sql, history.getDayCount(), Set.of(), model);
  }

  private QueryForm createTenantForm(String name, int dayCount, String clauses) {
    return new QueryForm(
        name,
        "SELECT event_type, count(*), sum(distance_m), sum(fuel_ml) FROM history.events %s GROUP BY 1 ORDER BY 1"
            .formatted(clauses),
        dayCount,
        Set.of(EVENT_TYPE, DISTANCE_M, FUEL_ML),
        (window, _) -> computeTotals(history.streamRows(window), EVENT_TYPE, DISTANCE_M, FUEL_ML));
  }

  private QueryForm createScanForm(
      String name, String sql, Function<LongStream, ResultTable> model) {
    Supplier<ResultTable> answer =
        Suppliers.memoize(() -> model.apply(LongStream.range(0, history.getRowCount()).parallel()));
    return createForm(name, sql, (_, _) -> answer.get());
  }

  /** Returns the row count and the sums of {@code measures} for each value of {@code key}. */
  private ResultTable computeTotals(LongStream rows, EventColumn key, EventColumn... measures) {
    int groupCount = Math.max(MAX_LABEL_COUNT, history.getTenantCount());
    int width = 1 + measures.length;
    long[] totals =
        rows.collect(
            () -> new long[groupCount * width],
            (partial, row) -> {
              int offset = (int) key.computeCode(history, row) * width;
              partial[offset]++;
              for (EventColumn measure : measures) {
                partial[++offset] += measure.computeCode(history, row);
              }
            },
            (left, right) -> Arrays.setAll(left, index -> left[index] + right[index]));
    return new ResultTable(
        IntStream.range(0, groupCount)
            .filter(group -> totals[group * width] > 0)
            .mapToObj(
                group ->
                    Stream.concat(
                            Stream.of(key.toValue(group)),
                            Arrays.stream(totals, group * width, (group + 1) * width).boxed())
                        .toList())
            .toList());
  }

  private Object computeValue(EventColumn column, long row) {
    return column.toValue(column.computeCode(history, row));
  }

  private ResultTable computeRows(LongStream rows) {
    return new ResultTable(
        rows.mapToObj(
                row ->
                    Stream.of(EventColumn.values())
                        .map(column -> computeValue(column, row))
                        .toList())
            .toList());
  }

  /**
   * Returns {@code rowCount} distinct rows of the history, if possible those with the times of
   * {@code actual}.
   */
  private ResultTable computeArbitraryRows(ResultTable actual, int rowCount) {
    LongStream returnedRows =
        actual.rows().stream()
            .mapToLong(values -> history.findRow(LocalDateTime.parse(values.getFirst().toString())))
            .filter(row -> row >= 0 && row < history.getRowCount());
    return computeRows(
        LongStream.concat(returnedRows, LongStream.range(0, rowCount)).distinct().limit(rowCount));
  }
}
