package dev.lockstep.query;

/** Decides which datasets a statement may read. A view grants no access to its tables. */
@FunctionalInterface
public interface AccessPolicy {
  AccessPolicy ALLOW_ALL = _ -> true;

  /** Returns whether {@code dataset}, given in normalized (ASCII lower-case) form, is readable. */
  boolean canRead(String dataset);
}
