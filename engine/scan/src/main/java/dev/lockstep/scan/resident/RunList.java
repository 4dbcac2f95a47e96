package dev.lockstep.scan.resident;

import java.util.Arrays;
import java.util.Comparator;

/** A list of the addresses of runs. Not thread-safe. */
final class RunList {
  private long[] runs = new long[16];
  private int size;

  int getSize() {
    return size;
  }

  long getRun(int index) {
    return runs[index];
  }

  void addRun(long run) {
    if (size == runs.length) {
      runs = Arrays.copyOf(runs, 2 * size);
    }
    runs[size++] = run;
  }

  void clearRuns() {
    size = 0;
  }

  /** Releases a reference to each run from {@code start} on, and empties the list. */
  void releaseRuns(NativeMemory memory, int start) {
    for (int index = start; index < size; index++) {
      Runs.releaseRun(memory, runs[index]);
    }
    size = 0;
  }

  /** Puts the runs with the least or the greatest codes of {@code column} first. */
  void sortRuns(int column, boolean descending) {
    runs =
        Arrays.stream(runs, 0, size)
            .boxed()
            .sorted(
                Comparator.comparingLong(
                    run ->
                        descending ? ~Runs.getMaxCode(run, column) : Runs.getMinCode(run, column)))
            .mapToLong(Long::longValue)
            .toArray();
  }
}
