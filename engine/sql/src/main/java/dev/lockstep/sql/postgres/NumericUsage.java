package dev.lockstep.sql.postgres;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * What one pass over a statement finds out too late for the {@link Numerics} that it has already
 * translated. A second pass then applies it.
 */
final class NumericUsage {
  private final Set<String> groupKeys = new HashSet<>();
  private final Set<String> assumedNonKeys = new HashSet<>();
  private boolean hasKey;
  private boolean hasOpaqueSyntax;

  /** A key that passed through a construct such as PIVOT would be read as an integer. */
  boolean requestKey() {
    hasKey |= !hasOpaqueSyntax;
    return !hasOpaqueSyntax;
  }

  void markOpaqueSyntax() {
    hasOpaqueSyntax = true;
  }

  void addGroupKey(Expression key) {
    groupKeys.add(key.getSql());
  }

  boolean isGroupKey(Expression value) {
    boolean isKey = groupKeys.contains(value.getSql());
    if (!isKey) {
      assumedNonKeys.add(value.getSql());
    }
    return isKey;
  }

  boolean needsSecondPass() {
    return (hasKey && hasOpaqueSyntax) || !Collections.disjoint(groupKeys, assumedNonKeys);
  }
}
