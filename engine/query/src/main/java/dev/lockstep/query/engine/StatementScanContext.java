package dev.lockstep.query.engine;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.LegacyPredicates;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.QueryContext;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.vector.Batch;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Connects scans to the timeout, cancellation and scheduling of their statement. */
final class StatementScanContext implements ScanContext {
  private final Execution execution;
  private final QueryContext context;
  private final ScanCounters counters = new ScanCounters();

  StatementScanContext(Execution execution, QueryContext context) {
    this.execution = execution;
    this.context = context;
  }

  @Override
  public void checkActive() {
    execution.checkActive();
    context.runCheckpoint();
  }

  @Override
  public void reserveBytes(long byteCount) {
    execution.reserveHeap(byteCount);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    T result = execution.await(future);
    context.runCheckpoint();
    return result;
  }

  @Override
  public Optional<ByteBuffer> findLocalFile(FileLocation location) {
    return context.localFiles().apply(location);
  }

  @Override
  public BitSet matchLegacySql(RowPredicate predicate, Batch rows) {
    return LegacyPredicates.matchRows(execution, predicate, rows);
  }

  @Override
  public ScanCounters getCounters() {
    return counters;
  }
}
