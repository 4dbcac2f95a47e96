package dev.lockstep.iceberg.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.write.ParquetEncoder;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes a position delete file for each data file with deleted rows, so that an export need not
 * copy it. Blocking and thread-safe.
 */
record PositionDeletes(
    ObjectStore store,
    QueryEngine engine,
    UnaryOperator<String> keys,
    Snapshot snapshot,
    Table table) {
  /** They share one session, and are fetched together. */
  static final int MAX_FILES_PER_CALL = 8;

  private static final Column POSITION =
      new Column(1, "pos", ColumnType.of(TypeKind.BIGINT), false);

  /** {@code deletes} is null if every row of {@code file} is live. */
  record ExportedFile(DataFile file, @Nullable Description deletes) {}

  /** A position delete file. The paths are absolute. */
  record Description(String path, long length, long rowCount, String dataPath) {
    DeleteFile toDeleteFile() {
      // Equal bounds tell the readers that no other data file needs this one.
      Map<Integer, ByteBuffer> bounds =
          Map.of(
              MetadataColumns.DELETE_FILE_PATH.fieldId(),
              ByteBuffer.wrap(dataPath.getBytes(UTF_8)));
      return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
          .ofPositionDeletes()
          .withPath(path)
          .withFormat(FileFormat.PARQUET)
          .withFileSizeInBytes(length)
          .withMetrics(
              new Metrics(
                  rowCount,
                  /* columnSizes= */ null,
                  /* valueCounts= */ null,
                  /* nullValueCounts= */ null,
                  /* nanValueCounts= */ null,
                  bounds,
                  bounds))
          .build();
    }
  }

  /** Returns the files of those {@code entries} that have a live row. */
  List<ExportedFile> exportFiles(List<FileEntry> entries) {
    try (InternalSession session =
        engine.openSession(QueryContext.of(snapshot, AccessPolicy.ALLOW_ALL))) {
      List<RoaringBitmap> positionsByFile = session.findDeletedPositions(table, entries);
      List<ExportedFile> files = new ArrayList<>();
      for (int index = 0; index < entries.size(); index++) {
        DataFile file = entries.get(index).content().findFile().orElseThrow();
        RoaringBitmap positions = positionsByFile.get(index);
        if (positions.getLongCardinality() < file.rowCount()) {
          files.add(
              new ExportedFile(
                  file, positions.isEmpty() ? null : writeDeleteFile(session, file, positions)));
        }
      }
      return files;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write a position delete file", e);
    }
  }

  private Description writeDeleteFile(
      InternalSession session, DataFile file, RoaringBitmap positions) throws IOException {
    String dataPath = store.getLocation().toAbsoluteKey(file.location().objectKey());
    Path input = Files.write(session.createTemporaryPath(), encodePositions(positions));
    Path output = session.createTemporaryPath();
    // PyIceberg finds the two columns by name, and the encoder names them by their ids.
    session.execute(
        "COPY (SELECT %s AS file_path, %s AS pos FROM read_parquet(%s, hive_partitioning = false) ORDER BY pos) TO %s (FORMAT parquet, USE_TMP_FILE false, COMPRESSION zstd, FIELD_IDS {file_path: %d, pos: %d})"
            .formatted(
                SqlLiterals.quote(dataPath),
                POSITION.getPhysicalName(),
                SqlLiterals.quote(input.toString()),
                SqlLiterals.quote(output.toString()),
                MetadataColumns.DELETE_FILE_PATH.fieldId(),
                MetadataColumns.DELETE_FILE_POS.fieldId()));
    String key = keys.apply(UUID.randomUUID() + "-deletes.parquet");
    store.putFileIfAbsent(key, output);

    return new Description(
        store.getLocation().toAbsoluteKey(key),
        Files.size(output),
        positions.getLongCardinality(),
        dataPath);
  }

  private static byte[] encodePositions(RoaringBitmap positions) {
    ParquetEncoder encoder = new ParquetEncoder(List.of(POSITION));
    PeekableIntIterator iterator = positions.getIntIterator();
    while (iterator.hasNext()) {
      int rowCount =
          (int)
              Math.min(
                  ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT,
                  positions.getLongCardinality() - encoder.getRowCount());
      encoder.writeRowGroup(
          rowCount,
          (values, _) -> {
            for (int row = 0; row < rowCount; row++) {
              values.addLong(iterator.next());
            }
          });
    }
    return encoder.finish();
  }
}
