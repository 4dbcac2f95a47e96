package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.TableScan;
import dev.lockstep.query.sql.filter.FilterSql;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scan filters that writes prune by and record as reads, for functions of a time column. */
final class TimeFilterTest extends EngineTestBase {
  private static final List<String> OPERANDS =
      List.of(
          "v::DATE",
          "date(v)",
          "TRY_CAST(v AS TIMESTAMP)",
          "v::DATE::TIMESTAMPTZ",
          "date_trunc('second', v)",
          "date_trunc('minute', v)",
          "date_trunc('HOUR', v)",
          "date_trunc('day', v)",
          "date_trunc('week', v)",
          "date_trunc('month', v)::DATE",
          "date_trunc('quarter', date_trunc('week', v))",
          "date_trunc('year', v)",
          "(v::TIMESTAMPTZ AT TIME ZONE 'UTC')::DATE",
          "(v::TIMESTAMPTZ AT TIME ZONE 'Pacific/Auckland')::DATE",
          "timezone('Pacific/Honolulu', v::TIMESTAMP)",
          "time_bucket(INTERVAL 1 DAY, v)",
          "time_bucket(INTERVAL '90 minutes', v)",
          "time_bucket(INTERVAL 7 HOUR, v)",
          "time_bucket(INTERVAL 3 DAY, v)::DATE",
          "time_bucket(INTERVAL 1 WEEK, v)",
          "time_bucket(INTERVAL 5 MONTH, v)",
          "time_bucket(INTERVAL 1 YEAR, date_trunc('week', v))");
  private static final List<String> FORMS =
      List.of("# = ?", "# < ?", "# <= ?", "? < #", "# >= ?", "# IN (?, ?)", "# BETWEEN ? AND ?");
  private static final List<String> CONSTANTS =
      List.of(
          "'2027-01-01 12:30:00+02'",
          "DATE '2027-01-01'",
          "TIMESTAMP '1969-12-29 00:00:00'",
          "TIMESTAMPTZ '2027-01-01 00:00:00.000001Z'");

  @ParameterizedTest
  @ValueSource(strings = {"DATE", "TIMESTAMP", "TIMESTAMPTZ"})
  void matchesTheRowsOfTheCondition(String type) {
    createTable(type);
    int caseCount = 0;
    try (InternalSession session = engine.openSession(createContext())) {
      session.execute("CREATE TEMP TABLE t AS FROM " + session.bindSelect("FROM f.t", List.of()));
      for (String operand : OPERANDS) {
        for (String form : FORMS) {
          String constant = CONSTANTS.get(caseCount++ % CONSTANTS.size());
          String condition = form.replace("#", operand).replace("?", constant);
          // An offset is refused beside a type that would ignore it.
          checkFilter(
              session, hasTimeZone(session, operand) ? condition : condition.replace("+02", ""));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATE", "TIMESTAMP", "TIMESTAMPTZ"})
  void matchesTheRowsOfAYear(String type) {
    createTable(type);
    try (InternalSession session = engine.openSession(createContext())) {
      session.execute("CREATE TEMP TABLE t AS FROM " + session.bindSelect("FROM f.t", List.of()));
      for (String operand :
          List.of(
              "year(v)",
              "extract(YEAR FROM v)",
              "year(date_trunc('week', v))",
              "year(v::TIMESTAMPTZ AT TIME ZONE 'Pacific/Auckland')")) {
        for (String form : FORMS) {
          for (String constant : List.of("1970", "2027.0", "'2028'")) {
            checkFilter(session, form.replace("#", operand).replace("?", constant));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "year(v) < 2027.5",
        "year(v) > -1",
        "year(v) < 100000000000",
        "date_part('month', v) = 1",
        "time_bucket(INTERVAL 1 DAY, v, INTERVAL 1 HOUR) = '2027-01-01 01:00'",
        "time_bucket(INTERVAL 200000 YEAR, v) < '2027-01-01'"
      })
  void coversAllRowsForAFormThatItDoesNotInvert(String condition) {
    createTable("TIMESTAMP");

    assertThat(engine.listScans(createContext(), "FROM f.t WHERE " + condition, List.of()))
        .extracting(TableScan::filter)
        .containsExactly(Filter.all());
  }

  @Test
  void findsAnInstantBeforeChristByItsYearOfTheEra() {
    warehouse.createTable("f.t", "v TIMESTAMPTZ");
    warehouse.insert("f.t", row(LocalDateTime.of(-43, 3, 15, 0, 0).toInstant(ZoneOffset.UTC)));

    assertThat(query("SELECT year(v) FROM f.t")).isEqualTo("44");
    assertThat(query("SELECT count(*) FROM f.t WHERE year(v) = 44")).isEqualTo("1");
    assertThat(query("SELECT count(*) FROM f.t WHERE year(v) >= 40")).isEqualTo("1");
  }

  private static boolean hasTimeZone(InternalSession session, String operand) {
    String sql = "SELECT typeof(%s) FROM t LIMIT 1".formatted(operand);
    return session.query(sql).readAllRows().getFirst().contains("TIMESTAMP WITH TIME ZONE");
  }

  private void checkFilter(InternalSession session, String condition) {
    TableScan scan =
        engine.listScans(createContext(), "FROM f.t WHERE " + condition, List.of()).getFirst();
    var schema = scan.table().getSchema();
    String filter =
        session.renderPredicate(FilterSql.createCoveringPredicate(scan.filter(), schema));
    // In another zone than UTC, the filter may have a margin.
    String sql =
        "SELECT v FROM (SELECT v, v AS %s FROM t) WHERE (%s) %s %s"
            .formatted(
                schema.columns().getFirst().getPhysicalName(),
                condition,
                condition.contains("Pacific") ? ">" : "<>",
                filter);

    assertThat(session.query(sql).readAllRows()).as(condition).isEmpty();
  }

  private void createTable(String type) {
    warehouse.createTable("f.t", "v " + type);
    for (String start :
        List.of(
            "1969-12-29T00:00",
            "1970-01-05T00:00",
            "2026-12-28T00:00",
            "2027-01-01T00:00",
            "2027-01-01T10:30",
            "2027-01-01T12:30",
            "2027-01-02T00:00",
            "2027-01-04T00:00",
            "2027-02-01T00:00",
            "2027-04-01T00:00",
            "2027-04-05T00:00",
            "2028-01-01T00:00")) {
      for (int offsetMicros = -1; offsetMicros <= 1; offsetMicros++) {
        LocalDateTime time = LocalDateTime.parse(start).plusNanos(1000L * offsetMicros);
        warehouse.insert(
            "f.t",
            row(
                switch (type) {
                  case "DATE" -> time.toLocalDate();
                  case "TIMESTAMP" -> time;
                  default -> time.toInstant(ZoneOffset.UTC);
                }));
      }
    }
  }
}
