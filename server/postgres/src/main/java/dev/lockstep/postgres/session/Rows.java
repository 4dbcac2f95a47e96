package dev.lockstep.postgres.session;

import dev.lockstep.query.ResultColumn;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A forward-only result, whichever component produces it.
 *
 * @param reader returns the next row, or null after the last one
 * @param closer may run more than once
 */
record Rows(
    List<ResultColumn> columns,
    Supplier<@Nullable List<@Nullable Object>> reader,
    Runnable closer) {
  /** Returns a result whose columns are all VARCHAR. */
  static Rows ofText(List<String> columnNames, List<List<String>> rows) {
    Iterator<List<String>> iterator = rows.iterator();
    return new Rows(
        columnNames.stream().map(name -> new ResultColumn(name, "VARCHAR")).toList(),
        () -> iterator.hasNext() ? new ArrayList<@Nullable Object>(iterator.next()) : null,
        () -> {});
  }
}
