package dev.lockstep.scan.table;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.scan.RollupRequest;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.vector.Batch;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partial aggregates of packed files, which compaction replaces too soon to store any. A node
 * computes those that its queries ask for, in the background, and caches them with the decoded
 * file. See journal/view-maintenance.md. Thread-safe.
 */
public final class CachedPartials {
  private static final Logger LOG = LoggerFactory.getLogger(CachedPartials.class);

  /** Fewer rows are aggregated in about the time that a second scan takes to open. */
  private static final int MIN_ROW_COUNT = 8_192;

  private static final long MAX_HEAP_BYTES = 16 << 20;
  private static final int SLOT_BYTES = 512;

  private final IndexCache index;
  private final Supplier<ScanContext> contexts;
  private final Executor executor;
  private final Semaphore taskPermit = new Semaphore(1);

  public CachedPartials(IndexCache index, Supplier<ScanContext> contexts, Executor executor) {
    this.index = index;
    this.contexts = contexts;
    this.executor = executor;
  }

  /**
   * Returns the slot for the groups of all rows of {@code file}, deleted or not, or null if the
   * file gets none. An empty value means that aggregation failed or did not reduce the rows.
   */
  static @Nullable CacheSlot<Optional<FileHandle>> findSlot(ScanEntry file, long rollupId) {
    if (file.getRowCount() < MIN_ROW_COUNT || !file.getFile().location().isPacked()) {
      return null;
    }
    List<Segment> segments = file.getHandle().peekSegments();
    return segments == null ? null : segments.getFirst().getPartialSlot(rollupId);
  }

  /** Does nothing while a task is running, since a later query asks again. */
  public void startAggregation(List<ScanEntry> files, RollupRequest rollup) {
    if (files.isEmpty() || !taskPermit.tryAcquire()) {
      return;
    }
    executor.execute(
        () -> {
          try {
            files.forEach(file -> fillSlot(file, rollup));
          } catch (RuntimeException e) {
            LOG.debug("Aggregating a file for rollup {} failed", rollup.rollupId(), e);
          } finally {
            taskPermit.release();
          }
        });
  }

  private void fillSlot(ScanEntry file, RollupRequest rollup) {
    CacheSlot<Optional<FileHandle>> slot = findSlot(file, rollup.rollupId());
    if (slot == null || slot.peek() != null) {
      return;
    }
    ScanContext context = contexts.get();
    Optional<FileHandle> partial =
        rollup
            .aggregator()
            .aggregateRows(
                request -> LiveRowScan.openFile(context, index, request, file.getFile()),
                context,
                MAX_HEAP_BYTES)
            .filter(
                groups -> groups.rowCount() <= PartialAggregate.getMaxGroupCount(file.getFile()))
            .map(groups -> createHandle(file.getFile(), rollup, groups));
    slot.set(partial, SLOT_BYTES + partial.map(FileHandle::countDecodedBytes).orElse(0L));
  }

  private FileHandle createHandle(DataFile source, RollupRequest rollup, Batch groups) {
    return FileHandle.ofRows(
        index.getStore(),
        new DataFile(
            source.location(),
            groups.rowCount(),
            rollup.schema().id(),
            rollup.schema().getColumnIds(),
            List.of(),
            Bounds.UNKNOWN),
        groups);
  }
}
