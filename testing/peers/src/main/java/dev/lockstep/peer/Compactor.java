package dev.lockstep.peer;

import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.benchmark.targets.DuckDbPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Rewrites small files and applies equality deletes. Fact tables merge in size tiers within a day;
 * the other tables are small, and become one file.
 */
final class Compactor {
  private static final int FIRST_TIER_ROW_COUNT = 2_000;

  private final TableReader reader;
  private final StoreFileIo io;
  private final DuckDbPool duckDb;
  private final int minFileCount;
  private final LongAdder bytesWritten = new LongAdder();

  Compactor(TableReader reader, StoreFileIo io, DuckDbPool duckDb, int minFileCount) {
    this.reader = reader;
    this.io = io;
    this.duckDb = duckDb;
    this.minFileCount = minFileCount;
  }

  long getBytesWritten() {
    return bytesWritten.sum();
  }

  /**
   * Uploads a merged file and returns the uncommitted update, if the table has enough small files.
   */
  Optional<RewriteFiles> rewriteFiles(WritableTable table) {
    Snapshot snapshot = table.current().currentSnapshot();
    TableFiles files = reader.listSnapshotFiles(snapshot);
    boolean isFactTable = table.getSpec().getKind() == TableKind.FACT;
    TableFiles inputs =
        isFactTable
            ? new TableFiles(
                findLargestTier(table.getSpec().shape(), files.dataFiles()), files.deleteFiles())
            : files;
    if ((isFactTable ? inputs.dataFiles() : inputs.listAllFiles()).size() < minFileCount) {
      return Optional.empty();
    }
    // With the snapshot's sequence number, deletes that commit meanwhile apply to the new file.
    RewriteFiles rewrite =
        table.asTable().newRewrite().dataSequenceNumber(snapshot.sequenceNumber());
    inputs.dataFiles().forEach(rewrite::deleteFile);
    if (!isFactTable) {
      inputs.deleteFiles().forEach(rewrite::deleteFile);
    }
    DataFile output = mergeFiles(table, inputs);
    return Optional.of(output.recordCount() == 0 ? rewrite : rewrite.addFile(output));
  }

  private List<DataFile> findLargestTier(TableShape shape, List<DataFile> files) {
    int timeFieldId = IcebergSchemas.getFieldId(shape, shape.getColumn(Row.Field.TIME));
    return files.stream()
        .collect(
            Collectors.groupingBy(
                file -> {
                  long minTime =
                      Conversions.fromByteBuffer(
                          Types.TimestampType.withoutZone(), file.lowerBounds().get(timeFieldId));
                  double tier =
                      Math.ceil(
                          Math.log((double) file.recordCount() / FIRST_TIER_ROW_COUNT)
                              / Math.log(minFileCount));
                  return List.of(minTime / Timeline.DAY, Math.max(0, (long) tier));
                }))
        .values()
        .stream()
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private DataFile mergeFiles(WritableTable table, TableFiles inputs) {
    TableShape shape = table.getSpec().shape();
    Path path = reader.createLocalPath();
    String fieldIds =
        shape.columns().stream()
            .map(column -> column.name() + ": " + IcebergSchemas.getFieldId(shape, column))
            .collect(Collectors.joining(", "));
    String sql =
        "COPY (FROM %s ORDER BY %s) TO %s (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE 16384, FIELD_IDS {%s})"
            .formatted(
                reader.prepareRelation(shape, inputs, _ -> {}),
                shape.getColumn(Row.Field.TENANT).name(),
                TableFiles.quotePath(path),
                fieldIds);
    duckDb.runWrite(
        connection -> {
          DuckDbPool.execute(connection, sql);
          return path;
        });
    try {
      byte[] content = Files.readAllBytes(path);
      Files.delete(path);
      String location = table.createDataLocation();
      io.putFile(location, content);
      bytesWritten.add(content.length);
      return DataFiles.builder(PartitionSpec.unpartitioned())
          .withPath(location)
          .withFormat(FileFormat.PARQUET)
          .withFileSizeInBytes(content.length)
          .withMetrics(
              ParquetUtil.fileMetrics(new InMemoryInputFile(content), MetricsConfig.getDefault()))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
