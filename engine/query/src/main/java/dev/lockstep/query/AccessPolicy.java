package dev.lockstep.query;

import java.util.function.Predicate;

/** Decides what a statement may read. A view grants no access to its tables. */
public final class AccessPolicy {
  public static final AccessPolicy ALLOW_ALL = new AccessPolicy(_ -> true);

  private final Predicate<String> isReadable;

  private AccessPolicy(Predicate<String> isReadable) {
    this.isReadable = isReadable;
  }

  /** Allows the datasets whose normalized names satisfy {@code isReadable}. */
  public static AccessPolicy ofDatasets(Predicate<String> isReadable) {
    return new AccessPolicy(isReadable);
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
