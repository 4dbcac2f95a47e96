package dev.lockstep.server.auth;

import dev.lockstep.transaction.workspace.DatasetRights;

/** An authenticated caller. {@code tokenId} is public, and safe to log. */
public record Principal(String tokenId, Grants grants) {
  public DatasetRights getDatasetRights() {
    return new DatasetRights(
        grants.toAccessPolicy(),
        grants::canWrite,
        grants::canImport,
        grants.principal(),
        grants.admin());
  }
}
