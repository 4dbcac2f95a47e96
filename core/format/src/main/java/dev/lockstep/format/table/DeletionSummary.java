package dev.lockstep.format.table;

import dev.lockstep.format.proto.TableProtos;

/**
 * Totals and extremes of the {@link DeletionVector}s of a set of files.
 *
 * @param rowCount the rows that they delete
 * @param fileBytes the stored size of the data files that have one
 * @param maxPercent the greatest share of a file's rows that is deleted, rounded down
 * @param minEpochSecond the least {@link DeletionVector#deleteEpochSecond}
 * @param maxEpochSecond the greatest, which reveals a wall clock that was ahead
 */
public record DeletionSummary(
    long rowCount, long fileBytes, int maxPercent, long minEpochSecond, long maxEpochSecond) {
  static final DeletionSummary EMPTY = new DeletionSummary(0, 0, 0, Long.MAX_VALUE, 0);

  static DeletionSummary of(DataFile file) {
    DeletionVector vector = file.deletionVector();
    return vector == null
        ? EMPTY
        : new DeletionSummary(
            vector.rowCount(),
            file.location().length(),
            (int) (100 * vector.rowCount() / file.rowCount()),
            vector.deleteEpochSecond(),
            vector.deleteEpochSecond());
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  DeletionSummary merge(DeletionSummary other) {
    return other.isEmpty()
        ? this
        : new DeletionSummary(
            rowCount + other.rowCount,
            fileBytes + other.fileBytes,
            Math.max(maxPercent, other.maxPercent),
            Math.min(minEpochSecond, other.minEpochSecond),
            Math.max(maxEpochSecond, other.maxEpochSecond));
  }

  TableProtos.DeletionSummary toProto() {
    return TableProtos.DeletionSummary.newBuilder()
        .setRowCount(rowCount)
        .setFileBytes(fileBytes)
        .setMaxPercent(maxPercent)
        .setMinEpochSecond(minEpochSecond)
        .setMaxEpochSecond(maxEpochSecond)
        .build();
  }

  static DeletionSummary fromProto(TableProtos.DeletionSummary proto) {
    return new DeletionSummary(
        proto.getRowCount(),
        proto.getFileBytes(),
        proto.getMaxPercent(),
        proto.getMinEpochSecond(),
        proto.getMaxEpochSecond());
  }
}
