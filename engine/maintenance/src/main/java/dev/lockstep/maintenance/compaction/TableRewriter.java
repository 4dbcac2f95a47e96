package dev.lockstep.maintenance.compaction;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.ImportIds;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.query.InternalSession;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Stages the outputs of one merge of a {@link CompactionPlan}. */
final class TableRewriter {
  /** Small enough that a selective historical query skips most of a file. */
  static final int ROW_GROUP_ROW_COUNT = 61_440;

  private static final int MAX_INDEXED_COLUMN_COUNT = 2;

  /** A merge of fewer decoded bytes waits for no memory. */
  static final long MAX_SMALL_MERGE_BYTES = 8 << 20;

  /** The encoder's buffer, the finished file, and the file with its checksums. */
  static final int OUTPUT_COPY_COUNT = 3;

  private final CompactionPlan plan;
  private final CompactionPlan.Merge merge;
  private final FileWeights weights;
  private final MergeMemory memory;
  private final InternalSession session;
  private final Supplier<InternalSession> taskSessions;
  private final Stager stager;
  private final Table table;
  private final TableSchema schema;
  private final List<Integer> columnIds;
  private final List<Column> sortColumns;
  private final long inputRowCount;

  /** The column whose outliers get files of their own, if this merge writes large unkeyed files. */
  private final Optional<Column> outlierColumn;

  // These include the columns that an input lacks.
  private final long inputDecodedBytes;
  private final long inputWeight;

  TableRewriter(
      CompactionPlan plan,
      CompactionPlan.Merge merge,
      List<Column> sortColumns,
      FileWeights weights,
      MergeMemory memory,
      InternalSession session,
      Supplier<InternalSession> taskSessions,
      Stager stager) {
    this.plan = plan;
    this.merge = merge;
    this.weights = weights;
    this.memory = memory;
    this.session = session;
    this.taskSessions = taskSessions;
    this.stager = stager;
    this.table = plan.table();
    this.schema = ImportIds.extendSchema(table.getRewriteSchema(), merge.inputs());
    this.columnIds = schema.getColumnIds();
    this.sortColumns = sortColumns;
    this.inputRowCount = FileWeights.sumRowCounts(merge.inputs());
    long missingValueCount =
        merge.inputs().stream().map(FileWeights::getFile).mapToLong(this::countMissingValues).sum();
    this.inputDecodedBytes =
        merge.inputs().stream().mapToLong(weights::getDecodedBytes).sum()
            + missingValueCount * DataFile.BYTES_PER_VALUE;
    this.inputWeight =
        weights.sumWeights(merge.inputs()) + FileWeights.getNullWeight(missingValueCount);
    boolean isLarge =
        HistoryLevels.isFirstTier(merge.level())
            || (merge.level() == 0 && inputWeight >= weights.getLargeWeight());
    this.outlierColumn =
        RowTimes.findColumn(schema).filter(_ -> isLarge && !schema.hasPrimaryKey());
  }

  private long countMissingValues(DataFile file) {
    if (file.columnIds().equals(columnIds)) {
      return 0;
    }
    Set<Integer> storedIds = Set.copyOf(file.columnIds());
    return file.rowCount()
        * schema.columns().stream().filter(column -> !storedIds.contains(column.id())).count();
  }

  List<EntryContent> writeOutputs() {
    List<EntryContent> outputs = new ArrayList<>();
    if (merge.output() == CompactionPlan.Output.NONE) {
      return outputs;
    }
    List<Long> importIds = ImportIds.listIds(merge.inputs());
    for (DataFile file : writeLiveRows()) {
      int minLevel =
          file.location().length() < weights.getSealWeight() ? Math.min(1, file.level()) : 1;
      boolean hasOutliers =
          !schema.hasPrimaryKey() && file.level() > 0 && !HistoryLevels.isDense(file.level());
      int level = hasOutliers ? file.level() : Math.max(minLevel, merge.level());
      outputs.add(new EntryContent.Rows(file.withImportIds(importIds).withLevel(level)));
    }
    if (schema.hasPrimaryKey() && new PendingDeletes(table).mayExposeOlderRows(plan.listInputs())) {
      writeFile(selectDeadKeys(), schema.getKeyColumns())
          .map(EntryContent.EqualityDelete::new)
          .ifPresent(outputs::add);
    }
    return outputs;
  }

  private List<DataFile> writeLiveRows() {
    if (merge.output() == CompactionPlan.Output.MARKED_INPUTS) {
      return List.of();
    }
    if (merge.output() == CompactionPlan.Output.INPUT_IF_LIVE && countLiveRows() == inputRowCount) {
      FileEntry input = merge.inputs().getFirst();
      return List.of(FileWeights.getFile(input).withDecodedBytes(weights.getDecodedBytes(input)));
    }
    if (merge.output() == CompactionPlan.Output.KEY_RANGES) {
      return writeKeyRanges();
    }
    if (inputDecodedBytes <= Math.min(MAX_SMALL_MERGE_BYTES, weights.getMaxOutputWeight())) {
      return writeInMemory();
    }
    long heapBytes =
        (outlierColumn.isPresent() ? inputRowCount * RowTimes.BYTES_PER_ROW : 0)
            + BatchEncoder.estimateHeapBytes(schema.columns(), merge.inputs(), weights)
            + OUTPUT_COPY_COUNT * Math.min(inputWeight, weights.getMaxOutputWeight());
    long bufferBytes = merge.inputs().stream().mapToLong(weights::getBufferBytes).sum();
    // DuckDB can spill.
    return bufferBytes <= BatchEncoder.MAX_BUFFER_BYTES && memory.canHold(heapBytes)
        ? memory.runWithReservation(heapBytes, this::writeInMemory)
        : reserveAndWriteWithDuckDb();
  }

  private List<DataFile> reserveAndWriteWithDuckDb() {
    return memory.runWithReservation(
        weights.estimateScanBytes(merge.inputs(), inputDecodedBytes), this::writeWithDuckDb);
  }

  private List<DataFile> writeKeyRanges() {
    RangeRewriter rewriter =
        new RangeRewriter(
            table, schema, merge.inputs(), sortColumns, weights, memory, taskSessions, stager);

    try {
      if (schema.hasPrimaryKey()) {
        return rewriter.writeRanges(
            new MergeRanges(session, table, merge, weights)
                .listRanges(rewriter.getMaxSliceShare()));
      }
      Column keyColumn = sortColumns.getFirst();
      if (sortColumns.stream().skip(1).allMatch(OutputRanges::isTime)) {
        NestedKeys.findColumn(session, table, merge.inputs().getFirst(), keyColumn)
            .ifPresent(column -> rewriter.setPageOrder(List.of(keyColumn, column)));
      }
      TierRanges ranges = new TierRanges(session, table, merge, keyColumn, weights);
      return checkRowCount(
          rewriter.writeRanges(ranges.listRanges(rewriter.getMaxSliceShare())),
          ranges.getLiveRowCount());
    } catch (RangeRewriter.LongValuesException _) {
      return reserveAndWriteWithDuckDb();
    }
  }

  private long countLiveRows() {
    return countRows(session.bindLiveRows(table, merge.inputs()));
  }

  /** All passes over one {@code relation} share their comparison of keys. */
  private long countRows(String relation) {
    return FileWeights.queryLong(session, "SELECT count(*) FROM " + relation);
  }

  private int countRanges(long weight, long liveRowCount) {
    double liveWeight = (double) weight * liveRowCount / inputRowCount;
    return (int) Math.ceil(liveWeight / weights.getMaxOutputWeight());
  }

  private List<DataFile> writeWithDuckDb() {
    try {
      return writeWithDuckDb(schema.columns());
    } catch (LockstepException e) {
      // Earlier releases stored JSON that DuckDB cannot read back from a JSON column of its output.
      List<Column> textColumns = Lists.transform(schema.columns(), TableRewriter::replaceJsonType);
      if (e.getCode() != ErrorCode.INVALID_SQL || textColumns.equals(schema.columns())) {
        throw e;
      }
      return writeWithDuckDb(List.copyOf(textColumns));
    }
  }

  private static Column replaceJsonType(Column column) {
    return column.type().kind() == TypeKind.JSON
        ? column.withType(ColumnType.of(TypeKind.VARCHAR))
        : column;
  }

  private List<DataFile> writeWithDuckDb(List<Column> columns) {
    try {
      return writeRanges(columns, inputWeight);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.LIMIT_EXCEEDED
          || countRanges(inputDecodedBytes, inputRowCount)
              <= countRanges(inputWeight, inputRowCount)) {
        throw e;
      }
      // A weight assumes rows of similar length, but adjacent long ones fill a few row groups.
      // The smaller outputs are sealed, or they would be merged again at once.
      return writeRanges(columns, inputDecodedBytes).stream()
          .map(file -> file.withLevel(Math.max(1, file.level())))
          .toList();
    }
  }

  private List<DataFile> writeRanges(List<Column> columns, long weight) {
    String liveRows = RewriteInputs.bindLiveRows(session, table, columns, merge.inputs());
    RowTimes times = outlierColumn.map(this::sampleTimes).orElse(null);
    List<RowTimes.Part> parts = times == null ? List.of() : times.divideRows();
    if (countRanges(weight, inputRowCount) <= 1 && parts.size() <= 1) {
      return writeRanges(liveRows, columns, inputRowCount, /* rangeCount= */ 1);
    }
    long liveRowCount = times == null ? countRows(liveRows) : times.getRowCount();
    List<DataFile> files = new ArrayList<>();
    if (times == null || parts.size() == 1) {
      files.addAll(writeRanges(liveRows, columns, liveRowCount, countRanges(weight, liveRowCount)));
    } else {
      for (RowTimes.Part part : parts) {
        String condition =
            session.renderPredicate(RowPredicate.of(times.createFilter(part), schema));
        String rows = "(FROM %s WHERE %s)".formatted(liveRows, condition);
        long rowCount = (long) (liveRowCount * part.rowShare());
        writeRanges(rows, columns, rowCount, countRanges(weight, rowCount))
            .forEach(file -> files.add(file.withLevel(part.level())));
      }
    }
    return checkRowCount(files, liveRowCount);
  }

  private static List<DataFile> checkRowCount(List<DataFile> files, long liveRowCount) {
    long writtenRowCount = files.stream().mapToLong(DataFile::rowCount).sum();
    checkState(
        writtenRowCount == liveRowCount,
        "writtenRowCount=%s differs from liveRowCount=%s",
        writtenRowCount,
        liveRowCount);
    return files;
  }

  private RowTimes sampleTimes(Column column) {
    RowTimes times = RowTimes.createSampled(column, inputRowCount);
    try (BatchSource liveRows = session.openLiveRows(table, List.of(column), merge.inputs())) {
      for (Batch batch = liveRows.readBatch(); batch != null; batch = liveRows.readBatch()) {
        times.addTimes(batch.getVector(0), batch.rowCount());
      }
    }
    return times;
  }

  // One pass for each range sorts only one output at a time.
  private List<DataFile> writeRanges(
      String liveRows, List<Column> columns, long rowCount, int rangeCount) {
    long decodedBytes = (long) ((double) inputDecodedBytes * rowCount / inputRowCount);
    String order = sortColumns.isEmpty() ? "" : " ORDER BY " + joinNames(sortColumns);
    List<DataFile> files = new ArrayList<>();
    for (String condition :
        OutputRanges.listConditions(session, schema, liveRows, decodedBytes, rangeCount)) {
      String sql =
          "SELECT %s FROM %s WHERE %s%s"
              .formatted(joinNames(schema.columns()), liveRows, condition, order);
      writeFile(sql, columns).ifPresent(files::add);
    }
    return files;
  }

  private List<DataFile> writeInMemory() {
    // A client's file can have a false row count, and only the decoded size has been reserved.
    long maxRowCount = inputDecodedBytes / DataFile.BYTES_PER_VALUE / schema.columns().size();
    int expectedRowCount = Math.toIntExact(Math.min(inputRowCount, maxRowCount));
    BatchEncoder batches = new BatchEncoder(schema.columns(), expectedRowCount);
    RowTimes times =
        outlierColumn.map(column -> RowTimes.createComplete(column, expectedRowCount)).orElse(null);
    try (BatchSource liveRows = session.openLiveRows(table, schema.columns(), merge.inputs())) {
      for (Batch batch = liveRows.readBatch(); batch != null; batch = liveRows.readBatch()) {
        batches.addBatch(batch);
        if (times != null) {
          times.addTimes(
              batch.getVector(schema.columns().indexOf(times.getColumn())), batch.rowCount());
        }
      }
    }
    int rangeCount = countRanges(inputWeight, batches.getRowCount());
    List<int[]> ranges =
        batches.sortRows(OutputRanges.listRangeColumns(schema), rangeCount, sortColumns);
    List<RowTimes.Part> parts = times == null ? List.of() : times.divideRows();
    List<DataFile> files = new ArrayList<>();
    if (times == null || parts.size() == 1) {
      ranges.forEach(range -> files.add(stageRows(batches, range)));
    } else {
      for (RowTimes.Part part : parts) {
        for (int[] rows : times.selectRows(ranges, part)) {
          files.add(stageRows(batches, rows).withLevel(part.level()));
        }
      }
    }
    batches.releaseMemory();
    return files;
  }

  private DataFile stageRows(BatchEncoder batches, int[] rows) {
    Optional<DataFile> batch =
        merge.output() == CompactionPlan.Output.PACKED
            ? stager.tryStageBatch(schema, batches.getBuffers(), rows)
            : Optional.empty();
    return batch.isPresent() ? batch.get() : stageParquetFile(batches, rows);
  }

  private DataFile stageParquetFile(BatchEncoder batches, int[] rows) {
    Stager target =
        merge.output() == CompactionPlan.Output.PACKED ? stager : stager.withoutPacking();
    boolean isRun = SortedRuns.isRun(schema, merge.level());
    return target.stageFile(
        schema,
        rows.length,
        /* isFinal= */ !isRun && (merge.level() > 0 || inputWeight >= weights.getLargeWeight()),
        encoder -> {
          if (rows.length >= ROW_GROUP_ROW_COUNT && inputWeight >= weights.getLargeWeight()) {
            indexPages(encoder, schema, sortColumns);
          }
          encoder.indexKeys(isRun ? List.of() : schema.getKeyColumns());
          batches.writeRows(
              rows, isRun ? SortedRuns.ROW_GROUP_ROW_COUNT : ROW_GROUP_ROW_COUNT, encoder);
        });
  }

  /** Gives the pages bounds for the columns by which history is looked up, if there are any. */
  static void indexPages(ParquetEncoder encoder, TableSchema schema, List<Column> sortColumns) {
    List<Column> keyColumns =
        sortColumns.stream()
            .takeWhile(column -> !OutputRanges.isTime(column))
            .limit(MAX_INDEXED_COLUMN_COUNT)
            .toList();
    if (!keyColumns.isEmpty() && !schema.hasPrimaryKey()) {
      encoder.indexPages(keyColumns);
    }
  }

  /** DuckDB needs a row count. A row group that long values make too large is split afterwards. */
  private int computeRowGroupRowCount() {
    long rowBytes = Math.max(1, inputDecodedBytes / Math.max(1, inputRowCount));
    return Math.clamp(RowGroupLimits.TARGET_BYTES / rowBytes, 1, ROW_GROUP_ROW_COUNT);
  }

  // A key whose live row is in a newer file must not be listed: the delete would be newer still.
  private String selectDeadKeys() {
    return "SELECT %1$s FROM %2$s EXCEPT SELECT %1$s FROM %3$s"
        .formatted(
            joinNames(schema.getKeyColumns()),
            session.bindFiles(schema.getKeyColumns(), merge.inputs()),
            session.bindTable(table, KeyLevels.createKeyFilter(schema, merge.inputs())));
  }

  private Optional<DataFile> writeFile(String sql, List<Column> columns) {
    session.bypassLoadQueue();
    InternalSession.ParquetOutput output =
        session.copyToParquet(sql, columns, computeRowGroupRowCount());
    if (output.rowCount() == 0) {
      return Optional.empty();
    }
    long decodedBytes = FileWeights.measureOutput(session, columns, output);
    StagedFile staged =
        merge.output() == CompactionPlan.Output.PACKED
            ? stager.adoptFile(schema, output.file())
            : stager.adoptStandaloneFile(schema, output.file());
    return Optional.of(staged.file().withDecodedBytes(decodedBytes));
  }

  private static String joinNames(List<Column> columns) {
    return columns.stream().map(Column::getPhysicalName).collect(Collectors.joining(", "));
  }
}
