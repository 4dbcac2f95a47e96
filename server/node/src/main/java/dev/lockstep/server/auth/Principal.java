package dev.lockstep.server.auth;

import dev.lockstep.transaction.workspace.DatasetRights;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated caller.
 *
 * @param tokenId is public, and safe to log
 * @param tenantId whom the caller's use of resources counts against, equally on every node. A new
 *     JWT, or a token with the same tenant or principal, keeps it. Tenants of different issuers
 *     differ.
 */
public record Principal(String tokenId, Grants grants, String tenantId) {
  static final String TENANT_CLAIM = "tenant";

  public Principal(String tokenId, Grants grants) {
    this(tokenId, grants, deriveTenantId(tokenId, grants));
  }

  private static String deriveTenantId(String tokenId, Grants grants) {
    String tenant = grants.claims().get(TENANT_CLAIM);
    if (tenant == null) {
      return grants.principal().isEmpty() ? "token:" + tokenId : "principal:" + grants.principal();
    }
    return JwtId.isJwtId(tokenId)
        ? "issuer:" + JwtId.parse(tokenId).issuer() + " tenant:" + tenant
        : "tenant:" + tenant;
  }

  /**
   * Returns this caller for a request that asks for {@code maxStaleness}, or for the token's if it
   * is null. It also bounds the age of the policies, so a tenant can only lower it.
   */
  public Principal requestStaleness(@Nullable Duration maxStaleness) {
    if (maxStaleness == null) {
      return this;
    }
    Grants requested = grants.withMaxStaleness(maxStaleness);
    return grants.hasClaims() && maxStaleness.compareTo(grants.maxStaleness()) > 0
        ? this
        : new Principal(tokenId, requested, tenantId);
  }

  public DatasetRights getDatasetRights() {
    return new DatasetRights(
        grants.toAccessPolicy(),
        grants::canWrite,
        grants::canImport,
        grants.principal(),
        grants.admin());
  }
}
