package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.ErrorCode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The dataset of a token that has claims, and names none. */
class TenantDatasetTest {
  private static final String BODY = "{\"name\": \"t\", \"claims\": {\"tenant\": \"7\"}}";

  @Test
  void takesTheOnlyCandidateAndRefusesSeveral(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory)) {
      TestClient admin = cluster.startNode();
      admin.commitSql("CREATE SCHEMA fleet", "CREATE TABLE fleet.t AS SELECT 7 AS id").expectOk();
      assertDataset(admin, "fleet");

      admin.commitSql("CREATE SCHEMA shop", "CREATE TABLE shop.t AS SELECT 7 AS id").expectOk();
      assertRefused(admin);

      admin.commitSql("CREATE POLICY p ON shop.t USING (true)").expectOk();
      assertDataset(admin, "shop");

      admin.commitSql("CREATE POLICY p ON ALL TABLES IN SCHEMA fleet USING (true)").expectOk();
      assertRefused(admin);

      admin.commitSql("DROP POLICY p ON shop.t").expectOk();
      assertDataset(admin, "fleet");
    }
  }

  private static void assertDataset(TestClient admin, String expectedName) {
    assertThat(admin.send("POST", "/v1/tokens", BODY).expectOk().path("read"))
        .hasToString("[\"" + expectedName + "\"]");
  }

  private static void assertRefused(TestClient admin) {
    assertThat(admin.send("POST", "/v1/tokens", BODY).expectError(ErrorCode.INVALID_REQUEST))
        .asString()
        .contains("--read", "fleet", "shop");
  }
}
