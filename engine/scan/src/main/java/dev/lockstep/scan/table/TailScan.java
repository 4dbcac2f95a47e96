package dev.lockstep.scan.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableManifest;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.column.KeyIndex;
import dev.lockstep.scan.column.PackedCodes;
import dev.lockstep.scan.column.RowSet;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileHandle;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.filter.RowMatcher;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the live rows of many small files as one segment. {@link LiveRowScan} compares each file
 * with each newer change, whereas this needs one key index, and one pass for each predicate over
 * the rows that are still live. See journal/tail-flush.md. Not thread-safe.
 */
public final class TailScan implements BatchSource {
  private static final int MIN_FILE_COUNT = 2;

  /** All inputs are decoded at once. */
  private static final long MAX_DECODED_BYTES = 8 << 20;

  /** The search for newer keys has no bounds to prune by, so it reads the whole index. */
  private static final long MAX_KEYED_ENTRY_COUNT = 4_096;

  private final BatchBuilder builder;
  private final RowCursor cursor;

  private TailScan(ScanContext context, List<Column> columns, Segment rows, RowSet deleted) {
    builder = new BatchBuilder(context, columns, /* cacheableBytes= */ 0);
    builder.expectRows(rows.getRowCount() - deleted.getRowCount());
    builder.openSegment(rows);
    cursor = new RowCursor(rows.getRowCount(), RowMatcher.Constant.ALL);
    cursor.excludeRows(deleted);
  }

  /**
   * Opens the live rows of {@code entries}, in the order of their sequences. Returns empty unless
   * they are small, and only they themselves and ordinary predicates can remove their rows.
   */
  public static Optional<BatchSource> tryOpen(
      ScanContext context,
      FileStore store,
      Table table,
      List<Column> columns,
      List<FileEntry> entries) {
    TableSchema schema = table.getSchema();
    if (schema.hasLatestBy()
        || !columns.equals(schema.columns())
        || !areSmallFiles(entries, columns.size())) {
      return Optional.empty();
    }
    List<FileEntry> inputs = new ArrayList<>(entries);
    inputs.sort(Comparator.comparingLong(FileEntry::sequence));
    List<FileEntry> deletes = listPredicateDeletes(table, inputs);
    if (deletes == null) {
      return Optional.empty();
    }
    List<FileHandle> handles = new ArrayList<>(inputs.size());
    inputs.forEach(input -> handles.add(store.createPrivateHandle(getFile(input))));
    store.loadRanges(
        context, handles.stream().flatMap(handle -> handle.listRequiredRanges().stream()).toList());
    List<Segment> segments = new ArrayList<>(inputs.size());
    int[] endRows = new int[inputs.size()];
    int rowCount = 0;
    for (int index = 0; index < endRows.length; index++) {
      for (Segment segment : handles.get(index).loadSegments(context, List.of())) {
        segments.add(segment);
        rowCount += segment.getRowCount();
      }
      endRows[index] = rowCount;
    }
    List<DecodedColumn> decoded = new ArrayList<>(columns.size());
    for (Column column : columns) {
      DecodedColumn values =
          JoinedColumn.decodeColumn(context, segments, ColumnRef.of(column), rowCount);
      if (values == null) {
        return Optional.empty();
      }
      decoded.add(values);
    }
    store.addCount(context, ScanCounters.Counter.DECODED_VALUES, (long) rowCount * columns.size());
    Segment rows =
        Segment.ofColumns(
            store, getFile(inputs.getLast()), schema.getColumnIds(), decoded, rowCount);
    RowSet.Builder deleted = new RowSet.Builder(RowSet.EMPTY, rowCount);
    if (schema.hasPrimaryKey()) {
      addReplacedRows(context, rows, schema, deleted);
    }
    int inputCount = 0;
    Map<ColumnRef, DecodedColumn> loadedColumns = new HashMap<>();
    for (FileEntry delete : deletes) {
      while (inputCount < inputs.size()
          && MergeRule.canRemoveRows(schema, delete, inputs.get(inputCount).sequence())) {
        inputCount++;
      }
      RowMatcher matcher =
          CompiledFilter.compile(getPredicate(delete).filter(), id -> schema.getColumn(id).type())
              .bindSegment(context, rows, loadedColumns);
      addMatches(matcher, endRows[inputCount - 1], deleted);
      context.checkActive();
    }
    store.addCount(context, ScanCounters.Counter.TAIL_SCANS, 1);
    return Optional.of(new TailScan(context, columns, rows, deleted.build()));
  }

  private static boolean areSmallFiles(List<FileEntry> entries, int columnCount) {
    long decodedBytes = 0;
    for (FileEntry entry : entries) {
      DataFile file = entry.content().findRows().orElse(null);
      // Only a file that a node has described has a decoded size, and a row count that is true.
      if (file == null
          || file.decodedBytes() == 0
          || file.location().tail() != null
          || file.hasDeletionVector()
          || file.findImportUri().isPresent()) {
        return false;
      }
      decodedBytes +=
          Math.max(file.decodedBytes(), file.rowCount() * columnCount * DataFile.BYTES_PER_VALUE);
    }
    return entries.size() >= MIN_FILE_COUNT && decodedBytes <= MAX_DECODED_BYTES;
  }

  /**
   * Returns the changes other than {@code inputs} that can remove their rows, oldest first, or null
   * unless all are predicates on the current columns.
   */
  private static @Nullable List<FileEntry> listPredicateDeletes(
      Table table, List<FileEntry> inputs) {
    TableSchema schema = table.getSchema();
    if (schema.hasPrimaryKey() && countIndexedEntries(table) > MAX_KEYED_ENTRY_COUNT) {
      return null;
    }
    Set<Long> inputIds = new HashSet<>(Lists.transform(inputs, FileEntry::id));
    long oldestSequence = inputs.getFirst().sequence();
    List<FileEntry> changes =
        new ArrayList<>(
            table.listEntries(
                summary -> schema.hasPrimaryKey() || summary.deleteCount() > 0,
                entry ->
                    MergeRule.canRemoveRows(schema, entry, oldestSequence)
                        && !inputIds.contains(entry.id()),
                Integer.MAX_VALUE));
    changes.sort(Comparator.comparingLong(FileEntry::writeSequence));
    return Iterables.all(changes, change -> isOrdinaryPredicate(schema, change)) ? changes : null;
  }

  private static long countIndexedEntries(Table table) {
    return TableManifest.FILE_INDEX
        .findSummary(table.getReader(), table.getManifest().index())
        .map(EntrySummary::entryCount)
        .orElse(0L);
  }

  /** A large predicate needs a reservation of memory, and another column type a conversion. */
  private static boolean isOrdinaryPredicate(TableSchema schema, FileEntry change) {
    RowPredicate predicate = change.content().findPredicate().orElse(null);
    return predicate != null
        && predicate.hasExactFilter()
        && !predicate.isLarge()
        && Iterables.all(
            predicate.columnTypes().entrySet(),
            bound ->
                schema
                    .findColumn(bound.getKey())
                    .filter(column -> column.type().equals(bound.getValue()))
                    .isPresent());
  }

  private static DataFile getFile(FileEntry entry) {
    return entry.content().findRows().orElseThrow();
  }

  private static RowPredicate getPredicate(FileEntry entry) {
    return entry.content().findPredicate().orElseThrow();
  }

  /** Keys are unique within a file, so every row but the last one of its key has been replaced. */
  private static void addReplacedRows(
      ScanContext context, Segment rows, TableSchema schema, RowSet.Builder deleted) {
    KeyIndex keys =
        new KeyIndex(
            schema.getKeyColumns().stream()
                .map(column -> requireNonNull(rows.peekColumn(column.id())))
                .toList(),
            rows.getRowCount());
    keys.addDuplicatedRows(deleted);
    context.checkActive();
  }

  private static void addMatches(RowMatcher matcher, int endRow, RowSet.Builder deleted) {
    for (int block = 0; block * PackedCodes.BLOCK_ROWS < endRow; block++) {
      if (block % PackedCodes.GROUP_BLOCKS == 0
          && !matcher.mayMatchGroup(block / PackedCodes.GROUP_BLOCKS)) {
        block += PackedCodes.GROUP_BLOCKS - 1;
        continue;
      }
      long liveRows = RowSet.getFullMask(block, endRow) & ~deleted.getMask(block);
      if (liveRows != 0) {
        deleted.addRows(block, liveRows & matcher.matchBlock(block, liveRows));
      }
    }
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!cursor.hasRows()) {
      return null;
    }
    builder.clearRows();
    builder.appendRuns(cursor);
    return builder.toBatch();
  }

  @Override
  public void close() {}
}
