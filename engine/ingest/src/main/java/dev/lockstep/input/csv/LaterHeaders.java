package dev.lockstep.input.csv;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSortedSet;
import dev.lockstep.format.schema.TypeKind;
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
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');
  private static final Pattern NUMBER = Pattern.compile("-?\\d+([.,]\\d+)?");

  private final List<String> names;
  private final int[] namedIndexes;
  private final int[] loadedIndexes;
  private final Set<String> columnNames;
  private final Set<String> headerNames;

  /**
   * A column of another type than text refuses a name by itself, and the option {@code columns}
   * declares that the file has no header.
   */
  private final boolean checksOtherHeaders;

  private boolean isFirstRow = true;

  LaterHeaders(CsvHeader header, ColumnMatcher matcher) {
    names = header.names();
    namedIndexes =
        IntStream.range(0, names.size()).filter(index -> !names.get(index).isEmpty()).toArray();
    loadedIndexes =
        Arrays.stream(namedIndexes).filter(index -> matcher.hasColumn(names.get(index))).toArray();
    columnNames = createNameSet(matcher.listColumnNames());
    headerNames = createNameSet(names);
    checksOtherHeaders =
        header.recordIndex() >= 0
            && namedIndexes.length > 1
            && Arrays.stream(loadedIndexes)
                .map(index -> requireNonNull(matcher.findIndex(names.get(index))))
                .mapToObj(index -> matcher.getColumn(index).type().kind())
                .allMatch(kind -> kind == TypeKind.VARCHAR || kind == TypeKind.BLOB);
  }

  /** Takes the rows in file order. Each has a field for every name of the header. */
  void checkRow(@Nullable String[] fields) {
    if (repeatsNames(fields, loadedIndexes.length > 1 ? loadedIndexes : namedIndexes)) {
      throw createRepeatedHeaderError();
    }
    if (checksOtherHeaders && mayBeOtherHeader(fields)) {
      throw new InvalidInputException(
          "the line has names of columns, and may be a header; load concatenated files one by one, or set the option skip_lines if a title is above it; if it is a row, set skip_lines and columns in place of the header");
    }
    if (repeatsOnlyLoadedName(fields)) {
      throw createRepeatedHeaderError();
    }
    isFirstRow = false;
  }

  private static InvalidInputException createRepeatedHeaderError() {
    return new InvalidInputException("the header occurs again; load concatenated files one by one");
  }

  /** The ignored names of a second header can be any, so only a number marks the line as a row. */
  private boolean repeatsOnlyLoadedName(@Nullable String[] fields) {
    return loadedIndexes.length == 1
        && namedIndexes.length > 1
        && trimField(fields[loadedIndexes[0]]).equalsIgnoreCase(names.get(loadedIndexes[0]).strip())
        && Arrays.stream(fields).noneMatch(field -> NUMBER.matcher(trimField(field)).matches());
  }

  private boolean repeatsNames(@Nullable String[] fields, int[] indexes) {
    for (int index : indexes) {
      if (!trimField(fields[index]).equalsIgnoreCase(names.get(index).strip())) {
        return false;
      }
    }
    return indexes.length > 1;
  }

  private boolean mayBeOtherHeader(@Nullable String[] fields) {
    Set<String> foundNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String field : fields) {
      String name = trimField(field);
      if (columnNames.contains(name)) {
        foundNames.add(name);
      }
    }
    if (loadedIndexes.length != 1) {
      // Names of omitted columns beside other text are ordinary values.
      return foundNames.size() > Math.max(1, loadedIndexes.length / 2)
          && (foundNames.stream().anyMatch(headerNames::contains) || hasOnlyColumnNames(fields));
    }
    if (foundNames.size() > 1 || (!foundNames.isEmpty() && reordersHeader(fields))) {
      return true;
    }
    // With one known name, the header itself is no better evidence than one name in a row.
    int index = loadedIndexes[0];
    return trimField(fields[index]).equals(names.get(index))
        || (isFirstRow && !headerNames.containsAll(foundNames));
  }

  private boolean reordersHeader(@Nullable String[] fields) {
    return createNameSet(Arrays.stream(fields).map(LaterHeaders::trimField).toList())
        .equals(headerNames);
  }

  private boolean hasOnlyColumnNames(@Nullable String[] fields) {
    return Arrays.stream(fields)
        .map(LaterHeaders::trimField)
        .allMatch(field -> field.isEmpty() || columnNames.contains(field));
  }

  private static Set<String> createNameSet(List<String> names) {
    return ImmutableSortedSet.copyOf(
        String.CASE_INSENSITIVE_ORDER, names.stream().map(String::strip).toList());
  }

  private static String trimField(@Nullable String field) {
    return field == null ? "" : BYTE_ORDER_MARK.trimLeadingFrom(field).strip();
  }
}
