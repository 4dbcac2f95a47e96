package dev.lockstep.server.service;

import dev.lockstep.common.TenantShare;
import java.util.Set;

/**
 * Whose queries must not start, because enough new statements wait to keep every core busy.
 *
 * @param isGeneral whether so many tenants wait that this applies to all
 */
record SlotBacklog(boolean isGeneral, Set<TenantShare> tenants) {
  static final SlotBacklog NONE = new SlotBacklog(/* isGeneral= */ false, Set.of());
  static final SlotBacklog GENERAL = new SlotBacklog(/* isGeneral= */ true, Set.of());

  /** Returns the backlog of {@code queue}, which is none below {@code minSize} elements. */
  SlotBacklog computeNext(WaitQueue<?> queue, int minSize) {
    if (queue.size() < minSize) {
      return NONE;
    }
    if (queue.getTenants().size() >= minSize) {
      return GENERAL;
    }
    return queue.getTenants().equals(tenants)
        ? this
        : new SlotBacklog(/* isGeneral= */ false, Set.copyOf(queue.getTenants()));
  }

  boolean isEmpty() {
    return !isGeneral && tenants.isEmpty();
  }
}
