package dev.lockstep.scan.resident;

import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.stream.IntStream;

/** The buffers of a thread that changes resident rows. They are reused to spare the collector. */
final class Workspace implements AutoCloseable {
  private static final int MAX_REUSED_ENTRY_BYTES = 8 << 20;
  private static final BlockingQueue<Workspace> IDLE_WORKSPACES =
      new ArrayBlockingQueue<>(Math.min(8, Runtime.getRuntime().availableProcessors()));

  final RowBuffer input = new RowBuffer();
  final RowBuffer merged = new RowBuffer();
  final RowGrouper grouper = new RowGrouper();
  final RunWriter writer = new RunWriter();
  final RunList oldRuns = new RunList();
  final RunList newRuns = new RunList();
  final int[] runRows = new int[Runs.MAX_ROW_COUNT];

  // For each row of the merged buffer: its index, its old location and its end version.
  int[] mergedRows = {};
  long[] oldLocations = {};
  int[] endVersions = {};

  private Workspace() {}

  static Workspace open() {
    Workspace idle = IDLE_WORKSPACES.poll();
    return idle == null ? new Workspace() : idle;
  }

  /** Drops the values that the buffers still hold. */
  static void discardIdleWorkspaces() {
    IDLE_WORKSPACES.clear();
  }

  void reserveMergedRows(int rowCount) {
    if (mergedRows.length < rowCount) {
      mergedRows = IntStream.range(0, 2 * rowCount).toArray();
      oldLocations = Arrays.copyOf(oldLocations, 2 * rowCount);
      endVersions = Arrays.copyOf(endVersions, 2 * rowCount);
    }
  }

  @Override
  public void close() {
    if (input.getEntries().getBytes().length <= MAX_REUSED_ENTRY_BYTES) {
      var _ = IDLE_WORKSPACES.offer(this);
    }
  }
}
