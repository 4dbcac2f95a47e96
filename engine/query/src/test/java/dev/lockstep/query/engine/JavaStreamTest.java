package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.CountingOutputStream;
import com.sun.management.ThreadMXBean;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TenantShare;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Large results of the Java executor. */
class JavaStreamTest extends EngineTestBase {
  private static final int FILE_ROW_COUNT = 100_000;
  private static final int ROW_COUNT = 7 * FILE_ROW_COUNT;
  private static final String ENDLESS = "FROM range(1000000000000)";

  private void createTables() {
    engine = openEngine(config -> config.setExecutorMemoryBytes(512 << 20));
    warehouse.createTable("f.t", "id INTEGER, kind INTEGER");
    for (int first = 0; first < ROW_COUNT; first += FILE_ROW_COUNT) {
      List<Object[]> rows =
          IntStream.range(first, first + FILE_ROW_COUNT).mapToObj(id -> row(id, id % 2)).toList();
      warehouse.write("f.t", warehouse.stagePaddedRows("f.t", rows, FILE_ROW_COUNT));
    }
    warehouse.createTable("f.kinds", "kind INTEGER, name VARCHAR");
    warehouse.insert("f.kinds", row(0, "even"), row(1, "odd"));
  }

  @Test
  void returnsEachRowOnceWithoutDuckDb() {
    createTables();

    for (String sql :
        List.of(
            "FROM f.t",
            "SELECT id, count(*) FROM f.t GROUP BY id ORDER BY id DESC",
            "SELECT id, name FROM f.t JOIN f.kinds USING (kind)",
            "FROM f.t WHERE kind = 0 UNION ALL FROM f.t WHERE kind = 1",
            "SELECT id + kind - id % 2 FROM f.t LIMIT 1000000")) {
      QueryResult result = execute(sql);
      int[] ids =
          result.readAllRows().stream().mapToInt(row -> (int) row.getFirst()).sorted().toArray();

      assertThat(Arrays.mismatch(ids, IntStream.range(0, ROW_COUNT).toArray()))
          .as(sql)
          .isEqualTo(-1);
      assertThat(result.getStats().fallbackReason()).as(sql).isNull();
      assertThat(result.getStats().resultRowCount()).isEqualTo(ROW_COUNT);
      assertThat(engine.getMemoryBudget().getUsedBytes()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT %s FROM f.t", "SELECT %s FROM f.t ORDER BY -id"})
  void leavesAStatementThatWillNotFitEarly(String format) {
    createTables();
    engine = openEngine(config -> config.setExecutorMemoryBytes(64 << 20).setThreadCount(1));
    String columns = "id + 1, id + 2, id + 3, id + 4, id + 5, id + 6, id + 7, id + 8, id + 9";
    AtomicLong maxBytes = new AtomicLong();
    Runnable checkpoint =
        () -> maxBytes.accumulateAndGet(engine.getMemoryBudget().getUsedBytes(), Math::max);
    QueryContext context =
        createContext().toBuilder().setScheduling(TenantShare.UNATTRIBUTED, checkpoint).build();

    try (QueryResult result = engine.execute(context, format.formatted(columns), List.of())) {
      assertThat(result.getStats().fallbackReason())
          .isEqualTo(format.contains("ORDER") ? "memory limit" : "large result");
      assertThat(maxBytes.get()).isLessThan(32 << 20);
    }
  }

  @Test
  void streamsOnlyTheRowsThatAPolicyShows() {
    createTables();
    warehouse.editPolicy("f.t", "p", "kind = lockstep_claim('kind')");
    QueryContext tenant =
        warehouse.createTenantContext(warehouse.getSnapshot(), Map.of("kind", "1"));
    DuckDbQueryEngine small = openEngine(config -> config.setExecutorMemoryBytes(1 << 20));

    for (String sql : List.of("SELECT *, id FROM f.t", "FROM f.t ORDER BY -id")) {
      QueryResult result = small.execute(tenant, sql, List.of());

      assertThat(result.readAllRows().stream().collect(groupingBy(row -> row.get(1), counting())))
          .isEqualTo(Map.of(1, ROW_COUNT / 2L));
      assertThat(result.getStats().getExecutor())
          .isEqualTo(sql.contains("ORDER") ? "duckdb" : "java");
    }
  }

  /** Only DuckDB's parallel instance reads Parquet copies. */
  @ParameterizedTest
  @CsvSource({
    "200000, SELECT mode(id) FROM f.t WHERE kind = 1, true",
    "0, SELECT mode(id) FROM f.t WHERE id = 7 OR id = 600000, false",
    "2000000, SELECT mode(id) FROM f.t, false",
    "2000000, FROM f.t ORDER BY -id, true"
  })
  void copiesParquetFilesOnlyForLargeWork(long maxSerialRows, String sql, boolean expectsCopies)
      throws IOException {
    createTables();
    engine =
        openEngine(
            config -> config.setExecutorMemoryBytes(1 << 20).setMaxSerialRows(maxSerialRows));

    try (var _ = execute(sql)) {
      try (Stream<Path> files = Files.list(directory.resolve("engine-2/query-cache/temporary"))) {
        assertThat(files.anyMatch(Files::isRegularFile)).isEqualTo(expectsCopies);
      }
    }
  }

  /** Java evaluates each expression for all rows but the last. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT range, reverse(if(range = 599999, 'é', 'e')) FROM range(600000)",
        "FROM range(600000) WHERE 7 % if(range = 599999, -1, 1) = 0",
        "FROM range(600000) a JOIN range(1) b ON 7 % if(a.range = 599999, -1, 1) = b.range",
        "FROM range(599999) UNION ALL SELECT min(7 % (range - 1)) FROM range(1)"
      })
  void returnsNoRowWhileDuckDbMayHaveToTakeOver(String sql) {
    QueryResult result = execute(sql);

    assertThat(result.readAllRows().size()).isEqualTo(600_000);
    assertThat(result.getStats().fallbackReason()).containsAnyOf("ASCII", "remainder by -1");
  }

  @Test
  void holdsBoundedMemoryForAStalledReaderUntilCancellation() throws InterruptedException {
    QueryContext context = createContext();
    QueryResult result = engine.execute(context, ENDLESS, List.of());
    assertThat(result.getStats().getExecutor()).isEqualTo("java");
    assertThat(engine.getMemoryBudget().getUsedBytes()).isBetween(1L, 20L << 20);

    context.cancellation().cancel();

    while (engine.getMemoryBudget().getUsedBytes() > 0) {
      Thread.sleep(Duration.ofMillis(1));
    }
    assertThatThrownBy(result::readRow).isInstanceOf(QueryCancelledException.class);
    assertThatThrownBy(result::readRow).isInstanceOf(QueryCancelledException.class);
  }

  @Test
  void fetchesAtMost32MibAheadOfTheBufferedRows() {
    assertLimitedFetches("FROM f.blobs", "java");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stream-fetches-too-far-ahead.md",
      withExceptions = AssertionError.class)
  void fetchesAtMost32MibAheadOfDuckDb() {
    engine = openEngine(config -> config.setExecutorMemoryBytes(0).setMaxSerialRows(1000));
    assertLimitedFetches("FROM f.blobs", "duckdb");
  }

  @Test
  void fetchesAtMost32MibAheadForASpool() {
    engine = openEngine(config -> config.setExecutorMemoryBytes(0));
    assertLimitedFetches("SELECT content, random() FROM f.blobs LIMIT 400000", "duckdb");
  }

  private void assertLimitedFetches(String sql, String expectedExecutor) {
    warehouse.createTable("f.blobs", "content BLOB");
    Random random = new Random(0);
    List<Object[]> rows = new ArrayList<>();
    for (int index = 0; index < 16_000; index++) {
      byte[] content = new byte[250];
      random.nextBytes(content);
      rows.add(new Object[] {content});
    }
    for (int index = 0; index < 25; index++) {
      warehouse.write("f.blobs", warehouse.stageRows("f.blobs", rows));
    }

    try (QueryResult result = execute(sql)) {
      assertThat(result.getStats().getExecutor()).isEqualTo(expectedExecutor);
      // The first 16 MiB of the result end in the fifth file.
      assertThat(result.getStats().fetchedBytes()).isBetween(16L << 20, (20L + 32) << 20);
    }
  }

  @Test
  void writesNoArrowEndMarkerAfterALateError() {
    QueryContext context = createContext();
    ByteArrayOutputStream output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            super.write(bytes, offset, length);
            if (size() > 8 << 20) {
              context.cancellation().cancel();
            }
          }
        };

    assertThatThrownBy(() -> engine.writeArrow(context, ENDLESS, List.of(), output))
        .isInstanceOf(QueryCancelledException.class);
    assertThat(HexFormat.of().formatHex(output.toByteArray(), output.size() - 8, output.size()))
        .isNotEqualTo("ffffffff00000000");
    assertThat(engine.getMetrics().fallbackCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      k = 1
      (k * 255 - 383)::TINYINT
      (-32767 - k % 2)::SMALLINT
      -k
      k * -4000000000000000000
      k::HUGEINT * -4000000000000000000 * 4000000000000000000
      -k::HUGEINT
      (x / k)::FLOAT
      x / (k - 1)
      x / (k - 2)
      ratio
      (-k)::DECIMAL(4,2)
      k * -12345678901234567890123.456789
      if(k = 1, '', 'longer than twelve bytes 😀')
      document
      id
      content
      day
      day::TIMESTAMP
      day::TIMESTAMPTZ
      k * INTERVAL '-25 months 3 days 1 microsecond'
      """)
  void writesTheSameArrowAsDuckDb(String expression) throws IOException {
    warehouse.createTable(
        "f.v", "k INTEGER, x DOUBLE, document JSON, id UUID, content BLOB, day DATE, ratio FLOAT");
    warehouse.insert(
        "f.v",
        row(
            1,
            -0.1,
            "{}",
            new UUID(-1, 10),
            new byte[] {-1, 0},
            LocalDate.of(1969, 12, 31),
            Float.NaN),
        row(null, null, null, null, null, null, null),
        row(
            2,
            -0.0,
            "null",
            new UUID(0, 0),
            new byte[0],
            LocalDate.of(2024, 3, 10),
            Float.NEGATIVE_INFINITY));
    DuckDbQueryEngine reference = openEngine(config -> config.setExecutorMemoryBytes(0));

    for (int limit : List.of(0, 3)) {
      String sql = "SELECT %s AS v FROM f.v ORDER BY k LIMIT %d".formatted(expression, limit);
      assertThat(readArrow(engine, sql)).containsExactlyElementsOf(readArrow(reference, sql));
    }
    assertThat(engine.getMetrics().fallbackCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INTEGER     | -2147483648;2147483647
      BIGINT      | -9223372036854775808;9223372036854775807
      HUGEINT     | -99999999999999999999999999999999999999
      FLOAT       | nan;inf;-0.0
      DOUBLE      | nan;-inf;-0.0
      DATE        | infinity;-infinity;1582-10-10
      TIME        | 23:59:59.999999
      TIMESTAMP   | infinity;-infinity;1969-12-31 23:59:59.999999
      TIMESTAMPTZ | infinity;-infinity;2024-03-10 05:30:00+05:30
      INTERVAL    | 0 days;14 months 1 day 100:02:03.04;-1 microsecond
      """)
  void writesTheSameArrowAsDuckDbForBoundaryValues(String type, String values) throws IOException {
    DuckDbQueryEngine reference = openEngine(config -> config.setExecutorMemoryBytes(0));

    for (String value : values.split(";", -1)) {
      String sql = "SELECT if(range = 1, '%s'::%s, NULL) AS v FROM range(3)".formatted(value, type);
      assertThat(readArrow(engine, sql)).as(sql).isEqualTo(readArrow(reference, sql));
    }
  }

  @Test
  void writesTheSameArrowAsDuckDbInSeveralBatches() throws IOException {
    String sql =
        "SELECT nullif(range % 7, 0) AS n, n = 3, n::VARCHAR FROM range(150000) WHERE range % 11 > 0";

    List<Object> expected = readArrow(openEngine(config -> config.setExecutorMemoryBytes(0)), sql);

    assertThat(Arrays.mismatch(readArrow(engine, sql).toArray(), expected.toArray())).isEqualTo(-1);
    assertThat(engine.getMetrics().fallbackCount()).isZero();
  }

  /** Returns a query whose stream starts with narrow rows, and ends with copies of 1 MiB. */
  private String prepareWideRows(int rowCount, int columnCount) {
    warehouse.createTable("f.texts", "is_wide BOOLEAN, body VARCHAR");
    warehouse.insert("f.texts", row(false, ""), row(true, "x".repeat(1 << 20)));
    int narrowRowCount = 400_000 / columnCount + 4096;
    return "SELECT %s FROM range(%d) JOIN f.texts ON is_wide = (range >= %d)"
        .formatted("body, ".repeat(columnCount), narrowRowCount + rowCount, narrowRowCount);
  }

  @ParameterizedTest
  @CsvSource({"2100, 1", "1, 300"})
  void writesLateWideRowsAsArrowInBoundedMemory(int rowCount, int columnCount) throws IOException {
    String sql = prepareWideRows(rowCount, columnCount);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    CountingOutputStream output = new CountingOutputStream(OutputStream.nullOutputStream());
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(engine.writeArrow(createContext(), sql, List.of(), output).fallbackReason())
        .isNull();

    assertThat(output.getCount()).isGreaterThan(((long) rowCount * columnCount) << 20);
    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
        .isLessThan(output.getCount());
  }

  @ParameterizedTest
  @ValueSource(strings = {"if(range > 0, body, '')", "coalesce(if(range < 0, 'x', NULL), body)"})
  void finishesAStreamThatSelectsAmongLateSharedStrings(String expression) {
    QueryResult result = execute(prepareWideRows(5000, 1).replace("body", expression));

    assertThat(result.readAllRows().stream().filter(row -> !row.contains("")).count())
        .isEqualTo(5000);
    assertThat(result.getStats().fallbackReason()).isNull();
  }

  @Test
  void refusesALateRowAboveTheLimit() {
    QueryResult result = execute(prepareWideRows(1, (int) (Execution.MAX_ROW_BYTES >> 20) + 1));

    assertThat(result.getStats().fallbackReason()).isNull();
    assertThatThrownBy(result::readAllRows)
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("a row of the result needs more than");
    assertThat(engine.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void reservesMemoryForTheEncodingOfALateWideRow() {
    try (QueryResult result = execute(prepareWideRows(1, 20))) {
      assertThat(Stream.generate(result::readRow).anyMatch(row -> !row.contains(""))).isTrue();

      assertThat(result.getStats().fallbackReason()).isNull();
      assertThat(engine.getMemoryBudget().getUsedBytes()).isGreaterThan(40 << 20);
    }
    assertThat(engine.getMemoryBudget().getUsedBytes()).isZero();
  }

  @Test
  void writesTheSameArrowAsDuckDbForLongValues() throws IOException {
    warehouse.createTable("f.v", "k INTEGER, body VARCHAR, content BLOB");
    warehouse.insert(
        "f.v",
        row(1, "é", new byte[] {1}),
        row(2, "é😀".repeat(20_001), new byte[20_001]),
        row(3, null, null),
        row(4, "last", new byte[] {4}));
    String sql = "SELECT body, content, k FROM f.v ORDER BY k";

    assertThat(readArrow(engine, sql))
        .containsExactlyElementsOf(
            readArrow(openEngine(config -> config.setExecutorMemoryBytes(0)), sql));
    assertThat(engine.getMetrics().fallbackCount()).isZero();
  }

  /** Returns the schema, and then the values of one row after another. */
  private List<Object> readArrow(DuckDbQueryEngine source, String sql) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    source.writeArrow(createContext(), sql, List.of(), output);
    try (BufferAllocator allocator = new RootAllocator();
        ArrowReader reader =
            new ArrowStreamReader(new ByteArrayInputStream(output.toByteArray()), allocator)) {
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      List<Object> values = new ArrayList<>(List.of(batch.getSchema().toString()));
      while (reader.loadNextBatch()) {
        for (int index = 0; index < batch.getRowCount(); index++) {
          for (FieldVector vector : batch.getFieldVectors()) {
            values.add(vector.getObject(index));
          }
        }
      }
      return values;
    }
  }
}
