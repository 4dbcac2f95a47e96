package dev.lockstep.transaction;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.schema.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DuckDB would round a text column to the type of the number that it is compared with. */
class ComparedTextTest extends WarehouseTestBase {
  private static final String TABLE = "fleet.t";

  @BeforeEach
  void createTables() {
    warehouse.execute(
        "CREATE TABLE fleet.t (id INT, code VARCHAR)",
        "CREATE TABLE fleet.n AS SELECT 2 AS code, 2::DECIMAL(9,2) AS amount",
        "INSERT INTO fleet.t VALUES (1, '1.5'), (2, '2')");
    warehouse.execute("INSERT INTO fleet.t VALUES (3, '2.004'), (4, '2.0'), (5, '07'), (6, NULL)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM fleet.t WHERE code = 2 GROUP BY id = 9 HAVING NOT (ID = 9)",
        "SELECT count(*) FROM fleet.t JOIN (SELECT id, 'a' AS kind FROM fleet.t) u USING (id) JOIN (SELECT 'a' AS kind) v USING (kind) WHERE code = 2 AND v.kind <> 'b' GROUP BY kind = 'a' HAVING u.kind = 'a'",
        "SELECT count(*) FROM fleet.t WHERE code.nullif(2) IS NULL AND id < 6",
        "SELECT count(*) FROM fleet.t WHERE t.code.nullif(2) IS NULL AND id < 6"
      })
  void comparesByTheExactValueInOtherSpellings(String sql) {
    assertThat(warehouse.query(sql)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM fleet.t WHERE COLUMNS(*) = 2",
        "SELECT count(*) FROM fleet.t JOIN (SELECT id FROM fleet.t) u USING (id) WHERE code = 2 AND u.id > 0 GROUP BY id = 9 HAVING NOT (t.id = 9)"
      })
  void refusesAComparisonThatItCannotRewrite(String sql) {
    assertThatThrownBy(() -> warehouse.query(sql)).hasMessageContaining("cast the text");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          code = 2 => [2, 4]
          code = 7 => [5]
          2 <> code => [1, 3, 5]
          code = 2.00 => [2, 4]
          code = id => [2]
          code IN (7, 2, 3) => [2, 4, 5]
          code NOT IN (2, 7) => [1, 3]
          code IN ('1.5', 7) => [1, 5]
          2 IN (code, '9') => [2, 4]
          trim(code) IS NOT DISTINCT FROM 2 => [2, 4]
          CASE code WHEN 2 THEN true WHEN 7 THEN true END => [2, 4, 5]
          nullif(code, 2) IN ('1.5', '2', '07') => [1, 5]
          nullif(2, code) IS NULL => [2, 4]
          code = 2 AND code <> '2.0' => [2]
          code = (SELECT sum(code) FROM fleet.n) => [2, 4]
          EXISTS (FROM fleet.n WHERE n.code = t.code) => [2, 4]
          """)
  void selectsAndDeletesByTheExactValue(String condition, String expectedIds) {
    long version = warehouse.getLatestVersion();
    List<String> keptIds =
        IntStream.rangeClosed(1, 6)
            .mapToObj(Integer::toString)
            .filter(id -> !expectedIds.contains(id))
            .toList();

    assertThat(warehouse.query("SELECT id FROM fleet.t WHERE %s ORDER BY id".formatted(condition)))
        .hasToString(expectedIds);
    Operation.Sql statement = Operation.Sql.of("DELETE FROM fleet.t WHERE " + condition);
    for (Operation delete :
        condition.contains("FROM fleet")
            ? List.<Operation>of(statement)
            : List.of(statement, TestWarehouse.createDelete(TABLE, condition))) {
      warehouse.commit(BaseVersion.LATEST, delete);
      assertThat(warehouse.query("SELECT id FROM fleet.t ORDER BY id")).isEqualTo(keptIds);
      warehouse.commit(
          BaseVersion.LATEST, new Operation.Restore(List.of(TableName.parse(TABLE)), version));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT id, n.code FROM fleet.t JOIN fleet.n ON t.code = n.code ORDER BY id => [2|2, 4|2]
          SELECT count(amount), count(*) FROM fleet.t LEFT JOIN fleet.n ON amount = t.code => [2|6]
          SELECT code = 2, sum(id) FROM fleet.t GROUP BY code = 2 ORDER BY 1 => [false|9, true|6, null|6]
          SELECT DISTINCT code = 2 FROM fleet.t ORDER BY code = 2 => [false, true, null]
          SELECT count(*) FILTER (code = 2), list(id ORDER BY id)[1] FROM fleet.t => [2|1]
          SELECT "(code = 2)" FROM (SELECT code = 2 FROM fleet.t WHERE id = 1) => [false]
          SELECT trim(code) AS c FROM fleet.t WHERE c = 2 ORDER BY c => [2, 2.0]
          SELECT count(*) FROM fleet.t WHERE id::VARCHAR = 2 OR (id || '.4') = 1 => [1]
          SELECT count(*) FROM fleet.t WHERE (id || repeat('0', 24)) = (id * 10::HUGEINT * 100000000000000000000000) => [6]
          SELECT count(*) FROM fleet.t WHERE ('1' || '.5') = 2 OR id = 1 => [1]
          """)
  void comparesTheExactValueInAQuery(String sql, String expected) {
    assertThat(warehouse.query(sql)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          FROM fleet.t JOIN fleet.n USING (code) => [2|2|2.00, 4|2.0|2.00]
          FROM fleet.n NATURAL JOIN fleet.t => [2|2.00|2, 2|2.00|4]
          FROM fleet.n LEFT JOIN fleet.t USING (CODE) => [2|2.00|2, 2|2.00|4]
          FROM fleet.t RIGHT JOIN fleet.n USING (code) => [2|2|2.00, 4|2|2.00]
          FROM fleet.t SEMI JOIN (SELECT amount AS code FROM fleet.n) USING (code) => [2|2, 4|2.0]
          FROM range(1, 4) r(code) ANTI JOIN (SELECT code || '1' AS code FROM fleet.t) USING (code) => [1, 2, 3]
          SELECT t.code, n.code, u.id FROM fleet.t JOIN fleet.t u USING (code) JOIN fleet.n USING (code) => [2|2|2, 2.0|2|4]
          SELECT id, amount FROM fleet.t LEFT JOIN fleet.n USING (code) WHERE id > 3 => [4|2.00, 5|null, 6|null]
          """)
  void joinsByTheExactValueOfAMergedColumn(String sql, String expected) {
    assertThat(warehouse.query(sql + " ORDER BY ALL")).hasToString(expected);
  }

  @Test
  void refusesToRoundAMergedColumnOfTheOuterSide() {
    for (String join : List.of("LEFT JOIN", "ANTI JOIN")) {
      assertThatThrownBy(
              () -> warehouse.query("FROM fleet.t %s fleet.n USING (code)".formatted(join)))
          .hasMessageContaining("join with ON");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/text-beside-number-is-rounded.md",
      withExceptions = AssertionError.class)
  void comparesTextBeyondTheEighteenthDecimal() {
    assertThat(warehouse.query("SELECT id FROM fleet.t WHERE (id || 'e-30') = 0")).isEmpty();
  }

  @Test
  void comparesTheExactValueWithALongList() {
    String numbers = IntStream.range(2, 30_000).mapToObj(Integer::toString).collect(joining(","));

    assertThat(warehouse.query("SELECT id FROM fleet.t WHERE code IN (%s)".formatted(numbers)))
        .containsExactlyInAnyOrder("2", "4", "5");
  }

  @Test
  void comparesTheExactValueInViewsAndWrites() {
    warehouse.execute(
        "CREATE MATERIALIZED VIEW fleet.m AS SELECT count(*) AS n FROM fleet.t WHERE code = 2",
        "CREATE VIEW fleet.v AS SELECT id FROM fleet.t WHERE code = 2");
    assertThat(readTable("fleet.m")).containsExactly("2");

    warehouse.execute(
        "UPDATE fleet.t SET id = id + 10 WHERE code = 2",
        "MERGE INTO fleet.t USING fleet.n ON t.code = n.code WHEN MATCHED THEN UPDATE SET id = id + 10");
    assertThat(readTable("fleet.v")).containsExactly("22", "24");
    assertThat(warehouse.query("SELECT sum(id) FROM fleet.t")).containsExactly("61");
  }
}
