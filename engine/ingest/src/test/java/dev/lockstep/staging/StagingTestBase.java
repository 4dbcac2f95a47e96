package dev.lockstep.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A stager on an in-memory store, and DuckDB to read what it writes. */
abstract class StagingTestBase {
  static final StagingPrefix PREFIX = new StagingPrefix("0123456789");
  static final ColumnType BIGINT = ColumnType.of(TypeKind.BIGINT);
  static final ColumnType DOUBLE = ColumnType.of(TypeKind.DOUBLE);
  static final ColumnType VARCHAR = ColumnType.of(TypeKind.VARCHAR);

  final InMemoryObjectStore store = new InMemoryObjectStore();
  @TempDir Path directory;
  TestDuckDb duckDb;
  Stager stager;

  @BeforeEach
  void createStager() throws SQLException {
    duckDb = new TestDuckDb();
    stager = new Stager(store, PREFIX, directory, new Random(1));
  }

  @AfterEach
  void closeDuckDb() throws SQLException {
    duckDb.close();
  }

  List<StagedFile> stageRows(TableSchema schema, List<Object[]> rows) {
    return stager.stageRows(schema, TestRows.createSource(rows));
  }

  Path downloadFile(StagedFile staged) throws IOException {
    FileLocation location = staged.file().location();
    byte[] content =
        location.isPacked()
            ? stager.getPackedFiles().get(location)
            : store.getObject(location.objectKey());
    assertThat(Checksums.compute(content)).isEqualTo(location.checksum());
    return Files.write(Files.createTempFile(directory, "download", ".parquet"), content);
  }

  static void assertBoundsCoverRows(Bounds bounds, TableSchema schema, List<Object[]> rows) {
    for (int i = 0; i < schema.columns().size(); i++) {
      Column column = schema.columns().get(i);
      for (Object[] row : rows) {
        Value value = row[i] == null ? null : Value.of(column.type(), row[i]);
        Filter filter =
            value == null
                ? new Filter.IsNull(column.id())
                : new Filter.Range(column.id(), value, true, value, true);
        if (!filter.mayMatch(bounds)) {
          throw new AssertionError(
              "%s of %s is outside %s"
                  .formatted(row[i], column, bounds.columns().get(column.id())));
        }
      }
    }
  }

  static void assertSameRows(List<Object[]> actual, List<Object[]> expected) {
    assertThat(actual).hasSameSizeAs(expected);
    for (int i = 0; i < expected.size(); i++) {
      if (!Arrays.deepEquals(actual.get(i), expected.get(i))) {
        assertThat(actual.get(i)).as("row %d", i).isEqualTo(expected.get(i));
      }
    }
  }

  StagedFile adoptFile(TableSchema schema, Path file) throws IOException {
    return stager.adoptFile(schema, new LocalFile(file, Checksums.computeForFile(file)));
  }
}
