package dev.lockstep.input.reader;

import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A column whose values are in a file's path or metadata instead of its rows.
 *
 * @param values maps a row index to the unconverted value
 * @param isOptional whether it is ignored if the table lacks it, as a directory above the loaded
 *     one is
 */
public record ImpliedColumn(
    String name, LongFunction<@Nullable Object> values, boolean isOptional) {
  /**
   * Returns the first of {@code candidates} for each table column that {@code storedNames} omits.
   * Also returns unknown candidates that are not optional, so that matching refuses them.
   */
  public static List<ImpliedColumn> selectOmitted(
      List<ImpliedColumn> candidates, List<String> storedNames, ColumnMatcher matcher) {
    if (candidates.isEmpty()) {
      return candidates;
    }
    Set<@Nullable Integer> suppliedIndexes = new HashSet<>();
    storedNames.forEach(name -> suppliedIndexes.add(matcher.findIndex(name)));
    List<ImpliedColumn> selected = new ArrayList<>();
    for (ImpliedColumn candidate : candidates) {
      Integer index = matcher.findIndex(candidate.name);
      if (index == null ? !candidate.isOptional : suppliedIndexes.add(index)) {
        if (index != null && matcher.getColumn(index).type().kind() == TypeKind.BLOB) {
          throw new InvalidInputException(
              "column '%s' is a BLOB, which writers encode in different ways in a directory name; store it in the file instead"
                  .formatted(candidate.name));
        }
        selected.add(candidate);
      }
    }
    return selected;
  }

  /** Returns {@code storedNames}, followed by the names of {@code columns}. */
  public static List<String> appendNames(List<String> storedNames, List<ImpliedColumn> columns) {
    List<String> names = new ArrayList<>(storedNames);
    columns.forEach(column -> names.add(column.name));
    return names;
  }
}
