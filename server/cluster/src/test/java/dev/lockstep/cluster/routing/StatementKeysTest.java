package dev.lockstep.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.ShardKey;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementKeysTest {
  private static final ShardKey KEY = new ShardKey("customer_id", ShardKey.Kind.INTEGER);
  private static final List<Object> PARAMETERS = List.of("2027-01-01", 42L, List.of(42, 43));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "customer_id = 42",
        "e.\"Customer_ID\"='42'::BIGINT",
        "(customer_id)::bigint = CAST($2 AS BIGINT)",
        "customer_id IN (42, 43)",
        "customer_id = ANY($3)",
        "$2::BIGINT = e.customer_id",
        "v.customer_id = e.customer_id AND old_customer_id = 7 AND e.customer_id = $2"
      })
  void findsKey(String condition) {
    String sql = "SELECT customer_id FROM d.e WHERE " + condition;

    assertThat(StatementKeys.guessFromSql(KEY, sql, PARAMETERS)).contains(Value.ofLong(42));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "customer_id >= 42",
        "42 <= customer_id",
        "customer_id <> 42",
        "customer_id NOT IN (42)",
        "customer_id = $1",
        "customer_id = $9",
        "customer_id = 99999999999999999999",
        "column42 = customer_id",
        "customer_ids = 42"
      })
  void findsNoKey(String condition) {
    assertThat(StatementKeys.guessFromSql(KEY, "FROM d.e WHERE " + condition, PARAMETERS))
        .isEmpty();
  }

  @Test
  void parsesTextAndUuids() {
    UUID id = new UUID(1, 2);

    assertThat(
            StatementKeys.guessFromSql(
                new ShardKey("name", ShardKey.Kind.TEXT), "name = 'O''Hara'", List.of()))
        .contains(Value.ofString("O'Hara"));
    assertThat(
            StatementKeys.guessFromSql(
                new ShardKey("id", ShardKey.Kind.UUID), "id = UUID '" + id + "'", List.of()))
        .contains(Value.ofUuid(id));
  }

  @Test
  void prefersKnownClaim() {
    Map<String, String> claims = Map.of("tenant", "1", "account", "2");

    assertThat(StatementKeys.guessFromClaims(KEY, "account", claims)).contains(Value.ofLong(2));
    assertThat(StatementKeys.guessFromClaims(KEY, "", claims)).contains(Value.ofLong(1));
    assertThat(StatementKeys.guessFromClaims(KEY, "region", claims)).isEmpty();
  }
}
