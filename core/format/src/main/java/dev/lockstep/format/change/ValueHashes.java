package dev.lockstep.format.change;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Hashes the values that a filter allows in one column. */
final class ValueHashes {
  private ValueHashes() {}

  /** Returns empty if the values are no finite set, or include NULL. */
  static Optional<KeyHashes> findHashes(Filter filter, int columnId) {
    List<Value> values = new ArrayList<>();
    return addValues(filter, columnId, values)
        ? KeyHashes.of(values.stream().mapToInt(value -> KeyHashes.hashKey(List.of(value))))
        : Optional.empty();
  }

  /** Returns false, and leaves {@code values} as it was, if they are no finite set. */
  private static boolean addValues(Filter filter, int columnId, List<Value> values) {
    int oldSize = values.size();
    boolean isFinite =
        switch (filter) {
          case Filter.Or(var operands) ->
              operands.stream().allMatch(operand -> addValues(operand, columnId, values));
          case Filter.And(var operands) ->
              operands.stream().anyMatch(operand -> addValues(operand, columnId, values));
          case Filter.Range range ->
              range.columnId() == columnId
                  && range.isSingleValue()
                  && values.add(requireNonNull(range.lower()));
          case Filter.IsNull _ -> false;
        };
    if (!isFinite) {
      values.subList(oldSize, values.size()).clear();
    }
    return isFinite;
  }
}
