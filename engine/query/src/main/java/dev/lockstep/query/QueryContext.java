package dev.lockstep.query;

import dev.lockstep.common.TenantShare;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.FileLocation;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a statement reads and on whose behalf. Statements that share a context read one version.
 *
 * @param defaultDataset resolves unqualified table names
 * @param timeout per statement, including the time that the caller takes to read the result; null
 *     for the engine's default
 * @param localFiles the content of files that are not in the object store yet
 * @param yieldPoint the scheduler's part of {@link #runCheckpoint}
 * @param tenantShare what the statement's memory and its use of DuckDB count against
 * @param now the value of {@code now()}; if null, each statement reads the clock once
 */
public record QueryContext(
    Snapshot snapshot,
    AccessPolicy accessPolicy,
    @Nullable String defaultDataset,
    @Nullable Duration timeout,
    Cancellation cancellation,
    Function<FileLocation, Optional<byte[]>> localFiles,
    Runnable yieldPoint,
    TenantShare tenantShare,
    QueryLogRows queryLog,
    @Nullable Instant now) {

  public static QueryContext of(Snapshot snapshot, AccessPolicy accessPolicy) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        null,
        null,
        new Cancellation(),
        _ -> Optional.empty(),
        () -> {},
        TenantShare.UNATTRIBUTED,
        QueryLogRows.UNAVAILABLE,
        null);
  }

  public QueryContext withSnapshot(Snapshot newSnapshot) {
    return new QueryContext(
        newSnapshot,
        accessPolicy,
        defaultDataset,
        timeout,
        cancellation,
        localFiles,
        yieldPoint,
        tenantShare,
        queryLog,
        now);
  }

  public QueryContext withDefaultDataset(@Nullable String dataset) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        dataset,
        timeout,
        cancellation,
        localFiles,
        yieldPoint,
        tenantShare,
        queryLog,
        now);
  }

  public QueryContext withTimeout(@Nullable Duration newTimeout) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        defaultDataset,
        newTimeout,
        cancellation,
        localFiles,
        yieldPoint,
        tenantShare,
        queryLog,
        now);
  }

  public QueryContext withCancellation(Cancellation newCancellation) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        defaultDataset,
        timeout,
        newCancellation,
        localFiles,
        yieldPoint,
        tenantShare,
        queryLog,
        now);
  }

  public QueryContext withLocalFiles(Function<FileLocation, Optional<byte[]>> files) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        defaultDataset,
        timeout,
        cancellation,
        files,
        yieldPoint,
        tenantShare,
        queryLog,
        now);
  }

  public QueryContext withScheduling(TenantShare newShare, Runnable newYieldPoint) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        defaultDataset,
        timeout,
        cancellation,
        localFiles,
        newYieldPoint,
        newShare,
        queryLog,
        now);
  }

  public QueryContext withQueryLog(QueryLogRows rows) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        defaultDataset,
        timeout,
        cancellation,
        localFiles,
        yieldPoint,
        tenantShare,
        rows,
        now);
  }

  public QueryContext withNow(@Nullable Instant newNow) {
    return new QueryContext(
        snapshot,
        accessPolicy,
        defaultDataset,
        timeout,
        cancellation,
        localFiles,
        yieldPoint,
        tenantShare,
        queryLog,
        newNow);
  }

  /**
   * Lets other work run if the statement has used its quantum, and throws if it is cancelled. Call
   * it between batches and after blocking waits, without holding a lock. It usually costs one read
   * of the clock.
   */
  public void runCheckpoint() {
    cancellation.checkActive();
    yieldPoint.run();
  }
}
