package dev.lockstep.sql.postgres;

import dev.lockstep.sql.numeric.NumericFunction;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What one pass over a statement finds out too late for the {@link Numerics} that it has already
 * translated. A later pass then applies it.
 */
final class NumericUsage {
  /** Two numbers with one key differ by less than this. */
  private static final BigDecimal KEY_TOLERANCE = BigDecimal.valueOf(2, NumericFunction.KEY_SCALE);

  /** A constant with a greater exponent is out of range, and too long to subtract. */
  private static final int MAX_CONSTANT_SCALE = 2_000;

  private final Set<String> groupKeys = new HashSet<>();
  private final Set<String> assumedNonKeys = new HashSet<>();
  private final NavigableSet<BigDecimal> longConstants = new TreeSet<>();
  private final Set<BigDecimal> assumedIsolatedConstants = new TreeSet<>();

  /**
   * Returns whether the keys of different results can be equal because of {@code constant}, which
   * exceeds every DECIMAL: it is a tiny term, or another constant is within the step of a key.
   */
  boolean needsExactKeys(BigDecimal constant) {
    if (Math.abs((long) constant.scale()) > MAX_CONSTANT_SCALE) {
      return false;
    }
    longConstants.add(constant);
    if (constant.abs().compareTo(KEY_TOLERANCE) < 0 || hasNeighbor(constant)) {
      return true;
    }
    assumedIsolatedConstants.add(constant);
    return false;
  }

  private boolean hasNeighbor(BigDecimal constant) {
    return Stream.of(longConstants.lower(constant), longConstants.higher(constant))
        .anyMatch(
            other -> other != null && other.subtract(constant).abs().compareTo(KEY_TOLERANCE) < 0);
  }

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
    boolean hasChange =
        !Collections.disjoint(groupKeys, assumedNonKeys)
            || assumedIsolatedConstants.stream().anyMatch(this::hasNeighbor);
    assumedNonKeys.clear();
    assumedIsolatedConstants.clear();
    return hasChange;
  }
}
