package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Keys and versions belong to the whole warehouse, while tokens have rights on datasets. */
class SharedNamesTest extends SingleNodeTest {
  private static final String ROWS = "[{\"id\": 1}]";

  private final String other = createDataset();
  private final TestClient writer = createClient(client, "write", dataset);
  private final TestClient otherWriter = createClient(client, "write", other);

  @Test
  void replaysTheReasonOfARefusalOnlyToAReaderOfItsTable() {
    String body =
        """
        {"base_version": %d, "content_digest": "d",
         "operations": [{"op": "upsert", "table": "%s", "rows": [{"id": 987654}]}]}
        """
            .formatted(client.get("/v1/status").expectVersion(), vehicles);
    writer.commit(body).expectOk();
    writer.commit(dataset, body).expectError(ErrorCode.CONFLICT, "987654");

    writer.commit(dataset, body).expectError(ErrorCode.CONFLICT, "987654");
    assertThat(
            otherWriter
                .commit(dataset, "{\"content_digest\": \"d\", \"operations\": []}")
                .expectError(ErrorCode.CONFLICT)
                .toString())
        .doesNotContain("987654", vehicles);
  }

  @Test
  void doesNotReportTheCommitOfAnotherDatasetToAWriter() {
    otherWriter.commit(dataset, TestClient.formatAppend(other + ".events", ROWS)).expectOk();

    writer.get("/v1/commits/" + dataset).expectError(ErrorCode.IDEMPOTENCY_KEY_REUSED);
    assertThat(otherWriter.get("/v1/commits/" + dataset).getText()).contains("committed");
    assertThat(createClient(client, "read", other).get("/v1/commits/" + dataset).getText())
        .contains("committed");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unrelated-token-blocks-erasure.md",
      withExceptions = AssertionError.class)
  void expiresAVersionThatOnlyAnUnrelatedTokenPins(@TempDir Path directory) {
    try (TestCluster maintained = new TestCluster(directory)) {
      TestClient admin = maintained.startNode(Duty.values());
      admin.commitSql("CREATE SCHEMA private", "CREATE TABLE private.t AS SELECT 1 AS id");
      TestClient reader = createClient(admin, "read", "other");
      String pin = "/v1/pins/" + reader.send("POST", "/v1/pins", "").getJson().path("pin").asText();
      admin.commitSql("DROP TABLE private.t");
      admin.send("PUT", "/v1/retention", "{\"period_ms\": 6000}");

      int renewalCount = 0;
      while (renewalCount < 100 && reader.send("PUT", pin, "").getStatus() == 200) {
        renewalCount++;
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
      }

      assertThat(renewalCount).as("renewals during four retention periods").isLessThan(100);
    }
  }

  private static TestClient createClient(TestClient admin, String right, String datasetName) {
    String request = "{\"name\": \"test\", \"%s\": [\"%s\"]}".formatted(right, datasetName);
    return admin.withToken(
        admin.send("POST", "/v1/tokens", request).expectOk().path("token").asText());
  }
}
