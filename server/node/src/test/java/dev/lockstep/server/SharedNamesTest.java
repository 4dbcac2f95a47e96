package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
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
      value = "journal/bugs/unrelated-token-occupies-key.md",
      withExceptions = AssertionError.class)
  void commitsUnderAKeyThatAWriterOfAnotherDatasetHasUsed() {
    otherWriter.commit(dataset, TestClient.formatAppend(other + ".events", ROWS));

    writer.commit(dataset, TestClient.formatAppend(events, ROWS)).expectOk();
  }

  @Test
  void expiresAVersionThatOnlyAnUnrelatedTokenPins(@TempDir Path directory) {
    try (TestCluster maintained = new TestCluster(directory)) {
      TestClient admin = maintained.startNode(Duty.values());
      TestClient reader = createClient(admin, "read", "other");
      String pin = "/v1/pins/" + pinAndDropPrivateTable(admin, reader);
      Set<Integer> statuses = new LinkedHashSet<>();

      TestCluster.waitUntil(
          () -> {
            statuses.add(reader.send("PUT", pin, "").getStatus());
            return statuses.contains(410);
          });

      assertThat(statuses).containsExactly(200, 403, 410);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/unrelated-reader-blocks-erasure.md",
      withExceptions = AssertionError.class)
  void expiresATableWhileOnlyAnUnrelatedTokenReadsItsVersion(@TempDir Path directory) {
    try (TestCluster maintained = new TestCluster(directory)) {
      TestClient admin = maintained.startNode(Duty.values());
      TestClient reader = createClient(admin, "read", "other");
      String selector = "/* lockstep pin='%s' */".formatted(pinAndDropPrivateTable(admin, reader));

      for (int index = 0; index < 60; index++) {
        var _ = reader.query(selector + "SELECT 1");
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
      }

      admin.query(selector + "FROM private.t").expectError(ErrorCode.VERSION_EXPIRED);
    }
  }

  private static String pinAndDropPrivateTable(TestClient admin, TestClient reader) {
    admin.commitSql("CREATE SCHEMA private", "CREATE TABLE private.t AS SELECT 1 AS id").expectOk();
    String pin = reader.send("POST", "/v1/pins", "").expectOk().path("pin").asText();
    admin.commitSql("DROP TABLE private.t").expectOk();
    admin.send("PUT", "/v1/retention", "{\"period_ms\": 2000}").expectOk();
    return pin;
  }

  private static TestClient createClient(TestClient admin, String right, String datasetName) {
    String request = "{\"name\": \"test\", \"%s\": [\"%s\"]}".formatted(right, datasetName);
    return admin.withToken(
        admin.send("POST", "/v1/tokens", request).expectOk().path("token").asText());
  }
}
