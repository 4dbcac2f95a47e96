package dev.lockstep.scan.column;

import org.jspecify.annotations.Nullable;

/**
 * The first {@code count} of {@code rows}, or if that is null, consecutive rows from {@code
 * firstRow} on.
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowSelection(int @Nullable [] rows, int firstRow, int count) {
  int getRow(int index) {
    return rows == null ? firstRow + index : rows[index];
  }
}
