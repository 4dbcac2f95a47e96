package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.storage.RequestType;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MultiNodeTest {
  private static final String COUNT_SQL = "SELECT count(*) FROM fleet.events";

  @AutoClose private final TestCluster cluster;
  private final TestClient writer;
  private final TestClient owner;
  private final TestClient gateway;

  MultiNodeTest(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    writer = cluster.startNode(Duty.SEQUENCER, Duty.INGEST);
    owner = cluster.startNode(Duty.QUERY);
    gateway = cluster.startNode(Duty.INGEST);
    TestCluster.waitForMembers(3, writer, owner, gateway);
    writer.commitSql("CREATE SCHEMA fleet", "CREATE TABLE fleet.events (id BIGINT)").expectOk();
  }

  @Test
  void forwardsAQueryToTheOwnerAndNamesIt() {
    gateway.append("fleet.events", "[{\"id\": 1}]").expectOk();

    ApiResponse response = gateway.query(COUNT_SQL);

    assertThat(response.expectRows()).isEqualTo("[[1]]");
    assertThat(response.getJson().path("node").asText()).isEqualTo("node-1");
    assertThat(response.getHeader("Lockstep-Preferred-Nodes")).isEqualTo(owner.url().toString());
  }

  @Test
  void keepsTheCallersRightsAndErrorsAcrossForwarding() {
    String token =
        writer
            .send("POST", "/v1/tokens", "{\"name\": \"test\", \"read\": [\"other\"]}")
            .expectOk()
            .path("token")
            .asText();

    gateway.withToken(token).query(COUNT_SQL).expectError(ErrorCode.PERMISSION_DENIED, "fleet");
    gateway.query("SELECT missing FROM fleet.events").expectError(ErrorCode.INVALID_SQL, "missing");
  }

  @Test
  void streamsALargePageFromTheOwner() {
    writer.append("fleet.events", "[{\"id\": 1}]").expectOk();

    JsonNode page =
        gateway.query("SELECT repeat('x', 1000) FROM fleet.events, range(5000)").expectOk();

    assertThat(page.at("/results/0/rows")).hasSize(5000);
    assertThat(page.path("node").asText()).isEqualTo("node-1");
  }

  @Test
  void findsItsDatasetAtANewVersionWithoutReadingMetadata() {
    TestCluster.waitUntil(
        () ->
            owner.query(COUNT_SQL).expectRows().equals("[[0]]")
                && owner.readMetric("lockstep_witnesses_enabled") == 1);
    writer.commitSql("CREATE VIEW fleet.one AS SELECT 1 AS n").expectOk();
    owner.query(COUNT_SQL).expectOk();
    var readCount = owner.readMetric("lockstep_metadata_reads_total");

    for (int index = 0; index < 10; index++) {
      long version = writer.commitSql("CREATE SCHEMA other" + index).expectVersion();
      assertThat(owner.query(COUNT_SQL).expectVersion()).isEqualTo(version);
    }

    assertThat(owner.readMetric("lockstep_metadata_reads_total")).isEqualTo(readCount);
    owner.query("SELECT * FROM information_schema.schemata").expectOk();
    assertThat(owner.readMetric("lockstep_metadata_reads_total")).isGreaterThan(readCount);
  }

  @Test
  void answersLatestQueriesOnAnOwnerWithoutTheObjectStore() {
    for (int rowCount = 1; rowCount <= 30; rowCount++) {
      if (rowCount == 10) {
        cluster.getStoreCounter(1).resetCounts();
      }
      // An in-memory store acknowledges sooner than a push arrives; a real one does not.
      int expectedCount = rowCount;
      cluster.delayDataPutsUntil(
          () -> owner.readMetric("lockstep_received_files_total") >= expectedCount);
      long version =
          gateway.append("fleet.events", "[{\"id\": %d}]".formatted(rowCount)).expectVersion();
      TestCluster.waitUntil(() -> owner.readMetric("lockstep_version") >= version);

      assertThat(owner.query(COUNT_SQL).expectRows()).isEqualTo("[[%d]]".formatted(rowCount));
    }
    assertThat(cluster.getStoreCounter(1).getRequestCount(RequestType.GET, "data")).isZero();
    assertThat(cluster.getStoreCounter(1).getRequestCount(RequestType.GET, "metadata")).isZero();
    assertThat(gateway.readMetric("lockstep_received_files_total")).isZero();
  }

  @Test
  void makesTheOwnersOfADatasetFollowTheOneThatItsQueriesJoin() {
    TestCluster.waitForMembers(
        5, writer, owner, gateway, cluster.startNode(Duty.QUERY), cluster.startNode(Duty.QUERY));
    Membership membership = cluster.getNode(0).getServices().membership();
    ClusterView view = membership.getView();
    String joined =
        IntStream.range(0, 100)
            .mapToObj(index -> "d" + index)
            .filter(name -> !view.getOwners(name).containsAll(view.getOwners("fleet")))
            .findFirst()
            .orElseThrow();
    writer
        .commitSql("CREATE SCHEMA " + joined, "CREATE TABLE " + joined + ".t (id BIGINT)")
        .expectOk();

    gateway.query(COUNT_SQL + " JOIN " + joined + ".t USING (id)").expectOk();

    TestCluster.waitUntil(() -> membership.getView().getFollowers(joined).size() == 3);
    assertThat(membership.getView().getFollowers("fleet")).hasSize(2);
  }

  @Test
  void answersWhenTheOwnerAndTheSequencerAreGone() {
    writer.append("fleet.events", "[{\"id\": 1}]").expectOk();

    cluster.getNode(0).close();
    cluster.getNode(1).close();

    ApiResponse response = gateway.query(COUNT_SQL);
    assertThat(response.expectRows()).isEqualTo("[[1]]");
    assertThat(response.getJson().path("node").asText()).isEqualTo("node-2");
  }
}
