package dev.lockstep.server.service;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import dev.lockstep.server.auth.Principal;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the requests in progress on all protocols, and drains them on shutdown. Thread-safe. */
public final class Admission {
  public static final int MAX_CONCURRENT_REQUESTS = 4096;

  /** The key of the request id in the logging context. */
  public static final String REQUEST_ID_KEY = "request_id";

  /** An admitted request. */
  public interface Ticket extends AutoCloseable {
    @Override
    void close();
  }

  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
  private final TenantCounts requestCounts = new TenantCounts(MAX_CONCURRENT_REQUESTS);
  private final MemoryBudget memoryBudget;
  private final QueryQueue queryQueue;
  private final RequestQueue requestQueue;
  private final TenantShares tenantShares;
  private final ClaimedShares claimedShares;
  private volatile boolean isDraining;

  public Admission(
      MemoryBudget memoryBudget,
      QueryQueue queryQueue,
      RequestQueue requestQueue,
      TenantShares tenantShares) {
    this.tenantShares = tenantShares;
    this.claimedShares = new ClaimedShares(tenantShares);
    this.queryQueue = queryQueue;
    this.requestQueue = requestQueue;
    this.memoryBudget = memoryBudget;
  }

  /** Admits a request of {@code caller}, or throws {@code OVERLOADED} or {@code UNAVAILABLE}. */
  public Ticket admitRequest(Principal caller) {
    checkShare(() -> Optional.of(caller));
    return attributeRequest(admitRequest(), caller);
  }

  /**
   * Throws {@code OVERLOADED} if a caller must leave the free permits to others.
   *
   * @param knownCaller is called only while many requests are in progress, and must not block
   */
  public void checkShare(Supplier<Optional<Principal>> knownCaller) {
    int freeCount = permits.availablePermits();
    if (freeCount < MAX_CONCURRENT_REQUESTS / 2
        && !knownCaller
            .get()
            .map(caller -> requestCounts.isWithinShare(caller, freeCount))
            .orElse(requestCounts.countUnreserved(freeCount) > 0)) {
      // awaitRequests takes all permits, which is no overload.
      checkNotDraining();
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "this caller has its share of the MAX_CONCURRENT_REQUESTS=%d requests in progress"
              .formatted(MAX_CONCURRENT_REQUESTS));
    }
  }

  /** Admits a request that {@link #attributeRequest} counts after its authentication. */
  public Ticket admitRequest() {
    checkNotDraining();
    if (!permits.tryAcquire()) {
      throw new LockstepException(
          ErrorCode.OVERLOADED,
          "MAX_CONCURRENT_REQUESTS=%d requests are in progress".formatted(MAX_CONCURRENT_REQUESTS));
    }
    return permits::release;
  }

  /** Counts a request toward the tenant of {@code caller}. The result replaces {@code ticket}. */
  public Ticket attributeRequest(Ticket ticket, Principal caller) {
    requestCounts.incrementCount(caller);
    return () -> {
      requestCounts.decrementCount(caller);
      ticket.close();
    };
  }

  public QueryQueue getQueryQueue() {
    return queryQueue;
  }

  public RequestQueue getRequestQueue() {
    return requestQueue;
  }

  public TenantShare getShare(Principal principal) {
    return tenantShares.getShare(principal.tenantId());
  }

  /** Returns the share in which a JWT for {@code claimedTenant} waits for its verification. */
  public TenantShare getUnverifiedShare(String claimedTenant) {
    return claimedShares.getShare(claimedTenant);
  }

  public void checkNotDraining() {
    if (isDraining) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the node is shutting down; send the request to another node");
    }
  }

  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  public int getActiveRequestCount() {
    return MAX_CONCURRENT_REQUESTS - permits.availablePermits();
  }

  /** Makes the node refuse new requests. */
  public void startDraining() {
    isDraining = true;
  }

  /** Returns whether the requests in progress finished within {@code timeout}. */
  public boolean awaitRequests(Duration timeout) {
    return Uninterruptibles.tryAcquireUninterruptibly(permits, MAX_CONCURRENT_REQUESTS, timeout);
  }
}
