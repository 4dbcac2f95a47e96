package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(
      value = "journal/bug-stored-json-surrogate-casts-to-null-variant.md",
      withExceptions = AssertionError.class)
  void refusesToCastTheValueToVariant() {
    assertThatThrownBy(() -> query("SELECT j::VARIANT IS NULL FROM f.t"))
        .isInstanceOf(LockstepException.class);
  }
}
