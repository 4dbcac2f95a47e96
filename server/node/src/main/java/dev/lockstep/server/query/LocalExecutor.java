package dev.lockstep.server.query;

import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.routing.QueryRouter.LocalLoad;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.server.auth.Principal;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Executes pages on this node, and accounts for their load. Thread-safe. */
public final class LocalExecutor {
  private final QueryEngine engine;
  private final SnapshotSource snapshots;
  private final Membership membership;
  private final SlowQueryLog slowQueryLog;
  private final MonotonicClock clock;
  private final PageQueue pageQueue;
  private final AtomicInteger activePageCount = new AtomicInteger();

  public LocalExecutor(
      QueryEngine engine,
      SnapshotSource snapshots,
      Membership membership,
      Duration slowQueryThreshold,
      MonotonicClock clock) {
    this.engine = engine;
    this.snapshots = snapshots;
    this.membership = membership;
    this.slowQueryLog = new SlowQueryLog(slowQueryThreshold);
    this.clock = clock;
    this.pageQueue = PageQueue.create(membership.getSelf().coreCount());
  }

  LocalLoad getLoad() {
    if (!pageQueue.hasFreeSlot()) {
      return LocalLoad.FULL;
    }
    return activePageCount.get() < membership.getSelf().coreCount()
        ? LocalLoad.IDLE
        : LocalLoad.BUSY;
  }

  /** Opens the version that {@code request} selects, runs it, and returns the time to open it. */
  Duration executePage(
      Principal principal, QueryRequest request, List<String> datasets, PageWriter writer) {
    long startNanos = clock.getNanos();
    try (var opened = snapshots.openSnapshot(request.selector(), datasets)) {
      Duration snapshotTime = clock.getElapsedSince(startNanos);
      QueryContext context = request.createContext(principal, opened.snapshot());
      request.expectedSchemas().checkSnapshot(engine, context);
      // After the snapshot, so that pages waiting for the catalog hold no slot.
      try (var _ = pageQueue.acquireSlot()) {
        writer.startPage(opened.snapshot().getVersion());
        Duration busyTime = executeStatements(principal, request, context, writer);
        if (!datasets.isEmpty()) {
          membership.recordQueryTime(datasets.getFirst(), busyTime);
        }
      } catch (RuntimeException e) {
        throw snapshots.translateFailure(opened, e);
      }
      return snapshotTime;
    }
  }

  /** Writes each result to a started page, and returns the time that a core was busy. */
  public Duration executeStatements(
      Principal principal, QueryRequest request, QueryContext context, PageWriter writer) {
    long version = context.snapshot().getVersion();

    Duration busyTime = Duration.ZERO;
    activePageCount.incrementAndGet();
    try {
      for (SqlStatement statement : request.statements()) {
        long startNanos = clock.getNanos();
        try (QueryResult result =
            engine.execute(context, statement.sql(), statement.parameters())) {
          writer.writeResult(RowCursor.wrapResult(result));
          QueryStats stats = result.getStats();
          slowQueryLog.recordStatement(
              principal, statement.sql(), version, clock.getElapsedSince(startNanos), stats);
          // Waiting for the store or a core does not count, or slow owners would add cold ones.
          busyTime = busyTime.plus(stats.timings().executeCpu());
        }
      }
      return busyTime;
    } finally {
      activePageCount.decrementAndGet();
    }
  }

  /** Starts {@code statement} for a caller that reads the result at its own pace. */
  public QueryResult openResult(Principal principal, QueryContext context, SqlStatement statement) {
    long startNanos = clock.getNanos();
    QueryResult result = engine.execute(context, statement.sql(), statement.parameters());
    slowQueryLog.recordStatement(
        principal,
        statement.sql(),
        context.snapshot().getVersion(),
        clock.getElapsedSince(startNanos),
        result.getStats());
    return result;
  }

  /** Writes the result of the only statement of {@code request} as an Arrow IPC stream. */
  public void writeArrow(
      Principal principal, QueryRequest request, QueryContext context, OutputStream output)
      throws IOException {
    if (request.statements().size() != 1) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "an Arrow response holds the result of exactly one statement");
    }
    SqlStatement statement = request.statements().getFirst();
    long startNanos = clock.getNanos();
    QueryStats stats = engine.writeArrow(context, statement.sql(), statement.parameters(), output);
    slowQueryLog.recordStatement(
        principal,
        statement.sql(),
        context.snapshot().getVersion(),
        clock.getElapsedSince(startNanos),
        stats);
  }
}
