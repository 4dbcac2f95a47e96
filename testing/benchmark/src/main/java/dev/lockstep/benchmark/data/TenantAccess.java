package dev.lockstep.benchmark.data;

/** How the queries of a tenant authenticate. */
public enum TenantAccess {
  /** With the token of the run. There is no row policy. */
  SHARED_TOKEN,
  /** With a stored token, which a row policy limits to the tenant's rows. */
  TENANT_TOKEN,
  /** With a JWT, under the same policy. */
  TENANT_JWT;

  public boolean hasRowPolicy() {
    return this != SHARED_TOKEN;
  }
}
