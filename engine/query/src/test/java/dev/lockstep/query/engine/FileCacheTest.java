package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.duckdb.child.Jdbc;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.query.InternalSession;
import dev.lockstep.storage.RequestType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileCacheTest extends EngineTestBase {
  private static final int ROW_COUNT = 200_000;
  private static final int ROW_GROUP_COUNT = 10;

  private DataFile insertLargeFile(String... primaryKey) {
    warehouse.createTable("f.t", "id BIGINT, a BIGINT, b BIGINT, c BIGINT", primaryKey);
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    Random random = new Random(1);
    List<Object[]> rows =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(id -> row(id, random.nextLong(), random.nextLong(), random.nextLong()))
            .toList();
    DataFile file =
        warehouse.stageFile(schema, schema.columns(), rows, ROW_COUNT / ROW_GROUP_COUNT);
    warehouse.write("f.t", new EntryContent.Rows(file));
    return file;
  }

  @Test
  void fetchesTheFilesOfOnePackWithOneRequest() {
    warehouse.createTable("f.a", "v INTEGER");
    warehouse.createTable("f.b", "v INTEGER");
    List<Object[]> rows = List.<Object[]>of(row(1));
    warehouse.commit(
        warehouse.createWrite("f.a", warehouse.stageRows("f.a", rows)),
        warehouse.createWrite("f.b", warehouse.stageRows("f.b", rows)));

    assertThat(getStats("FROM f.a, f.b").cacheMissCount()).isEqualTo(2);
    assertThat(getStats("FROM f.a, f.b").cacheHitCount()).isEqualTo(2);
    assertThat(warehouse.store.getRequestCount()).isOne();
  }

  @Test
  void fetchesOnlyTheNeededColumnsAndRowGroups() {
    DataFile file = insertLargeFile();

    assertThat(query("SELECT count(a), min(id) FROM f.t WHERE id BETWEEN 40000 AND 40009"))
        .isEqualTo("10,40000");
    assertThat(warehouse.store.getRequestCount()).isEqualTo(2);
    assertThat(warehouse.store.getByteCount(RequestType.GET))
        .isLessThan(file.location().length() / 12);
    // The cached copy of that row group lacks b, which must not read as NULL.
    assertThat(query("SELECT count(b) FROM f.t WHERE id BETWEEN 40000 AND 40009")).isEqualTo("10");
    assertThat(getStats("SELECT count(a), count(b) FROM f.t WHERE id = 40000").cacheMissCount())
        .isZero();
    assertThat(query("SELECT count(*), count(DISTINCT c) FROM f.t")).isEqualTo("200000,200000");
  }

  @Test
  void scansATableLargerThanTheCache() throws IOException {
    insertLargeFile("id");
    warehouse.insert("f.t", row(5L, 1L, 2L, null));
    writeLegacyDelete("f.t", "c1 % 1000 = 1");
    String sql = "SELECT count(*), sum(a), sum(b), count(c) FROM f.t";
    String expected = query(sql);
    engine = openEngine(config -> config.setDecodedFileBytes(0).setDiskCacheBytes(1 << 20));

    assertThat(query(sql)).isEqualTo(expected).startsWith("199800,");
    assertThat(query("SELECT count(*) FROM (FROM f.t LIMIT 3)")).isEqualTo("3");
    assertThat(engine.getMetrics().diskCacheBytes()).isLessThanOrEqualTo(1 << 20);
  }

  @Test
  void joinsALargeScanWithATableThatIsInMemory() throws InterruptedException {
    engine = openEngine(config -> config.setDecodedFileBytes(0));
    DataFile file = insertLargeFile();
    warehouse.write(
        "f.t", Collections.nCopies(10, new EntryContent.Rows(file)).toArray(EntryContent[]::new));
    warehouse.createTable("f.small", "id BIGINT");
    warehouse.insert("f.small", row(7L));
    query("FROM f.small");
    query("FROM f.small");
    awaitBackgroundWork(engine);

    assertThat(
            query("SELECT count(*) FROM f.t JOIN f.small USING (id), information_schema.schemata"))
        .isEqualTo("11");
  }

  @Test
  void keepsEveryTypeInEveryReadPath() throws InterruptedException {
    warehouse.createTable(
        "f.t",
        "a BOOLEAN, b SMALLINT, c INTEGER, d BIGINT, e FLOAT, f DOUBLE, g DECIMAL(38,10), h VARCHAR, i BLOB, j UUID, k JSON, l DATE, m TIMESTAMP, n TIMESTAMPTZ");
    Object[] values =
        row(
            true,
            (short) -3,
            4,
            Long.MIN_VALUE,
            Float.NaN,
            -0.0,
            new BigDecimal("-1234567890123456789012345678.0123456789"),
            "a\0\uD83D\uDE00",
            new byte[] {0, '\\', -1},
            new UUID(-1, 2),
            "{\"a\": 1}",
            LocalDate.of(1582, 10, 10),
            LocalDateTime.of(1969, 12, 31, 23, 59, 59, 1_000),
            NOW);
    for (int i = 0; i < 20; i++) {
      warehouse.insert("f.t", values, new Object[values.length]);
    }
    String expected =
        format(List.of(Arrays.asList(values), Arrays.asList(new Object[values.length])));
    String sql = "FROM f.t ORDER BY a LIMIT 2 OFFSET 19";

    assertThat(query(sql)).isEqualTo(expected);
    engine = openEngine(config -> config);
    assertThat(query(sql)).isEqualTo(expected);
    engine = openEngine(config -> config.setDecodedFileBytes(0).setDiskCacheBytes(16 << 10));
    assertThat(query(sql)).isEqualTo(expected);
  }

  @Test
  void readsImportedFilesByTheirOwnNamesAndTypes() throws Exception {
    warehouse.createTable("f.t", "id BIGINT, label VARCHAR");
    importFile(
        "SELECT 'x' AS c1, 1::TINYINT AS file_index, 0 AS ignored", List.of("file_index", "c1"));
    importFile(
        "SELECT 1::BIGINT << 40 AS \"The Id\", 'y' AS name UNION ALL SELECT 3, 'z'",
        List.of("The Id", "name"));
    delete("f.t", "label = 'z'");

    assertThat(query("FROM f.t ORDER BY id")).isEqualTo("1,x;1099511627776,y");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TIMESTAMP | make_timestamp_ns(i * 250)",
        "TIMESTAMP | make_timestamp(i * 1000)::TIMESTAMP_MS",
        "BIGINT | (4294960000 + i)::UINTEGER",
        "DOUBLE | (i / 10)::FLOAT",
        "DECIMAL(18,4) | (i / 10)::DECIMAL(9,1)",
        "DECIMAL(38,20) | (i % 7)::DECIMAL(20,2)",
        "DOUBLE | NULL::FLOAT"
      })
  void convertsImportedValuesAsDuckDbCasts(String type, String expression) throws Exception {
    warehouse.createTable("f.t", "id BIGINT, v " + type);
    String source =
        "SELECT i, if(i %% 9 = 0, NULL, %s) AS v FROM range(-99, 99) t(i)".formatted(expression);
    importFile(source, List.of("i", "v"));
    assertThat(query("FROM f.t ORDER BY id"))
        .isEqualTo(query("SELECT i, v::%s FROM (%s) ORDER BY i".formatted(type, source)));
  }

  private void importFile(String sql, List<String> names) throws Exception {
    Path file = directory.resolve(names.getFirst() + ".import");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      Jdbc.execute(connection, "COPY (" + sql + ") TO '" + file + "' (FORMAT parquet)");
    }
    byte[] content = Files.readAllBytes(file);
    int tailLength = ParquetFooter.getTailLength(content, content.length);
    FileLocation.Tail tail =
        new FileLocation.Tail(
            tailLength,
            Checksums.compute(
                Arrays.copyOfRange(content, content.length - tailLength, content.length)));
    FileLocation location =
        new FileLocation("s3://other/" + file.getFileName(), 0, content.length, 0, tail);
    warehouse.objects.overwriteObject(location.objectKey(), content);
    warehouse.write(
        "f.t",
        new EntryContent.Rows(new DataFile(location, 1, 1, List.of(1, 2), names, Bounds.UNKNOWN)));
  }

  @Test
  void returnsTheChecksumOfParquetOutput() throws IOException {
    warehouse.createTable("f.t", "a BIGINT");
    try (InternalSession session = engine.openSession(createContext())) {
      List<Column> columns = warehouse.getTable("f.t").getSchema().columns();
      LocalFile file =
          session
              .copyToParquet("SELECT hash(range) // 2 AS c1 FROM range(100000)", columns, 10_000)
              .file();

      assertThat(Files.size(file.path())).isGreaterThan(700_000);
      assertThat(Checksums.computeForFile(file.path())).isEqualTo(file.checksum());
      assertFails(
          ErrorCode.INVALID_SQL,
          () -> session.copyToParquet("SELECT 'x' || range AS c1 FROM range(9)", columns, 10_000));
    }
  }
}
