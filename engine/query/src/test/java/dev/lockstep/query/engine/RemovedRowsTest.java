package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.QueryResult;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No expression of a statement is evaluated on a row that was replaced or deleted. */
final class RemovedRowsTest extends EngineTestBase {
  private static final int ROW_COUNT = 600_000;

  /** More results than DuckDB buffers precede this row, so a failure there cannot be retried. */
  private static final int INVALID_KEY = ROW_COUNT - 2;

  enum Removal {
    UPSERT,
    KEY_DELETE,
    PREDICATE_DELETE
  }

  @ParameterizedTest
  @EnumSource
  void ignoresInvalidValueOfRemovedRowLateInLargeResult(Removal removal) {
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR", "k");
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    List<Object[]> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(k -> row(k, k == INVALID_KEY ? "text" : "1"))
            .toList();
    warehouse.write(
        "f.t",
        new EntryContent.Rows(warehouse.stageFile(schema, schema.columns(), rows, ROW_COUNT / 8)));
    switch (removal) {
      case UPSERT -> warehouse.insert("f.t", row(INVALID_KEY, "0"));
      case KEY_DELETE ->
          warehouse.write(
              "f.t",
              new EntryContent.EqualityDelete(
                  warehouse.stageFile(
                      schema, schema.getKeyColumns(), List.<Object[]>of(row(INVALID_KEY)), 1)));
      case PREDICATE_DELETE ->
          Stream.of("text", "a", "b", "c", "d", "e")
              .forEach(value -> delete("f.t", "v = '" + value + "'"));
    }

    QueryResult javaResult = execute("SELECT sum(v::INT) FROM f.t WHERE v::INT > 0");
    assertThat(format(javaResult.readAllRows())).isEqualTo("%d", ROW_COUNT - 1);
    assertThat(javaResult.getStats().fallbackReason()).isNull();

    engine = openEngine(config -> config.setDecodedFileBytes(0).setExecutorMemoryBytes(0));
    QueryResult duckDbResult =
        execute("SELECT k::HUGEINT, v::INT::HUGEINT FROM f.t WHERE v::INT > 0");
    assertThat(duckDbResult.readAllRows())
        .hasSize(ROW_COUNT - 1)
        .noneMatch(row -> row.contains(BigInteger.valueOf(INVALID_KEY)));
    assertThat(duckDbResult.getStats().fallbackReason()).isNotNull();
  }
}
