package dev.lockstep.server;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;

/** Small requests that expand to a large statement or response. */
class ExpandingRequestTest extends SingleNodeTest {
  @Test
  void limitsTheRowsOfADiffLikeAQueryResult() {
    long version = client.query("SELECT 1").expectOk().path("version").asLong();
    client
        .commitSql(
            "INSERT INTO %s SELECT i, repeat('x', 4000) FROM range(20000) r(i)".formatted(vehicles))
        .expectOk();
    String path = "/v1/diff?from_version=%d&table=%s&limit=".formatted(version, vehicles);

    client.get(path + 20_000).expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_JSON_RESULT_BYTES");
    assertThat(client.get(path + 10).expectOk().path("rows").path("added")).hasSize(10);
  }

  @Test
  void limitsTheRepetitionOfAParameter() {
    assertThat(repeatParameter(2).expectRows()).isEqualTo("[[2000000]]");
    repeatParameter(20).expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_EXPANSION_LENGTH");
  }

  @Test
  void limitsTheRepetitionOfAView() {
    client
        .commitSql(
            "CREATE VIEW %s.v AS SELECT length('%s') AS n".formatted(dataset, "x".repeat(60_000)))
        .expectOk();

    assertThat(repeatView(2).expectRows()).isEqualTo("[[60000],[60000]]");
    repeatView(300).expectError(ErrorCode.LIMIT_EXCEEDED, "MAX_EXPANSION_LENGTH");
  }

  private ApiResponse repeatView(int count) {
    return client.query(String.join(" UNION ALL ", nCopies(count, "FROM " + dataset + ".v")));
  }

  private static ApiResponse repeatParameter(int count) {
    return client.postQuery(
        "{\"sql\": \"SELECT %s\", \"parameters\": [\"%s\"]}"
            .formatted(String.join(" + ", nCopies(count, "length($1)")), "x".repeat(1_000_000)));
  }
}
