package dev.lockstep.iceberg.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.common.Futures;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/** Describes data files as an unpartitioned Iceberg table with one snapshot. */
final class MetadataWriter {
  private static final int FORMAT_VERSION = 2;

  private final ObjectStore store;
  private final ExportPrefix prefix;
  private final TableSchema schema;

  MetadataWriter(ObjectStore store, ExportPrefix prefix, TableSchema schema) {
    this.store = store;
    this.prefix = prefix;
    this.schema = schema;
  }

  /**
   * Writes the manifests of {@code files} and the manifest list, which also has {@code
   * sharedManifests}, and returns the table metadata as JSON.
   */
  String writeManifests(
      List<DataFile> files,
      List<ManifestFile> sharedManifests,
      List<PositionDeletes.Description> deletes) {
    BufferedTableOperations operations = new BufferedTableOperations(createEmptyTable());
    BaseTable table = new BaseTable(operations, prefix.getDirectory(), _ -> {});
    AppendFiles append = table.newFastAppend();
    sharedManifests.forEach(append::appendManifest);
    files.forEach(file -> append.appendFile(convertFile(file)));
    commitUpdate(append);
    if (!deletes.isEmpty()) {
      // Only an append takes manifests. Its snapshot still has the deleted rows, and so must go.
      List<Long> appendId = List.of(table.currentSnapshot().snapshotId());
      RowDelta delta = table.newRowDelta();
      deletes.forEach(description -> delta.addDeletes(description.toDeleteFile()));
      commitUpdate(delta);
      operations.commit(
          operations.current(),
          TableMetadata.buildFrom(operations.current())
              .removeSnapshots(appendId)
              .discardChanges()
              .build());
    }
    Futures.mapConcurrently(
        operations.getFilesByName().entrySet(),
        file -> {
          store.putIfAbsent(prefix.getKey(file.getKey()), file.getValue());
          return file;
        },
        Futures.VIRTUAL_THREADS);
    return TableMetadataParser.toJson(operations.current());
  }

  /** Stores a manifest under {@code key} that any snapshot can take. {@code files} is not empty. */
  ManifestFile writeSharedManifest(String key, List<DataFile> files) {
    InMemoryOutputFile output = new InMemoryOutputFile(store.getLocation().toAbsoluteKey(key));
    ManifestWriter<org.apache.iceberg.DataFile> writer =
        ManifestFiles.write(
            FORMAT_VERSION, createEmptyTable().spec(), output, /* snapshotId= */ null);
    try (writer) {
      files.forEach(file -> writer.add(convertFile(file)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot encode manifest " + key, e);
    }
    store.putIfAbsent(key, output.toByteArray());
    return writer.toManifestFile();
  }

  // Iceberg's own thread pool stops at SIGTERM, before the node has finished its requests.
  private static void commitUpdate(SnapshotUpdate<?> update) {
    update.scanManifestsWith(MoreExecutors.newDirectExecutorService());
    update.writeManifestsWith(MoreExecutors.newDirectExecutorService(), 1);
    update.commit();
  }

  // TableMetadata.newTableMetadata would renumber the fields, which must keep their column ids.
  private TableMetadata createEmptyTable() {
    String tableIdentity = store.getLocation().toString() + prefix.tableId();
    return TableMetadata.buildFromEmpty(FORMAT_VERSION)
        .assignUUID(UUID.nameUUIDFromBytes(tableIdentity.getBytes(UTF_8)).toString())
        .setLocation(store.getLocation().toAbsoluteKey(prefix.getDirectory()))
        .setCurrentSchema(IcebergTypes.convertSchema(schema), schema.lastColumnId())
        .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
        .setDefaultSortOrder(SortOrder.unsorted())
        .setProperties(createProperties())
        .discardChanges()
        .build();
  }

  private Map<String, String> createProperties() {
    Map<String, String> properties = new HashMap<>();
    properties.put(TableExport.VERSION_PROPERTY, Long.toString(prefix.version()));
    // A merge would read and copy the shared manifests.
    properties.put(TableProperties.MANIFEST_MERGE_ENABLED, "false");
    // Stops PURGE and Spark's cleanup procedures from deleting the warehouse's own data files.
    properties.put(TableProperties.GC_ENABLED, "false");
    // Bounds need not be tight. In this mode Spark prunes by them, but computes min and max from
    // rows.
    properties.put(TableProperties.DEFAULT_WRITE_METRICS_MODE, "counts");
    return properties;
  }

  private org.apache.iceberg.DataFile convertFile(DataFile file) {
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath(store.getLocation().toAbsoluteKey(file.location().objectKey()))
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(file.location().length())
        .withMetrics(IcebergTypes.convertBounds(schema, file))
        .build();
  }
}
