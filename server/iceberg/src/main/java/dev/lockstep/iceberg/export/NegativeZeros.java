package dev.lockstep.iceberg.export;

import com.google.common.collect.Lists;
import dev.lockstep.common.Futures;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.ParquetDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.RowGroup;

/**
 * Finds Parquet files in which Iceberg's Java reader would miss -0.0. For {@code x = 0} it skips a
 * row group whose dictionary or Bloom filter lacks +0.0, although in SQL the two zeros are equal.
 */
final class NegativeZeros {
  private static final int MAX_CONCURRENT_READS = 8;

  /** Reads a range of one file. Thread-safe. */
  @FunctionalInterface
  interface RangeReader {
    byte[] readRange(long offset, int length) throws IOException;
  }

  private NegativeZeros() {}

  /** Returns whether {@code column} is a floating-point column whose bounds allow a zero. */
  static boolean mayHoldZero(Column column, Bounds bounds) {
    TypeKind kind = column.type().kind();
    return (kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE)
        && Filter.equalTo(column.id(), Value.ofDouble(0)).mayMatch(bounds);
  }

  /** Returns whether a filter may skip a row group of {@code file} that holds -0.0. */
  static boolean mayBeSkipped(
      TableSchema schema, DataFile file, ParquetFooter footer, RangeReader reader) {
    List<BooleanSupplier> checks = new ArrayList<>();
    for (Column column : schema.columns()) {
      int index =
          file.findColumnName(column.id())
              .map(Lists.transform(footer.getColumns(), ParquetColumn::getName)::indexOf)
              .orElse(-1);
      if (index < 0 || !mayHoldZero(column, file.bounds())) {
        continue;
      }
      ParquetColumn fileColumn = footer.getColumns().get(index);
      for (RowGroup rowGroup : footer.getRowGroups()) {
        ColumnBounds bounds = footer.computeBounds(rowGroup, fileColumn, column.type());
        if (mayHoldZero(column, new Bounds(Map.of(column.id(), bounds)))) {
          checks.add(() -> mayBeSkipped(rowGroup, fileColumn, reader));
        }
      }
    }
    return Lists.partition(checks, MAX_CONCURRENT_READS).stream()
        .anyMatch(
            batch ->
                Futures.mapConcurrently(
                        batch, BooleanSupplier::getAsBoolean, Futures.VIRTUAL_THREADS)
                    .contains(true));
  }

  @SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
  private static boolean mayBeSkipped(RowGroup rowGroup, ParquetColumn column, RangeReader file) {
    ColumnMetaData chunk = column.getChunk(rowGroup);
    boolean hasDictionary =
        chunk.getEncodings().contains(Encoding.RLE_DICTIONARY)
            || chunk.getEncodings().contains(Encoding.PLAIN_DICTIONARY);
    if (!hasDictionary) {
      return chunk.isSetBloom_filter_offset();
    }
    long offset = ParquetFooter.getChunkOffset(chunk);
    // Some writers store no offset for the dictionary page, so its end is not known.
    long length =
        offset < chunk.getData_page_offset()
            ? chunk.getData_page_offset() - offset
            : chunk.getTotal_compressed_size();
    try {
      byte[] page = file.readRange(offset, Math.toIntExact(length));
      return ParquetDecoder.readDictionary(page, rowGroup, column).stream()
          .anyMatch(entry -> Double.compare(((Number) entry).doubleValue(), -0.0) == 0);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the dictionary of column " + column, e);
    }
  }
}
