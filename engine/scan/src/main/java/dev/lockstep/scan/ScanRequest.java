package dev.lockstep.scan;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects exactly the live rows of {@code table} that satisfy {@code filter}.
 *
 * @param columns the vectors of each batch; may be empty, and need not include the filter's columns
 * @param entries if not null, only rows of these entries are read, and they are not cached
 */
public record ScanRequest(
    Table table,
    List<Column> columns,
    Filter filter,
    @Nullable OrderHint orderHint,
    @Nullable List<FileEntry> entries) {

  /**
   * Asks for the segments with the least or greatest bounds first, so that {@link Scan#narrow} can
   * prune the others. The rows are not sorted.
   */
  public record OrderHint(int columnId, boolean descending) {}

  public static ScanRequest of(Table table, List<Column> columns, Filter filter) {
    return new ScanRequest(table, columns, filter, null, null);
  }

  public ScanRequest withOrderHint(int columnId, boolean descending) {
    return new ScanRequest(table, columns, filter, new OrderHint(columnId, descending), entries);
  }

  public ScanRequest withAddedFilter(Filter added) {
    return new ScanRequest(table, columns, Filter.and(List.of(filter, added)), orderHint, entries);
  }

  public ScanRequest withEntries(Collection<FileEntry> selectedEntries) {
    return new ScanRequest(table, columns, filter, orderHint, List.copyOf(selectedEntries));
  }
}
