package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Conversions of an array of rows. */
class RowArrayTest extends EndpointTestBase {
  @Test
  @ExpectedToFail(value = "journal/bugs/row-array-format.md", withExceptions = AssertionError.class)
  void refusesTheCastToText() {
    assertThatThrownBy(() -> query("SELECT array_agg((n, 2))::text FROM (VALUES (1)) v(n)"))
        .hasMessageContaining("not supported");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/row-array-format.md", withExceptions = AssertionError.class)
  void convertsAnonymousRowsToJsonObjects() throws SQLException {
    assertThat(query("SELECT to_jsonb(array_agg((n, 2))) FROM (VALUES (1)) v(n)"))
        .containsExactly("[{\"f1\": 1, \"f2\": 2}]");
  }
}
