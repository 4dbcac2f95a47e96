package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.transaction.Operation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After any DDL, a view means what it meant at its creation, or the DDL or the view fails. */
class ViewSignatureTest extends EndpointTestBase {
  private static final String LOST_MEANING = "has lost its meaning";

  /** {@code reference} says the same as {@code query}, without aliases and positions. */
  private record View(String query, String reference, boolean isAggregate) {}

  private static final List<View> VIEWS =
      List.of(
          new View(
              "SELECT k, sum(n) AS total FROM t GROUP BY k",
              "SELECT t.k, sum(t.n) FROM t GROUP BY 1",
              true),
          new View(
              "SELECT k + 1 AS x, sum(n) AS total FROM t WHERE x > 2 GROUP BY 1",
              "SELECT t.k + 1, sum(t.n) FROM t WHERE t.k + 1 > 2 GROUP BY 1",
              true),
          new View(
              "SELECT k % 2 AS x, count(*) AS total FROM t GROUP BY x",
              "SELECT t.k % 2, count(*) FROM t GROUP BY 1", true),
          new View(
              "SELECT a, sum(c) AS total FROM t e(a, b, c) GROUP BY a",
              "SELECT t.k, sum(t.n) FROM t GROUP BY 1",
              true),
          new View(
              "WITH c AS (SELECT k, n, note FROM t) SELECT k, max(n) AS top FROM c GROUP BY k",
              "SELECT t.k, max(t.n) FROM t GROUP BY 1",
              true),
          new View(
              "SELECT sum(n) / count(*) AS mean FROM t",
              "SELECT sum(t.n) / count(*) FROM t",
              false),
          new View("SELECT sum(n) AS total FROM copy", "SELECT sum(copy.n) FROM copy", false),
          new View(
              "SELECT coalesce(n, 0) * 3 AS m FROM copy",
              "SELECT coalesce(copy.n, 0) * 3 FROM copy",
              false),
          new View(
              "SELECT count(*) AS c FROM u WHERE n IN (SELECT n FROM t)",
              "SELECT count(*) FROM u WHERE u.n IN (SELECT t.n FROM t)",
              false),
          new View(
              "SELECT count(*) AS c FROM u WHERE EXISTS (SELECT 1 FROM t WHERE k = x)",
              "SELECT count(*) FROM u WHERE EXISTS (SELECT 1 FROM t WHERE t.k = u.x)",
              false));

  private static final String RESTORE = "RESTORE";

  private static final List<List<String>> CHANGES =
      List.of(
          List.of("ALTER TABLE t ADD COLUMN x integer"),
          List.of("ALTER TABLE t ADD COLUMN unrelated integer"),
          List.of("ALTER TABLE t RENAME COLUMN fee TO x"),
          List.of("ALTER TABLE t DROP COLUMN note"),
          List.of("ALTER TABLE t DROP COLUMN n"),
          List.of("ALTER TABLE t ALTER COLUMN n TYPE bigint"),
          List.of(
              "ALTER TABLE t DROP COLUMN n",
              "ALTER TABLE t ADD COLUMN n numeric(10,2)",
              "UPDATE t SET n = 1.49"),
          List.of("CREATE OR REPLACE TABLE t AS SELECT * FROM prices"),
          List.of("CREATE OR REPLACE TABLE t AS SELECT fee, note, k, n FROM t"),
          List.of("CREATE OR REPLACE TABLE t CLONE prices"),
          List.of("DROP TABLE t", "CREATE TABLE t CLONE prices"),
          List.of("ALTER TABLE t RENAME TO old", "ALTER TABLE prices RENAME TO t"),
          List.of("CREATE OR REPLACE VIEW copy AS SELECT k, n FROM prices"),
          List.of("DROP VIEW copy", "CREATE VIEW copy AS SELECT k, n FROM prices"),
          List.of(RESTORE));

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("lockstep.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("lockstep.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsItsMeaningOrFails(long seed) throws SQLException {
    Random random = new Random(seed);
    int answerCount = 0;
    for (List<String> change : CHANGES) {
      closeConnection();
      createDataset();
      long priceVersion = createTables();
      List<Boolean> ports = new ArrayList<>();
      List<Boolean> kinds = new ArrayList<>();
      boolean allowsMaterialization = random.nextInt(3) == 0;
      for (View view : VIEWS) {
        String name = "v" + ports.size();
        ports.add(random.nextBoolean());
        kinds.add(allowsMaterialization && view.isAggregate() && random.nextBoolean());
        executeOnPort(
            ports.getLast(),
            "CREATE %s VIEW %s AS %s"
                .formatted(kinds.getLast() ? "MATERIALIZED" : "", name, view.query()));
        if (random.nextBoolean()) {
          removeSignature(name);
        }
        assertThat(findRows(true, "SELECT * FROM " + name)).isPresent();
      }
      applyUntilRefused(change, random.nextInt(3) == 0, priceVersion);
      for (int index = 0; index < VIEWS.size(); index++) {
        boolean isTranslated = ports.get(index);
        Optional<List<String>> rows = findRows(isTranslated, "SELECT * FROM v" + index);
        String description =
            "%s; %s; isTranslated=%s".formatted(VIEWS.get(index), change, isTranslated);
        assertThat(findRows(!isTranslated, "SELECT * FROM v" + index).isPresent())
            .as(description)
            .isEqualTo(rows.isPresent());
        if (rows.isPresent() || kinds.get(index)) {
          assertThat(rows)
              .as(description)
              .isPresent()
              .isEqualTo(findRows(isTranslated, VIEWS.get(index).reference()));
          answerCount++;
        }
      }
    }
    assertThat(answerCount).isGreaterThan(CHANGES.size() * VIEWS.size() / 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT * FROM t WHERE k = 1 | ALTER TABLE t ADD COLUMN x integer | 1,a,10,3,null",
        "SELECT * FROM t WHERE k = 1 | ALTER TABLE t DROP COLUMN note | 1,10,3",
        "SELECT sum(n) FROM t | CREATE OR REPLACE TABLE t CLONE prices | 60.60",
        "SELECT max(u.x) FROM t JOIN u ON t.k = u.x | ALTER TABLE t ADD COLUMN x integer | 1",
        "SELECT max(t.n) FROM t JOIN u ON t.k = u.x | ALTER TABLE u DROP COLUMN n | 10",
        "SELECT max(k) AS x FROM t ORDER BY x | ALTER TABLE t ADD COLUMN x integer | 3",
        "SELECT x FROM u WHERE x IN (SELECT k FROM t) AND x < 2 | ALTER TABLE t ADD COLUMN x integer | 1",
        "SELECT count(*) FROM (FROM t UNION ALL FROM t) | ALTER TABLE t ADD COLUMN x integer | 6",
        "SELECT max(x) FROM (FROM t UNION ALL BY NAME FROM u) | ALTER TABLE t ADD COLUMN y integer | 7",
        "FROM t UNION ALL BY NAME FROM u ORDER BY x LIMIT 1 | ALTER TABLE u ADD COLUMN fee integer | null,null,10,null,1",
        "SELECT * FROM t JOIN u USING (n) ORDER BY 1 | ALTER TABLE t ADD COLUMN y integer | 1,a,10,3,null,1",
        "SELECT *, -k AS m FROM t ORDER BY 4 LIMIT 1 | ALTER TABLE t ADD COLUMN y integer | 3,c,30,1,null,-3",
        "SELECT k, unnest([7]), sum(n) FROM (FROM t) WHERE k = 1 GROUP BY 1 | ALTER TABLE t ADD COLUMN y integer | 1,7,10",
        "SELECT * FROM u a JOIN u b USING (x) WHERE x = 1 | ALTER TABLE u ADD COLUMN y integer | 1,10,null,10,null",
        "SELECT max(c) FROM t e(a, b, c) | ALTER TABLE t DROP COLUMN fee | 30"
      })
  void followsAChangeThatKeepsItsMeaning(String query, String change, String expectedRow)
      throws SQLException {
    createTables();
    executeInEngine("CREATE VIEW v AS " + query);
    executeInEngine(change);

    assertThat(queryInEngine("FROM v")).containsExactly(expectedRow.replace(',', '|'));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, 1 AS x FROM t",
        "SELECT count(*) FROM t NATURAL JOIN u",
        "SELECT * FROM t, u",
        "SELECT e FROM (SELECT *, 1 FROM t) s(a, b, c, d, e)",
        "SELECT *, -k FROM t ORDER BY 5 LIMIT 1",
        "SELECT * EXCLUDE (k), -n FROM t ORDER BY 4 LIMIT 1",
        "SELECT * FROM t, u ORDER BY ALL",
        "SELECT * FROM t, (SELECT 1 AS name, * FROM u) s ORDER BY name",
        "WITH c AS (FROM t) SELECT sum(n) FROM c a NATURAL JOIN c b",
        "SELECT count(*) FROM t a NATURAL JOIN t b",
        "PIVOT t ON note IN ('a') USING sum(n)",
        "SELECT #5 FROM t, u"
      })
  void failsIfANewColumnTakesAnotherOnesNameOrPosition(String query) throws SQLException {
    createTables();
    executeInEngine("CREATE VIEW v AS " + query);
    assertThat(queryInEngine("FROM v")).isNotEmpty();
    executeInEngine("ALTER TABLE t ADD COLUMN x integer");

    assertThatThrownBy(() -> queryInEngine("FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT count(*) FROM t NATURAL JOIN u | u | y",
        "SELECT * FROM t JOIN u USING (n) | u | y",
        "SELECT * FROM t, json_each('[1]') | prices | value"
      })
  void failsIfANewColumnCollidesWithOneThatItDoesNotRecord(
      String query, String otherTable, String column) throws SQLException {
    createTables();
    executeInEngine("CREATE VIEW v AS " + query);
    executeInEngine("ALTER TABLE %s ADD COLUMN %s integer".formatted(otherTable, column));
    assertThat(queryInEngine("FROM v")).isNotEmpty();
    executeInEngine("ALTER TABLE t ADD COLUMN %s integer".formatted(column));

    assertThatThrownBy(() -> queryInEngine("FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT sum(a.n) FROM (FROM r UNION ALL BY NAME FROM s) a JOIN range(2) b(k) USING (k) | loaded_at",
        "SELECT sum(n) FROM (FROM r UNION ALL BY NAME FROM s) | name",
        "SELECT max(b.name) FROM (FROM r UNION ALL BY NAME FROM s), (SELECT 5 AS name) b | other",
        "WITH pairs AS (SELECT * FROM r JOIN s USING (k)) SELECT count(*) + 4 FROM pairs | note",
        "SELECT max(g) FROM generate_series((SELECT min(n) FROM r), 5::BIGINT) t(g), r | bigint"
      })
  void followsAColumnThatItsSourcesGainInAnyOrder(String query, String column) {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS k, 2 AS n");
    executeInEngine("CREATE TABLE s AS SELECT 1 AS k, 3 AS n");
    executeInEngine("CREATE VIEW before_both AS " + query);
    executeInEngine("ALTER TABLE s ADD COLUMN \"%s\" INTEGER".formatted(column));
    executeInEngine("CREATE VIEW between_both AS " + query);
    executeInEngine("ALTER TABLE r ADD COLUMN \"%s\" INTEGER".formatted(column));

    assertThat(queryInEngine("FROM before_both")).containsExactly("5");
    assertThat(queryInEngine("FROM between_both")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT y FROM (FROM r, s)",
        "SELECT COLUMNS('^y$') FROM (FROM r, s)",
        "SELECT * LIKE 'y' FROM (FROM r, s)",
        "SELECT to_json(pairs) FROM (FROM r, s) pairs",
        "SELECT pairs.to_json() ->> 'y' FROM (FROM r, s) pairs",
        "SELECT PAIRS.struct_extract('y') FROM (FROM r, s) pairs",
        "SELECT to_json(unnamed_subquery) ->> 'y' FROM (FROM r, s)",
        "SELECT unnamed_subquery.to_json() ->> 'y' FROM (FROM r, s)"
      })
  void failsIfANewColumnTakesANameInsideASubquery(String query) {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS k");
    executeInEngine("CREATE TABLE s AS SELECT 2 AS y");
    executeInEngine("CREATE VIEW v AS " + query);
    executeInEngine("ALTER TABLE r ADD COLUMN y INTEGER");

    assertThatThrownBy(() -> queryInEngine("FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  void failsIfARenamedStarColumnTakesTheNameOfADroppedColumn() {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS z, 2 AS y");
    executeInEngine("CREATE VIEW v AS SELECT z FROM (SELECT * RENAME (y AS z) FROM r)");
    executeInEngine("ALTER TABLE r DROP COLUMN z");

    assertThatThrownBy(() -> queryInEngine("FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/view-null-test-omits-new-column.md",
      withExceptions = SQLException.class)
  void keepsItsNullTestOfAWholeRowBesideANewColumnOfThatName() throws SQLException {
    execute("CREATE TABLE orders AS SELECT 1 AS id");
    execute("CREATE TABLE customer AS SELECT 2 AS cid");
    execute(
        "CREATE VIEW v AS SELECT id FROM orders LEFT JOIN customer ON id = cid WHERE customer IS NULL");
    execute("ALTER TABLE orders ADD COLUMN customer text");

    assertThat(query("TABLE v")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "r WHERE r IS NOT NULL, 1",
    "r WHERE r IS NULL, 1",
    "(SELECT 1) s LEFT JOIN r e ON true WHERE e.* IS NOT NULL, 1",
    "(SELECT 1) s LEFT JOIN r e ON true WHERE e IS NULL, 1",
    "(SELECT 1) s LEFT JOIN r ON false WHERE r IS NULL, 1",
    "(SELECT * FROM r) s WHERE s IS NOT NULL, 2"
  })
  void includesANewColumnInItsNullTestOfAWholeTableRow(String source, String expectedCount)
      throws SQLException {
    execute("CREATE TABLE r AS SELECT * FROM (VALUES (1, 2), (NULL, NULL)) v(k, n)");
    execute("CREATE VIEW v AS SELECT count(*) FROM " + source);
    execute("ALTER TABLE r ADD COLUMN y text");
    execute("INSERT INTO r VALUES (3, 4, 'a'), (NULL, NULL, 'b')");

    assertThat(query("TABLE v")).containsExactly(expectedCount);
    assertThat(queryInEngine("FROM v")).containsExactly(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT to_json(u) FROM u",
        "SELECT json_agg(u) FROM t LEFT JOIN u ON k = x",
      })
  void failsIfItsJsonOfAWholeRowLacksANewColumn(String query) throws SQLException {
    createTables();
    execute("CREATE VIEW v AS " + query);
    execute("ALTER TABLE t ADD COLUMN z integer");
    assertThat(query("TABLE v")).isNotEmpty();
    execute("ALTER TABLE u ADD COLUMN y integer");

    assertThatThrownBy(() -> query("TABLE v")).hasMessageContaining(LOST_MEANING);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT to_json(s) FROM (SELECT * FROM u) s",
        "SELECT json_build_object('x', x, 'n', n), count(u) FROM u GROUP BY x, n",
        "SELECT count(u), max((u).x), min((u).n) FROM u"
      })
  void keepsATranslationThatANewColumnDoesNotAffect(String query) throws SQLException {
    createTables();
    execute("CREATE VIEW v AS " + query);
    List<String> expected = query("TABLE v");
    execute("ALTER TABLE u ADD COLUMN y integer");

    assertThat(query("TABLE v")).containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t WHERE (k, n) IN (SELECT * FROM u)",
        "SELECT coalesce(*COLUMNS(*)) FROM u",
        "SELECT x FROM u whole ORDER BY whole LIMIT 1"
      })
  void failsIfColumnsMoveInARowOfValues(String query) throws SQLException {
    createTables();
    executeInEngine("CREATE VIEW v AS " + query);
    assertThat(queryInEngine("FROM v")).isNotEmpty();
    executeInEngine("CREATE OR REPLACE TABLE u AS SELECT n, x FROM u");

    assertThatThrownBy(() -> queryInEngine("FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  void followsARenamedColumnWhoseNameItTakesFromAnotherTable() throws SQLException {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS n");
    executeInEngine("CREATE TABLE s AS SELECT 2 AS n");
    executeInEngine("CREATE VIEW v AS SELECT sum(n) AS total FROM (FROM r UNION ALL FROM s)");
    executeInEngine("ALTER TABLE s RENAME COLUMN n TO amount");

    assertThat(queryInEngine("SELECT total FROM v")).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * EXCLUDE (note) FROM r",
        "SELECT COLUMNS('^(k|n|amount)$') FROM r",
        "SELECT * FROM r JOIN s USING (k)",
        "SELECT * FROM r NATURAL JOIN s",
        "WITH c AS MATERIALIZED (FROM r) SELECT * FROM c JOIN s USING (k)"
      })
  void followsARenamedColumnThatItDoesNotSelectByName(String query) throws SQLException {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS k, 2 AS n, 'a' AS note");
    executeInEngine("CREATE TABLE s AS SELECT 1 AS k");
    executeInEngine("CREATE VIEW v(p, q) AS " + query);
    executeInEngine("ALTER TABLE r RENAME COLUMN n TO amount");

    assertThat(queryInEngine("SELECT q FROM v")).containsExactly("2");
  }

  @Test
  void failsIfANewColumnTakesTheNameOfARenamedOne() {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS a, 2 AS b");
    executeInEngine("CREATE VIEW v(p, q) AS SELECT * FROM r WHERE b = 2");
    executeInEngine("ALTER TABLE r RENAME COLUMN b TO c");
    executeInEngine("ALTER TABLE r ADD COLUMN b INTEGER");

    assertThatThrownBy(() -> queryInEngine("SELECT q FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r NATURAL JOIN r other", "r NATURAL JOIN s"})
  void failsIfANewColumnWithARenamedOnesNameBecomesANaturalKey(String join) throws SQLException {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS k, 2 AS n");
    executeInEngine("CREATE TABLE s AS FROM r");
    executeInEngine("CREATE VIEW v(p, q) AS SELECT * FROM " + join);
    executeInEngine("ALTER TABLE r RENAME COLUMN n TO amount");
    executeInEngine("ALTER TABLE s RENAME COLUMN n TO amount");
    assertThat(queryInEngine("SELECT q FROM v")).containsExactly("2");

    executeInEngine("ALTER TABLE r ADD COLUMN n INTEGER");
    executeInEngine("ALTER TABLE s ADD COLUMN n INTEGER");

    assertThatThrownBy(() -> queryInEngine("SELECT q FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  void followsARenamedColumnThatItReadsByPosition() throws SQLException {
    createTables();
    executeInEngine("CREATE VIEW v(p, q) AS SELECT * FROM u");
    executeInEngine("ALTER TABLE u RENAME COLUMN n TO amount");

    assertThat(queryInEngine("SELECT sum(q) FROM v")).containsExactly("80");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE r AS SELECT 1 AS a, 3 AS c",
        "ALTER TABLE r DROP COLUMN b; ALTER TABLE r ADD COLUMN c INTEGER"
      })
  void doesNotTakeAnotherColumnForARenamedOne(String ddl) {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS a, 2 AS b");
    executeInEngine("CREATE VIEW v(p, q) AS SELECT * FROM r");
    executeInEngine("ALTER TABLE r RENAME COLUMN b TO c");
    assertThat(queryInEngine("SELECT q FROM v")).containsExactly("2");
    executeInEngine("ALTER TABLE r RENAME COLUMN c TO b");
    Splitter.on(';').split(ddl).forEach(this::executeInEngine);

    assertThatThrownBy(() -> queryInEngine("SELECT q FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT COLUMNS('^eur_') FROM r",
        "SELECT * LIKE 'eur_%' FROM r",
        "SELECT * FROM r UNION ALL BY NAME SELECT * FROM s",
        "SELECT * FROM r NATURAL JOIN s"
      })
  void failsAfterARenameIfItAlsoSelectsColumnsByName(String query) {
    executeInEngine("CREATE TABLE r AS SELECT 100 AS net, 19 AS eur_tax, 119 AS eur_gross");
    executeInEngine("CREATE TABLE s AS SELECT 50 AS net, 19 AS eur_tax");
    executeInEngine("CREATE VIEW v(p, q) AS " + query);
    executeInEngine("ALTER TABLE r RENAME COLUMN net TO eur_net");

    assertThatThrownBy(() -> queryInEngine("SELECT p FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  void failsIfAColumnThatItFiltersSwapsItsName() {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS a, 2 AS b");
    executeInEngine("CREATE VIEW v(p, q) AS SELECT * FROM r WHERE a = 1");
    Stream.of("a TO c", "b TO a", "c TO b")
        .forEach(names -> executeInEngine("ALTER TABLE r RENAME COLUMN " + names));

    assertThatThrownBy(() -> queryInEngine("SELECT q FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  void failsIfARenamedColumnCapturesAnAlias() {
    executeInEngine("CREATE TABLE r AS SELECT 1 AS a, 2 AS b");
    executeInEngine("CREATE VIEW v(p, q) AS SELECT *, a + 9 AS c FROM r WHERE c > 5");
    executeInEngine("ALTER TABLE r RENAME COLUMN b TO c");

    assertThatThrownBy(() -> queryInEngine("SELECT q FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  void failsIfADroppedColumnHadTheOrdinal() throws SQLException {
    createTables();
    executeInEngine("CREATE VIEW v AS SELECT *, k + 0 FROM t ORDER BY 4 LIMIT 1");
    executeInEngine("ALTER TABLE t DROP COLUMN fee");

    assertThatThrownBy(() -> queryInEngine("FROM v")).hasMessageContaining(LOST_MEANING);
  }

  @Test
  void sharesNoPlanWithAViewThatWasCreatedForTheNewColumns() throws SQLException {
    createTables();
    String query = " AS SELECT k + 1 AS x FROM t WHERE x > 2";
    executeInEngine("CREATE VIEW older" + query);
    executeInEngine("ALTER TABLE t ADD COLUMN x integer");
    executeInEngine("CREATE VIEW newer" + query);

    assertThat(queryInEngine("SELECT count(*) FROM newer v")).containsExactly("0");
    assertThatThrownBy(() -> queryInEngine("SELECT count(*) FROM older v"))
        .hasMessageContaining(LOST_MEANING);
  }

  @Test
  void checksAnOldViewOfAnotherDatasetAndLetsItBeReplaced() throws SQLException {
    createTables();
    String source = dataset;
    closeConnection();
    createDataset();
    String definition = "CREATE OR REPLACE VIEW v AS SELECT sum(n) FROM %s.t".formatted(source);
    execute(definition);
    removeSignature("v");
    execute("DROP SCHEMA %s CASCADE".formatted(source));
    execute("CREATE SCHEMA " + source);
    execute("CREATE TABLE %s.t AS SELECT 10.49 AS n".formatted(source));

    assertThatThrownBy(() -> query("TABLE v")).hasMessageContaining(LOST_MEANING);
    execute(definition);
    assertThat(query("SELECT sum::float8 FROM v")).containsExactly("10.49");
  }

  /** Returns a version at which {@code t} had the columns of {@code prices}. */
  private long createTables() {
    executeInEngine(
        "CREATE TABLE prices AS SELECT k, note, (n * 1.01)::DECIMAL(10,2) AS n, fee"
            + " FROM (VALUES (1, 'a', 10, 3), (2, 'b', 20, 2), (3, 'c', 30, 1)) v(k, note, n, fee)");
    executeInEngine("CREATE TABLE t CLONE prices");
    long version = readSnapshot(snapshot -> snapshot.getVersion());
    executeInEngine("CREATE OR REPLACE TABLE t AS SELECT * REPLACE (n::INTEGER AS n) FROM t");
    executeInEngine("CREATE TABLE u AS FROM (VALUES (1, 10), (7, 70)) v(x, n)");
    executeInEngine("CREATE VIEW copy AS SELECT k, n FROM t");
    return version;
  }

  /** Stores the view as release 0.3.0 did. */
  private void removeSignature(String name) {
    TableName path = new TableName(dataset, name);
    var view = (Relation.View) readSnapshot(snapshot -> snapshot.findRelation(path).orElseThrow());
    Change change =
        new Change.PutView(
            path, view.sql(), view.maxLengths(), view.postgresTemplate(), view.baseTable(), true);
    Committer committer = endpoint.node().getServices().commits().getCommitter();
    try (Attempt attempt = committer.openMaintenanceAttempt()) {
      assertThat(
              committer.submit(
                  attempt,
                  new ChangeSet(List.of(change), ReadSet.EMPTY, ""),
                  ConflictChecker.CONSERVATIVE))
          .isInstanceOf(Outcome.Committed.class);
    }
  }

  private void applyUntilRefused(List<String> change, boolean isTranslated, long restoredVersion) {
    try {
      for (String sql : change) {
        if (sql.equals(RESTORE)) {
          var _ =
              commitOperation(
                  new Operation.Restore(List.of(new TableName(dataset, "t")), restoredVersion));
        } else {
          executeOnPort(isTranslated, sql);
        }
      }
    } catch (SQLException | LockstepException e) {
      assertThat(e).hasMessageContaining("drop the view first");
    }
  }

  /** Returns the sorted rows, or empty if the query is invalid. */
  private Optional<List<String>> findRows(boolean isTranslated, String sql) {
    try {
      return Optional.of(
          (isTranslated ? query(sql) : queryInEngine(sql)).stream().sorted().toList());
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).startsWith("42");
    } catch (LockstepException e) {
      assertThat(e.getCode())
          .as(e.getMessage())
          .isIn(ErrorCode.INVALID_SQL, ErrorCode.TABLE_NOT_FOUND);
    }
    return Optional.empty();
  }
}
