package dev.lockstep.input.reader;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.ColumnInference;
import dev.lockstep.input.value.JsonText;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import dev.lockstep.staging.ColumnMatcher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces each struct that has no column with its fields. The field {@code lat} of {@code
 * position} matches the column {@code position_lat} or {@code position.lat}. See
 * journal/nested-input.md.
 */
public abstract class FlatteningReader extends NamedRowReader {
  /** JSON objects can have any number of distinct keys. */
  private static final int MAX_CACHED_PATH_COUNT = 4_096;

  private static final int MAX_CACHED_PATH_LENGTH = 256;
  private static final int MAX_QUOTED_LENGTH = 100;

  /**
   * What the table has for a path of field names.
   *
   * @param name the matching name, or the dotted path if {@code hasColumn} is false
   * @param unqualifiedIndex the index of the column that has the last name of the path
   */
  private record Match(
      String name,
      boolean hasColumn,
      boolean hasFieldColumns,
      @Nullable Integer unqualifiedIndex) {}

  private final InputOptions inputOptions;
  private final Map<List<String>, Match> matchesByPath = new HashMap<>();
  private List<String> inputNames = List.of();
  private boolean hasAllColumns = true;

  /** Receives the unknown values during {@link #inferNewColumns}. */
  private @Nullable ColumnInference inference;

  private Set<Integer> addedColumnIds = Set.of();

  protected FlatteningReader(TableSchema schema, InputOptions options) {
    super(schema, options);
    this.inputOptions = options;
  }

  protected abstract @Nullable NamedRow readNestedRow() throws IOException;

  @Override
  protected final @Nullable NamedRow readNamedRow() throws IOException {
    NamedRow row = readNestedRow();
    return row == null ? null : flattenRow(row);
  }

  /**
   * Consumes the input, for {@link dev.lockstep.staging.RowSource#inferNewColumns}. With {@code
   * hasFixedNames}, all rows have the top-level names of the first.
   */
  public final Map<String, ColumnType> inferNewColumns(
      Set<Integer> addedColumnIds, boolean hasFixedNames) {
    this.addedColumnIds = addedColumnIds;
    ColumnInference newColumns = new ColumnInference();
    inference = newColumns;
    LoadMemory memory = LoadMemory.getCurrent();
    while (runWithPosition(this::readNamedRow) != null && !(hasFixedNames && hasAllColumns)) {
      memory.checkActive();
    }
    return newColumns.getTypes();
  }

  /** Validates the names of an input that has no rows. */
  protected final void checkColumnNames(List<String> names) {
    setColumnNames(flattenRow(new NamedRow(names, new Object[names.size()])).names());
  }

  private NamedRow flattenRow(NamedRow row) {
    if (!row.names().equals(inputNames)) {
      inputNames = row.names();
      hasAllColumns =
          inputNames.stream()
              .allMatch(name -> getMatcher().hasColumn(name) && findAddedColumn(name) == null);
    }
    if (hasAllColumns) {
      return row;
    }
    RowBuilder builder = new RowBuilder();
    for (int index = 0; index < inputNames.size(); index++) {
      builder.addValue(List.of(inputNames.get(index)), row.values()[index]);
    }
    return builder.buildRow();
  }

  private @Nullable Column findAddedColumn(String name) {
    Integer index = addedColumnIds.isEmpty() ? null : getMatcher().findIndex(name);
    Column column = index == null ? null : getMatcher().getColumn(index);
    return column != null && addedColumnIds.contains(column.id()) ? column : null;
  }

  private final class RowBuilder {
    private final List<String> names = new ArrayList<>();
    private final List<@Nullable Object> values = new ArrayList<>();

    /** Ignored fields whose unqualified name is that of a column. */
    private final List<Match> ambiguousFields = new ArrayList<>();

    void addValue(List<String> path, @Nullable Object value) {
      Match match = getMatch(path);
      if (!match.hasColumn()) {
        Object parsed = value instanceof JsonText json ? json.parseStruct() : value;
        if (value == null && (match.hasFieldColumns() || inputOptions.addsUnknownColumns())) {
          return;
        }
        if (inference != null
            && value != null
            && !match.name().equals(ColumnMatcher.UNNAMED_INDEX)
            && !(parsed instanceof NestedValue.Struct && match.hasFieldColumns())) {
          inference.addValue(path, value, match.hasFieldColumns());
          return;
        }
        if (parsed instanceof NestedValue.Struct struct
            && (match.hasFieldColumns() || !struct.names().isEmpty())) {
          addFields(path, struct);
          return;
        }
        if (path.size() > 1 && !inputOptions.ignoresUnknownColumns()) {
          throw new InvalidInputException(
              "the table has no column %s of type JSON, and no column %s for the field %s; add one, or set unknown_columns=ignore"
                  .formatted(
                      quoteName(path.getFirst()),
                      quoteName(String.join("_", path)),
                      quoteName(match.name())));
        }
        if (match.unqualifiedIndex() != null) {
          ambiguousFields.add(match);
        }
      }
      Column added = findAddedColumn(match.name());
      if (added != null && value != null) {
        ColumnInference.checkValue(added, value);
      }
      names.add(match.name());
      values.add(value instanceof NestedValue.Json json ? json.text() : value);
    }

    private void addFields(List<String> path, NestedValue.Struct struct) {
      if (path.size() >= NestedValue.MAX_DEPTH) {
        throw NestedValue.createDepthError(path.getFirst());
      }
      for (int index = 0; index < struct.names().size(); index++) {
        addValue(
            ImmutableList.<String>builder().addAll(path).add(struct.names().get(index)).build(),
            struct.values().get(index));
      }
    }

    NamedRow buildRow() {
      if (!ambiguousFields.isEmpty()) {
        Set<@Nullable Integer> suppliedIndexes = new HashSet<>();
        names.forEach(name -> suppliedIndexes.add(getMatcher().findIndex(name)));
        for (Match field : ambiguousFields) {
          int columnIndex = requireNonNull(field.unqualifiedIndex());
          if (!suppliedIndexes.contains(columnIndex)) {
            throw new InvalidInputException(
                "the unknown field %s may hold the values of the omitted column '%s'; supply that column, or add one with the field's full name"
                    .formatted(
                        quoteName(field.name()), getMatcher().getColumn(columnIndex).name()));
          }
        }
      }
      return new NamedRow(names, values.toArray());
    }
  }

  private Match getMatch(List<String> path) {
    Match match = matchesByPath.get(path);
    if (match == null) {
      match = matchPath(path);
      if (matchesByPath.size() < MAX_CACHED_PATH_COUNT
          && match.name().length() <= MAX_CACHED_PATH_LENGTH) {
        matchesByPath.put(path, match);
      }
    }
    return match;
  }

  private Match matchPath(List<String> path) {
    ColumnMatcher matcher = getMatcher();
    String dottedName = String.join(".", path);
    String underscoredName = String.join("_", path);
    if (path.size() > 1 && matcher.hasColumn(dottedName) && matcher.hasColumn(underscoredName)) {
      throw new InvalidInputException(
          "a field matches both of the columns '%s' and '%s'; rename one"
              .formatted(dottedName, underscoredName));
    }
    String name = matcher.hasColumn(underscoredName) ? underscoredName : dottedName;
    return new Match(
        name,
        matcher.hasColumn(name),
        matcher.hasFieldColumns(dottedName) || matcher.hasFieldColumns(underscoredName),
        matcher.findIndex(path.getLast()));
  }

  private static String quoteName(String name) {
    return "'" + Ascii.truncate(name, MAX_QUOTED_LENGTH, "...") + "'";
  }
}
