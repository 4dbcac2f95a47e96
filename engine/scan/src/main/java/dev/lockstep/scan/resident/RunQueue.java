package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.scan.filter.CompiledFilter;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import org.jspecify.annotations.Nullable;

/**
 * The unread runs of one pass, to each of which it holds a reference. A reader takes a run together
 * with that reference, so closing the queue frees nothing that is being read. Thread-safe.
 */
final class RunQueue implements AutoCloseable {
  /** Frees the runs of a scan that its statement abandons without closing it. */
  private static final Cleaner CLEANER = Cleaner.create();

  private static final int MAX_SEGMENT_BYTES = 4 << 20;

  private static final class UnreadRuns implements Runnable {
    final NativeMemory memory;
    final RunList runs = new RunList();
    int nextIndex;
    boolean isClosed;

    UnreadRuns(NativeMemory memory) {
      this.memory = memory;
    }

    @Override
    public synchronized void run() {
      isClosed = true;
      runs.releaseRuns(memory, nextIndex);
    }
  }

  private final UnreadRuns unread;
  private final Cleaner.Cleanable cleanable;
  private long rowCount;
  private long segmentCount;
  private volatile CompiledFilter filter;

  private RunQueue(NativeMemory memory, CompiledFilter filter) {
    this.filter = filter;
    this.unread = new UnreadRuns(memory);
    this.cleanable = CLEANER.register(this, unread);
  }

  /** Returns null if {@code rows} have lost some that {@code range} needs. */
  static @Nullable RunQueue open(ResidentRows rows, RunRange range, CompiledFilter filter) {
    RunQueue queue = new RunQueue(rows.getMemory(), filter);
    synchronized (queue.unread) {
      rows.visitRuns(
          range,
          run -> {
            Runs.retainRun(run);
            queue.unread.runs.addRun(run);
            queue.rowCount += Runs.getRowCount(run);
          });
    }
    if (rows.canRead(range)) {
      return queue;
    }
    queue.close();
    return null;
  }

  /** Returns a queue of the same runs. This one must be neither read nor closed. */
  RunQueue copyRuns(CompiledFilter copyFilter) {
    RunQueue copy = new RunQueue(unread.memory, copyFilter);
    try {
      synchronized (unread) {
        checkState(unread.nextIndex == 0 && !unread.isClosed, "the queue has been read or closed");
        synchronized (copy.unread) {
          copy.rowCount = rowCount;
          for (int index = 0; index < unread.runs.getSize(); index++) {
            Runs.retainRun(unread.runs.getRun(index));
            copy.unread.runs.addRun(unread.runs.getRun(index));
          }
        }
      }
    } finally {
      Reference.reachabilityFence(this);
    }
    return copy;
  }

  /** Returns the rows of all runs, whether they match or not. */
  long getRowCount() {
    return rowCount;
  }

  CompiledFilter getFilter() {
    return filter;
  }

  synchronized void narrowFilter(CompiledFilter added) {
    filter = filter.intersect(added);
  }

  /** Call it before reading. */
  void sortRuns(int column, boolean descending) {
    synchronized (unread) {
      unread.runs.sortRuns(column, descending);
    }
  }

  /**
   * Moves the runs of the next segment, which fits in one batch, to {@code target}. Returns the
   * segment's index, or -1 after the last.
   */
  long takeSegment(RunList target) {
    int segmentRowCount = 0;
    long byteCount = 0;
    synchronized (unread) {
      for (; unread.nextIndex < unread.runs.getSize(); unread.nextIndex++) {
        long run = unread.runs.getRun(unread.nextIndex);
        segmentRowCount += Runs.getRowCount(run);
        if (segmentRowCount > Runs.MAX_ROW_COUNT || byteCount > MAX_SEGMENT_BYTES) {
          break;
        }
        byteCount += Runs.getByteCount(run);
        target.addRun(run);
      }
      return segmentRowCount == 0 ? -1 : segmentCount++;
    }
  }

  @Override
  public void close() {
    cleanable.clean();
  }
}
