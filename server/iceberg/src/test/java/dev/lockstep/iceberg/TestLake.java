package dev.lockstep.iceberg;

import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;

/** An Iceberg table whose Parquet files DuckDB writes into a store. */
final class TestLake {
  final Table table;
  private final InMemoryObjectStore store;
  private final Path directory;

  private record WrittenFile(String uri, long sizeBytes, long rowCount) {}

  TestLake(InMemoryObjectStore store, Path directory, Schema schema, PartitionSpec spec) {
    this.store = store;
    this.directory = directory;
    InMemoryCatalog catalog = new InMemoryCatalog();
    catalog.initialize(
        "lake", Map.of("warehouse", TestWarehouse.IMPORT_PREFIX + UUID.randomUUID()));
    catalog.createNamespace(Namespace.of("lake"));
    this.table = catalog.createTable(TableIdentifier.of("lake", "source"), schema, spec);
  }

  /** Copies the current metadata into the store, and returns the URI of its root. */
  String publishMetadata() throws IOException {
    String uri = ((BaseTable) table).operations().current().metadataFileLocation();
    List<String> locations = new ArrayList<>(List.of(uri));
    if (table.currentSnapshot() != null) {
      locations.add(table.currentSnapshot().manifestListLocation());
      table.currentSnapshot().allManifests(table.io()).forEach(file -> locations.add(file.path()));
    }
    for (String location : locations) {
      try (InputStream input = table.io().newInputFile(location).newStream()) {
        if (store.findSize(location).isEmpty()) {
          store.overwriteObject(location, input.readAllBytes());
        }
      }
    }
    return uri;
  }

  /** {@code fieldIds} is DuckDB's FIELD_IDS option, or empty for a file without ids. */
  DataFiles.Builder writeData(String select, String fieldIds) throws Exception {
    WrittenFile file = writeFile(select, fieldIds);
    return DataFiles.builder(table.spec())
        .withPath(file.uri())
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(file.sizeBytes())
        .withRecordCount(file.rowCount());
  }

  DataFile appendFile(String select, String fieldIds) throws Exception {
    DataFile file = writeData(select, fieldIds).build();
    table.newAppend().appendFile(file).commit();
    return file;
  }

  void deletePositions(DataFile file, String positions) throws Exception {
    commitDelete(
        FileMetadata.deleteFileBuilder(table.spec()).ofPositionDeletes(),
        writeFile(
            "SELECT '%s' AS file_path, unnest(%s)::BIGINT AS pos"
                .formatted(file.location(), positions),
            "{file_path: 2147483546, pos: 2147483545}"));
  }

  void deleteEqualRows(String select, String fieldIds, int... comparedIds) throws Exception {
    commitDelete(
        FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(comparedIds),
        writeFile(select, fieldIds));
  }

  private void commitDelete(FileMetadata.Builder builder, WrittenFile file) {
    DeleteFile deletes =
        builder
            .withPath(file.uri())
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(file.sizeBytes())
            .withRecordCount(file.rowCount())
            .build();
    table.newRowDelta().addDeletes(deletes).commit();
  }

  private WrittenFile writeFile(String select, String fieldIds) throws Exception {
    Path path = directory.resolve(UUID.randomUUID() + ".parquet");
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (%s) TO '%s' (FORMAT parquet%s)"
              .formatted(select, path, fieldIds.isEmpty() ? "" : ", FIELD_IDS " + fieldIds));
      try (ResultSet count = statement.executeQuery("SELECT count(*) FROM '" + path + "'")) {
        count.next();
        String uri = table.location() + "/data/id=7/" + path.getFileName();
        store.overwriteObject(uri, Files.readAllBytes(path));
        return new WrittenFile(uri, Files.size(path), count.getLong(1));
      }
    }
  }
}
