package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A query of {@code pending} without {@code attempt}, whose results no commit can reuse. */
class PendingWithoutAttemptTest extends SingleNodeTest {
  private long baseVersion;

  @BeforeEach
  void appendRows() {
    baseVersion = client.append(events, "[{\"id\": 0}, {\"id\": 1}]").expectVersion();
  }

  @Test
  void refusesAStatement() {
    queryPending(
            "{\"op\": \"sql\", \"sql\": \"INSERT INTO %s (id) SELECT hash(uuid()) // 2\"}"
                .formatted(events))
        .expectError(ErrorCode.INVALID_REQUEST, "attempt");
  }

  @Test
  void refusesAConditionThatCanMatchOtherRowsAtTheCommit() {
    for (String condition :
        new String[] {
          "random() < 0.5", "id < epoch(now())", "id < year(current_date)", "id = (SELECT 1)"
        }) {
      queryPending(formatDelete(condition)).expectError(ErrorCode.INVALID_REQUEST, "attempt");
    }
  }

  @Test
  void appliesAConditionOnTheRowAlone() {
    assertThat(queryPending(formatDelete("abs(id) = 0")).expectRows())
        .isEqualTo(client.query("SELECT 1").expectRows());
  }

  private String formatDelete(String condition) {
    return "{\"op\": \"delete\", \"table\": \"%s\", \"where\": \"%s\"}"
        .formatted(events, condition);
  }

  private ApiResponse queryPending(String operation) {
    String query =
        """
        {"sql": "SELECT id FROM %s", "pending": {"base_version": %d, "operations": [%s]}}
        """
            .formatted(events, baseVersion, operation);
    return client.send("POST", "/v1/query", query, "Idempotency-Key", dataset);
  }
}
