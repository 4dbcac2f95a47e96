package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.InternalSession;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredPredicateTest extends EngineTestBase {
  private static final int CONDITION_COUNT = Integer.getInteger("lockstep.conditionCount", 40);

  /** {@code @} stands for an operand, {@code ?} for a constant and {@code ~} for an operator. */
  private static final List<String> TEMPLATES =
      List.of(
          "@ ~ ?",
          "? ~ @",
          "NOT @ ~ (?)",
          "@ IN (?, ?)",
          "@ NOT IN (?, ?)",
          "@ IN [?, ?]",
          "@ NOT IN [?, ?]",
          "NOT @ = ANY([?, ?])",
          "@ BETWEEN ? AND ?",
          "@ NOT BETWEEN ? AND ?",
          "@ IS DISTINCT FROM ?",
          "@ IS NOT DISTINCT FROM ?",
          "NOT (@ ~ ? OR @ IS NULL)",
          "NOT (@ ~ ? AND @ ~ ?)",
          "@ ~ ? OR @ ~ ? AND 1 ~ 2");

  private static final List<String> OPERATORS = List.of("=", "<>", "<", "<=", ">", ">=");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BOOLEAN      | v | TRUE; false; 't'; (1 > 2)
          SMALLINT     | v; t.v | 0; -1; 2; 1.5; -32768; 40000; '2'; '1.5'; 1e0; 1 + 1
          BIGINT       | v | 9223372036854775807; 9007199254740993; 9007199254740992e0; -0.5; 3
          DECIMAL(9,2) | v | 1.23; 1.235; '1.235'; 1.24; -7; 99999999999; 1.23e0
          FLOAT        | v | 0.1; 0.1e0; '0.1'; 0; '-0.0'; 'NaN'; 'inf'::DOUBLE; 16777217
          DOUBLE       | v | 0.1; 0.1::FLOAT; 0; '-0.0'; 'NaN'; '-inf'; 9007199254740993
          VARCHAR      | v | ''; 'a'; 'A'; 'it''s'; repeat('é', 30); '😀'; '\uffff'; chr(0)
          BLOB         | v | ''; 'a'; unhex('ff'); unhex('00')
          UUID         | v | 'ffffffff-0000-0000-0000-000000000000'; repeat('1', 32)::UUID
          DATE         | v; v::DATE | '2027-01-07'; DATE '1969-12-31'; TIMESTAMP '2027-01-07 01:00'; 'infinity'; '1500-01-01'
          TIMESTAMP    | v; v::DATE; date_trunc('hour', v) | '1969-12-31 23:00:00'; '1969-12-31 23:59:59.5'; DATE '1970-01-01'; '1970-01-01 01:00:00+02'; '-infinity'; '0900-03-01'
          TIMESTAMPTZ  | v; date(v); CAST(v AS DATE); date_trunc('day', v) | '2027-01-07'; '2027-01-08 01:00:00+02'; DATE '2027-01-08'; now() - INTERVAL 1 DAY; current_date; '0900-03-01'
          """)
  void matchesTheSameRowsAsDuckDb(String type, String operands, String values) {
    warehouse.createTable("f.t", "v " + type);
    List<String> constants = List.of((values + "; NULL").split("; "));
    Map<String, List<String>> choices =
        Map.of("@", List.of(operands.split("; ")), "?", constants, "~", OPERATORS);
    Random random = new Random(type.hashCode());
    int storedCount = 0;
    try (InternalSession session = engine.openSession(createContext())) {
      session.execute("CREATE TEMP TABLE t (v %s)".formatted(type));
      constants.forEach(
          value ->
              session.execute("INSERT INTO t SELECT TRY_CAST(%s AS %s)".formatted(value, type)));
      session.exposeRelation("t");
      for (int index = 0; index < CONDITION_COUNT; index++) {
        String condition =
            Pattern.compile("[@?~]")
                .matcher(pickElement(random, TEMPLATES))
                .replaceAll(
                    match ->
                        Matcher.quoteReplacement(pickElement(random, choices.get(match.group()))));
        Optional<RowPredicate> predicate =
            session.bindPredicate(
                new TableName("f", "t"), warehouse.getTable("f.t").getSchema(), condition);
        if (predicate.isPresent()) {
          storedCount++;
          String differences =
              "SELECT c1::VARCHAR FROM %s WHERE expected <> %s"
                  .formatted(
                      session.bindSelect(
                          "SELECT v AS c1, coalesce(%s, false) AS expected FROM t"
                              .formatted(condition),
                          List.of()),
                      session.renderPredicate(RowPredicate.fromProto(predicate.get().toProto())));
          assertThat(session.query(differences).readAllRows()).as(condition).isEmpty();
        }
      }
    }
    assertThat(storedCount).isGreaterThan(CONDITION_COUNT / 4);
  }

  /** Only the first lists of a condition are rendered with IN. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SMALLINT       | 0; -1; 2; -32768; 32767; 5
          BIGINT         | 9223372036854775807; 9007199254740993; 0; 1; 2; 9007199254740992
          DECIMAL(38,10) | 1.23; -7; 0; 9999999999999999999999999999.9999999999; 100; 1.2300000001
          FLOAT          | 0.1; '-0.0'; 'NaN'; 'inf'; 16777216; 0.2
          DOUBLE         | 0.1; 0; 'NaN'; '-inf'; 1e300; 0.2
          VARCHAR        | ''; 'a'; 'it''s'; '😀'; chr(0); 'A'
          BLOB           | ''; 'a'; unhex('ff'); unhex('00'); 'b'; 'A'
          UUID           | repeat('f', 32); repeat('1', 32); repeat('2', 32); repeat('8', 32); repeat('0', 32); repeat('7', 32)
          DATE           | '2027-01-07'; '1969-12-31'; '1500-01-01'; '1970-01-01'; '2000-02-29'; '2027-01-08'
          TIMESTAMP      | '2027-01-07'; '1969-12-31'; '1500-01-01'; '1970-01-01'; '2000-02-29'; '2027-01-07 00:00:00.000001'
          TIMESTAMPTZ    | '2027-01-07'; '1969-12-31'; '1900-01-01'; '1970-01-01'; '2000-02-29'; '2027-01-07 00:00:00+02'
          """)
  void matchesTheSameRowsInTheLastOfManyLists(String type, String values) {
    warehouse.createTable("f.t", "v %s, n INTEGER".formatted(type));
    List<String> constants =
        Stream.of(values.split("; "))
            .map(value -> "CAST(%s AS %s)".formatted(value, type))
            .toList();
    String list = String.join(", ", constants.subList(0, 5));
    List<String> terms =
        IntStream.range(0, 40).mapToObj(n -> "(n = %d AND v IN (%s))".formatted(n, list)).toList();
    try (InternalSession session = engine.openSession(createContext())) {
      RowPredicate predicate =
          session
              .bindPredicate(
                  new TableName("f", "t"),
                  warehouse.getTable("f.t").getSchema(),
                  String.join(" OR ", terms))
              .orElseThrow();
      String count =
          "SELECT count(*) FROM unnest([%s, NULL]) v(c1), range(50) n(c2) WHERE %s"
              .formatted(String.join(", ", constants), session.renderPredicate(predicate));

      assertThat(session.query(count).readAllRows()).containsExactly(List.of(5 * 40L));
    }
  }

  private static String pickElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @Test
  void storesALongListOfBlobs() {
    warehouse.createTable("f.t", "id BLOB");
    List<String> blobs = IntStream.range(0, 1_000).mapToObj("unhex('%04x')"::formatted).toList();

    assertThat(bindPredicate("id IN (" + String.join(", ", blobs) + ")")).isPresent();
  }

  @Test
  void translatesADayAndAPrefixToRanges() {
    warehouse.createTable("f.t", "ts TIMESTAMPTZ, name VARCHAR");
    assertThat(bindPredicate("f.t.TS::DATE = '1970-01-01'").orElseThrow().filter())
        .isEqualTo(
            new Filter.Range(1, Value.ofLong(0), true, Value.ofLong(86_400_000_000L), false));
    assertThat(bindPredicate("name LIKE 'a😀%'").orElseThrow().filter())
        .isEqualTo(new Filter.Range(2, Value.ofString("a😀"), true, Value.ofString("a😁"), false));
  }

  @Test
  void storesNothingThatCanFailOrHasAnotherMeaning() {
    warehouse.createTable("f.t", "id INTEGER, ts TIMESTAMPTZ, name VARCHAR, flag BOOLEAN");
    assertThat(
            List.of(
                "",
                "nope = 1",
                "other.id = 1",
                "id = 'x'",
                "id = CAST(99999 AS SMALLINT)",
                "ts < DATE '2027-13-01'",
                "ts = 2020-01-01",
                "sum(id) > 1",
                "id = sum(1)",
                "id = unnest([1])",
                "id = 1 LIMIT 1",
                "id = 1; SELECT 1",
                "id = 1 UNION SELECT 1",
                "id = 1) OR (id = 2",
                "id = $1",
                "id = id",
                "id + 1 = 2",
                "name::INT = 7",
                "name = 7",
                "id < random()",
                "id IN (SELECT 1)",
                "id IN (VALUES (1), (2))",
                "id NOT IN [1, NULL]",
                "name = 'a' COLLATE nocase",
                "name = ('a' COLLATE nocase)",
                "name LIKE 'a_%'",
                "name LIKE 'a%' ESCAPE 'a'",
                "flag = NULL IS NULL",
                "CASE WHEN flag OR id = 1 OR flag THEN false END",
                "NOT ".repeat(10_000) + "flag"))
        .allSatisfy(condition -> assertThat(bindPredicate(condition)).isEmpty());
  }

  private Optional<RowPredicate> bindPredicate(String condition) {
    return engine.bindPredicate(
        new TableName("f", "t"),
        warehouse.getTable("f.t").getSchema(),
        condition,
        engine.readClock());
  }

  @Test
  void evaluatesLegacySqlIndependentlyOfOtherRows() {
    warehouse.createTable("f.t", "k INTEGER, v VARCHAR");
    warehouse.insert("f.t", row(1, "abc"), row(0, "0"));
    warehouse.insert("f.t", row(2, "8"), row(3, "7"), row(4, null));
    writeLegacyDelete("f.t", "((c1 < 2) OR (CAST(c2 AS INTEGER) = 7))");
    assertThat(query("SELECT k FROM f.t WHERE k <= 1")).isEqualTo("1");
    assertThat(query("SELECT k FROM f.t ORDER BY k")).isEqualTo("1;2;4");
  }

  @Test
  void keepsRowsOnWhichLegacySqlFailsDespiteTry() {
    warehouse.createTable("f.t", "ts TIMESTAMPTZ, tz VARCHAR");
    warehouse.insert(
        "f.t",
        IntStream.range(0, 5_000)
            .mapToObj(
                index ->
                    row(
                        Instant.ofEpochSecond(index),
                        index % 1_000 == 0 ? "it's\n\0😀" : "Europe/Paris"))
            .toArray(Object[][]::new));
    writeLegacyDelete("f.t", "(timezone(c2, c1) < CAST('2026-06-01' AS TIMESTAMP))");
    assertThat(query("SELECT count(*) FROM f.t")).isEqualTo("5");
    writeLegacyDelete("f.t", "(length(c2) = 7 AND epoch(c1) = 0)");
    assertThat(query("SELECT count(*) FROM f.t")).isEqualTo("4");
  }
}
