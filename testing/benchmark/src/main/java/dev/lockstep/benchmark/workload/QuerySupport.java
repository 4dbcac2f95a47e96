package dev.lockstep.benchmark.workload;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.DatasetModel;
import dev.lockstep.benchmark.model.Totals;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The parts of statements and oracles that the workloads share. */
final class QuerySupport {
  private QuerySupport() {}

  static List<Statement.Scan> listScans(Scope scope, TableSpec... tables) {
    return Stream.of(tables).map(table -> new Statement.Scan(table, scope)).toList();
  }

  static List<Statement.Scan> listRecentScans(Dataset dataset, Scope scope) {
    return List.of(
        new Statement.Scan(dataset.getFactTable(), scope),
        new Statement.Scan(
            dataset.getDimensionTable(), Scope.ofTenant(scope.tenants().getFirst())));
  }

  static SortedMap<Long, Totals> sumByBucket(DatasetModel model, TableSpec table, Scope scope) {
    return Cell.sumByKey(model.listCells(table, scope), Cell::bucket);
  }

  static SortedMap<Long, Totals> sumByMember(DatasetModel model, TableSpec table, Scope scope) {
    return Cell.sumByKey(model.listCells(table, scope), Cell::member);
  }

  /** Totals the facts in {@code scope} by the group that the dimension assigns to their member. */
  static SortedMap<Long, Totals> sumByGroup(DatasetModel model, Dataset dataset, Scope scope) {
    SortedMap<Long, Totals> groups =
        sumByMember(model, dataset.getDimensionTable(), Scope.ofTenant(scope.tenants().getFirst()));
    return Cell.sumByKey(
        model.listCells(dataset.getFactTable(), scope),
        cell -> requireNonNull(groups.get((long) cell.member())).amount());
  }

  /** Returns a row of key, count and amount for each of {@code sums}. */
  static Stream<List<Object>> toRows(
      Stream<Map.Entry<Long, Totals>> sums,
      LongFunction<Object> keyEncoder,
      LongFunction<Object> amountEncoder) {
    return sums.map(
        entry ->
            List.of(
                keyEncoder.apply(entry.getKey()),
                entry.getValue().count(),
                amountEncoder.apply(entry.getValue().amount())));
  }
}
