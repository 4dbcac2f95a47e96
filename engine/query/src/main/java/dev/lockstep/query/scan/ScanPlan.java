package dev.lockstep.query.scan;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries that determine the live rows of a table that satisfy a filter. All lists are in
 * sequence order.
 *
 * @param rows the data files to read
 * @param keyDeletes the files whose rows remove equal older rows: equality deletes and, on a keyed
 *     table, data files, whether or not they are among {@code rows}
 */
public record ScanPlan(
    TableSchema schema,
    Filter filter,
    List<FileEntry> rows,
    List<FileEntry> keyDeletes,
    List<FileEntry> predicateDeletes) {

  /** Plans a scan of the rows that satisfy {@code filter}. */
  public static ScanPlan create(Table table, Filter filter) {
    List<FileEntry> entries = table.listEntries(filter);
    return create(table, filter, entries, entries);
  }

  /** Plans a scan of the live rows of {@code chosen}. */
  public static ScanPlan create(Table table, Collection<FileEntry> chosen) {
    List<FileEntry> rows =
        chosen.stream()
            .filter(entry -> !entry.isDelete())
            .sorted(Comparator.comparingLong(FileEntry::sequence))
            .toList();
    Filter envelope = getEnvelope(rows, table.getSchema().getColumnIds());
    List<FileEntry> deletes =
        table.listEntries(
            summary -> summary.deleteCount() > 0,
            entry -> entry.isDelete() && entry.content().mayMatch(envelope),
            Integer.MAX_VALUE);
    return create(table, Filter.all(), rows, deletes);
  }

  private static ScanPlan create(
      Table table, Filter filter, List<FileEntry> rowCandidates, List<FileEntry> deleteCandidates) {
    TableSchema schema = table.getSchema();
    long truncation =
        deleteCandidates.stream()
            .filter(ScanPlan::deletesAllRows)
            .mapToLong(FileEntry::sequence)
            .max()
            .orElse(0);
    List<FileEntry> rows =
        rowCandidates.stream()
            .filter(entry -> !entry.isDelete() && entry.sequence() >= truncation)
            .toList();
    if (rows.isEmpty()) {
      return new ScanPlan(schema, filter, rows, List.of(), List.of());
    }
    long oldest = rows.getFirst().sequence();
    List<FileEntry> deletes =
        deleteCandidates.stream()
            .filter(entry -> entry.isDelete() && entry.sequence() > oldest)
            .toList();
    // A newer row replaces an older one even if only the older one satisfies the filter.
    List<FileEntry> keyCandidates =
        schema.hasPrimaryKey()
            ? table.listEntries(
                Filter.and(
                    List.of(
                        filter.restrictTo(schema.primaryKey()),
                        getEnvelope(rows, schema.primaryKey()))))
            : deletes;
    return new ScanPlan(
        schema,
        filter,
        rows,
        keyCandidates.stream()
            .filter(entry -> entry.sequence() > oldest && entry.content().findFile().isPresent())
            .toList(),
        deletes.stream()
            .filter(entry -> entry.content() instanceof EntryContent.PredicateDelete)
            .toList());
  }

  private static boolean deletesAllRows(FileEntry entry) {
    return entry.content() instanceof EntryContent.PredicateDelete(RowPredicate predicate)
        && predicate.equals(RowPredicate.ALL_ROWS);
  }

  /** Returns a filter on {@code columnIds} that every row of {@code rows} satisfies. */
  private static Filter getEnvelope(List<FileEntry> rows, List<Integer> columnIds) {
    Map<Integer, ColumnBounds> envelope = new HashMap<>();
    for (int columnId : columnIds) {
      List<@Nullable ColumnBounds> bounds = new ArrayList<>();
      rows.forEach(entry -> bounds.add(entry.content().getBounds().columns().get(columnId)));
      if (!bounds.contains(null)) {
        bounds.stream()
            .map(Objects::requireNonNull)
            .reduce(ColumnBounds::union)
            .ifPresent(union -> envelope.put(columnId, union));
      }
    }
    return new Bounds(envelope).toFilter(columnIds);
  }

  public static DataFile getFile(FileEntry entry) {
    return entry.content().findFile().orElseThrow();
  }

  public boolean hasDeletes() {
    return !keyDeletes.isEmpty() || !predicateDeletes.isEmpty();
  }

  /** Returns the data and delta files that remain after pruning. */
  public List<DataFile> listFiles() {
    Map<Long, DataFile> filesById = new LinkedHashMap<>();
    Iterables.concat(rows, keyDeletes).forEach(entry -> filesById.put(entry.id(), getFile(entry)));
    return List.copyOf(filesById.values());
  }
}
