package dev.lockstep.benchmark.model;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The totals of the rows of one tenant that have the same time bucket and member. */
public record Cell(long bucket, int member, Totals totals) {
  public static Totals sumAll(List<Cell> cells) {
    return cells.stream().map(Cell::totals).reduce(Totals.ZERO, Totals::add);
  }

  public static SortedMap<Long, Totals> sumByKey(
      List<Cell> cells, ToLongFunction<Cell> keyFunction) {
    SortedMap<Long, Totals> sums = new TreeMap<>();
    cells.forEach(cell -> sums.merge(keyFunction.applyAsLong(cell), cell.totals(), Totals::add));
    return sums;
  }
}
