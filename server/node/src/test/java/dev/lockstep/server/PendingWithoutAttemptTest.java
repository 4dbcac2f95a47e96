package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A query of {@code pending} without {@code attempt}, followed by the same commit request. */
class PendingWithoutAttemptTest extends SingleNodeTest {
  @Test
  void commitsTheConstantThatItsQueryReturned() {
    assertCommitsQueriedValue("7");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-pending-without-attempt.md",
      withExceptions = AssertionError.class)
  void commitsTheRandomValueThatItsQueryReturned() {
    assertCommitsQueriedValue("hash(uuid()) // 2");
  }

  /** A refusal of the query is correct too. */
  private void assertCommitsQueriedValue(String expression) {
    long base = client.append(events, "[{\"id\": 0}]").expectVersion();
    String commit =
        """
        {"base_version": %d, "operations": [{"op": "sql", "sql": "INSERT INTO %s (id) SELECT %s"}]}
        """
            .formatted(base, events, expression);
    String sql = "SELECT id FROM %s ORDER BY 1".formatted(events);
    String query = "{\"sql\": \"%s\", \"pending\": %s}".formatted(sql, commit);

    ApiResponse preview = client.send("POST", "/v1/query", query, "Idempotency-Key", dataset);
    if (preview.getStatus() != 200) {
      preview.expectError(ErrorCode.INVALID_REQUEST, "attempt");
      return;
    }
    client.commit(dataset, commit).expectOk();

    assertThat(client.query(sql).expectRows()).isEqualTo(preview.expectRows());
  }
}
