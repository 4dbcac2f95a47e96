package dev.lockstep.staging;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.DataFileBuilder;
import dev.lockstep.format.table.FileEncoding;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Resolution;
import dev.lockstep.parquet.write.BatchWriter;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.util.List;

/** Builds the entries of files that hold all columns of a schema, from what their encoder knows. */
final class FileDescriptions {
  private FileDescriptions() {}

  static DataFile describeBatch(TableSchema schema, BatchWriter batch, FileLocation location) {
    DataFile file =
        describeFile(schema, location, batch.getRowCount(), batch.getBounds())
            .setEncoding(FileEncoding.BATCH)
            .setDecodedBytes(batch.getDecodedBytes())
            .setNullCount(batch.getNullCount())
            .build();
    return WideBounds.omitRareBounds(schema, file);
  }

  static DataFile describeParquetFile(
      TableSchema schema, ParquetEncoder encoder, FileLocation location) {
    DataFile file =
        describeFile(schema, location, encoder.getRowCount(), encoder.getBounds())
            .setDecodedBytes(encoder.getDecodedBytes())
            .setNullCount(encoder.getNullCount())
            .setPageIndexBytes(encoder.getPageIndexBytes())
            .setKeyIndex(encoder.findKeyIndex().orElse(null))
            .build();
    return WideBounds.omitRareBounds(schema, file);
  }

  private static DataFileBuilder describeFile(
      TableSchema schema, FileLocation location, long rowCount, Bounds bounds) {
    return new DataFile(location, rowCount, schema.id(), schema.getColumnIds(), List.of(), bounds)
        .toBuilder().setResolution(schema.hasLatestBy() ? Resolution.WITHIN_FILE : Resolution.NONE);
  }
}
