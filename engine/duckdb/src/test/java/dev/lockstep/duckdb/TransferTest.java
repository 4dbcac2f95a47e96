package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.RowBatcher;
import dev.lockstep.sql.ResultColumn;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values keep their type and content on their way to DuckDB, and back as rows or as Arrow. */
final class TransferTest {
  @TempDir Path directory;
  private Database database;

  @BeforeEach
  void openDatabase() {
    database = new Database(directory, 2, 512 << 20);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      BOOLEAN       | true;false
      TINYINT       | -128;127
      SMALLINT      | -32768;1
      INTEGER       | -2147483648;1
      BIGINT        | -9223372036854775808;1
      HUGEINT       | -99999999999999999999999999999999999999;1
      FLOAT         | nan;-0.0;0.1
      DOUBLE        | -inf;-0.0;0.1
      DECIMAL(4,2)  | -99.99;0
      DECIMAL(38,6) | -12345678901234567890123.456789;1
      VARCHAR       | a;;longer than twelve bytes 😀
      JSON          | {"a": 1};null
      UUID          | 80000000-0000-0000-0000-00000000000a
      BLOB          | \\xff\\x00;
      DATE          | infinity;-infinity;1582-10-10
      TIME          | 23:59:59.999999
      TIMESTAMP     | infinity;-infinity;1969-12-31 23:59:59.999999
      TIMESTAMPTZ   | infinity;-infinity;2024-03-10 05:30:00+05:30
      INTERVAL      | 0 days;14 months 1 day 100:02:03.04;-25 months -3 days;-1 microsecond
      """)
  void writesTheSameArrowAsDuckDb(String type, String values) throws IOException {
    for (String limit : List.of("0", "100")) {
      String sql =
          "SELECT unnest(string_split('%s', ';') || [NULL])::%s AS v LIMIT %s"
              .formatted(values, type, limit);
      Execution execution = database.openExecution(Duration.ofMinutes(1));
      RowBatch batch = execution.startQuery(sql);
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      execution.startArrowQuery(sql).writeTo(expected);

      ByteArrayOutputStream actual = new ByteArrayOutputStream();
      ArrowRowWriter.writeRows(batch.columns(), new ArrayDeque<>(batch.rows())::poll, actual);

      assertThat(readArrow(actual)).containsExactlyElementsOf(readArrow(expected));
    }
  }

  @Test
  void discardsTheConnectionOfAFailedStatement() {
    try (Execution execution = database.openExecution(Duration.ofMinutes(1))) {
      assertThatThrownBy(
              () -> execution.startQuery("CREATE TEMP TABLE t (i INT); SELECT error('failure')"))
          .isInstanceOf(LockstepException.class);
    }

    try (Execution execution = database.openExecution(Duration.ofMinutes(1))) {
      assertThat(execution.startQuery("SELECT count(*) FROM duckdb_tables()").getScalar())
          .isEqualTo(0L);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "340282366920938463463374607431768211455::UHUGEINT",
        "-170141183460469231731687303715884105727::HUGEINT",
        "INTERVAL 3000000 HOUR",
        "{'a': [-INTERVAL 3000000 HOUR]}",
        "[TIMETZ '12:00:30+02:30']",
        "[340282366920938463463374607431768211455::UHUGEINT]"
      })
  void refusesAValueThatArrowCannotHold(String value) {
    Execution execution = database.openExecution(Duration.ofMinutes(1));

    assertThatThrownBy(
            () -> execution.startArrowQuery("SELECT " + value).writeTo(new ByteArrayOutputStream()))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("cast it to VARCHAR");
  }

  @ParameterizedTest
  @CsvSource({"TIMETZ, 12:00:30+02:30", "BIT, 0101", "BIGNUM, -12345"})
  void exportsTypeWithoutArrowCounterpartAsText(String type, String text) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    database
        .openExecution(Duration.ofMinutes(1))
        .startArrowQuery("SELECT '%s'::%s".formatted(text, type))
        .writeTo(output);

    assertThat(readArrow(output).getLast()).hasToString(text);
  }

  @Test
  void exportsNestedValuesThatArrowCanHold() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    database
        .openExecution(Duration.ofMinutes(1))
        .startArrowQuery("SELECT [7::UHUGEINT] AS v, {'a': [INTERVAL 1 HOUR]} AS v")
        .writeTo(output);

    assertThat(readArrow(output).getLast()).hasToString("[7]");
  }

  @Test
  void writesRowsInSeveralArrowBatches() throws IOException {
    List<Object> values = LongStream.range(0, 120_000).mapToObj(n -> (Object) n).toList();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ArrowRowWriter.writeRows(
        List.of(new ResultColumn("n", "BIGINT")),
        new ArrayDeque<>(values.stream().map(List::of).toList())::poll,
        output);
    assertThat(readArrow(output).stream().skip(1).toList()).isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOnlyTheNeededColumnsAndRowsOfASource(boolean parallel) {
    Execution execution = database.openExecution(Duration.ofMinutes(1));
    if (parallel) {
      execution.switchToParallel();
    }
    Column text = new Column(1, "a", ColumnType.of(TypeKind.VARCHAR), true);
    Column unused = new Column(2, "b", ColumnType.of(TypeKind.BLOB), true);
    List<Object> values = Arrays.asList("a", null, "longer than twelve bytes", "");
    AtomicInteger rowCount = new AtomicInteger();
    String source =
        execution.registerRowSource(
            new RowSource(
                List.of(unused, text),
                1,
                columns -> {
                  assertThat(columns).containsExactly(text);
                  rowCount.set(0);
                  return new RowBatcher(
                      columns,
                      Stream.generate(
                              () ->
                                  Collections.singletonList(
                                      values.get(rowCount.getAndIncrement() % 4)))
                          .limit(400_000)
                          .iterator());
                }));

    assertThat(execution.startQuery("SELECT a FROM " + source).last()).isFalse();
    assertThat(
            execution
                .startQuery("SELECT a, count(*) FROM " + source + " GROUP BY a ORDER BY a")
                .rows())
        .hasToString(
            "[[, 100000], [a, 100000], [longer than twelve bytes, 100000], [null, 100000]]");
    assertThat(execution.startQuery("SELECT a FROM " + source + " LIMIT 1").getScalar())
        .isEqualTo("a");
    assertThat(rowCount).hasValueLessThan(20_000);
  }

  @Test
  void matchesRowsWithLegacySql() {
    Column column = new Column(3, "c3", ColumnType.of(TypeKind.VARCHAR), true);
    Batch rows =
        new RowBatcher(List.of(column), Stream.of("1", "x", "7").map(List::<Object>of).iterator())
            .readBatch();
    RowPredicate predicate =
        new RowPredicate(
            Filter.all(), Map.of(3, column.type()), new RowPredicate.LegacySql("c3::INT > 2"));
    assertThat(
            LegacyPredicates.matchRows(
                database.openExecution(Duration.ofMinutes(1)), predicate, rows))
        .hasToString("{2}");
  }

  /** Returns the schema, and then the values of the first column. */
  private static List<Object> readArrow(ByteArrayOutputStream stream) throws IOException {
    try (BufferAllocator allocator = new RootAllocator();
        ArrowReader reader =
            new ArrowStreamReader(new ByteArrayInputStream(stream.toByteArray()), allocator)) {
      VectorSchemaRoot root = reader.getVectorSchemaRoot();
      List<Object> content = new ArrayList<>(List.of(root.getSchema()));
      while (reader.loadNextBatch()) {
        IntStream.range(0, root.getRowCount())
            .mapToObj(root.getVector(0)::getObject)
            .forEach(content::add);
      }
      return content;
    }
  }
}
