package dev.lockstep.query;

import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides what a statement may read. A view grants no access to its tables. */
public final class AccessPolicy {
  public static final AccessPolicy ALLOW_ALL = new AccessPolicy(_ -> true, null);

  private final Predicate<String> isReadable;

  private final @Nullable Tenant tenant;

  private AccessPolicy(Predicate<String> isReadable, @Nullable Tenant tenant) {
    this.tenant = tenant;
    this.isReadable = isReadable;
  }

  /** Allows the datasets whose normalized names satisfy {@code isReadable}. */
  public static AccessPolicy ofDatasets(Predicate<String> isReadable) {
    return new AccessPolicy(isReadable, null);
  }

  /** Like {@link #ofDatasets}, but allows only the rows that policies give to {@code tenant}. */
  public static AccessPolicy ofTenant(Predicate<String> isReadable, Tenant tenant) {
    return new AccessPolicy(isReadable, tenant);
  }

  public Optional<Tenant> findTenant() {
    return Optional.ofNullable(tenant);
  }

  /** Throws for a tenant, to whom {@code feature} could reveal hidden rows. */
  public void checkUnrestricted(String feature) {
    if (tenant != null) {
      throw Tenant.createRefusal(feature);
    }
  }

  /** Returns whether {@code dataset}, given in normalized (ASCII lower-case) form, is readable. */
  public boolean canRead(String dataset) {
    return isReadable.test(dataset);
  }

  /** Returns whether everything is readable, also what belongs to no known dataset. */
  public boolean canReadAll() {
    return equals(ALLOW_ALL);
  }
}
