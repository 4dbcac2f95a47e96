package dev.lockstep.query.engine;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.common.Futures;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.duckdb.LegacyPredicates;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Workers;
import dev.lockstep.executor.operator.fragment.FragmentRunner;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.bind.AuthorizedTable;
import dev.lockstep.query.fragment.FragmentResult;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.vector.Batch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives one statement of the Java executor its scans, memory and workers, and times its waits. */
final class JavaRunContext implements ExecutionContext, ScanContext {
  /** Reservations grow in steps of this size. The first is free, so small statements always run. */
  private static final long RESERVATION_BYTES = 256 << 10;

  /** A checkpoint that takes longer has given up the core. */
  private static final long MIN_YIELD_NANOS = 50_000;

  private final Components components;
  private final ExecutorResources resources;
  private final LazyExecution execution;
  private final QueryContext context;
  private final MemoryBudget.Lease memory;
  private final ScanCounters counters = new ScanCounters();
  private final Thread owner = Thread.currentThread();
  private final StatementWorkers workers;
  private List<AuthorizedTable> sources = List.of();
  private long fetchNanos;
  private long queueNanos;
  private boolean isProfiled;
  private boolean followsTables = true;
  private @Nullable FragmentRunner fragmentRunner;

  // Guarded by this.
  private final Set<String> remoteNodes = new HashSet<>();
  private long remoteCpuNanos;
  private long usedBytes;
  private long reservedBytes;
  private boolean hasStatementLimit = true;

  JavaRunContext(
      Components components,
      ExecutorResources resources,
      LazyExecution execution,
      QueryContext context) {
    this.components = components;
    this.memory = components.database().getMemoryBudget().openLease();
    memory.setTenant(context.tenantShare());
    this.resources = resources;
    this.workers = new StatementWorkers(resources, context.tenantShare());
    this.execution = execution;
    this.context = context;
  }

  /** Sets the tables that the statement may scan. Call it before the plan starts. */
  void setSources(List<AuthorizedTable> newSources) {
    sources = newSources;
  }

  @Override
  public Scan openScan(ScanRequest request) {
    return getSource(request)
        .openScan(
            request,
            allowed ->
                followsTables
                    ? components.scanner().openScan(this, allowed)
                    : components.scanner().openInternalScan(this, allowed));
  }

  /**
   * Keeps a fragment from making this node prepare each later commit to the tables that it joins.
   */
  void disableFollowing() {
    followsTables = false;
  }

  void setFragmentRunner(FragmentRunner runner) {
    fragmentRunner = runner;
  }

  @Override
  public @Nullable FragmentRunner findFragmentRunner() {
    return fragmentRunner;
  }

  synchronized void recordFragment(String node, FragmentResult result) {
    remoteNodes.add(node);
    remoteCpuNanos += result.cpuTime().toNanos();
    counters.add(ScanCounters.Counter.CACHE_HITS, result.cacheHitCount());
    counters.add(ScanCounters.Counter.CACHE_MISSES, result.cacheMissCount());
    counters.add(ScanCounters.Counter.FETCHED_BYTES, result.fetchedBytes());
  }

  /** Call it when the reader of a streamed result asks for more rows. */
  void recordReaderWait() {
    workers.recordOwnerWait();
  }

  /** Counts the wait for other nodes as one for data. */
  void recordRemoteWait(long waitNanos) {
    if (owner.equals(Thread.currentThread())) {
      fetchNanos += waitNanos;
      workers.recordOwnerWait();
    }
  }

  AuthorizedTable getSource(ScanRequest request) {
    for (AuthorizedTable source : sources) {
      if (source.isTableOf(request)) {
        return source;
      }
    }
    throw new IllegalStateException(
        "the statement has not resolved table=" + request.table().getName());
  }

  @Override
  public void checkActive() {
    long startNanos = System.nanoTime();
    execution.checkActive(startNanos);
    context.runCheckpoint();
    if (!owner.equals(Thread.currentThread())) {
      workers.runCheckpoint(startNanos);
      return;
    }
    workers.checkFailure();
    long waitNanos = System.nanoTime() - startNanos;
    if (waitNanos >= MIN_YIELD_NANOS) {
      queueNanos += waitNanos;
      workers.recordOwnerWait();
    }
    workers.sampleOwnerCpu(startNanos + waitNanos);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (future.isDone()) {
      return Futures.await(future);
    }
    long startNanos = System.nanoTime();
    T result = execution.get().await(future);
    long waitNanos = System.nanoTime() - startNanos;
    if (owner.equals(Thread.currentThread())) {
      fetchNanos += waitNanos;
      workers.recordOwnerWait();
    } else {
      workers.recordWait(waitNanos);
    }
    checkActive();
    return result;
  }

  @Override
  public Optional<ByteBuffer> findLocalFile(FileLocation location) {
    return context.localFiles().apply(location);
  }

  @Override
  public BitSet matchLegacySql(RowPredicate predicate, Batch rows) {
    return LegacyPredicates.matchRows(execution.get(), predicate, rows);
  }

  @Override
  public ScanCounters getCounters() {
    return counters;
  }

  void enableProfiling() {
    isProfiled = true;
  }

  @Override
  public boolean isProfiled() {
    return isProfiled;
  }

  @Override
  public int getRowsPerWorker() {
    return components.config().rowsPerWorker();
  }

  @Override
  public Workers getWorkers() {
    return workers;
  }

  @Override
  public long getMemoryLimitBytes() {
    return resources.maxStatementBytes;
  }

  /** DuckDB, which can spill, runs a statement that gets no memory here. */
  @Override
  public synchronized void reserveBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > reservedBytes + RESERVATION_BYTES) {
      checkSupported(
          (!hasStatementLimit || usedBytes <= resources.maxStatementBytes)
              && memory.tryReserveBytes(usedBytes - reservedBytes),
          UnsupportedPlanException.MEMORY_LIMIT);
      reservedBytes = usedBytes;
    }
  }

  /**
   * If they counted toward its own limit, hidden rows could move a tenant's statement to DuckDB.
   */
  @Override
  public void reserveDecodingBytes(long byteCount) {
    if (sources.stream().anyMatch(AuthorizedTable::isRestricted)) {
      checkSupported(memory.tryReserveBytes(byteCount), UnsupportedPlanException.MEMORY_LIMIT);
    } else {
      reserveBytes(byteCount);
    }
  }

  /** Leaves only the limits of the node's budget, because DuckDB can no longer take over. */
  synchronized void removeStatementLimit() {
    hasStatementLimit = false;
  }

  @Override
  public synchronized void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    if (usedBytes + RESERVATION_BYTES < reservedBytes) {
      memory.releaseBytes(reservedBytes - usedBytes);
      reservedBytes = usedBytes;
    }
  }

  void releaseMemory() {
    memory.close();
    workers.recordStatementEnd();
  }

  /**
   * Returns the statistics of a statement whose execution, waits included, took {@code runNanos}.
   */
  synchronized QueryStats createStats(
      long rowCount, long parseNanos, long planNanos, long runNanos) {
    long executeNanos = Math.max(0, runNanos - fetchNanos - queueNanos);
    return new QueryStats(
        counters.get(ScanCounters.Counter.FILES),
        counters.get(ScanCounters.Counter.PRUNED_FILES),
        counters.get(ScanCounters.Counter.CACHE_HITS),
        counters.get(ScanCounters.Counter.CACHE_MISSES),
        counters.get(ScanCounters.Counter.FETCHED_BYTES),
        rowCount,
        1 + remoteNodes.size(),
        new QueryStats.Timings(
            Duration.ofNanos(parseNanos),
            Duration.ofNanos(planNanos),
            Duration.ofNanos(fetchNanos),
            Duration.ofNanos(queueNanos),
            Duration.ofNanos(executeNanos),
            Duration.ofNanos(workers.computeCpuNanos(executeNanos) + remoteCpuNanos)),
        null);
  }
}
