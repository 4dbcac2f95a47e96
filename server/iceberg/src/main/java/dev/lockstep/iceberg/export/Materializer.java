package dev.lockstep.iceberg.export;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;

/** Writes the live rows of file entries as standalone Parquet files. Blocking and thread-safe. */
final class Materializer {
  /** Limits the query threads and the disk space that all exports of a node take together. */
  static final int MAX_CONCURRENT_REWRITES = 4;

  private static final int ROW_GROUP_ROW_COUNT = 122_880;

  private final ObjectStore store;
  private final QueryEngine engine;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REWRITES, /* fair= */ true);

  Materializer(ObjectStore store, QueryEngine engine) {
    this.store = store;
    this.engine = engine;
  }

  /** Returns the file under {@code prefix}, or empty if no row of {@code inputs} is live. */
  Optional<DataFile> writeLiveRows(
      ExportPrefix prefix, Snapshot snapshot, Table table, List<FileEntry> inputs) {
    TableSchema schema = table.getSchema();
    List<Column> columns = schema.columns().stream().map(Materializer::getWrittenColumn).toList();
    permits.acquireUninterruptibly();
    try (InternalSession session =
        engine.openSession(QueryContext.of(snapshot, AccessPolicy.ALLOW_ALL))) {
      InternalSession.ParquetOutput output =
          session.copyToParquet(
              "SELECT * FROM " + session.bindLiveRows(table, inputs), columns, ROW_GROUP_ROW_COUNT);
      if (output.rowCount() == 0) {
        return Optional.empty();
      }
      String key = prefix.getKey(UUID.randomUUID() + ".parquet");
      LocalFile file = output.file();
      DataFile description = describeFile(key, file.path(), schema, columns);
      if (hidesNegativeZero(schema, description, file.path())) {
        file = copyWithoutDictionaries(session, file, columns);
        description = describeFile(key, file.path(), schema, columns);
      }
      store.putFileIfAbsent(key, file.path());
      // Last, so that they cover every read of the files.
      for (LocalFile readFile : ImmutableSet.of(output.file(), file)) {
        readFile.verifyContent();
      }
      return Optional.of(description);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a file that was written for export", e);
    } finally {
      permits.release();
    }
  }

  /** DuckDB validates a Parquet column of JSON, and earlier releases stored values that fail. */
  private static Column getWrittenColumn(Column column) {
    return column.type().kind() == TypeKind.JSON
        ? new Column(column.id(), column.name(), ColumnType.of(TypeKind.VARCHAR), column.nullable())
        : IcebergTypes.getExportedColumn(column);
  }

  private static boolean hidesNegativeZero(TableSchema schema, DataFile description, Path file) {
    ByteSource content = MoreFiles.asByteSource(file);
    try (FileChannel channel = FileChannel.open(file)) {
      return NegativeZeros.mayBeSkipped(
          schema,
          description,
          ParquetFooter.read(channel),
          (offset, length) -> content.slice(offset, length).read());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the footer of " + file, e);
    }
  }

  /** DuckDB cannot turn dictionaries off for one column. It writes no Bloom filter without one. */
  private static LocalFile copyWithoutDictionaries(
      InternalSession session, LocalFile file, List<Column> columns) {
    String sql =
        "FROM read_parquet(%s, hive_partitioning = false)"
            .formatted(SqlLiterals.quote(file.path().toString()));
    return session
        .copyToParquet(sql, columns, ROW_GROUP_ROW_COUNT, /* usesDictionaries= */ false)
        .file();
  }

  private static DataFile describeFile(
      String key, Path file, TableSchema schema, List<Column> columns) {
    try (FileChannel channel = FileChannel.open(file)) {
      ParquetFooter footer = ParquetFooter.read(channel);
      Map<Column, ParquetColumn> fileColumns = new HashMap<>();
      footer
          .getColumns()
          .forEach(column -> fileColumns.put(columns.get(column.getIndex()), column));
      // Iceberg manifests have no field for a checksum.
      return new DataFile(
          new FileLocation(key, 0, channel.size(), /* checksum= */ 0, /* tail= */ null),
          footer.getRowCount(),
          schema.id(),
          schema.getColumnIds(),
          List.of(),
          footer.computeBounds(fileColumns));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the footer of " + file, e);
    }
  }
}
