package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which output columns of a serialized operator have the flag of a {@link ColumnTracer}.
 *
 * @param leading a flag for each of the first columns, whose positions are known
 * @param isComplete whether the operator has no other column
 * @param hasTrailingFlag the flag of every other column
 */
record ColumnFlags(List<Boolean> leading, boolean isComplete, boolean hasTrailingFlag) {
  static final ColumnFlags NONE = of(List.of());

  static ColumnFlags of(List<Boolean> flags) {
    return new ColumnFlags(flags, true, false);
  }

  /** Returns columns of an unknown layout. */
  static ColumnFlags ofUnknown(boolean hasFlag) {
    return new ColumnFlags(List.of(), false, hasFlag);
  }

  static ColumnFlags ofPlain(int count) {
    return of(Collections.nCopies(count, false));
  }

  boolean hasFlag() {
    return hasTrailingFlag || leading.contains(true);
  }

  boolean isSet(int index) {
    if (index < leading.size()) {
      return leading.get(index);
    }
    return isComplete ? hasFlag() : hasTrailingFlag;
  }

  ColumnFlags appendColumns(ColumnFlags next) {
    if (!isComplete) {
      return new ColumnFlags(leading, false, hasTrailingFlag || next.hasFlag());
    }
    List<Boolean> flags = new ArrayList<>(leading);
    flags.addAll(next.leading);
    return new ColumnFlags(flags, next.isComplete, next.hasTrailingFlag);
  }

  /** Returns the columns of a set operation on these and {@code other}. */
  ColumnFlags mergeColumns(ColumnFlags other) {
    return new ColumnFlags(
        IntStream.range(0, Math.max(leading.size(), other.leading.size()))
            .mapToObj(index -> isSet(index) || other.isSet(index))
            .toList(),
        isComplete || other.isComplete,
        hasTrailingFlag || other.hasTrailingFlag);
  }

  /** Applies a projection map. An empty one selects all columns. */
  ColumnFlags selectColumns(JsonNode indexes) {
    return indexes.isEmpty()
        ? this
        : of(indexes.valueStream().map(index -> isSet(index.asInt())).toList());
  }
}
