package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.time.LocalDateTime;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Statements that DuckDB or its driver, with default settings, answers wrongly. */
final class DuckDbDefectsTest extends EngineTestBase {
  @Test
  void refusesTheFormatThatReturnsUninitializedBytes() {
    String time = "TIMESTAMP '2020-01-01 00:00:00.123456'";

    assertThat(query("SELECT strftime(" + time + ", '%f|%%n|%%_')")).isEqualTo("123456|%n|%_");
    assertThat(query("SELECT strftime('%Y', " + time + ")")).isEqualTo("2020");
    assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT strftime(" + time + ", $1)", "%n"));
    """
    strftime(@, '%n')
    strftime(@, '%%%n')
    strftime(@, '%' || 'n')
    strftime('%n', @)
    strftime('%' || 'n', @)
    (@).strftime('%n')
    json_copy_strftime_if_timestamp(@, '%n')
    """
        .replace("@", time)
        .lines()
        .forEach(call -> assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT " + call)));
  }

  @Test
  void keepsTheNullOfACaseWithoutElse() {
    warehouse.createTable("f.t", "b BOOLEAN");
    warehouse.insert(
        "f.t", IntStream.range(0, 100_000).mapToObj(i -> row(i % 2 == 0)).toArray(Object[][]::new));

    assertThat(query("SELECT count(*) FROM f.t WHERE (CASE WHEN b THEN 'a' END) IN ('a')"))
        .isEqualTo("50000");
  }

  @Test
  void returnsNestedTimestampsUnchanged() {
    assertThat(query("SELECT [TIMESTAMP '0044-03-15 (BC)'], {'t': TIMESTAMP '1582-10-10'}"))
        .isEqualTo("[-0043-03-15T00:00],{t=1582-10-10T00:00}");
    assertThat(query("SELECT MAP {1: [TIMESTAMP 'infinity', NULL]}, 'infinity'::TIMESTAMP_S"))
        .isEqualTo("{1=[%s, null]},%s", LocalDateTime.MAX, LocalDateTime.MAX);
    assertThat(query("SELECT union_value(t := TIMESTAMPTZ '1582-10-10'), (1, 2)"))
        .isEqualTo("1582-10-10T00:00:00Z,{element1=1, element2=2}");
  }

  @Test
  void keepsFieldNamesWithSupplementaryCharacters() {
    assertThat(query("SELECT [{'😀': 1, '😁': {'a, b': 2}}]")).isEqualTo("[{😀=1, 😁={a, b=2}}]");
  }
}
