package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.InternalSession;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two ways in which DuckDB reads a scan: as batches from Java, and as local Parquet files. */
final class ScanSourcesTest extends EngineTestBase {
  private static final int FILE_ROW_COUNT = 200_000;
  private static final int FILE_COUNT = 11;

  /** Only the row with id 7 has a {@code v} that is not a number. */
  private void createLargeTable() {
    warehouse.createTable("f.t", "id INTEGER, v VARCHAR, padding BIGINT");
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    Random random = new Random(1);
    List<Object[]> rows =
        IntStream.range(0, FILE_ROW_COUNT)
            .mapToObj(id -> row(id, id == 7 ? "x" : "1", random.nextLong()))
            .toList();
    EntryContent file =
        new EntryContent.Rows(
            warehouse.stageFile(schema, schema.columns(), rows, FILE_ROW_COUNT / 4));
    warehouse.write("f.t", Collections.nCopies(FILE_COUNT, file).toArray(EntryContent[]::new));
  }

  @Test
  void appliesDeletionVectorsToParquetFiles() throws IOException {
    createLargeTable();
    delete("f.t", "id IN (7, 50000, 199999)");
    warehouse.addColumn("f.t", "added", "INTEGER");
    warehouse.insert("f.t", row(7, "2", 0L, 5));

    try (InternalSession session = engine.openSession(createContext())) {
      String sql =
          session.bindSelect(
              "SELECT count(*), sum(id), sum(added) FROM f.t WHERE v::INT > 0", List.of());

      assertThat(listCacheFiles()).hasSize(FILE_COUNT);
      long idSum = LongStream.range(0, FILE_ROW_COUNT).sum() - 7 - 50_000 - 199_999;
      for (int pass = 0; pass < 2; pass++) {
        assertThat(format(session.query(sql).readAllRows()))
            .isEqualTo("%d,%d,5", FILE_COUNT * (FILE_ROW_COUNT - 3) + 1, FILE_COUNT * idSum + 7);
      }
    }
  }

  @Test
  void readsRowGroupsThroughJavaOnceTheDiskSpaceIsUsed() {
    createLargeTable();
    delete("f.t", "id = 7");
    engine = openEngine(config -> config.setDiskCacheBytes(4 << 20));
    assertThat(query("SELECT [count(v::INT), count(DISTINCT id)] FROM f.t"))
        .isEqualTo("[%d, %d]", FILE_COUNT * (FILE_ROW_COUNT - 1), FILE_ROW_COUNT - 1);
  }

  @Test
  void appliesLaterDeletesToReusedParquetFiles() throws IOException {
    createLargeTable();
    String sql = "SELECT [count(*) FILTER (id = 7)] FROM f.t";
    assertThat(query(sql)).isEqualTo("[%d]", FILE_COUNT);
    delete("f.t", "id = 7");

    assertThat(query(sql)).isEqualTo("[0]");
    try (var files = Files.list(directory.resolve("engine-0/query-cache/temporary"))) {
      // All entries are one stored file, which only the first statement has copied.
      assertThat(
              files
                  .map(path -> path.getFileName().toString())
                  .filter(name -> name.endsWith(".copy")))
          .containsExactly("1.copy");
    }
  }

  @Test
  void writesNoParquetFileForALimitOrALookup() throws IOException {
    createLargeTable();
    try (InternalSession session = engine.openSession(createContext())) {
      session.bindSelect("FROM f.t LIMIT 3", List.of());
      session.bindSelect("FROM f.t WHERE id = 3", List.of());
      assertThat(listCacheFiles()).isEmpty();
    }
  }

  @Test
  void failsAStatementWhoseParquetFileIsDamaged() throws IOException {
    createLargeTable();
    try (InternalSession session = engine.openSession(createContext())) {
      String sql = session.bindSelect("SELECT bit_xor(padding) FROM f.t", List.of());
      Path file = listCacheFiles().stream().sorted().findFirst().orElseThrow();
      byte[] content = Files.readAllBytes(file);
      // Random values are stored uncompressed, so DuckDB cannot notice this.
      content[content.length / 2] ^= 1;
      FileTime modificationTime = Files.getLastModifiedTime(file);
      Files.write(file, content);
      Files.setLastModifiedTime(file, modificationTime);

      assertFails(ErrorCode.UNAVAILABLE, () -> session.query(sql));
    }
    assertThat(query("SELECT [bit_xor(padding) IS NOT NULL] FROM f.t")).isEqualTo("[true]");
    engine.close();
    assertThat(directory.resolve("engine-0/query-cache/temporary")).isEmptyDirectory();
  }

  /** Earlier releases stored such values. The larger table is read from Parquet files. */
  @ParameterizedTest
  @ValueSource(ints = {1, FILE_COUNT})
  void passesJsonWithAnUnpairedSurrogateUnchanged(int fileCount) throws IOException {
    warehouse.createTable("f.t", "id INTEGER, j JSON");
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    String unpaired = "{\"text\": \"cut at \\ud83d\"}";
    Random random = new Random(1);
    List<Object[]> rows =
        IntStream.range(0, FILE_ROW_COUNT)
            .mapToObj(
                id ->
                    row(
                        id,
                        id == 7
                            ? unpaired
                            : id == 8 ? null : "[%d, %d]".formatted(id, random.nextLong())))
            .toList();
    EntryContent file =
        new EntryContent.Rows(warehouse.stageFile(schema, schema.columns(), rows, FILE_ROW_COUNT));
    warehouse.write("f.t", Collections.nCopies(fileCount, file).toArray(EntryContent[]::new));

    try (InternalSession session = engine.openSession(createContext())) {
      String sql =
          session.bindSelect(
              "SELECT typeof(first(j)), max(j::VARCHAR), count(j), sum((CASE WHEN id <> 7 THEN j ->> 0 END)::INT) FROM f.t",
              List.of());

      assertThat(listCacheFiles().isEmpty()).isEqualTo(fileCount == 1);
      assertThat(format(session.query(sql).readAllRows()))
          .isEqualTo(
              "JSON,%s,%d,%d",
              unpaired,
              fileCount * (FILE_ROW_COUNT - 1),
              fileCount * (LongStream.range(0, FILE_ROW_COUNT).sum() - 7 - 8));
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 3", "9, 2", "18, 0", "19, 3", "38, 0", "38, 38"})
  void passesExtremeDecimalsUnchanged(int precision, int scale) {
    warehouse.createTable("f.t", "n DECIMAL(%d,%d)".formatted(precision, scale));
    BigDecimal max = new BigDecimal("9".repeat(precision)).movePointLeft(scale);
    warehouse.insert("f.t", row(max.ulp().negate()), new Object[1]);
    assertThat(query("SELECT list(n ORDER BY n) FROM f.t")).isEqualTo("[-%s, null]", max.ulp());
    warehouse.insert("f.t", row(max), row(max.negate()));
    assertThat(query("SELECT list(n ORDER BY n) FROM f.t"))
        .isEqualTo("[-%s, -%s, %s, null]", max, max.ulp(), max);
  }
}
