package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DuckDB would round a string to the scale of the number beside it. */
class NumericStringTest extends WarehouseTestBase {
  private static final String TABLE = "fleet.t";

  @BeforeEach
  void createTable() {
    // Each row has its own file, so that a rounded constant would prune the wrong ones.
    warehouse.execute("CREATE TABLE fleet.t (id INT, amount DECIMAL(12,2), note VARCHAR)");
    warehouse.execute("INSERT INTO fleet.t VALUES (1, 0, '0.001')");
    warehouse.execute("INSERT INTO fleet.t VALUES (2, 0.01, '0.0010')");
    warehouse.execute("INSERT INTO fleet.t VALUES (3, -0.01, NULL)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          amount > '0.005' | [2]
          amount >= '0.001' | [2]
          amount < '1e-3' | [1, 3]
          ' -.0_05' >= amount | [3]
          amount = '0.001' | []
          amount <> '0.001' | [1, 2, 3]
          amount = '0.0100' | [2]
          amount IN ('0.001', '0.01', '0.0002') | [2]
          amount NOT IN ('0.001', 7) | [1, 2, 3]
          amount BETWEEN '-0.006' AND '0.006' | [1]
          amount IS DISTINCT FROM '0.009' | [1, 2, 3]
          amount < greatest(0.00, '0.001') | [1, 3]
          amount < '0.001' AND note = '0.001' | [1]
          amount < 0 + coalesce('0.001', 1.0) | [1, 3]
          ('0.3' = 0 OR id > '1.3') | [2, 3]
          (0.00 = '0.001' OR id = 2) | [2]
          id > '1.5' | [2, 3]
          id = '1.5' | []
          id = '2.0' | [2]
          """)
  void selectsAndDeletesTheSameRows(String condition, String expectedIds) {
    long version = warehouse.getLatestVersion();
    String query = "SELECT id FROM fleet.t WHERE %s ORDER BY id".formatted(condition);
    List<String> keptIds =
        List.of("1", "2", "3").stream().filter(id -> !expectedIds.contains(id)).toList();

    assertThat(warehouse.query(query)).hasToString(expectedIds);
    for (Operation delete :
        List.of(
            Operation.Sql.of("DELETE FROM fleet.t WHERE " + condition),
            Operation.Sql.of("DELETE FROM fleet.t WHERE id + 0 > 0 AND " + condition),
            TestWarehouse.createDelete(TABLE, condition))) {
      warehouse.commit(BaseVersion.LATEST, delete);
      assertThat(warehouse.query("SELECT id FROM fleet.t ORDER BY id")).isEqualTo(keptIds);
      warehouse.commit(
          BaseVersion.LATEST, new Operation.Restore(List.of(TableName.parse(TABLE)), version));
    }
  }

  @Test
  void comparesATextColumnByItsExactValue() {
    assertThat(warehouse.query("SELECT id FROM fleet.t WHERE note = 0")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"amount = '%s'", "amount IN ('7', '%s')", "amount BETWEEN '%1$s' AND '%1$s'"},
      quoteCharacter = '"')
  void doesNotRoundToTheSlotOfACachedPlan(String condition) {
    String query = "SELECT id FROM fleet.t WHERE " + condition;

    assertThat(warehouse.query(query.formatted("0.01"))).containsExactly("2");
    assertThat(warehouse.query(query.formatted("0.009"))).isEmpty();
    assertThat(warehouse.query(query.formatted("0.00"))).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT greatest(amount, '0.001'), '0.001' || 'x' FROM fleet.t WHERE id = 1 => [0.001|0.001x]
          SELECT "greatest(amount, '0.001')" FROM (SELECT greatest(amount, '0.001') FROM fleet.t WHERE id = 1) => [0.001]
          SELECT amount < '0.001', count(*) FROM fleet.t GROUP BY amount < '0.001' ORDER BY 1 => [false|1, true|2]
          SELECT count_if(amount < '0.001'), count_if(amount < '0.001') + 1 FROM fleet.t => [2|3]
          SELECT amount = '0.001'::DECIMAL(12,2), amount = '0.001' FROM fleet.t WHERE id = 1 => [true|false]
          SELECT least(sum(amount) + 1, '0.001', '0.00001') FROM fleet.t => [0.00001]
          SELECT '0.001' IN (SELECT amount FROM fleet.t) => [false]
          SELECT min(x), max(s) FROM (VALUES (1.25, 'a'), ('0.25', '0.002'), ('0.001', '0.001')) v(x, s) => [0.001|a]
          SELECT id * CASE WHEN true THEN '0.25' ELSE 1.0 END, coalesce(note, '0.25') FROM fleet.t WHERE id = 3 => [0.75|0.25]
          SELECT amount - greatest(-1.00, '-0.001') FROM fleet.t WHERE id = 1 => [0.001]
          SELECT lag(amount, 1, '0.005') OVER (ORDER BY id) FROM fleet.t ORDER BY id => [0.005, 0.000, 0.010]
          SELECT lead(id, 2, '0.5') OVER w, lead(id, 2, '7') OVER w FROM fleet.t WINDOW w AS (ORDER BY id) ORDER BY id => [3.0|3, 0.5|7, 0.5|7]
          SELECT lag(sum(amount), 1, '0.005') OVER (ORDER BY id) FROM fleet.t GROUP BY id ORDER BY id => [0.005, 0.000, 0.010]
          SELECT "lag(amount, 1, '0.005') OVER ()" FROM (SELECT lag(amount, 1, '0.005') OVER () FROM fleet.t WHERE id = 1) => [0.005]
          """)
  void keepsTheDecimalsInAnExpression(String sql, String expected) {
    assertThat(warehouse.query(sql)).hasToString(expected);
  }

  @Test
  void keepsTheDecimalsOfANumericDefaultOfLag() {
    assertThat(warehouse.query("SELECT lag(amount, 1, 0.005) OVER () FROM fleet.t WHERE id = 1"))
        .containsExactly("0.005");
  }

  @Test
  void findsTheLastOfManyStrings() {
    String values = IntStream.range(1, 3_000).mapToObj("'%d.25'"::formatted).collect(joining(", "));

    assertThat(warehouse.query("FROM fleet.t WHERE amount IN (%s, '0.001')".formatted(values)))
        .isEmpty();
  }

  @Test
  void keepsTheDecimalsInViewsAndParameters() {
    warehouse.execute("CREATE VIEW fleet.v AS SELECT id FROM fleet.t WHERE amount < '0.001'");
    assertThat(readTable("fleet.v")).containsExactly("1", "3");

    warehouse.commit(
        BaseVersion.LATEST,
        Operation.Sql.of("UPDATE fleet.t SET note = $1 WHERE amount >= $1", List.of("0.0001")));
    assertThat(readTable(TABLE)).containsExactly("1|0.00|0.001", "2|0.01|0.0001", "3|-0.01|null");
  }

  @Test
  void refusesAStringThatNoDecimalHolds() {
    for (String verb : List.of("SELECT count(*)", "DELETE")) {
      String sql = verb + " FROM fleet.t WHERE amount = '1e-50'";
      warehouse
          .assertRefused(
              ErrorCode.INVALID_SQL,
              verb.equals("DELETE") ? () -> warehouse.execute(sql) : () -> warehouse.query(sql))
          .contains("would round the string '1e-50'");
    }
  }
}
