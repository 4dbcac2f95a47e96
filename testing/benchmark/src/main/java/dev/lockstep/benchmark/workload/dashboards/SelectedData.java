package dev.lockstep.benchmark.workload.dashboards;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.model.Cell;
import dev.lockstep.benchmark.model.DatasetModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The rows of a {@link Selection} at one version of the model. */
record SelectedData(DatasetModel model, Selection selection) {
  Relation getOrders() {
    return readTable("orders");
  }

  Relation getSales() {
    return readTable("sales");
  }

  Relation getCarts() {
    return readTable("carts");
  }

  Relation getProducts() {
    return readTable("products");
  }

  boolean isInSecondHalf(Fact fact) {
    return fact.cell().bucket() >= selection.middleTime();
  }

  /** Returns whether {@code relation} has a row with the same store and product. */
  static Predicate<Fact> hasProductIn(Relation relation) {
    Set<Long> keys =
        relation.facts().stream().map(fact -> toKey(fact.cell())).collect(Collectors.toSet());
    return fact -> keys.contains(toKey(fact.cell()));
  }

  private Relation readTable(String name) {
    Map<Long, Long> categoryIds = new HashMap<>();
    listCells("products").forEach(cell -> categoryIds.put(toKey(cell), cell.totals().amount()));
    return new Relation(
        listCells(name).stream()
            .map(cell -> new Fact(cell, categoryIds.getOrDefault(toKey(cell), 0L)))
            .toList(),
        List.of());
  }

  private List<Cell> listCells(String name) {
    Statement.Scan scan = selection.getScan(name);
    return model.listCells(scan.table(), requireNonNull(scan.scope()));
  }

  private static long toKey(Cell cell) {
    return (long) cell.tenant() * TableKind.SESSION.getMemberCount() + cell.member();
  }
}
