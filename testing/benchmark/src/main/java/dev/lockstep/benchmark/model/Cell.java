package dev.lockstep.benchmark.model;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The summary of the rows of one tenant that have the same time bucket and member.
 *
 * @param largeCount the number of rows whose amount is at least {@link #LARGE_AMOUNT}
 */
public record Cell(
    int tenant,
    long bucket,
    int member,
    Totals totals,
    long maxAmount,
    long maxTime,
    long largeCount) {
  public static final long LARGE_AMOUNT = 7_500;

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
