package dev.lockstep.input.csv;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSortedSet;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.InputOptions;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row that may be a header: that of a concatenated file, or the real one below a title
 * that was taken for it. See journal/bugs/csv-header-is-guessed.md.
 */
final class LaterHeaders {
  private static final CharMatcher MARK_AND_QUOTE = CharMatcher.anyOf("\uFEFF\"");

  /** An email address, or a number that does not start like the year in a pivot table's header. */
  private static final Pattern DATA_VALUE =
      Pattern.compile("[^@\\s]++@\\S++|(?!(19|20)\\d\\d)-?\\d[\\d.,]*+");

  private final List<String> names;
  private final int[] loadedIndexes;
  private final Set<String> columnNames;
  private final Set<String> exactColumnNames;
  private final Set<String> headerNames;
  private final boolean ignoresUnknownColumns;

  /**
   * A column of another type than text refuses a name by itself, and the option {@code columns}
   * declares that the file has no header.
   */
  private final boolean checksOtherHeaders;

  LaterHeaders(CsvHeader header, InputOptions options, ColumnMatcher matcher) {
    names = header.names().stream().map(String::strip).toList();
    loadedIndexes =
        IntStream.range(0, names.size())
            .filter(index -> matcher.hasColumn(header.names().get(index)))
            .toArray();
    columnNames = createNameSet(matcher.listColumnNames());
    exactColumnNames = Set.copyOf(matcher.listColumnNames());
    headerNames = createNameSet(names);
    ignoresUnknownColumns = options.ignoresUnknownColumns();
    checksOtherHeaders =
        header.recordIndex() >= 0
            && Arrays.stream(loadedIndexes)
                .map(index -> requireNonNull(matcher.findIndex(header.names().get(index))))
                .mapToObj(index -> matcher.getColumn(index).type().kind())
                .allMatch(kind -> kind == TypeKind.VARCHAR || kind == TypeKind.BLOB);
  }

  /** {@code fields} has a field for every name of the header. */
  void checkRow(@Nullable String[] fields) {
    if (repeatsLoadedNames(fields)) {
      throw new InvalidInputException(
          "the header occurs again; load concatenated files one by one; if the line is a row, set the option header_like_rows to load");
    }
    if (checksOtherHeaders && mayBeOtherHeader(fields)) {
      throw new InvalidInputException(
          "the line has a column's name, and may be a header; load concatenated files one by one, or set the option skip_lines if a title is above it; if it is a row, set the option header_like_rows to load");
    }
  }

  private boolean repeatsLoadedNames(@Nullable String[] fields) {
    for (int index : loadedIndexes) {
      if (!repeatsName(fields, index)) {
        return false;
      }
    }
    return loadedIndexes.length > 0;
  }

  private boolean repeatsName(@Nullable String[] fields, int index) {
    return trimField(fields[index]).equalsIgnoreCase(names.get(index));
  }

  /** Returns whether the line would load as a header, or is the header with some names changed. */
  private boolean mayBeOtherHeader(@Nullable String[] fields) {
    Set<String> foundNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    int valueCount = 0;
    for (String field : fields) {
      String name = trimField(field);
      valueCount += name.isEmpty() ? 0 : 1;
      if (columnNames.contains(name)) {
        foundNames.add(name);
      }
    }
    if (foundNames.isEmpty()) {
      return false;
    }
    return (ignoresUnknownColumns && (foundNames.size() > 1 || !isDataRow(fields)))
        || foundNames.size() == valueCount
        || continuesHeader(fields)
        || (2 * foundNames.size() > loadedIndexes.length
            && foundNames.stream().anyMatch(headerNames::contains));
  }

  /** Files of one writer mostly keep their first column. */
  private boolean continuesHeader(@Nullable String[] fields) {
    int[] repeatedIndexes =
        Arrays.stream(loadedIndexes).filter(index -> repeatsName(fields, index)).toArray();
    return repeatedIndexes.length > 0
        && (repeatedIndexes[0] == 0 || 2 * repeatedIndexes.length >= loadedIndexes.length);
  }

  /** Returns whether the line has a data value, and no loaded field that indicates a header. */
  private boolean isDataRow(@Nullable String[] fields) {
    return Arrays.stream(fields).anyMatch(field -> DATA_VALUE.matcher(trimField(field)).matches())
        && Arrays.stream(loadedIndexes)
            .noneMatch(
                index ->
                    repeatsName(fields, index)
                        || exactColumnNames.contains(trimField(fields[index])));
  }

  private static Set<String> createNameSet(List<String> names) {
    return ImmutableSortedSet.copyOf(
        String.CASE_INSENSITIVE_ORDER, names.stream().map(String::strip).toList());
  }

  private static String trimField(@Nullable String field) {
    String text = field == null ? "" : field;
    // After a byte order mark, the parser keeps the quotes of a field.
    return (text.startsWith("\uFEFF") ? MARK_AND_QUOTE.trimFrom(text) : text).strip();
  }
}
