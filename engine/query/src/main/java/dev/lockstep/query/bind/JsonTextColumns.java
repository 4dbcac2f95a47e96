package dev.lockstep.query.bind;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which output columns of a serialized operator may hold the text of a JSON value.
 *
 * @param leading a flag for each of the first columns, whose positions are known
 * @param isComplete whether the operator has no other column
 * @param hasTrailingText the flag of every other column
 */
record JsonTextColumns(List<Boolean> leading, boolean isComplete, boolean hasTrailingText) {
  static final JsonTextColumns NONE = of(List.of());

  static JsonTextColumns of(List<Boolean> flags) {
    return new JsonTextColumns(flags, true, false);
  }

  /** Returns columns of an unknown layout. */
  static JsonTextColumns ofUnknown(boolean hasText) {
    return new JsonTextColumns(List.of(), false, hasText);
  }

  static JsonTextColumns ofPlain(int count) {
    return of(Collections.nCopies(count, false));
  }

  boolean hasText() {
    return hasTrailingText || leading.contains(true);
  }

  boolean isText(int index) {
    if (index < leading.size()) {
      return leading.get(index);
    }
    return isComplete ? hasText() : hasTrailingText;
  }

  JsonTextColumns appendColumns(JsonTextColumns next) {
    if (!isComplete) {
      return new JsonTextColumns(leading, false, hasTrailingText || next.hasText());
    }
    List<Boolean> flags = new ArrayList<>(leading);
    flags.addAll(next.leading);
    return new JsonTextColumns(flags, next.isComplete, next.hasTrailingText);
  }

  /** Returns the columns of a set operation on these and {@code other}. */
  JsonTextColumns mergeColumns(JsonTextColumns other) {
    return new JsonTextColumns(
        IntStream.range(0, Math.max(leading.size(), other.leading.size()))
            .mapToObj(index -> isText(index) || other.isText(index))
            .toList(),
        isComplete || other.isComplete,
        hasTrailingText || other.hasTrailingText);
  }

  /** Applies a projection map. An empty one selects all columns. */
  JsonTextColumns selectColumns(JsonNode indexes) {
    return indexes.isEmpty()
        ? this
        : of(indexes.valueStream().map(index -> isText(index.asInt())).toList());
  }
}
