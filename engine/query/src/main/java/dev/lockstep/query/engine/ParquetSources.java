package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowSource;
import dev.lockstep.duckdb.StoredValues;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import dev.lockstep.sql.SqlLiterals;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The row groups that DuckDB reads itself, as local files that last for one execution. */
final class ParquetSources {
  /** Opening every file while binding gives DuckDB exact row counts for its join order. */
  private static final int MAX_FILES_OPENED_FOR_PLANNING = 256;

  private static final int CHECKSUM_BUFFER_BYTES = 128 << 10;

  private static final List<Column> DELETED_ROWS =
      List.of(new Column(1, "deleted_row", ColumnType.of(TypeKind.BIGINT), false));

  private final TemporaryFiles files;
  private final Execution execution;
  private long rowCount;
  private boolean hasDeletedRows;

  ParquetSources(TemporaryFiles files, Execution execution) {
    this.files = files;
    this.execution = execution;
  }

  boolean hasDeletedRows() {
    return hasDeletedRows;
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * Removes row groups from {@code scan}, as disk space allows, and returns queries for their live
   * rows.
   */
  List<String> extractQueries(Scan scan, List<Column> columns) {
    TemporaryFiles.Reservation reservation = files.reserveSpace(execution);
    Path directory = files.createDirectory(execution);
    AtomicInteger fileCount = new AtomicInteger();
    List<ParquetSplit> splits =
        scan.extractParquetSplits(
            () -> directory.resolve(fileCount.incrementAndGet() + ".parquet"),
            reservation.getBytes(),
            files.getRecentCopies());
    List<BasicFileAttributes> attributes = splits.stream().map(this::readAttributes).toList();
    reservation.shrinkTo(attributes.stream().mapToLong(BasicFileAttributes::size).sum());
    AtomicBoolean isFirstPart = new AtomicBoolean(true);
    execution.addInputCheck(
        isLastPart -> {
          checkUnchanged(splits, attributes);
          // Checksums for every part would make the cost of a long result quadratic.
          if (isFirstPart.getAndSet(false) || isLastPart) {
            splits.forEach(this::verifyChecksum);
          }
        });
    rowCount += splits.stream().mapToLong(ParquetSplit::rowCount).sum();
    // Files of different layouts never share a reader, which would cast them to a common type.
    return Multimaps.asMap(Multimaps.index(splits, ParquetSplit::layout)).values().stream()
        .map(group -> renderQuery(group, columns))
        .toList();
  }

  private String renderQuery(List<ParquetSplit> splits, List<Column> columns) {
    Set<Integer> storedIds = splits.getFirst().columnIds();
    // Without can_have_nan, DuckDB prunes with statistics that leave NaN out.
    String query =
        "SELECT %s FROM read_parquet(%s, hive_partitioning = false, can_have_nan = true, union_by_name = %s)"
            .formatted(
                columns.stream()
                    .map(
                        column ->
                            (storedIds.contains(column.id())
                                    ? StoredValues.renderCast(
                                        column.getPhysicalName(), column.type())
                                    : SqlLiterals.cast("NULL", column.type()))
                                + " AS "
                                + column.getPhysicalName())
                    .collect(joining(", ")),
                Lists.transform(splits, split -> SqlLiterals.quote(split.path().toString())),
                splits.size() <= MAX_FILES_OPENED_FOR_PLANNING);
    long deletedCount = splits.stream().mapToLong(split -> split.deletedRows().cardinality()).sum();
    if (deletedCount == 0) {
      return query;
    }
    hasDeletedRows = true;
    // DuckDB moves no expression past an OFFSET, so none of a user's is evaluated on a deleted row.
    return "(%s ANTI JOIN %s ON (file_index::BIGINT << 32) + file_row_number = deleted_row OFFSET 0)"
        .formatted(
            query,
            execution.registerRowSource(
                new RowSource(DELETED_ROWS, deletedCount, _ -> new DeletedRows(splits))));
  }

  private void checkUnchanged(List<ParquetSplit> splits, List<BasicFileAttributes> expected) {
    for (int i = 0; i < splits.size(); i++) {
      BasicFileAttributes actual = readAttributes(splits.get(i));
      if (actual.size() != expected.get(i).size()
          || !actual.lastModifiedTime().equals(expected.get(i).lastModifiedTime())) {
        throw reportDamage(null);
      }
    }
  }

  private void verifyChecksum(ParquetSplit split) {
    execution.checkActive();
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(CHECKSUM_BUFFER_BYTES);
    try (FileChannel channel = FileChannel.open(split.path())) {
      while (channel.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
      }
    } catch (IOException e) {
      throw reportDamage(e);
    }
    if ((int) checksum.getValue() != split.checksum()) {
      throw reportDamage(null);
    }
  }

  private BasicFileAttributes readAttributes(ParquetSplit split) {
    try {
      return Files.readAttributes(split.path(), BasicFileAttributes.class);
    } catch (IOException e) {
      throw reportDamage(e);
    }
  }

  /** Also keeps the retry from using the damaged file. */
  private LockstepException reportDamage(@Nullable IOException cause) {
    files.getRecentCopies().clear();
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "a local file was damaged while the statement read it; retry the statement",
        cause);
  }

  /** Each deleted row, with the index of its split in the upper 32 bits. */
  private static final class DeletedRows implements BatchSource {
    private final List<ParquetSplit> splits;
    private final Vector vector = new Vector(Layout.LONGS);
    private int splitIndex;

    DeletedRows(List<ParquetSplit> splits) {
      this.splits = splits;
    }

    @Override
    public @Nullable Batch readBatch() {
      int count = 0;
      for (; count == 0 && splitIndex < splits.size(); splitIndex++) {
        BitSet rows = splits.get(splitIndex).deletedRows();
        vector.reset(Layout.LONGS, rows.cardinality());
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
          vector.getLongs()[count++] = ((long) splitIndex << Integer.SIZE) + row;
        }
      }
      return count == 0 ? null : new Batch(List.of(vector), count);
    }

    @Override
    public void close() {}
  }
}
