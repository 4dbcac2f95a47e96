package dev.lockstep.parquet.read;

import dev.lockstep.parquet.InvalidInputException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A decoded struct, list or map. Its elements are NULL, scalar values or nested values. */
public sealed interface NestedValue {
  /** The most levels of an input schema. A Parquet list or map takes two. */
  int MAX_DEPTH = 64;

  record Struct(List<String> names, List<@Nullable Object> values) implements NestedValue {}

  record Array(List<@Nullable Object> elements) implements NestedValue {}

  /** The entries of a map, in input order. Keys may repeat. */
  record Entries(List<@Nullable Object> keys, List<@Nullable Object> values)
      implements NestedValue {}

  /** An element whose input type is JSON. Its syntax is not validated. */
  record Json(String text) implements NestedValue {}

  static InvalidInputException createDepthError(String path) {
    return new InvalidInputException(
        "field '%s' exceeds the limit of %d nesting levels".formatted(path, MAX_DEPTH));
  }
}
