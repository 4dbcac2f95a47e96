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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a row that may be a header: that of a concatenated file, or the real one below a title
 * that was taken for it. See journal/bugs/csv-header-is-guessed.md.
 */
final class LaterHeaders {
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');

  private final List<String> names;
  private final int[] loadedIndexes;
  private final Set<String> columnNames;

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
    return ignoresUnknownColumns
        || foundNames.size() == valueCount
        || Arrays.stream(loadedIndexes).anyMatch(index -> repeatsName(fields, index))
        || (2 * foundNames.size() > loadedIndexes.length
            && foundNames.stream().anyMatch(headerNames::contains));
  }

  private static Set<String> createNameSet(List<String> names) {
    return ImmutableSortedSet.copyOf(
        String.CASE_INSENSITIVE_ORDER, names.stream().map(String::strip).toList());
  }

  private static String trimField(@Nullable String field) {
    return field == null ? "" : BYTE_ORDER_MARK.trimLeadingFrom(field).strip();
  }
}
