package dev.lockstep.server.service;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.common.BargingLock;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TenantShare;
import dev.lockstep.server.auth.Quota;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Enforces quotas on this node. See journal/quotas.md. Thread-safe. */
public final class QuotaLimiter {
  /** An idle tenant accumulates the CPU time of this period. */
  static final Duration BURST_PERIOD = Duration.ofSeconds(5);

  /** The CPU time that {@link Enforcement#CANCELLATION} may add to one debt. */
  static final Duration CANCELLATION_RESERVE = Duration.ofSeconds(5);

  private static final String REFUSAL_PREFIX = "quota exceeded: ";

  /** Which limits of a quota can refuse a query. Every admitted query counts toward all limits. */
  public enum Enforcement {
    STRICT,
    /** Admits one query above {@code concurrent_statements}. */
    ONE_EXTRA_STATEMENT,
    /** Also admits a query during a CPU debt, while the reserve for that lasts. */
    CANCELLATION,
    NONE
  }

  private final Function<String, @Nullable Quota> quotaFinder;
  private final MonotonicClock clock;
  private final Cache<TenantShare, Account> accounts =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  public QuotaLimiter(Function<String, @Nullable Quota> quotaFinder, MonotonicClock clock) {
    this.quotaFinder = quotaFinder;
    this.clock = clock;
  }

  /**
   * Returns whether {@code error}, from any node, is a quota's refusal. Clients handle it like
   * overload, so it has that code, but it says nothing about the node's load.
   */
  public static boolean isRefusal(LockstepException error) {
    return error.getCode() == ErrorCode.OVERLOADED
        && String.valueOf(error.getMessage()).startsWith(REFUSAL_PREFIX);
  }

  public boolean limitsConcurrentStatements(String tenantId) {
    Quota quota = quotaFinder.apply(tenantId);
    return quota != null && quota.concurrentStatements() != null;
  }

  /** Admits a page of {@code tenant}, or throws {@code OVERLOADED}. Only the first close counts. */
  public Admission.Ticket admitPage(TenantShare tenant) {
    return admitPage(tenant, Enforcement.STRICT);
  }

  public Admission.Ticket admitPage(TenantShare tenant, Enforcement enforcement) {
    Quota quota = quotaFinder.apply(tenant.getTenantId());
    if (quota == null) {
      return () -> {};
    }
    Account account = accounts.get(tenant, _ -> new Account());
    boolean usesReserve = account.startPage(quota, tenant, enforcement);
    long startNanos = usesReserve ? clock.getNanos() : 0;
    long startUsedNanos = usesReserve ? tenant.getUsedNanos() : 0;
    AtomicBoolean isClosed = new AtomicBoolean();
    return () -> {
      if (!isClosed.getAndSet(true)) {
        // The elapsed time excludes a cancelled statement's CPU time, which is charged at its end.
        account.finishPage(
            tenant,
            usesReserve
                ? Math.min(clock.getNanos() - startNanos, tenant.getUsedNanos() - startUsedNanos)
                : 0);
      }
    };
  }

  /** A token bucket of CPU time, which can go into debt, and the running pages. */
  private final class Account {
    private final BargingLock lock = new BargingLock();
    private @Nullable Quota lastQuota;
    private double balanceNanos;
    private long lastUpdateNanos;
    private long lastUsedNanos;
    private long usedReserveNanos;
    private int runningCount;

    /** Returns whether the page uses the {@link #CANCELLATION_RESERVE}. */
    // A quota that was deleted and set again is equal, but must not charge the time in between.
    @SuppressWarnings("ReferenceEquality")
    boolean startPage(Quota quota, TenantShare tenant, Enforcement enforcement) {
      try (var _ = lock.acquireLock()) {
        boolean usesReserve = false;
        if (quota.cores() != null) {
          updateBalance(quota.cores(), tenant.getUsedNanos(), /* isNewQuota= */ quota != lastQuota);
          lastQuota = quota;
          if (balanceNanos > 0) {
            usedReserveNanos = 0;
          } else if (enforcement == Enforcement.CANCELLATION
              && usedReserveNanos < CANCELLATION_RESERVE.toNanos()) {
            usesReserve = true;
          } else if (enforcement != Enforcement.NONE) {
            throw createRefusal("cores=" + quota.cores());
          }
        }
        int extraCount = enforcement == Enforcement.STRICT ? 0 : 1;
        if (enforcement != Enforcement.NONE
            && quota.concurrentStatements() != null
            && runningCount - extraCount >= quota.concurrentStatements()) {
          throw createRefusal("concurrent_statements=" + quota.concurrentStatements());
        }
        runningCount++;
        tenant.retainUntil(Long.MAX_VALUE);
        return usesReserve;
      }
    }

    /** Retains {@code tenant}, and so this account, until its debt is paid. */
    void finishPage(TenantShare tenant, long reserveNanos) {
      try (var _ = lock.acquireLock()) {
        usedReserveNanos += reserveNanos;
        if (--runningCount > 0) {
          return;
        }
        long debtNanos = 0;
        Double cores = lastQuota == null ? null : lastQuota.cores();
        if (cores != null) {
          updateBalance(cores, tenant.getUsedNanos(), /* isNewQuota= */ false);
          debtNanos = (long) (-balanceNanos / cores);
        }
        tenant.retainUntil(clock.getNanos() + debtNanos);
      }
    }

    private void updateBalance(double cores, long usedNanos, boolean isNewQuota) {
      long nowNanos = clock.getNanos();
      double maxNanos = cores * BURST_PERIOD.toNanos();
      double changeNanos = cores * (nowNanos - lastUpdateNanos) - (usedNanos - lastUsedNanos);
      balanceNanos = isNewQuota ? maxNanos : Math.min(maxNanos, balanceNanos + changeNanos);
      lastUpdateNanos = nowNanos;
      lastUsedNanos = usedNanos;
    }
  }

  private static LockstepException createRefusal(String limit) {
    return new LockstepException(
        ErrorCode.OVERLOADED,
        REFUSAL_PREFIX + "this caller is limited to " + limit + "; retry later");
  }
}
