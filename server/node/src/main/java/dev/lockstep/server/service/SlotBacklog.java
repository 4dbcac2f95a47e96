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

  boolean isEmpty() {
    return !isGeneral && tenants.isEmpty();
  }
}
