package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conversions of rows that an array or another expression holds. */
class RowArrayTest extends EndpointTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "array_agg((n, 2))::text",
        "array_agg((n, 2))::text[]",
        "array_agg(v)::text",
        "(array_agg(v))[1]::text",
        "ARRAY[(n, 2)]::text",
        "coalesce((n, 2), (3, 4))",
        "concat(array_agg((n, 2)))",
        "format('%s', array_agg(v))",
        "'a' || (array_agg(v))[1]",
        "array_to_string(array_agg((n, 2)), ',')",
        "array_to_string(array_agg(v), ',')",
        "to_jsonb(array_agg((n, 2)))",
        "json_build_object('rows', array_agg((n, 2)))"
      })
  void refusesTheFormatOfTheEngine(String expression) {
    assertSqlState("0A000", () -> query("SELECT " + expression + " FROM (VALUES (1)) v (n)"));
  }

  @Test
  void convertsRowsWithKnownFieldsToJson() throws SQLException {
    assertThat(
            query(
                "SELECT to_jsonb(array_agg(v)), jsonb_agg((n, 2)), count(DISTINCT (n, 2)) FROM (VALUES (1)) v (n)"))
        .containsExactly("[{\"n\": 1}]|[{\"f1\": 1, \"f2\": 2}]|1");
  }
}
