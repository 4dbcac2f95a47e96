package dev.lockstep.server.service;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.TenantShare;
import dev.lockstep.common.TenantShares;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The shares of requests whose JWT is not verified yet, by the tenant that it claims. A tenant that
 * signs a JWT for each request of its flood keeps one of them. Forged claims get only these few
 * turns, and never enter the queue of a verified tenant. Thread-safe.
 */
final class ClaimedShares {
  static final int SHARE_COUNT = 8;

  private final TenantShares shares;

  /** The least recently used comes first. */
  private final SequencedMap<String, String> shareIdsByClaim = new LinkedHashMap<>();

  ClaimedShares(TenantShares shares) {
    this.shares = shares;
  }

  synchronized TenantShare getShare(String claimedTenant) {
    String shareId = shareIdsByClaim.get(claimedTenant);
    if (shareId == null) {
      shareId =
          shareIdsByClaim.size() < SHARE_COUNT
              ? "unverified:" + shareIdsByClaim.size()
              : requireNonNull(shareIdsByClaim.pollFirstEntry()).getValue();
    }
    shareIdsByClaim.putLast(claimedTenant, shareId);
    return shares.getShare(shareId);
  }
}
