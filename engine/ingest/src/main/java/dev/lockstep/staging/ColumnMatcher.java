package dev.lockstep.staging;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.parquet.InvalidInputException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the column names of one input, in any letter case, against a schema. An index is that of
 * a stored column, and for a nested column that of its first leaf. Not thread-safe.
 */
public final class ColumnMatcher {
  /** The index of an input column that is not loaded. */
  public static final int IGNORED = -1;

  /** The name under which pandas stores an index that has none. */
  public static final String UNNAMED_INDEX = "__index_level_0__";

  private static final int MAX_QUOTED_LENGTH = 100;

  private final TableSchema schema;

  /** Filled on demand, because most inputs have the names of the schema in its order. */
  private final Map<String, Integer> indexesByName = new HashMap<>();

  private final boolean skipsUnknown;

  public ColumnMatcher(TableSchema schema) {
    this(schema, /* skipsUnknown= */ false);
  }

  /** {@code skipsUnknown} applies to the methods that take no such argument. */
  public ColumnMatcher(TableSchema schema, boolean skipsUnknown) {
    this.skipsUnknown = skipsUnknown;
    this.schema = schema;
  }

  /** Returns the declared column that starts at {@code index} in the schema. */
  public Column getColumn(int index) {
    Column column = schema.columns().get(index);
    return column.role() == Column.Role.VALUE || column.parent() != null
        ? column
        : schema.findColumn(column.name()).orElse(column);
  }

  public List<String> listColumnNames() {
    return Lists.transform(schema.declaredColumns(), Column::name);
  }

  public boolean skipsUnknown() {
    return skipsUnknown;
  }

  public boolean hasColumn(String name) {
    return findIndex(name) != null;
  }

  /** Returns whether a column's name starts with {@code structName} and a field separator. */
  public boolean hasFieldColumns(String structName) {
    int length = structName.length();
    return schema.declaredColumns().stream()
        .map(Column::name)
        .anyMatch(
            name ->
                (name.startsWith("_", length) || name.startsWith(".", length))
                    && name.regionMatches(true, 0, structName, 0, length));
  }

  /**
   * Returns the index in the schema of each of {@code names}, or {@link #IGNORED} for the unnamed
   * index of a pandas DataFrame.
   *
   * @throws InvalidInputException if a name is unknown or repeated
   */
  public int[] matchColumns(List<String> names) {
    return matchColumns(names, skipsUnknown);
  }

  /** With {@code ignoresUnknown}, an unknown name is {@link #IGNORED} too. */
  public int[] matchColumns(List<String> names, boolean ignoresUnknown) {
    boolean hasUnnamedIndex = false;
    int[] indexes = new int[names.size()];
    BitSet matched = new BitSet();
    for (int i = 0; i < indexes.length; i++) {
      String name = names.get(i);
      Integer index =
          i < schema.columns().size()
                  && getColumn(i).parent() == null
                  && getColumn(i).name().equals(name)
              ? Integer.valueOf(i)
              : findIndex(name);
      if (index == null && (ignoresUnknown || name.equals(UNNAMED_INDEX))) {
        hasUnnamedIndex |= name.equals(UNNAMED_INDEX);
        indexes[i] = IGNORED;
        continue;
      }
      if (index == null) {
        throw new InvalidInputException(
            "the table has no column '%s'; its columns are %s"
                .formatted(Ascii.truncate(name, MAX_QUOTED_LENGTH, "..."), listColumnNames()));
      }
      if (matched.get(index)) {
        throw new InvalidInputException("column '%s' occurs twice".formatted(name));
      }
      matched.set(index, index + LeafColumns.listLeaves(getColumn(index)).size());
      indexes[i] = index;
    }
    int omittedIndex = matched.nextClearBit(0);
    if (omittedIndex < schema.columns().size() && hasUnnamedIndex) {
      throw new InvalidInputException(
          "the file has an unnamed column, such as a pandas index, which may hold the values of the omitted column '%s'; name it, or write the file with index=False"
              .formatted(schema.columns().get(omittedIndex).name()));
    }
    return indexes;
  }

  /**
   * Like {@link #matchColumns}, but returns the columns, each under the index of its name in {@code
   * names}.
   */
  public ImmutableMap<Integer, Column> getColumns(List<String> names) {
    int[] indexes = matchColumns(names);
    return IntStream.range(0, indexes.length)
        .filter(i -> indexes[i] != IGNORED)
        .boxed()
        .collect(ImmutableMap.toImmutableMap(i -> i, i -> getColumn(indexes[i])));
  }

  /** Returns the index in the schema of the column that {@code name} matches. */
  public @Nullable Integer findIndex(String name) {
    if (indexesByName.isEmpty()) {
      for (int index = 0; index < schema.columns().size(); index++) {
        Column column = schema.columns().get(index);
        if (column.parent() == null) {
          indexesByName.put(Identifiers.normalize(column.name()), index);
        }
      }
    }
    Integer index = indexesByName.get(Identifiers.normalize(name));
    if (index != null) {
      return index;
    }
    // SQL folds only ASCII letters, so two columns can differ in the case of another letter.
    List<Column> matches =
        schema.columns().stream()
            .filter(column -> column.parent() == null && column.name().equalsIgnoreCase(name))
            .toList();
    return matches.size() == 1 ? schema.columns().indexOf(matches.getFirst()) : null;
  }
}
