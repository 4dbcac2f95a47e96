package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.edit.HeadEditor;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.RootPointer;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes of releases with different features, as during a rolling upgrade. */
class RequiredFeaturesTest {
  private static final FeatureSet UNKNOWN_FEATURE = new FeatureSet(1L << 63);

  private final TestCluster cluster;
  private final TestClient client;
  private final NodeServices services;
  private final Catalog catalog;

  RequiredFeaturesTest(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    client = cluster.startNode();
    services = cluster.getNode(0).getServices();
    catalog = services.backends().catalog();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void namesTheMemberThatLacksAFeature() {
    TestCluster.waitForMembers(1, client);
    services.membership().checkMembersSupport(FeatureSet.SUPPORTED);

    assertThatThrownBy(
            () ->
                services
                    .membership()
                    .checkMembersSupport(FeatureSet.SUPPORTED.plus(UNKNOWN_FEATURE)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
        .hasMessageContainingAll("features=[bit 63]", "node node-0");
  }

  @Test
  @Timeout(120)
  void stopsAndDoesNotStartOnceTheWarehouseRequiresAnUnknownFeature() {
    long version =
        client.commitSql("CREATE SCHEMA d", "CREATE TABLE d.t (id BIGINT)").expectVersion();
    TestCluster.waitUntil(() -> RootEntry.readLatest(catalog).witnesses() != null);
    RootEntry entry = RootEntry.readLatest(catalog);
    RootPointer next =
        HeadEditor.open(
                new NodeFetcher(services.backends().store()::getRange), entry.pointer(), 100)
            .seal()
            .getPointer();

    catalog.transact(
        entry.createSwap(
            new RootPointer(next.version(), next.root(), next.head(), UNKNOWN_FEATURE),
            entry.witnesses()));

    String expected = "the warehouse requires features=[bit 63]";
    // This also tells the witness, as the sequencer of the later release would.
    assertThatThrownBy(services.commits().getHeadTracker()::readFromCatalog)
        .hasMessageContaining(expected);
    assertThatThrownBy(() -> services.commits().getHeadTracker().readAtLeast(version))
        .hasMessageContaining(expected);
    assertThatThrownBy(cluster.getNode(0)::awaitTermination)
        .hasMessageContaining("stopped serving");
    assertThatThrownBy(cluster::startNode).hasMessageContaining(expected);
  }
}
