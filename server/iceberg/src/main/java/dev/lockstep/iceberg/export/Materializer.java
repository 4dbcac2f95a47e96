package dev.lockstep.iceberg.export;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.lockstep.format.data.ImportCopy;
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
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.sql.NestedSql;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;

/** Writes the live rows of file entries as standalone Parquet files. Blocking and thread-safe. */
final class Materializer {
  /** Limits the query threads and the disk space that all exports of a node take together. */
  static final int MAX_CONCURRENT_REWRITES = 4;

  private static final int ROW_GROUP_ROW_COUNT = 122_880;
  private static final int FOOTER_READ_BYTES = 64 << 10;

  private final ObjectStore store;
  private final QueryEngine engine;
  private final Maintenance maintenance;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REWRITES, /* fair= */ true);

  Materializer(ObjectStore store, QueryEngine engine, Maintenance maintenance) {
    this.store = store;
    this.engine = engine;
    this.maintenance = maintenance;
  }

  /** Returns the {@link ImportCopy} of {@code entry}, if an export has stored it. */
  Optional<DataFile> findCopy(Table table, FileEntry entry) {
    String key = getCopyKey(table, entry);
    try {
      ObjectSuffix suffix = store.getSuffix(key, FOOTER_READ_BYTES);
      byte[] bytes = suffix.bytes();
      int tailLength = ParquetFooter.getTailLength(bytes, suffix.objectSize());
      byte[] tail =
          tailLength <= bytes.length
              ? Arrays.copyOfRange(bytes, bytes.length - tailLength, bytes.length)
              : store.getSuffix(key, tailLength).bytes();
      return Optional.of(
          describeFile(
              key,
              ParquetFooter.parse(tail, suffix.objectSize()),
              suffix.objectSize(),
              table.getSchema()));
    } catch (ObjectNotFoundException _) {
      return Optional.empty();
    }
  }

  /**
   * Stores the {@link ImportCopy} of {@code entry}, of which no later entry may remove a row.
   * Returns empty if the file has no row.
   */
  Optional<DataFile> writeCopy(Snapshot snapshot, Table table, FileEntry entry) {
    // An export of another version may have stored it while this one wrote its earlier files.
    try {
      return findCopy(table, entry)
          .or(() -> writeFile(getCopyKey(table, entry), snapshot, table, List.of(entry)));
    } catch (ObjectAlreadyExistsException _) {
      return Optional.of(findCopy(table, entry).orElseThrow());
    }
  }

  /**
   * Returns the file, whose name {@code keys} turns into its key, or empty if no row of {@code
   * inputs} is live.
   */
  Optional<DataFile> writeLiveRows(
      UnaryOperator<String> keys, Snapshot snapshot, Table table, List<FileEntry> inputs) {
    return writeFile(keys.apply(UUID.randomUUID() + ".parquet"), snapshot, table, inputs);
  }

  private static String getCopyKey(Table table, FileEntry entry) {
    return new ImportCopy(table.getId(), table.getSchema().id(), entry.id()).getObjectKey();
  }

  private Optional<DataFile> writeFile(
      String key, Snapshot snapshot, Table table, List<FileEntry> inputs) {
    // A rewrite that waits for heap holds no permit, so that small ones, which reserve none, pass
    // it.
    return maintenance.runRewrite(
        inputs,
        () -> {
          permits.acquireUninterruptibly();
          try {
            return rewriteInputs(key, snapshot, table, inputs);
          } finally {
            permits.release();
          }
        });
  }

  private Optional<DataFile> rewriteInputs(
      String key, Snapshot snapshot, Table table, List<FileEntry> inputs) {
    TableSchema schema = table.getSchema();
    List<Column> columns = schema.columns().stream().map(Materializer::getWrittenColumn).toList();
    try (InternalSession session =
        engine.openSession(QueryContext.of(snapshot, AccessPolicy.ALLOW_ALL))) {
      // Compaction may be waiting for the heap that this rewrite holds.
      session.bypassLoadQueue();
      InternalSession.ParquetOutput output =
          session.copyToParquet(
              "SELECT * FROM " + session.bindLiveRows(table, inputs), columns, ROW_GROUP_ROW_COUNT);
      if (output.rowCount() == 0) {
        return Optional.empty();
      }
      LocalFile file = output.file();
      DataFile description = describeFile(key, file.path(), schema);
      if (hidesNegativeZero(schema, description, file.path())) {
        file = copyWithoutDictionaries(session, file, columns);
        description = describeFile(key, file.path(), schema);
      }
      // After the reads of the files, so that the checks cover them.
      for (LocalFile readFile : ImmutableSet.of(output.file(), file)) {
        readFile.verifyContent();
      }
      uploadFile(key, file);
      return Optional.of(description);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a file that was written for export", e);
    }
  }

  /** A copy that was damaged during its upload must not stay for later exports. */
  private void uploadFile(String key, LocalFile file) throws IOException {
    store.putFileIfAbsent(key, file.path());
    try {
      file.verifyContent();
    } catch (IOException | RuntimeException e) {
      var _ = store.deleteObjects(List.of(key));
      throw e;
    }
  }

  /** DuckDB validates a Parquet column of JSON, and earlier releases stored values that fail. */
  private static Column getWrittenColumn(Column column) {
    return IcebergTypes.getExportedColumn(
        column.withType(
            column
                .type()
                .mapScalars(
                    type ->
                        type.kind() == TypeKind.JSON ? ColumnType.of(TypeKind.VARCHAR) : type)));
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
        "SELECT %s FROM read_parquet(%s, hive_partitioning = false)"
            .formatted(
                NestedSql.renderFileLeaves(columns), SqlLiterals.quote(file.path().toString()));
    return session
        .copyToParquet(sql, columns, ROW_GROUP_ROW_COUNT, /* usesDictionaries= */ false)
        .file();
  }

  private static DataFile describeFile(String key, Path file, TableSchema schema)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return describeFile(key, ParquetFooter.read(channel), channel.size(), schema);
    }
  }

  private static DataFile describeFile(
      String key, ParquetFooter footer, long size, TableSchema schema) {
    Map<Column, ParquetColumn> fileColumns =
        Maps.uniqueIndex(
            footer.getColumns(),
            column -> getWrittenColumn(schema.getColumn(column.getElement().getField_id())));
    // Iceberg manifests have no field for a checksum.
    return new DataFile(
        new FileLocation(key, 0, size, /* checksum= */ 0, /* tail= */ null),
        footer.getRowCount(),
        schema.id(),
        schema.getColumnIds(),
        List.of(),
        footer.computeBounds(fileColumns));
  }
}
