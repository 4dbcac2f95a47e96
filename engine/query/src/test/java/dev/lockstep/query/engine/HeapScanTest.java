package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.QueryContext;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeapScanTest extends EngineTestBase {
  private void openHeapEngine() {
    engine = openEngine(config -> config);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n > 1",
        "n <= 1",
        "n IN (0, 2)",
        "n < 5000000000",
        "s >= 'b'",
        "s = '' OR n = 2",
        "d < CAST('2027-01-02' AS DATE)",
        "t >= CAST('2027-01-07 12:00:00.000001' AS TIMESTAMP)",
        "z <= CAST('2027-01-07 12:00:01+00' AS TIMESTAMPTZ)",
        "u > '00000000-0000-0000-0000-000000000000'"
      })
  void appliesSimplePredicatesAsDuckDbDoes(String predicate) {
    warehouse.createTable(
        "f.t", "n INTEGER, s VARCHAR, d DATE, t TIMESTAMP, z TIMESTAMPTZ, u UUID");
    warehouse.insert(
        "f.t", createRow(0, ""), createRow(1, "b"), createRow(2, "\u00e9"), new Object[6]);
    delete("f.t", predicate);
    warehouse.insert("f.t", createRow(2, "newer"));
    String sql = "FROM f.t ORDER BY ALL";
    String expected = query(sql);
    openHeapEngine();

    assertThat(query(sql)).isEqualTo(expected);
    assertThat(engine.getMetrics().heapScanCount()).isOne();
  }

  private static Object[] createRow(int number, String text) {
    return row(
        number,
        text,
        LocalDate.of(2027, 1, 1 + number),
        LocalDateTime.of(2027, 1, 7, 12, 0, 0, 1_000 * number),
        NOW.plusSeconds(number),
        new UUID(-number, 0));
  }

  @Test
  void needsNoFileOnceItsColumnsAreDecoded() {
    engine = openEngine(config -> config.withDiskCacheBytes(16 << 10));
    List<String> tables = IntStream.range(0, 100).mapToObj(i -> "f.t" + i).toList();
    for (String table : tables) {
      warehouse.createTable(table, "n INTEGER");
      warehouse.insert(table, row(1));
      query("FROM " + table);
    }
    warehouse.store.resetCounts();

    assertThat(query("FROM f.t0")).isEqualTo("1");
    assertThat(warehouse.store.getRequestCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"4, 4", "9, 2", "18, 0", "19, 3", "38, 0", "38, 38"})
  void passesExtremeDecimalsUnchanged(int precision, int scale) {
    warehouse.createTable("f.t", "n DECIMAL(%d,%d)".formatted(precision, scale));
    BigDecimal max = new BigDecimal("9".repeat(precision)).movePointLeft(scale);
    warehouse.insert("f.t", row(max), row(max.negate()), row(max.ulp().negate()), new Object[1]);
    List<String> statements =
        List.of(
            "SELECT n::VARCHAR, typeof(n) FROM f.t ORDER BY n", "FROM f.t WHERE n < 0 ORDER BY n");
    List<String> expected = statements.stream().map(sql -> query(sql)).toList();

    openHeapEngine();

    assertThat(statements).map(sql -> query(sql)).isEqualTo(expected);
    assertThat(engine.getMetrics().heapScanCount()).isEqualTo(2);
  }

  @Test
  void leavesALegacyPredicateToDuckDb() {
    openHeapEngine();
    warehouse.createTable("f.t", "n INTEGER");
    warehouse.insert("f.t", row(1), row(2));
    writeLegacyDelete("f.t", "c1 % 2 = 0");

    assertThat(query("FROM f.t")).isEqualTo("1");
    assertThat(engine.getMetrics().heapScanCount()).isZero();
  }

  @Test
  void comparesWithConstantsAtAndBeyondTheRangeOfBigint() {
    openHeapEngine();
    warehouse.createTable("f.t", "n BIGINT");
    warehouse.insert("f.t", row(Long.MIN_VALUE), row(0L), row(Long.MAX_VALUE));

    assertThat(
            List.of(
                "< 9223372036854775808",
                "< 9223372036854775807",
                "> -9223372036854775809",
                ">= 0.5"))
        .map(condition -> query("SELECT count(*) FROM f.t WHERE n " + condition))
        .containsExactly("3", "2", "3", "1");
  }

  @Test
  void readsFilesWhenTooManyRowsMatchForTheHeap() throws InterruptedException {
    openHeapEngine();
    warehouse.createTable("f.t", "n INTEGER");
    warehouse.insert(
        "f.t", IntStream.range(0, 150_000).mapToObj(n -> row(1)).toArray(Object[][]::new));
    String sql = "SELECT sum(n) FROM f.t";
    // The file is decoded first, and then proves to have too many matching rows for the heap.
    repeatQuery(sql, 4);
    warehouse.insert("f.t", row(2));
    QueryContext beforeDelete = createContext();

    assertThat(query(sql)).isEqualTo("150002");
    delete("f.t", "n = 1");
    warehouse.insert("f.t", row(1));
    assertThat(query(sql)).isEqualTo("3");
    assertThat(query(beforeDelete, sql)).isEqualTo("150002");
  }

  @Test
  void mergesDecodedRowGroupsWithNewerChanges() throws InterruptedException {
    warehouse.createTable(
        "f.t", "tenant VARCHAR, id BIGINT, amount DECIMAL(14,2), note VARCHAR", "tenant", "id");
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    Random random = new Random(1);
    List<Object[]> rows =
        IntStream.range(0, 90_000)
            .mapToObj(
                id ->
                    row(
                        "t\u00e9" + (10 + id / 7_000),
                        (long) id,
                        id % 9 == 0 ? null : BigDecimal.valueOf(random.nextInt(), 2),
                        id % 7 == 0 ? null : Long.toHexString(random.nextLong())))
            .toList();
    DataFile file = warehouse.stageFile(schema, schema.columns(), rows, 20_000);
    assertThat(file.location().tail()).isNotNull();
    warehouse.write("f.t", new EntryContent.Rows(file));
    delete("f.t", "id >= 19990 AND id < 20010");
    warehouse.insert("f.t", row("t\u00e912", 20_500L, new BigDecimal("-0.01"), ""));
    String sql = "FROM f.t WHERE tenant = 't\u00e912' AND id > 14500 ORDER BY id";
    String expected = query(sql);
    openHeapEngine();

    repeatQuery(sql, 2);
    assertThat(engine.getMetrics().heapScanCount()).isZero();
    warehouse.store.resetCounts();

    assertThat(query(sql)).isEqualTo(expected).contains("20500,-0.01,;").doesNotContain(",20000,");
    assertThat(engine.getMetrics().heapScanCount()).isOne();
    assertThat(warehouse.store.getRequestCount()).isZero();

    // With two of its three row groups decoded, a scan decodes the third itself.
    assertThat(query("SELECT count(*) FROM f.t WHERE tenant IN ('t\u00e912', 't\u00e916')"))
        .isEqualTo("13980");
    assertThat(engine.getMetrics().heapScanCount()).isEqualTo(2);
  }

  private void repeatQuery(String sql, int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      query(sql);
      awaitBackgroundWork(engine);
    }
  }
}
