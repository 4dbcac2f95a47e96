package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.write.RowGroupLimits;
import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.SqlLiterals;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/**
 * The sizes that compaction plans with. Thread-safe.
 *
 * <p>A file's weight is its stored size, or more if its rows take much more memory than that. All
 * limits are weights, so they bound memory however well the rows compress.
 */
final class FileWeights {
  private static final int DECODED_BYTES_PER_WEIGHT = 4;

  /** Longer rows fill so few row groups that a writer holds all of them in memory twice. */
  private static final int MAX_NARROW_ROW_BYTES = 1 << 10;

  private static final int MAX_MEASURED_FILE_COUNT = 65_536;

  private final long maxOutputWeight;

  /** Apart from the memory of merges, so that no minor round waits for a long rewrite. */
  private final MergeMemory measurementMemory =
      new MergeMemory(Runtime.getRuntime().maxMemory() / 8);

  private final Cache<FileLocation, Long> measuredBytes =
      CacheBuilder.newBuilder().maximumSize(MAX_MEASURED_FILE_COUNT).build();

  FileWeights(long maxOutputWeight) {
    this.maxOutputWeight = maxOutputWeight;
  }

  long getMaxOutputWeight() {
    return maxOutputWeight;
  }

  /** Returns the weight of inputs from which their output is sealed. */
  long getSealWeight() {
    return maxOutputWeight / 2;
  }

  /** Returns the weight from which a file leaves minor compaction. */
  long getLargeWeight() {
    return maxOutputWeight / 16;
  }

  /** Returns the weight whose rewrite one pending delete justifies. */
  long getWeightPerDelete() {
    return maxOutputWeight / 256;
  }

  /** Returns the weight whose rewrite costs about as much as opening one more file. */
  long getTrivialWeight() {
    return maxOutputWeight / 4_096;
  }

  static DataFile getFile(FileEntry entry) {
    return entry.content().findFile().orElseThrow();
  }

  static long sumRowCounts(List<FileEntry> entries) {
    return entries.stream().mapToLong(entry -> getFile(entry).rowCount()).sum();
  }

  long getWeight(FileEntry entry) {
    DataFile file = getFile(entry);
    long bufferBytes = getBufferBytes(entry);
    return Longs.max(
        file.location().length(),
        bufferBytes / DECODED_BYTES_PER_WEIGHT,
        bufferBytes - file.rowCount() * MAX_NARROW_ROW_BYTES);
  }

  /** Returns the decoded size as {@link BatchEncoder} holds it, where a NULL takes no slot. */
  long getBufferBytes(FileEntry entry) {
    return computeBufferBytes(getDecodedBytes(entry), getFile(entry).nullCount());
  }

  static long computeBufferBytes(long decodedBytes, long nullCount) {
    return Math.max(0, decodedBytes - nullCount * DataFile.BYTES_PER_VALUE)
        + nullCount / BatchEncoder.NULLS_PER_BYTE;
  }

  /** Returns the decoded bytes beyond those of narrow rows, which may be negative. */
  long getWideBytes(FileEntry entry) {
    return getDecodedBytes(entry) - getFile(entry).rowCount() * MAX_NARROW_ROW_BYTES;
  }

  /**
   * Returns the heap of a rewrite in DuckDB. Java decodes its inputs by row groups, which long
   * values enlarge beyond their target.
   */
  long estimateScanBytes(List<FileEntry> inputs, long decodedBytes) {
    long wideBytes = inputs.stream().mapToLong(this::getWideBytes).max().orElse(0);
    return MergeMemory.SCAN_COPY_COUNT
        * Math.min(decodedBytes, Math.max(RowGroupLimits.TARGET_BYTES, wideBytes));
  }

  long sumWeights(Collection<FileEntry> entries) {
    return entries.stream().mapToLong(this::getWeight).sum();
  }

  /** Returns the weight of {@code valueCount} NULLs in columns that a rewrite adds. */
  static long getNullWeight(long valueCount) {
    return valueCount * DataFile.BYTES_PER_VALUE / DECODED_BYTES_PER_WEIGHT;
  }

  /** Returns 0 if the writer recorded no size and {@link #measureFiles} has not seen the file. */
  long getDecodedBytes(FileEntry entry) {
    DataFile file = getFile(entry);
    return file.decodedBytes() > 0
        ? file.decodedBytes()
        : Objects.requireNonNullElse(measuredBytes.getIfPresent(file.location()), 0L);
  }

  /** Returns whether minor compaction merges the data file of {@code entry}. */
  boolean isSmall(FileEntry entry) {
    DataFile file = getFile(entry);
    return file.location().isPacked()
        || (file.level() == 0
            && file.findImportUri().isEmpty()
            && getWeight(entry) < getLargeWeight());
  }

  /** Returns the longest prefix of {@code entries} within {@code maxWeight}, or else the first. */
  List<FileEntry> takePrefix(List<FileEntry> entries, long maxWeight) {
    long weight = 0;
    for (int index = 0; index < entries.size(); index++) {
      weight += getWeight(entries.get(index));
      if (index > 0 && weight > maxWeight) {
        return entries.subList(0, index);
      }
    }
    return entries;
  }

  /**
   * Returns the index of the oldest of {@code entries} that the newer ones outweigh by the ratio
   * for its index, or their count if there is none. Merging from there leaves a logarithmic number
   * of files.
   */
  int findMergeStart(List<FileEntry> entries, IntUnaryOperator ratioByIndex) {
    long newerWeight = sumWeights(entries);
    for (int index = 0; index < entries.size() - 1; index++) {
      long weight = getWeight(entries.get(index));
      newerWeight -= weight;
      if (weight * ratioByIndex.applyAsInt(index) <= Math.max(newerWeight, getTrivialWeight())) {
        return index;
      }
    }
    return entries.size();
  }

  /** Streams the strings of {@code entries} to learn their decoded sizes. */
  void measureFiles(InternalSession session, TableSchema schema, List<FileEntry> entries) {
    List<Column> stringColumns = listStringColumns(schema.columns());
    Map<Long, Long> stringBytesBySequence = new HashMap<>();
    if (!stringColumns.isEmpty()) {
      // Files that share a sequence are each charged for all of them.
      String sql =
          "SELECT %s::BIGINT, %s FROM %s GROUP BY 1"
              .formatted(
                  InternalSession.SEQUENCE_COLUMN,
                  renderLengthSum(stringColumns),
                  session.bindFiles(stringColumns, entries));
      long heapBytes = MergeMemory.SCAN_COPY_COUNT * RowGroupLimits.TARGET_BYTES;
      for (var row :
          measurementMemory.runWithReservation(heapBytes, () -> session.query(sql).readAllRows())) {
        stringBytesBySequence.put(
            (Long) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1)));
      }
    }
    for (FileEntry entry : entries) {
      DataFile file = getFile(entry);
      long bytes =
          file.rowCount() * schema.columns().size() * DataFile.BYTES_PER_VALUE
              + stringBytesBySequence.getOrDefault(entry.sequence(), 0L);
      measuredBytes.put(file.location(), Math.max(1, bytes));
    }
  }

  /** Returns the decoded size of {@code output}. Its footer counts a dictionary's strings once. */
  static long measureOutput(
      InternalSession session, List<Column> columns, InternalSession.ParquetOutput output) {
    long fixedBytes = output.rowCount() * columns.size() * DataFile.BYTES_PER_VALUE;
    List<Column> stringColumns = listStringColumns(columns);
    if (stringColumns.isEmpty()) {
      return fixedBytes;
    }
    String sql =
        "SELECT %s FROM read_parquet(%s)"
            .formatted(
                renderLengthSum(stringColumns), SqlLiterals.quote(output.file().path().toString()));
    return fixedBytes + queryLong(session, sql);
  }

  static long queryLong(InternalSession session, String sql) {
    return (Long) requireNonNull(session.query(sql).readAllRows().getFirst().getFirst());
  }

  static List<Column> listStringColumns(List<Column> columns) {
    Set<TypeKind> kinds = Set.of(TypeKind.VARCHAR, TypeKind.JSON, TypeKind.BLOB, TypeKind.LIST);
    return columns.stream().filter(column -> kinds.contains(column.type().kind())).toList();
  }

  private static String renderLengthSum(List<Column> stringColumns) {
    return stringColumns.stream()
        .map(column -> "sum(%s)".formatted(renderLength(column)))
        .collect(Collectors.joining(", ", "list_sum([0, ", "])::BIGINT"));
  }

  static String renderLength(Column stringColumn) {
    if (stringColumn.type().isNested()) {
      return "strlen(%s::VARCHAR)".formatted(stringColumn.getPhysicalName());
    }
    return "%s(%s)"
        .formatted(
            stringColumn.type().kind() == TypeKind.BLOB ? "octet_length" : "strlen",
            stringColumn.getPhysicalName());
  }
}
