package dev.lockstep.scan;

/**
 * The files of a scan, divided by whether their partial aggregates can stand for their live rows.
 *
 * @param groups the live groups of the {@code aggregatedFileCount} files for which they can
 * @param rows the live rows of {@code rawFileCount} files: the others, and those that {@code
 *     groups} covers in part
 * @param isResident whether the node keeps the groups merged in memory; the counts omit those
 */
public record RollupSplit(
    Scan groups, Scan rows, int aggregatedFileCount, int rawFileCount, boolean isResident) {
  public RollupSplit(Scan groups, Scan rows, int aggregatedFileCount, int rawFileCount) {
    this(groups, rows, aggregatedFileCount, rawFileCount, /* isResident= */ false);
  }
}
