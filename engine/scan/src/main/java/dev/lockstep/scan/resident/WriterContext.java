package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.common.Futures;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.vector.Batch;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The context in which commits are applied. It does not yield, because statements may wait for the
 * writer, and no statement's cancellation leaves a commit half applied.
 */
final class WriterContext implements ScanContext {
  private final ResidentEnvironment environment;
  private final ScanCounters counters = new ScanCounters();

  WriterContext(ResidentEnvironment environment) {
    this.environment = environment;
  }

  /** The capacity is reached only if commits outrun the eviction that starts well before. */
  @Override
  public void checkActive() {
    checkState(
        !environment.exceedsCapacity(1),
        "resident tables exceed capacityBytes=%s",
        environment.limits().capacityBytes());
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  @Override
  public Optional<ByteBuffer> findLocalFile(FileLocation location) {
    return Optional.empty();
  }

  @Override
  public BitSet matchLegacySql(RowPredicate predicate, Batch rows) {
    throw new IllegalStateException("only a statement evaluates a delete of format version 1");
  }

  @Override
  public ScanCounters getCounters() {
    return counters;
  }
}
