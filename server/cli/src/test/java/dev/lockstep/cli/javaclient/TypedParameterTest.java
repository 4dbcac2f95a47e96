package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.lockstep.client.Query;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TypedParameterTest extends JavaClientTestBase {
  static List<Arguments> listConditions() {
    return List.of(
        arguments("price > $1", new BigDecimal("9.996")),
        arguments("price * $1 = 1000", new BigDecimal("1E+2")),
        arguments("NOT list_contains($1, price)", List.of(new BigDecimal("10.004"))),
        arguments("ratio = $1", 0.1f),
        arguments("price < $1", Double.POSITIVE_INFINITY),
        arguments("day < $1", LocalDateTime.of(2027, 1, 7, 12, 0)),
        arguments("day < $1", OffsetDateTime.parse("2027-01-07T01:30+01:00")),
        arguments("day - $1 = 1", LocalDate.of(2027, 1, 6)),
        arguments("typeof($1) = 'UUID'", new UUID(1, 2)),
        arguments("digest = $1", new byte[] {0, -1}));
  }

  @ParameterizedTest
  @MethodSource("listConditions")
  void keepsTypeAndValue(String condition, Object parameter) {
    String table = createTable("price DECIMAL(10,2), ratio FLOAT, day DATE, digest BLOB");
    Query query = Query.of("SELECT count(*) FROM " + table + " WHERE " + condition, parameter);

    client.runTransaction(
        "query " + table,
        transaction -> {
          transaction.executeSql(
              "INSERT INTO " + table + " VALUES (10, 0.1, '2027-01-07', unhex('00ff'))");
          assertThat(transaction.query(query).getRows()).containsExactly(List.of(1L));
        });

    assertThat(client.query(query).getRows()).containsExactly(List.of(1L));
  }
}
