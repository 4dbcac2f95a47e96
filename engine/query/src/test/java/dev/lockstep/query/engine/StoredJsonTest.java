package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions that parse a JSON value with an unpaired surrogate, which earlier releases stored. */
final class StoredJsonTest extends EngineTestBase {
  @BeforeEach
  void createTable() {
    warehouse.createTable("f.t", "j JSON");
    TableSchema schema = warehouse.getTable("f.t").getSchema();
    List<Object[]> rows = List.<Object[]>of(row("{\"text\": \"cut at \\ud83d\"}"));
    warehouse.write(
        "f.t", new EntryContent.Rows(warehouse.stageFile(schema, schema.columns(), rows, 1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"json(j)", "json_type(j)", "json_keys(j)", "to_json(t)"})
  void refusesTheValueAsMalformedJson(String expression) {
    assertFails(ErrorCode.INVALID_SQL, () -> query("SELECT " + expression + " FROM f.t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"j::variant", "[j]::VARIANT[]", "t::VARIANT", "cast_to_type(j, 1::VARIANT)"})
  void refusesToCastTheValueToVariant(String expression) {
    assertFails(
        ErrorCode.INVALID_SQL, () -> query("SELECT (" + expression + ")::VARCHAR FROM f.t"));
  }

  @Test
  void acceptsNonFiniteConstantsBesideJson() {
    String sql = "SELECT ('[1]'::JSON ->> 0) < '2', 'NaN'::FLOAT / 2, '-Infinity'::DOUBLE / 2";

    assertThat(execute(sql).readAllRows().getFirst())
        .containsExactly(true, Float.NaN, Double.NEGATIVE_INFINITY);
  }

  @Test
  void returnsTheValueBesideAColumnNamedVariant() {
    assertThat(query("SELECT variant FROM (SELECT reverse(reverse(j)) AS variant FROM f.t)"))
        .isEqualTo("{\"text\": \"cut at \\ud83d\"}");
  }

  @Test
  void castsWellFormedJsonToVariant() {
    warehouse.createTable("f.valid", "j JSON");
    TableSchema schema = warehouse.getTable("f.valid").getSchema();
    List<Object[]> rows = List.<Object[]>of(row("{\"a\": 7}"));
    warehouse.write(
        "f.valid", new EntryContent.Rows(warehouse.stageFile(schema, schema.columns(), rows, 1)));

    assertThat(query("SELECT variant_extract(j::VARIANT, 'a')::BIGINT, j FROM f.valid"))
        .isEqualTo("7,{\"a\": 7}");
  }
}
