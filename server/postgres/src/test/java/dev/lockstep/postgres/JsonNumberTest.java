package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonNumberTest extends EndpointTestBase {
  @Test
  void comparesWithANumberOnlyAfterACast() throws SQLException {
    String select = "SELECT count(*) FROM (VALUES ('{\"t\": 50.4}'::jsonb)) v (s) WHERE ";
    for (String condition :
        List.of(
            "s -> 't' > 50",
            "s ->> 't' = 50",
            "s #>> '{t}' IN (50)",
            "nullif(s ->> 't', 50) IS NULL")) {
      assertThatThrownBy(() -> query(select + condition), "%s", condition)
          .hasMessageContaining("a JSON value cannot be compared with a number");
    }

    assertThat(query(select + "(s ->> 't')::numeric > 50")).containsExactly("1");
  }
}
