package dev.lockstep.server.service;

import dev.lockstep.server.auth.Principal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts what each tenant holds of a limit, such as a node's requests or sessions. A tenant may
 * hold twice what is free, and only admins get the last hundredth. Thread-safe.
 */
public final class TenantCounts {
  private final int adminReserveCount;
  private final Map<String, Integer> countsByTenantId = new ConcurrentHashMap<>();

  public TenantCounts(int maxCount) {
    this.adminReserveCount = Math.ceilDiv(maxCount, 100);
  }

  /** Returns whether {@code caller} may take one of {@code freeCount} units. */
  public boolean isWithinShare(Principal caller, int freeCount) {
    return caller.grants().admin()
        || countsByTenantId.getOrDefault(caller.tenantId(), 0) < 2 * countUnreserved(freeCount);
  }

  /** Returns how many of {@code freeCount} units are not reserved for admins. */
  int countUnreserved(int freeCount) {
    return freeCount - adminReserveCount;
  }

  public void incrementCount(Principal caller) {
    countsByTenantId.merge(caller.tenantId(), 1, Integer::sum);
  }

  public void decrementCount(Principal caller) {
    countsByTenantId.computeIfPresent(
        caller.tenantId(), (_, count) -> count == 1 ? null : count - 1);
  }
}
