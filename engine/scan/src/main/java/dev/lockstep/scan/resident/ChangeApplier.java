package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.MergeRule;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.table.RawFileReader;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Applies the entries of users' commits to resident rows. Not thread-safe. */
final class ChangeApplier {
  /** An unkeyed table is searched once for each batch of such a delete, so a load costs less. */
  private static final int MAX_EQUALITY_DELETE_ROWS = 1 << 15;

  private static final int TIME_SAMPLES_PER_BUFFER = 3;

  private final FileStore store;
  private final ResidentRows rows;
  private final RowLayout layout;
  private final RecentTime recentTime;
  private boolean hasOmittedRows;

  ChangeApplier(FileStore store, ResidentRows rows, RecentTime recentTime) {
    this.store = store;
    this.rows = rows;
    this.layout = rows.getLayout();
    this.recentTime = recentTime;
  }

  /** Returns whether {@link #applyEntry} reads a file for {@code entry}. */
  boolean readsFile(FileEntry entry) {
    return mayReachShard(entry)
        && switch (entry.content()) {
          case EntryContent.Rows _ -> layout.hasPrimaryKey() || mayReachFloor(entry);
          case EntryContent.EqualityDelete _ -> mayReachFloor(entry);
          case EntryContent.PredicateDelete _ -> false;
        };
  }

  boolean mayReachShard(FileEntry entry) {
    TableShard shard = rows.getShard();
    return shard.isWhole() || entry.content().mayMatch(shard.toFilter());
  }

  private boolean mayReachFloor(FileEntry entry) {
    return rows.getFloor() == ResidentRows.NO_FLOOR
        || entry.content().mayMatch(layout.selectTimesFrom(rows.getFloor()));
  }

  /**
   * Returns whether all rows that the commit adds are stored. After a failure, the rows are valid
   * only for earlier versions.
   */
  boolean applyEntries(ScanContext context, List<FileEntry> entries, int version) {
    hasOmittedRows = false;
    for (FileEntry entry : entries) {
      applyEntry(context, entry, version);
    }
    return !hasOmittedRows;
  }

  private void applyEntry(ScanContext context, FileEntry entry, int version) {
    switch (entry.content()) {
      case EntryContent.Rows _ -> {
        if (readsFile(entry)) {
          boolean isConditional = MergeRule.isConditional(layout.getSchema(), entry);
          readFile(
              context,
              entry,
              layout.getColumns(),
              version,
              workspace -> appendRows(workspace, version, isConditional));
        } else {
          hasOmittedRows = true;
        }
      }
      case EntryContent.EqualityDelete(DataFile file) -> {
        if (readsFile(entry)) {
          deleteEqualRows(context, entry, file, version);
        } else {
          skipDelete(version);
        }
      }
      case EntryContent.PredicateDelete(RowPredicate predicate) -> {
        boolean canApply = predicate.hasExactFilter() && layout.containsColumns(predicate.filter());
        if (mayReachFloor(entry) || (canApply && version >= rows.getFirstWholeVersion())) {
          checkState(predicate.hasExactFilter(), "a delete needs SQL: entryId=%s", entry.id());
          deleteMatches(predicate.filter(), version);
        } else {
          skipDelete(version);
        }
      }
    }
  }

  /** A delete below the floor may concern the late rows of any commit so far. */
  private void skipDelete(int version) {
    rows.raiseFirstWholeVersion(version + 1);
  }

  private void appendRows(Workspace workspace, int version, boolean isConditional) {
    RowBuffer input = workspace.input;
    int column = layout.getTimeColumn();
    if (column != RowLayout.NONE) {
      recentTime.addSamples(
          input.getCodes(column),
          input.findNulls(column),
          input.getRowCount(),
          TIME_SAMPLES_PER_BUFFER);
    }
    hasOmittedRows |=
        !rows.appendRows(workspace, version, isConditional, recentTime.getUsualTimes());
  }

  private void readFile(
      ScanContext context,
      FileEntry entry,
      List<Column> columns,
      int version,
      Consumer<Workspace> consumer) {
    DataFile file = entry.content().findFile().orElseThrow();
    int capacity = RowBuffer.computeCapacity(layout);
    try (Workspace workspace = Workspace.open()) {
      for (Segment segment : store.createPrivateHandle(file).loadSegments(context, List.of())) {
        for (int start = 0; start < segment.getRowCount(); start += capacity) {
          Segment slice =
              segment.createSlice(start, Math.min(start + capacity, segment.getRowCount()));
          workspace.input.decodeSegment(context, layout, columns, slice, version);
          consumer.accept(workspace);
          context.checkActive();
        }
      }
    }
  }

  private void deleteEqualRows(ScanContext context, FileEntry entry, DataFile file, int version) {
    if (layout.hasPrimaryKey()) {
      readFile(
          context,
          entry,
          layout.getSchema().getKeyColumns(),
          version,
          workspace -> rows.deleteKeys(workspace, version));
      return;
    }
    if (!file.columnIds().stream().allMatch(id -> layout.findColumn(id) != RowLayout.NONE)) {
      throw UnsuitableLayoutException.ofDelete(file.columnIds());
    }
    checkState(
        file.rowCount() <= MAX_EQUALITY_DELETE_ROWS,
        "an equality delete is too large: rowCount=%s",
        file.rowCount());
    List<Column> columns = file.columnIds().stream().map(layout.getSchema()::getColumn).toList();
    try (BatchSource source = new RawFileReader(context, store, columns, List.of(entry))) {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        deleteMatches(selectEqualRows(columns, batch), version);
        context.checkActive();
      }
    }
  }

  private static Filter selectEqualRows(List<Column> columns, Batch batch) {
    List<Filter> keys = new ArrayList<>(batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      List<Filter> tests = new ArrayList<>(columns.size());
      for (int index = 0; index < columns.size(); index++) {
        Object value = batch.getVector(index).getValue(row);
        int columnId = columns.get(index).id();
        tests.add(
            value == null
                ? new Filter.IsNull(columnId)
                : Filter.equalTo(columnId, DecodedColumn.encodeValue(value)));
      }
      keys.add(Filter.and(tests));
    }
    return Filter.or(keys);
  }

  private void deleteMatches(Filter filter, int version) {
    if (!layout.containsColumns(filter)) {
      throw UnsuitableLayoutException.ofDelete(filter.getColumnIds());
    }
    rows.deleteMatches(filter, version);
  }
}
