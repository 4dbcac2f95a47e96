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
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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
