package dev.lockstep.executor.rows;

import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Looks up only the first of consecutive rows with equal integers and dictionary codes. Not
 * thread-safe.
 */
final class KeyRuns {
  private static final int MIN_MEAN_LENGTH = 3;
  private static final int SKIPPED_BATCH_COUNT = 32;

  private final Function<Batch, int[]> resolver;
  private final List<Vector> firstKeys = new ArrayList<>();

  /** Not 0 for each row that differs from the previous one. */
  private long[] differences = {};

  private int[] firstRows = {};
  private int[] ids = {};
  private int remainingSkipCount;

  /** {@code resolver} returns the ids of the first rows. */
  KeyRuns(Function<Batch, int[]> resolver) {
    this.resolver = resolver;
  }

  /** Returns the id of each row, or null if the runs are short. */
  int @Nullable [] findIds(Batch batch) {
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return null;
    }
    int rowCount = batch.rowCount();
    int runCount = tryCompareRows(batch) ? numberRuns(rowCount) : rowCount;
    if (runCount > rowCount / MIN_MEAN_LENGTH) {
      remainingSkipCount = SKIPPED_BATCH_COUNT;
      return null;
    }
    int[] runIds =
        resolver.apply(Batches.copyRows(batch.vectors(), firstRows, runCount, firstKeys));
    int[] target = ids;
    for (int row = 0; row < rowCount; row++) {
      target[row] = runIds[target[row]];
    }
    return target;
  }

  private boolean tryCompareRows(Batch batch) {
    int rowCount = batch.rowCount();
    for (Vector vector : batch.vectors()) {
      if (vector.getDictionary() == null
          && (vector.getLayout() != Layout.LONGS || vector.mayHaveNulls())) {
        return false;
      }
    }
    differences = Capacity.ensureLength(differences, rowCount);
    long[] target = differences;
    Arrays.fill(target, 1, rowCount, 0);
    target[0] = 1;
    for (Vector vector : batch.vectors()) {
      if (vector.getDictionary() != null) {
        int[] codes = vector.getCodes();
        for (int row = 1; row < rowCount; row++) {
          target[row] |= codes[row] ^ codes[row - 1];
        }
      } else {
        long[] values = vector.getLongs();
        for (int row = 1; row < rowCount; row++) {
          target[row] |= values[row] ^ values[row - 1];
        }
      }
    }
    return true;
  }

  /** Writes the index of each row's run to {@link #ids}, and returns the number of runs. */
  private int numberRuns(int rowCount) {
    ids = Capacity.ensureLength(ids, rowCount);
    firstRows = Capacity.ensureLength(firstRows, rowCount);
    int runCount = 0;
    for (int row = 0; row < rowCount; row++) {
      firstRows[runCount] = row;
      runCount += (int) ((differences[row] | -differences[row]) >>> (Long.SIZE - 1));
      ids[row] = runCount - 1;
    }
    return runCount;
  }
}
