package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.column.DoubleColumn;
import dev.lockstep.scan.filter.CodedRows;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.filter.RowMasks;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Selects the rows of a run that are visible at a version and match a filter. Not thread-safe. */
final class RunSelector implements CodedRows {
  private final RowLayout layout;
  private final CodeUnpacker unpacker = new CodeUnpacker();
  private final long[] mask = new long[Runs.MASK_WORD_COUNT];
  private long[] codes = {};
  private int[] rows = {};
  private long run;
  private int rowCount;

  RunSelector(RowLayout layout) {
    this.layout = layout;
  }

  /** Returns the number of selected rows. If {@code commits} is not null, all are from those. */
  int selectRows(
      long selectedRun, int version, @Nullable CommitSet commits, CompiledFilter filter) {
    run = selectedRun;
    rowCount = Runs.getRowCount(run);
    int wordCount = Runs.countMaskWords(rowCount);
    Arrays.fill(mask, 0, wordCount, -1);
    mask[wordCount - 1] = -1L >>> -rowCount;
    if (Runs.getEndVersion(run) <= version || !RowMasks.retainMatches(filter, this, mask)) {
      return 0;
    }
    if (Runs.getMinEndVersion(run) <= version) {
      excludeEndedRows(version);
    }
    if (Runs.getMaxCode(run, layout.getBeginVersionColumn()) > version) {
      excludeLaterRows(version);
    }
    if (commits != null) {
      excludeOtherCommits(commits);
    }
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      count += Long.bitCount(mask[word]);
    }
    return count;
  }

  private void excludeEndedRows(int version) {
    long ends = Runs.findEndVersions(run);
    for (int row = 0; row < rowCount; row++) {
      long hasEnded = NativeMemory.readInt(ends + (long) Integer.BYTES * row) <= version ? 1 : 0;
      mask[row / Long.SIZE] &= ~(hasEnded << row);
    }
  }

  private void excludeLaterRows(int version) {
    long[] begins = unpackColumn(layout.getBeginVersionColumn());
    for (int row = 0; row < rowCount; row++) {
      mask[row / Long.SIZE] &= ~((begins[row] > version ? 1L : 0L) << row);
    }
  }

  private void excludeOtherCommits(CommitSet commits) {
    int column = layout.getBeginVersionColumn();
    if (commits.containsVersions(Runs.getMinCode(run, column), Runs.getMaxCode(run, column))) {
      return;
    }
    long[] begins = unpackColumn(column);
    for (int word = 0; word < Runs.countMaskWords(rowCount); word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        mask[word] &= ~((commits.containsVersion(begins[row]) ? 0L : 1L) << row);
      }
    }
  }

  /** Returns an array that starts with the selected rows, of which there is at least one. */
  int[] listRows() {
    if (rows.length < rowCount) {
      rows = new int[CodeUnpacker.computeCapacity(rowCount)];
    }
    int count = 0;
    for (int word = 0; word < Runs.countMaskWords(rowCount); word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        rows[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return rows;
  }

  /** Returns the codes of all rows of the run, valid until the next call. */
  long[] unpackColumn(int column) {
    if (codes.length < rowCount) {
      codes = new long[CodeUnpacker.computeCapacity(rowCount)];
    }
    unpackColumn(column, codes, 0);
    return codes;
  }

  void unpackColumn(int column, long[] target, int offset) {
    unpacker.unpackCodes(run, column, target, offset);
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public boolean hasEntries(int columnId) {
    return layout.getKind(layout.findColumn(columnId)) == CodeKind.BYTES;
  }

  @Override
  public long getMinCode(int columnId) {
    return Runs.getMinCode(run, layout.findColumn(columnId));
  }

  @Override
  public long getMaxCode(int columnId) {
    return Runs.getMaxCode(run, layout.findColumn(columnId));
  }

  @Override
  public long getNullMask(int columnId, int word) {
    return Runs.getNullMask(run, layout.findColumn(columnId), word);
  }

  @Override
  public long[] unpackCodes(int columnId) {
    return unpackColumn(layout.findColumn(columnId));
  }

  @Override
  public long getCode(int columnId, int row) {
    return Runs.getCode(run, layout.findColumn(columnId), row);
  }

  @Override
  public Value decodeValue(int columnId, long code) {
    int column = layout.findColumn(columnId);
    return switch (layout.getKind(column)) {
      case INTEGER -> Value.ofLong(code);
      case FLOATING_POINT -> Value.ofDouble(DoubleColumn.decode(code));
      case BYTES -> Value.ofBytes(Runs.copyEntry(run, column, (int) code));
    };
  }
}
