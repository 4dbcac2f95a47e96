package dev.lockstep.chaos.model;

import java.util.stream.Stream;

/** A summary of a set of rows that does not depend on their order. */
public record Digest(long rowCount, long hashSum) {
  public static final Digest EMPTY = new Digest(0, 0);

  public static Digest summarizeRows(Stream<Row> rows) {
    var statistics = rows.mapToLong(Row::computeHash).summaryStatistics();
    return new Digest(statistics.getCount(), statistics.getSum());
  }

  Digest addRow(Row row) {
    return new Digest(rowCount + 1, hashSum + row.computeHash());
  }

  Digest removeRow(Row row) {
    return new Digest(rowCount - 1, hashSum - row.computeHash());
  }
}
