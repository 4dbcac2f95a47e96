package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PruningTest extends EngineTestBase {
  /** Gives each value its own file, and compares every predicate with pruning on and off. */
  private void checkPredicates(String type, List<Object> values, String... constants) {
    DuckDbQueryEngine unpruned = openEngine(config -> config.setPruningEnabled(false));
    DuckDbQueryEngine heapEngine = openEngine(config -> config);
    warehouse.createTable("f.t", "id INTEGER, v " + type);
    for (int i = 0; i < values.size(); i++) {
      warehouse.insert("f.t", row(i, values.get(i)));
    }
    warehouse.insert("f.t", row(-1, null));
    long prunedFileCount = 0;
    for (String constant : constants) {
      for (String form :
          List.of(
              "v = ?",
              "v < ?",
              "v <= ?",
              "? < v",
              "v >= ?",
              "v IN (?, " + constants[0] + ")",
              "v BETWEEN " + constants[0] + " AND ?")) {
        String sql = "SELECT id FROM f.t WHERE " + form.replace("?", constant) + " ORDER BY id";
        List<List<Object>> expected;
        try {
          expected = unpruned.execute(createContext(), sql, List.of()).readAllRows();
        } catch (LockstepException e) {
          assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_SQL);
          continue; // These types cannot be compared in this way.
        }
        QueryResult result = execute(sql);
        assertThat(result.readAllRows()).as(sql).isEqualTo(expected);
        assertThat(heapEngine.execute(createContext(), sql, List.of()).readAllRows())
            .as(sql)
            .isEqualTo(expected);
        prunedFileCount += result.getStats().prunedFileCount();
      }
    }
    assertThat(prunedFileCount).isGreaterThan(values.size());
  }

  @Test
  void comparesIntegers() {
    checkPredicates(
        "BIGINT",
        List.of(Long.MIN_VALUE, -1L, 0L, 2L, (1L << 53) + 1, Long.MAX_VALUE),
        "2",
        "-0.5",
        "'1.5'",
        "1.5e0",
        "9007199254740992e0",
        "9223372036854775808",
        "NULL",
        "1 + 1",
        "true");
  }

  @Test
  void comparesFloatingPointNumbers() {
    checkPredicates(
        "FLOAT",
        List.of(Float.NEGATIVE_INFINITY, -0.0f, 0.1f, 16777216f, Float.NaN),
        "0",
        "0.1",
        "0.1e0",
        "16777217",
        "'NaN'",
        "'NaN'::DOUBLE",
        "'-Infinity'::DOUBLE",
        "1e300");
  }

  @Test
  void comparesDecimals() {
    checkPredicates(
        "DECIMAL(20,2)",
        Stream.of("-1.01", "0.00", "1.00", "1.01", "999999999999999999.99")
            .<Object>map(BigDecimal::new)
            .toList(),
        "1",
        "1.005",
        "-1.005",
        "'1.005'",
        "1.01e0",
        "1000000000000000000");
  }

  @Test
  void comparesStrings() {
    String prefix = "é".repeat(30);
    checkPredicates(
        "VARCHAR",
        List.of("", "01", "1", "\uFFFD", "\uD83D\uDE00", prefix + "a", prefix + "b"),
        "'1'",
        "''",
        "'\uFFFD'",
        "'" + prefix + "a'",
        "upper('é')",
        "'" + prefix.toUpperCase(Locale.ROOT) + "A' COLLATE nocase");
  }

  @Test
  void comparesAStringColumnWithNumbers() {
    checkPredicates("VARCHAR", List.of("01", "1", "10", "9"), "'1'", "1", "9");
  }

  @Test
  void comparesTimestamps() {
    checkPredicates(
        "TIMESTAMPTZ",
        List.of(NOW.minusSeconds(43_200), NOW.minusNanos(1_000), NOW, NOW.plusSeconds(7_200)),
        "'2027-01-07 12:00:00'",
        "'2027-01-07T14:00:00+02:00'",
        "TIMESTAMP '2027-01-07 14:00:00+02'",
        "DATE '2027-01-07'",
        "now()",
        "current_date + INTERVAL 12 HOUR",
        "'2027-01-07 11:59:59.9999995'",
        "TIMESTAMP_NS '2027-01-07 11:59:59.9999995'",
        "'infinity'");
  }

  @Test
  void comparesDates() {
    checkPredicates(
        "DATE",
        List.of(LocalDate.of(1969, 12, 31), LocalDate.of(2027, 1, 7), LocalDate.of(2027, 1, 8)),
        "'2027-01-07 10:00:00'",
        "TIMESTAMP '2027-01-07 10:00:00'",
        "TIMESTAMP '1969-12-31 10:00:00'",
        "current_date",
        "TIMESTAMPTZ '2027-01-08 02:00:00+02'");
  }

  @Test
  void comparesUuids() {
    checkPredicates(
        "UUID",
        List.of(new UUID(0, 1), new UUID(Long.MAX_VALUE, 0), new UUID(-1, 0)),
        "'" + new UUID(Long.MAX_VALUE, 0) + "'",
        "UUID '" + new UUID(-1, 0) + "'");
  }

  @Test
  void findsNanThatStatisticsLeaveOut() {
    warehouse.createTable("f.t", "v DOUBLE");
    warehouse.insert("f.t", row(1.0), row(Double.NaN));
    assertThat(query("FROM f.t WHERE v > 5")).isEqualTo("NaN");
  }

  @Test
  void keepsAFileWithoutStatistics() {
    warehouse.createTable("f.t", "v INTEGER");
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    DataFile file = warehouse.stageFile(schema, schema.columns(), List.<Object[]>of(row(7)), 1);
    warehouse.write(
        "f.t",
        new EntryContent.Rows(
            new DataFile(file.location(), 1, 1, file.columnIds(), List.of(), Bounds.UNKNOWN)));
    assertThat(query("FROM f.t WHERE v = 7")).isEqualTo("7");
  }

  @Test
  void countsAndSkipsPrunedFiles() {
    warehouse.createTable("f.t", "id INTEGER, ts TIMESTAMP");
    for (int hour = 0; hour < 12; hour++) {
      warehouse.insert("f.t", row(hour, LocalDateTime.of(2027, 1, 7, hour, 0)));
    }
    delete("f.t", "id = 5");
    warehouse.createView("f.v", "SELECT id AS number, ts FROM t");
    warehouse.createView("f.w", "FROM v");

    assertThat(getStats("FROM f.t WHERE id < 2"))
        .extracting(QueryStats::fileCount, QueryStats::prunedFileCount)
        .containsExactly(2L, 10L);
    assertThat(warehouse.store.getRequestCount()).isEqualTo(2);
    for (String sql :
        List.of(
            "FROM f.t WHERE ts >= now() - INTERVAL 2 HOUR",
            "FROM f.w WHERE number IN (1, 7)",
            "FROM f.t a, f.t b WHERE a.id = 1 AND b.id BETWEEN 1 AND 2",
            "SELECT [a.id, b.id] FROM f.t a, f.t b WHERE a.id = 1 AND b.id BETWEEN 1 AND 2",
            "FROM range(3) r LEFT JOIN f.t ON id = r.range AND id < 2",
            "WITH x AS (SELECT id, count(*) FROM f.t GROUP BY id) FROM x WHERE id > 9")) {
      assertThat(getStats(sql))
          .as(sql)
          .extracting(QueryStats::fileCount, QueryStats::prunedFileCount)
          .containsExactly(2L, 10L);
    }
    assertThat(
            getStats("FROM f.t WHERE ts >= $1 AND id <= $2", "2027-01-07T03:00:00", 4L).fileCount())
        .isEqualTo(2);
    assertThat(getStats("FROM f.t LIMIT 1"))
        .extracting(QueryStats::fileCount, QueryStats::prunedFileCount)
        .containsExactly(12L, 0L);
    assertThat(query("EXPLAIN SELECT id FROM f.t WHERE id BETWEEN 2 AND 5"))
        .startsWith(
            "scan f.t columns=[id] file_count=4 pruned_file_count=8 predicate_deletes=1 file_bytes=");
    assertThat(query("EXPLAIN ANALYZE FROM f.t WHERE id < 2"))
        .contains("result rows=2", "cache hits=2 misses=0", "execute=");
  }
}
