package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.sql.SqlLiterals;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** SQL stores a text as a load does, or refuses it. */
class TextValueTest extends WarehouseTestBase {
  private static final String OFFSET_TEXT = "2027-01-01T10:00:00+02:00";

  /** Each writes the constant {@code %s} to the column v. */
  private static final List<String> CONSTANT_WRITES =
      List.of(
          "INSERT INTO fleet.t VALUES (%s)",
          "INSERT OR REPLACE INTO fleet.t VALUES (%s)",
          "MERGE INTO fleet.t USING (SELECT 1) AS s ON false WHEN NOT MATCHED THEN INSERT VALUES (%s)");

  private static final List<String> COLUMN_WRITES =
      List.of(
          "INSERT INTO fleet.t SELECT %s",
          "MERGE INTO fleet.t USING (SELECT %s AS v) AS s ON false WHEN NOT MATCHED THEN INSERT BY NAME");

  /** {@code isKey} is whether the column must be in the primary key for a load to refuse it. */
  record Input(String type, String invalidText, String validText, boolean isKey) {
    Input(String type, String invalidText, String validText) {
      this(type, invalidText, validText, false);
    }
  }

  static Stream<Input> listInputs() {
    return Stream.of(
        new Input("DATE", "1/2/27", "2027/2/1"),
        new Input("DATE", "2027-01-07 08:00", "infinity"),
        new Input("TIMESTAMP", "27-01-07 10:00", "2027-01-07 10:00"),
        new Input("TIMESTAMPTZ", "27-01-07 10:00", OFFSET_TEXT),
        new Input("TIMESTAMPTZ", "2027-01-07 10:00:00 IST", "2027-01-07T10:00:00Z"),
        new Input("TIMESTAMP", "2027-01-07 10:00:00.0000001", "2027-01-07 10:00:00.0000010", true),
        new Input(
            "TIMESTAMPTZ", "2027-01-07 10:00:00.0000001Z", "2027-01-07 10:00:00.000001Z", true),
        new Input("BIGINT", "1.23457E+17", "123456789012345678"),
        new Input("INTEGER", "0x10", "7.0"),
        new Input("INTEGER", "7.5", "1.5e1"),
        new Input("DECIMAL(9,2)", "0.125", "0.120"),
        new Input("FLOAT", "1e300", "1e30"),
        new Input("DOUBLE", "1e400", "-Infinity"),
        new Input("JSON", "[1,]", "[1]"),
        new Input("JSON", "NaN", "\"it's\""));
  }

  @ParameterizedTest
  @MethodSource("listInputs")
  void storesOrRefusesAConstantAsALoadDoes(Input input) {
    for (String sql : CONSTANT_WRITES) {
      assertEqualToLoad(input, sql);
    }
  }

  @ParameterizedTest
  @MethodSource("listInputs")
  void storesOrRefusesACopiedColumnAsALoadDoes(Input input) {
    for (String sql : COLUMN_WRITES) {
      assertEqualToLoad(input, sql);
    }
  }

  private void assertEqualToLoad(Input input, String sql) {
    boolean needsKey = input.isKey || sql.contains("REPLACE");
    if (needsKey && input.type.equals("JSON")) {
      return;
    }
    String create =
        "CREATE OR REPLACE TABLE fleet.t (v %s %s)"
            .formatted(input.type, needsKey ? "PRIMARY KEY" : "");
    warehouse.execute(create);
    warehouse.assertRefused(ErrorCode.INVALID_DATA, () -> loadText(input.invalidText));
    loadText(input.validText);
    List<String> expected = readTable("fleet.t");

    for (boolean isParameter : List.of(false, true)) {
      warehouse.execute(create);
      warehouse.assertRefused(
          ErrorCode.INVALID_DATA, () -> writeText(sql, input.invalidText, isParameter));
      writeText(sql, input.validText, isParameter);
      assertThat(readTable("fleet.t")).as(sql).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO fleet.t SELECT json_object('time', %s) ->> 'time'",
        "INSERT INTO fleet.t SELECT max(x) FROM (SELECT %s AS x)",
        "INSERT INTO fleet.t VALUES (trim(%s))",
        "UPDATE fleet.t SET v = trim(%s)"
      })
  void refusesAComputedTextWithAnOffset(String sql) {
    warehouse.execute("CREATE TABLE fleet.t AS SELECT TIMESTAMP '2020-01-01' AS v");

    warehouse
        .assertRefused(ErrorCode.INVALID_DATA, () -> writeText(sql, OFFSET_TEXT, false))
        .contains("UTC offset");
    writeText(sql, "2027-01-01T08:00:00Z", false);

    assertThat(readTable("fleet.t")).contains("2027-01-01T08:00");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "v = %s",
        "%s <= v",
        "v BETWEEN %s AND '2028-01-01'",
        "v IN ('2020-01-01', %s)",
        "%1$s IS NULL OR v >= %1$s",
        "v::DATE <= %s"
      })
  void refusesToCompareATextWithAnOffsetToATimestamp(String condition) {
    warehouse.execute("CREATE TABLE fleet.t (v TIMESTAMP)");
    loadText(OFFSET_TEXT);
    String literal = SqlLiterals.quote(OFFSET_TEXT);
    // The second run of the query can reuse the plan of the first.
    assertThat(countRows(condition, "2027-01-01T08:00:00Z")).isEqualTo(1);

    warehouse
        .assertRefused(ErrorCode.INVALID_SQL, () -> countRows(condition, OFFSET_TEXT))
        .contains("UTC offset");
    warehouse.assertRefused(
        ErrorCode.INVALID_SQL,
        () -> warehouse.query("FROM fleet.t WHERE " + condition.formatted(literal)));
    warehouse.assertRefused(
        ErrorCode.INVALID_SQL,
        () ->
            warehouse.commit(
                BaseVersion.LATEST,
                TestWarehouse.createDelete("fleet.t", condition.formatted(literal))));

    warehouse.execute(
        "DELETE FROM fleet.t WHERE " + condition.formatted(literal + "::TIMESTAMPTZ"));
    assertThat(readTable("fleet.t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "EST", "Etc/GMT+2", "UTC+02"})
  void refusesToCompareATextWithAZoneNameToATimestamp(String zone) {
    warehouse.execute("CREATE TABLE fleet.t AS SELECT TIMESTAMP '2027-01-01 10:00:00' AS v");
    String text = "2027-01-01 10:00:00 " + zone;
    assertThat(countRows("v = %s", "2027-01-01 10:00:00")).isEqualTo(1);
    assertThat(countRows("v = %s", "2027-01-01 10:00:00 UTC")).isEqualTo(1);

    warehouse
        .assertRefused(ErrorCode.INVALID_SQL, () -> countRows("v = %s", text))
        .contains("time zone");
    warehouse.assertRefused(
        ErrorCode.INVALID_SQL,
        () -> warehouse.execute("DELETE FROM fleet.t WHERE v = '%s'".formatted(text)));
    assertThat(countRows("v = %s::TIMESTAMP", text)).isEqualTo(1);
    assertThat(countRows("v::TEXT <> %s", text)).isEqualTo(1);
  }

  @Test
  void refusesToDeleteByTheDateOfAnInstantAndATextWithAnOffset() {
    warehouse.execute("CREATE TABLE fleet.t (v TIMESTAMPTZ)");
    String delete = "DELETE FROM fleet.t WHERE date(v) = '%s'".formatted(OFFSET_TEXT);

    warehouse.assertRefused(ErrorCode.INVALID_SQL, () -> warehouse.execute(delete));
  }

  @Test
  void comparesATextWithAnOffsetWhereItsMeaningIsClear() {
    warehouse.execute(
        "CREATE TABLE fleet.t AS SELECT '%1$s' AS text, TIMESTAMPTZ '%1$s' AS instant, TIMESTAMP '%1$s' AS local_time"
            .formatted(OFFSET_TEXT));

    for (String condition :
        List.of(
            "text = %s",
            "instant = %s", "local_time = %s::TIMESTAMP", "local_time = CAST(%s AS TIMESTAMP)")) {
      assertThat(countRows(condition, OFFSET_TEXT)).as(condition).isEqualTo(1);
    }
  }

  private int countRows(String condition, String parameter) {
    QueryContext context =
        QueryContext.of(
            warehouse.getSnapshot(warehouse.getLatestVersion()), AccessPolicy.ALLOW_ALL);
    return warehouse
        .getEngine()
        .execute(context, "FROM fleet.t WHERE " + condition.formatted("$1"), List.of(parameter))
        .readAllRows()
        .size();
  }

  private void loadText(String text) {
    warehouse.commit(
        BaseVersion.LATEST,
        new Operation.Overwrite(
            TableName.parse("fleet.t"),
            "false",
            RowInput.of(MemoryRows.of(List.of(Map.of("v", text))))));
  }

  private void writeText(String sql, String text, boolean isParameter) {
    warehouse.commit(
        BaseVersion.LATEST,
        isParameter
            ? Operation.Sql.of(sql.formatted("$1"), List.of(text))
            : Operation.Sql.of(sql.formatted(SqlLiterals.quote(text))));
  }
}
