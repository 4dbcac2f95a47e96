package dev.lockstep.query.heap;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import dev.lockstep.query.scan.DeleteSql;
import dev.lockstep.query.scan.ScanPlan;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merge-on-read in Java: the live rows of a {@link ScanPlan} that satisfy its filter. It follows
 * the rules of {@link dev.lockstep.query.scan.FileScan}. Not thread-safe.
 */
public final class HeapScan {
  private static final Logger LOG = LoggerFactory.getLogger(HeapScan.class);

  /** At a typical 4 bytes for each value, one scan then uses at most an eighth of the cache. */
  private static final int CACHE_BYTES_PER_VALUE = 32;

  /** A column is decoded in one piece, through an array of objects. */
  private static final int MAX_ROWS_PER_SPLIT = 250_000;

  /** Two row groups of compaction. */
  private static final int MAX_REMAINING_ROWS = 125_000;

  private final ScanPlan plan;
  private final List<Column> columns;
  private final DecodedFiles decodedFiles;
  private final FileLoader loader;

  /** The output, and what the filter and the deletes compare. */
  private final List<Column> readColumns;

  private final Map<Split.Key, DecodedSplit> splitsByKey = new HashMap<>();
  private final List<EntrySplit> rowSplits = new ArrayList<>();
  private final Map<List<Integer>, List<EntrySplit>> deleteSplitsByKeyIds = new HashMap<>();

  private record EntrySplit(FileEntry entry, DecodedSplit split) {}

  /** Prunes the row groups of a plan that {@link DecodedFiles#accepts}. */
  public HeapScan(
      ScanPlan plan, List<Column> columns, DecodedFiles decodedFiles, FileLoader loader) {
    this.plan = plan;
    this.columns = columns;
    this.decodedFiles = decodedFiles;
    this.loader = loader;
    Map<List<Integer>, List<FileEntry>> keyDeletes =
        DeleteSql.groupByKey(plan.keyDeletes(), plan.schema());
    Set<Integer> columnIds = new HashSet<>(Lists.transform(columns, Column::id));
    columnIds.addAll(plan.filter().getColumnIds());
    keyDeletes.keySet().forEach(columnIds::addAll);
    plan.predicateDeletes()
        .forEach(delete -> columnIds.addAll(DeleteSql.getPredicate(delete).columnTypes().keySet()));
    this.readColumns =
        plan.schema().columns().stream().filter(column -> columnIds.contains(column.id())).toList();
    loader.loadFooters(plan.listFiles());
    rowSplits.addAll(listSplits(plan.rows(), columnIds, plan.filter()));
    keyDeletes.forEach(
        (keyIds, entries) ->
            deleteSplitsByKeyIds.put(
                keyIds, listSplits(entries, columnIds, plan.filter().restrictTo(keyIds))));
  }

  private List<EntrySplit> listSplits(
      List<FileEntry> entries, Set<Integer> columnIds, Filter filter) {
    List<EntrySplit> splits = new ArrayList<>();
    for (FileEntry entry : entries) {
      for (Split split :
          loader.listSplits(ScanPlan.getFile(entry), columnIds, plan.schema().columns(), filter)) {
        splits.add(
            new EntrySplit(
                entry,
                splitsByKey.computeIfAbsent(
                    split.getKey(), _ -> new DecodedSplit(split, decodedFiles, loader))));
      }
    }
    return splits;
  }

  /** Returns the values that the scan decodes, before any filter. */
  public long countInputValues() {
    return splitsByKey.values().stream().mapToLong(DecodedSplit::getRowCount).sum()
        * readColumns.size();
  }

  /** Returns whether the decoded columns of this scan leave most of the cache to others. */
  public boolean fitsCache() {
    return countInputValues()
            <= Math.max(
                decodedFiles.getCapacityBytes() / CACHE_BYTES_PER_VALUE,
                DecodedFiles.MAX_ROWS_DECODED_INLINE)
        && splitsByKey.values().stream()
            .allMatch(split -> split.getRowCount() <= MAX_ROWS_PER_SPLIT);
  }

  /**
   * Returns true if {@link #readRows} has little or nothing left to decode. Otherwise, it leaves
   * the undecoded splits to {@code decoder}.
   */
  public boolean prepareSplits(BackgroundDecoder decoder) {
    List<Split> undecoded =
        splitsByKey.values().stream()
            .filter(split -> !readColumns.stream().allMatch(split::isDecoded))
            .map(DecodedSplit::getSplit)
            .toList();
    long undecodedRowCount = undecoded.stream().mapToLong(Split::rowCount).sum();
    boolean isSmall =
        undecoded.stream().allMatch(Split::isWholeFile)
            && undecodedRowCount <= DecodedFiles.MAX_ROWS_DECODED_INLINE;
    // DuckDB would read the decoded splits again too, and might have to fetch them first.
    boolean isRemainder =
        undecodedRowCount <= MAX_REMAINING_ROWS
            && undecodedRowCount * readColumns.size() <= countInputValues() / 2;
    if (isSmall || isRemainder) {
      return true;
    }
    undecoded.forEach(split -> decoder.requestSplit(split, readColumns));
    return false;
  }

  /** Returns the small files of which no column is decoded, so the scan needs their bytes. */
  public List<DataFile> listUndecodedFiles() {
    return splitsByKey.values().stream()
        .filter(
            split ->
                split.getSplit().isWholeFile() && readColumns.stream().noneMatch(split::isDecoded))
        .map(split -> split.getSplit().file())
        .toList();
  }

  /**
   * Returns empty if DuckDB has to run the scan: for more than {@code maxValueCount} values before
   * deletes, a predicate with SQL, a dropped column, or an unusual value.
   */
  public Optional<HeapRows> readRows(long maxValueCount) {
    try {
      loader.loadUncached(listUndecodedFiles());
      return Optional.of(mergeSplits(maxValueCount));
    } catch (UnsupportedScanException _) {
      return Optional.empty();
    } catch (UncheckedIOException | InvalidInputException e) {
      LOG.info("Decoding a file failed; DuckDB reads it instead", e);
      return Optional.empty();
    }
  }

  private HeapRows mergeSplits(long maxValueCount) {
    List<int[]> selections = new ArrayList<>();
    long valueCount = 0;
    for (EntrySplit source : rowSplits) {
      selections.add(selectRows(source.split(), plan.filter()));
      valueCount += (long) selections.getLast().length * columns.size();
      if (valueCount > maxValueCount) {
        throw new UnsupportedScanException();
      }
    }
    Map<List<Integer>, Map<List<@Nullable Object>, Long>> deletedKeys =
        Map.copyOf(Maps.transformEntries(deleteSplitsByKeyIds, this::readNewestSequences));
    List<HeapRows.Chunk> chunks = new ArrayList<>();
    for (int i = 0; i < selections.size(); i++) {
      EntrySplit source = rowSplits.get(i);
      int[] rows = applyPredicateDeletes(source, selections.get(i));
      for (var group : deletedKeys.entrySet()) {
        rows = applyKeyDeletes(source, rows, group.getKey(), group.getValue());
      }
      if (rows.length > 0) {
        chunks.add(
            new HeapRows.Chunk(columns.stream().map(source.split()::getVector).toList(), rows));
      }
    }
    return new HeapRows(columns, chunks);
  }

  /** Returns, for each key in {@code deletes}, the sequence of the newest entry that holds it. */
  private Map<List<@Nullable Object>, Long> readNewestSequences(
      List<Integer> keyIds, List<EntrySplit> deletes) {
    Filter filter = plan.filter().restrictTo(keyIds);
    Map<List<@Nullable Object>, Long> sequences = new HashMap<>();
    for (EntrySplit delete : deletes) {
      IntFunction<List<@Nullable Object>> keys = createKeyReader(delete.split(), keyIds);
      for (int rowIndex : selectRows(delete.split(), filter)) {
        sequences.merge(keys.apply(rowIndex), delete.entry().sequence(), Math::max);
      }
    }
    return sequences;
  }

  private int[] applyKeyDeletes(
      EntrySplit source,
      int[] rows,
      List<Integer> keyIds,
      Map<List<@Nullable Object>, Long> sequences) {
    if (rows.length == 0 || sequences.isEmpty()) {
      return rows;
    }
    IntFunction<List<@Nullable Object>> keys = createKeyReader(source.split(), keyIds);
    long sequence = source.entry().sequence();
    return retainIndexes(
        rows, rowIndex -> sequences.getOrDefault(keys.apply(rowIndex), Long.MIN_VALUE) <= sequence);
  }

  private IntFunction<List<@Nullable Object>> createKeyReader(
      DecodedSplit split, List<Integer> keyIds) {
    List<ColumnVector> vectors = keyIds.stream().map(id -> getVector(split, id)).toList();
    return rowIndex -> {
      List<@Nullable Object> key = new ArrayList<>(vectors.size());
      vectors.forEach(vector -> key.add(vector.getKey(rowIndex)));
      return key;
    };
  }

  private int[] applyPredicateDeletes(EntrySplit source, int[] selection) {
    int[] rows = selection;
    for (FileEntry delete : plan.predicateDeletes()) {
      RowPredicate predicate = DeleteSql.getPredicate(delete);
      if (rows.length > 0
          && delete.sequence() > source.entry().sequence()
          && source.entry().content().mayMatch(predicate.filter())) {
        if (!predicate.hasExactFilter()) {
          throw new UnsupportedScanException();
        }
        rows =
            retainIndexes(rows, createMatcher(source.split(), predicate.filter()).rows().negate());
      }
    }
    return rows;
  }

  private int[] selectRows(DecodedSplit split, Filter filter) {
    List<Filter> operands =
        filter instanceof Filter.And(var conjuncts) ? conjuncts : List.of(filter);
    List<RowMatcher> matchers =
        operands.stream().map(operand -> createMatcher(split, operand)).toList();
    int[] blocks = new int[Math.ceilDiv(split.getRowCount(), PackedLongs.BLOCK_SIZE)];
    Arrays.setAll(blocks, block -> block);
    for (RowMatcher matcher : matchers) {
      blocks = retainIndexes(blocks, matcher.blocks());
    }
    int[] rows = listRows(blocks, split.getRowCount());
    // One operand at a time keeps the loop tight.
    for (RowMatcher matcher : matchers) {
      rows = retainIndexes(rows, matcher.rows());
    }
    return rows;
  }

  private static int[] listRows(int[] blocks, int rowCount) {
    int[] rows = new int[Math.min(rowCount, blocks.length * PackedLongs.BLOCK_SIZE)];
    int count = 0;
    for (int block : blocks) {
      int end = Math.min(rowCount, (block + 1) * PackedLongs.BLOCK_SIZE);
      for (int rowIndex = block * PackedLongs.BLOCK_SIZE; rowIndex < end; rowIndex++) {
        rows[count++] = rowIndex;
      }
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** Overwrites {@code indexes}. */
  private static int[] retainIndexes(int[] indexes, IntPredicate matcher) {
    int count = 0;
    for (int index : indexes) {
      if (matcher.test(index)) {
        indexes[count++] = index;
      }
    }
    return count == indexes.length ? indexes : Arrays.copyOf(indexes, count);
  }

  private RowMatcher createMatcher(DecodedSplit split, Filter filter) {
    return switch (filter) {
      case Filter.And(var operands) -> combineMatchers(split, operands, false);
      case Filter.Or(var operands) -> combineMatchers(split, operands, true);
      case Filter.Range range -> getVector(split, range.columnId()).createMatcher(range);
      case Filter.IsNull(int columnId) -> createMatcher(split, Filter.isNotNull(columnId)).negate();
    };
  }

  private RowMatcher combineMatchers(
      DecodedSplit split, List<Filter> operands, boolean decisiveResult) {
    return RowMatcher.combine(
        operands.stream().map(operand -> createMatcher(split, operand)).toList(), decisiveResult);
  }

  private ColumnVector getVector(DecodedSplit split, int columnId) {
    return split.getVector(
        plan.schema().findColumn(columnId).orElseThrow(UnsupportedScanException::new));
  }
}
