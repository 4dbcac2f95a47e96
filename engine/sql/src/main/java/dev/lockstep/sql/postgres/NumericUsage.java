package dev.lockstep.sql.postgres;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What one pass over a statement finds out too late for the {@link Numerics} that it has already
 * translated. A later pass then applies it.
 */
final class NumericUsage {
  private final Set<String> groupKeys = new HashSet<>();
  private final Set<String> assumedNonKeys = new HashSet<>();

  void addGroupKey(Expression key) {
    groupKeys.addAll(listSpellings(key));
  }

  boolean isGroupKey(Expression value) {
    List<String> spellings = listSpellings(value);
    boolean isKey = !Collections.disjoint(groupKeys, spellings);
    if (!isKey) {
      assumedNonKeys.addAll(spellings);
    }
    return isKey;
  }

  /** The text of a column is the same with and without a qualifier. */
  private static List<String> listSpellings(Expression value) {
    return value.getSql().startsWith("\"") && !value.getElements().isEmpty()
        ? List.of(value.getSql(), value.getElements().getFirst().getSql())
        : List.of(value.getSql());
  }

  /** Returns whether the findings of a pass change its translation, and prepares the next one. */
  boolean applyFindings() {
    boolean hasChange = !Collections.disjoint(groupKeys, assumedNonKeys);
    assumedNonKeys.clear();
    return hasChange;
  }
}
