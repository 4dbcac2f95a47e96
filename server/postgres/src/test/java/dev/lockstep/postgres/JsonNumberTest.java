package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonNumberTest extends EndpointTestBase {
  @Test
  void neverRoundsAValueThatIsComparedWithANumber() throws SQLException {
    String select = "SELECT count(*) FROM (VALUES ('{\"t\": 50.4}'::jsonb, 50)) v (s, n) WHERE ";
    for (String condition : List.of("s -> 't' > 50", "(s ->> 't')::numeric > 50")) {
      assertThat(query(select + condition)).as(condition).containsExactly("1");
    }
    for (String condition : List.of("s ->> 't' = 50", "s #>> '{t}' IN (50)")) {
      assertThat(query(select + condition)).as(condition).containsExactly("0");
    }
    for (String condition : List.of("s -> 't' > n", "nullif(s ->> 't', 50) IS NULL")) {
      assertThatThrownBy(() -> query(select + condition), "%s", condition)
          .hasMessageContainingAll("a JSON value", "cast it");
    }
  }
}
