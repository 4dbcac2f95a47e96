package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CommitShareTest extends SingleNodeTest {
  private TestClient tenant;

  @BeforeEach
  void commitExpensiveQueryAsLimitedTenant() {
    String token =
        "{\"name\": \"limited\", \"read\": [\"*\"], \"write\": [\"*\"], \"principal\": \"limited\"}";
    tenant =
        client.withToken(
            client.send("POST", "/v1/tokens", token).expectOk().path("token").asText());
    client.send("PUT", "/v1/quotas/principal:limited", "{\"cores\": 0.001}").expectOk();
    commitExpensiveQuery().expectOk();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/tenants-share-commits-and-replicas.md",
      withExceptions = AssertionError.class)
  void refusesTheCommitOfATenantThatHasUsedItsCores() {
    assertThat(commitExpensiveQuery().getStatus()).isEqualTo(429);
  }

  private ApiResponse commitExpensiveQuery() {
    return tenant.commitSql(
        "INSERT INTO %s SELECT sum(hash(range) %% 7), 1 FROM range(10000000)".formatted(events));
  }
}
