package dev.lockstep.peer;

import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.benchmark.data.Column;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableShape;
import dev.lockstep.benchmark.data.Timeline;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.DataWriter;
import org.apache.iceberg.parquet.Parquet;

/**
 * Writes an operation as a streaming job such as Flink does: one Parquet data file, and one
 * equality delete file for the rows that it replaces. The two are uploaded in parallel.
 */
final class RowDeltaWriter {
  private static final Map<String, String> PARQUET_PROPERTIES =
      Map.of(
          TableProperties.PARQUET_COMPRESSION,
          "zstd",
          TableProperties.DELETE_PARQUET_COMPRESSION,
          "zstd");

  private final StoreFileIo io;
  private final Executor executor;
  private final LongAdder bytesWritten = new LongAdder();

  RowDeltaWriter(StoreFileIo io, Executor executor) {
    this.io = io;
    this.executor = executor;
  }

  long getBytesWritten() {
    return bytesWritten.sum();
  }

  /** Uploads the files of {@code operation}, and returns the uncommitted update that adds them. */
  RowDelta writeOperation(WritableTable table, Operation operation) {
    TableShape shape = table.getSpec().shape();
    Future<Optional<DeleteFile>> deletes =
        CompletableFuture.supplyAsync(
            () ->
                switch (operation) {
                  case Operation.Append _ -> Optional.empty();
                  case Operation.Upsert upsert ->
                      Optional.of(writeDeletes(table, shape.keyColumns(), upsert.rows()));
                  case Operation.Overwrite overwrite ->
                      Optional.of(writeScopeDeletes(table, overwrite.scope()));
                },
            executor);
    // Manifests come from memory, so Iceberg's worker pool would only add its polling delay.
    RowDelta delta =
        table.asTable().newRowDelta().scanManifestsWith(MoreExecutors.newDirectExecutorService());
    if (!operation.rows().isEmpty()) {
      delta.addRows(writeRows(table, operation.rows()));
    }
    Futures.await(deletes).ifPresent(delta::addDeletes);
    return delta;
  }

  /** Only rollups are overwritten by time, and their times are the starts of periods. */
  private DeleteFile writeScopeDeletes(WritableTable table, Scope scope) {
    TableShape shape = table.getSpec().shape();
    List<Column> columns = new ArrayList<>(List.of(shape.getColumn(Row.Field.TENANT)));
    List<Long> times = List.of(0L);
    if (scope.hasTimeRange()) {
      columns.add(shape.getColumn(Row.Field.TIME));
      times =
          LongStream.iterate(
                  scope.fromTime(), time -> time < scope.toTime(), time -> time + Timeline.PERIOD)
              .boxed()
              .toList();
    }
    return writeDeletes(
        table,
        columns,
        times.stream()
            .flatMap(
                time -> scope.tenants().stream().map(tenant -> new Row(tenant, time, 0, 0, 0, 0)))
            .toList());
  }

  private DataFile writeRows(WritableTable table, List<Row> rows) {
    InMemoryOutputFile file = new InMemoryOutputFile(table.createDataLocation());
    Schema schema = table.current().schema();
    try {
      DataWriter<Record> writer =
          Parquet.writeData(file)
              .schema(schema)
              .setAll(PARQUET_PROPERTIES)
              .withSpec(PartitionSpec.unpartitioned())
              .createWriterFunc(GenericParquetWriter::create)
              .build();
      try (writer) {
        rows.forEach(row -> writer.write(toRecord(schema, table.getSpec().shape().columns(), row)));
      }
      uploadFile(file);
      return writer.toDataFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DeleteFile writeDeletes(WritableTable table, List<Column> columns, List<Row> rows) {
    InMemoryOutputFile file = new InMemoryOutputFile(table.createDataLocation());
    TableShape shape = table.getSpec().shape();
    Schema schema = IcebergSchemas.createSchema(shape, columns);
    try {
      EqualityDeleteWriter<Record> writer =
          Parquet.writeDeletes(file)
              .rowSchema(schema)
              .setAll(PARQUET_PROPERTIES)
              .equalityFieldIds(
                  columns.stream().map(column -> IcebergSchemas.getFieldId(shape, column)).toList())
              .withSpec(PartitionSpec.unpartitioned())
              .createWriterFunc(GenericParquetWriter::create)
              .buildEqualityWriter();
      try (writer) {
        rows.forEach(row -> writer.write(toRecord(schema, columns, row)));
      }
      uploadFile(file);
      return writer.toDeleteFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void uploadFile(InMemoryOutputFile file) {
    byte[] content = file.toByteArray();
    io.putFile(file.location(), content);
    bytesWritten.add(content.length);
  }

  private static Record toRecord(Schema schema, List<Column> columns, Row row) {
    Record record = GenericRecord.create(schema);
    for (int index = 0; index < columns.size(); index++) {
      record.set(index, columns.get(index).getValue(row));
    }
    return record;
  }
}
