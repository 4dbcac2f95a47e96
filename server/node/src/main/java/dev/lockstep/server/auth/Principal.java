package dev.lockstep.server.auth;

import dev.lockstep.transaction.workspace.DatasetRights;

/** An authenticated caller. {@code tokenId} is public, and safe to log. */
public record Principal(String tokenId, Grants grants) {
  static final String TENANT_CLAIM = "tenant";

  /**
   * Returns whom the caller's use of resources counts against, equally on every node. A new JWT, or
   * a token with the same tenant or principal, keeps it. Tenants of different issuers differ.
   */
  public String getTenantId() {
    String tenant = grants.claims().get(TENANT_CLAIM);
    if (tenant == null) {
      return grants.principal().isEmpty() ? "token:" + tokenId : "principal:" + grants.principal();
    }
    return JwtId.isJwtId(tokenId)
        ? "issuer:" + JwtId.parse(tokenId).issuer() + " tenant:" + tenant
        : "tenant:" + tenant;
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
