package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens what format 3 added to a stored warehouse: partial aggregates, a row policy and tokens.
 *
 * @see StoredWarehouseWriter
 */
final class StoredFeaturesTest {
  private static final String FIXTURE_PATH = "src/test/warehouses/format-3";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = StoredWarehouseTest.restoreWarehouse(directory, Path.of(FIXTURE_PATH));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  @Test
  void keepsAMaterializedViewThroughNewCommitsAndCompaction() throws Exception {
    String totals = "FROM billing.totals ORDER BY tenant";
    assertThat(queryRows(totals)).containsExactly("0,50000,500000", "1,50000,500000", "2,40,820");
    assertThat(runSuccessfully(directory, "sql", "EXPLAIN " + totals))
        .contains("billing.totals aggregated_file_count=1 raw_file_count=40");

    for (int index = 0; index < 20; index++) {
      runSuccessfully(directory, "sql", "INSERT INTO billing.trips VALUES (2, 9)");
    }
    List<String> expectedRows = List.of("0,50000,500000", "1,50000,500000", "2,60,1000");
    assertThat(queryRows(totals)).isEqualTo(expectedRows);

    cluster.stopAll();
    runSuccessfully(
        directory, "cluster", "up", "--node-option=duties=query,ingest,sequencer,maintenance");
    cluster = LocalCluster.open(directory);
    while (queryRows("FROM information_schema.materialized_views WHERE file_count < 5").isEmpty()) {
      Thread.sleep(200);
    }

    assertThat(queryRows(totals)).isEqualTo(expectedRows);
    runSuccessfully(directory, "verify");
  }

  @Test
  void appliesThePolicyToAStoredTokenOnceItIsEnabled() throws IOException {
    assertUnauthenticated("tenant");
    JsonNode tokens = MAPPER.readTree(runSuccessfully(directory, "token", "list", "--format=json"));
    assertThat(tokens.findValuesAsText("name")).containsExactly("tenant");

    runSuccessfully(directory, "token", "enable", tokens.requiredAt("/0/id").asText());

    assertThat(queryTenants("tenant")).isEqualTo("[[1, 50000]]");
    assertUnauthenticated("revoked");
  }

  private static void assertUnauthenticated(String tokenName) {
    assertThatThrownBy(() -> queryTenants(tokenName))
        .isInstanceOfSatisfying(
            LockstepException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED));
  }

  private static String queryTenants(String tokenName) throws IOException {
    JsonNode secretsByName = MAPPER.readTree(Path.of(FIXTURE_PATH + ".tokens.json").toFile());
    ClientConfig config =
        ClientConfig.of(
            ClientConfig.fromClusterDirectory(directory).urls(),
            secretsByName.required(tokenName).asText());
    try (LockstepClient client = LockstepClient.create(config)) {
      Query query = Query.of("SELECT tenant, count(*) FROM billing.trips GROUP BY ALL");
      return client.query(query).getRows().toString();
    }
  }

  private static List<String> queryRows(String sql) {
    return runSuccessfully(directory, "sql", "--format=csv", sql).lines().skip(1).toList();
  }
}
