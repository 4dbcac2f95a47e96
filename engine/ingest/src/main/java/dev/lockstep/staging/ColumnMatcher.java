package dev.lockstep.staging;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Resolves the column names of one input, in any letter case, against a schema. */
public final class ColumnMatcher {
  private static final int MAX_QUOTED_LENGTH = 100;

  private final TableSchema schema;
  private final Map<String, Integer> indexesByName = new HashMap<>();

  public ColumnMatcher(TableSchema schema) {
    this.schema = schema;
    for (Column column : schema.columns()) {
      indexesByName.put(Identifiers.normalize(column.name()), indexesByName.size());
    }
  }

  public boolean hasColumn(String name) {
    return findIndex(name) != null;
  }

  /**
   * Returns the index in the schema of each of {@code names}.
   *
   * @throws InvalidInputException if a name is unknown or repeated
   */
  public int[] matchColumns(List<String> names) {
    int[] indexes = new int[names.size()];
    BitSet matched = new BitSet();
    for (int i = 0; i < indexes.length; i++) {
      String name = names.get(i);
      Integer index = findIndex(name);
      if (index == null) {
        throw new InvalidInputException(
            "the table has no column '%s'; its columns are %s"
                .formatted(
                    Ascii.truncate(name, MAX_QUOTED_LENGTH, "..."),
                    Lists.transform(schema.columns(), Column::name)));
      }
      if (matched.get(index)) {
        throw new InvalidInputException("column '%s' occurs twice".formatted(name));
      }
      matched.set(index);
      indexes[i] = index;
    }
    return indexes;
  }

  /** Like {@link #matchColumns}, but returns the columns instead of their indexes. */
  public List<Column> getColumns(List<String> names) {
    return Arrays.stream(matchColumns(names)).mapToObj(schema.columns()::get).toList();
  }

  private @Nullable Integer findIndex(String name) {
    Integer index = indexesByName.get(Identifiers.normalize(name));
    if (index != null) {
      return index;
    }
    // SQL folds only ASCII letters, so two columns can differ in the case of another letter.
    List<Column> matches =
        schema.columns().stream().filter(column -> column.name().equalsIgnoreCase(name)).toList();
    return matches.size() == 1 ? schema.columns().indexOf(matches.getFirst()) : null;
  }
}
