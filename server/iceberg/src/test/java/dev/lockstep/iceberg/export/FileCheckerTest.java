package dev.lockstep.iceberg.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.Checksums;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.InMemoryObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DuckDB stands for a client that stages its own files. */
class FileCheckerTest {
  private static final TableSchema SCHEMA =
      TableSchema.create(
          List.of(
              new Column(1, "id", ColumnType.of(TypeKind.INTEGER), true),
              new Column(2, "at", ColumnType.of(TypeKind.TIMESTAMP), true),
              new Column(3, "total", ColumnType.of(TypeKind.INTEGER), true)),
          List.of(),
          List.of());

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      1 AS c1, NULL::TIMESTAMP AS c2 | c1: 1, c2: 2 | false
      NULL::TIMESTAMP AS c2, 1::SMALLINT AS c1 | c1: 1, c2: 2 | false
      NULL::TIMESTAMP AS c2, 1 AS c1 | c1: 2, c2: 1 | true
      1 AS c1, NULL::TIMESTAMP AS c2 | c1: 1 | true
      1 AS c1, NULL::TIMESTAMP AS c2, 7 AS c3 | c1: 1, c2: 2, c3: 3 | true
      1 AS c1, NULL::TIMESTAMP_NS AS c2 | c1: 1, c2: 2 | true
      1::USMALLINT AS c1, NULL::TIMESTAMP AS c2 | c1: 1, c2: 2 | true
      """)
  void findsFilesWithOtherIdsColumnsOrTypes(String selectList, String fieldIds, boolean isMisread)
      throws Exception {
    Path path = directory.resolve("staged.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false");
      statement.execute(
          "COPY (SELECT %s) TO '%s' (FIELD_IDS {%s})".formatted(selectList, path, fieldIds));
    }
    byte[] content = Files.readAllBytes(path);
    InMemoryObjectStore store = new InMemoryObjectStore();
    store.putIfAbsent("staged.parquet", content);
    FileLocation location =
        new FileLocation("staged.parquet", 0, content.length, Checksums.compute(content), null);
    DataFile file =
        new DataFile(location, 1, SCHEMA.id(), List.of(1, 2), List.of(), Bounds.UNKNOWN);
    FileEntry entry = new FileEntry(1, 1, 1, 0, new EntryContent.Rows(file));

    assertThat(new FileChecker(store).findMisreadEntries(SCHEMA, List.of(entry)))
        .hasSize(isMisread ? 1 : 0);
  }
}
