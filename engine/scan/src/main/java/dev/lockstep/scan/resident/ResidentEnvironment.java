package dev.lockstep.scan.resident;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.ViewAggregator;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.table.IndexCache;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the resident tables of one node share.
 *
 * @param contexts supplies a context for each task that no statement waits for
 * @param executor runs such tasks
 * @param internalScanner reads the files without affecting what the node follows
 * @param assignments the keys that this node holds of each sharded dataset
 * @param usedBytes the native memory of all tables, those that only scans still hold included
 * @param maxBytes what other processes leave of the capacity
 * @param viewDecoder null while the node cannot aggregate rows
 * @param loadPermits bounds the concurrent loads
 */
record ResidentEnvironment(
    ResidentLimits limits,
    FileStore store,
    IndexCache index,
    MonotonicClock clock,
    Supplier<ScanContext> contexts,
    Executor executor,
    BiFunction<ScanContext, ScanRequest, Scan> internalScanner,
    LocalShards assignments,
    AtomicLong usedBytes,
    AtomicLong maxBytes,
    AtomicReference<@Nullable BiFunction<Rollup, TableSchema, ViewAggregator>> viewDecoder,
    Semaphore loadPermits) {
  /** Returns whether the tables use more than {@code fraction} of the capacity. */
  boolean exceedsCapacity(double fraction) {
    return usedBytes.get() > fraction * Math.min(limits.capacityBytes(), maxBytes.get());
  }
}
