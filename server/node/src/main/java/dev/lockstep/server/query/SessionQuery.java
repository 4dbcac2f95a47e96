package dev.lockstep.server.query;

import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryStats;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.QuotaLimiter;
import org.jspecify.annotations.Nullable;

/**
 * A query that runs in an engine session instead of a page. It counts toward its tenant's share and
 * quota, and its first outcome goes to the query log. Not thread-safe.
 */
public final class SessionQuery implements AutoCloseable {
  private final Principal principal;
  private final TenantShare tenant;
  private final String sql;
  private final @Nullable String defaultDataset;
  private final QueryLog queryLog;
  private final long startNanos = MonotonicClock.SYSTEM.getNanos();
  private Admission.Ticket quotaTicket = () -> {};
  private boolean hasEnded;

  SessionQuery(
      Principal principal,
      TenantShare tenant,
      String sql,
      @Nullable String defaultDataset,
      QueryLog queryLog) {
    this.principal = principal;
    this.tenant = tenant;
    this.sql = sql;
    this.defaultDataset = defaultDataset;
    this.queryLog = queryLog;
  }

  void acquireQuota(QuotaLimiter quotas, QuotaLimiter.Enforcement enforcement) {
    try {
      quotaTicket = quotas.admitPage(tenant, enforcement);
    } catch (LockstepException e) {
      recordFailure(e);
      throw e;
    }
  }

  /** Returns a context whose CPU time, memory and DuckDB permits count toward the tenant. */
  public QueryContext attributeContext(QueryContext context) {
    return context.toBuilder().setScheduling(tenant, () -> {}).build();
  }

  /** Ends the query. {@code rowCount} is negative if it was only described. */
  public void recordSuccess(@Nullable QueryStats stats, long rowCount) {
    endQuery(RunningStatement.SUCCESS, stats, rowCount);
  }

  public void recordFailure(RuntimeException failure) {
    endQuery(RunningStatement.describeFailure(failure), null, /* rowCount= */ -1);
  }

  private void endQuery(String outcome, @Nullable QueryStats stats, long rowCount) {
    if (!hasEnded) {
      hasEnded = true;
      quotaTicket.close();
      queryLog.addStatement(
          new FinishedStatement(
              tenant.getTenantId(),
              principal.tokenId(),
              defaultDataset,
              outcome,
              MonotonicClock.SYSTEM.getNanos() - startNanos,
              0,
              0,
              stats,
              rowCount),
          sql);
    }
  }

  @Override
  public void close() {
    if (!hasEnded) {
      recordFailure(new QueryCancelledException());
    }
  }
}
