package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse and its backup, which have the same id, location and cluster secret. */
class WarehouseIdentityTest {
  private static final Set<Duty> SEQUENCER = Set.of(Duty.SEQUENCER, Duty.INGEST, Duty.QUERY);
  private static final Set<Duty> INGEST = Set.of(Duty.INGEST, Duty.QUERY);

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final HttpClient httpClient = HttpClient.newHttpClient();
  @TempDir private Path directory;
  private Node sequencer;

  @BeforeEach
  void createWarehouse() {
    sequencer = startNode(createConfig("sequencer", SEQUENCER), catalog, store);
    createClient(sequencer).commitSql("CREATE SCHEMA d").expectOk();
    TestCluster.waitUntil(() -> Membership.readCoordinatorAddress(catalog).isPresent());
  }

  @AfterEach
  void stopNodes() {
    sequencer.close();
    httpClient.shutdownNow();
  }

  @Test
  void doesNotCommitThroughANodeOfTheBackupAtTheSequencersAddress() {
    try (Node writer = startNode(createConfig("writer", INGEST), catalog, store)) {
      String address = sequencer.getServices().membership().getSelf().rpcAddress();
      sequencer.close();
      ObjectStore backup = copyStore();
      InMemoryCatalog backupCatalog = new InMemoryCatalog();
      CatalogRestore.restoreCatalog(backupCatalog, backup, false, SystemScheduler.INSTANCE);
      sequencer =
          startNode(withRpcPort(createConfig("backup", SEQUENCER), address), backupCatalog, backup);
      createClient(sequencer).commitSql("CREATE SCHEMA of_backup").expectOk();

      ApiResponse response = createClient(writer).commitSql("CREATE SCHEMA of_original");

      assertThat(response.getText()).contains("UNAVAILABLE");
      assertThat(createClient(sequencer).get("/v1/datasets").getText())
          .doesNotContain("of_original");
    }
  }

  @Test
  void refusesToStartOnACopyOfTheStore() {
    ObjectStore backup = copyStore();

    assertThatThrownBy(() -> startNode(createConfig("writer", INGEST), catalog, backup).close())
        .hasMessageContaining("store endpoint");
  }

  @Test
  void stopsOnACopyOfTheStoreIfItStartedBeforeTheSequencer() {
    sequencer.close();
    try (Node writer = startNode(createConfig("writer", INGEST), catalog, copyStore())) {
      sequencer = startNode(createConfig("sequencer", SEQUENCER), catalog, store);
      createClient(sequencer).commitSql("CREATE SCHEMA e").expectOk();

      TestCluster.waitUntil(() -> !isListening(writer));
      createClient(sequencer).commitSql("CREATE SCHEMA f").expectOk();
    }
  }

  @Test
  void sendsNoCommitFromACopyOfTheStoreBeforeItsViewNamesTheSequencer() {
    sequencer.close();
    try (Node writer = startNode(createConfig("writer", INGEST), catalog, copyStore())) {
      // The view no longer changes, so the StoreWatch does not stop the node.
      writer.getServices().membership().close();
      sequencer = startNode(createConfig("sequencer", SEQUENCER), catalog, store);

      ApiResponse response = createClient(writer).commitSql("CREATE SCHEMA of_copy");

      assertThat(response.getText()).contains("store endpoint");
      assertThat(createClient(sequencer).get("/v1/datasets").getText()).doesNotContain("of_copy");
    }
  }

  @Test
  void storesNoCommitOnlyInCurrentCopyAfterFullStop() {
    sequencer.close();
    ObjectStore backup = copyStore();

    assertThatThrownBy(() -> startNode(createConfig("first", SEQUENCER), catalog, backup).close())
        .hasMessageContaining("lockstep catalog set-store-endpoints");

    String rootKey = RootEntry.readLatest(catalog).pointer().head().pack().getObjectKey();
    assertThat(store.findSize(rootKey)).isPresent();
  }

  private static boolean isListening(Node node) {
    try (var _ = new Socket(node.getUrl().getHost(), node.getUrl().getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private ObjectStore copyStore() {
    ObjectStore copy = new InMemoryObjectStore();
    store
        .streamObjects("")
        .forEach(object -> copy.putIfAbsent(object.key(), store.getObject(object.key())));
    return copy;
  }

  private NodeConfig createConfig(String name, Set<Duty> duties) {
    return TestCluster.createConfig(name, directory, duties, null);
  }

  private static NodeConfig withRpcPort(NodeConfig config, String address) {
    NodeConfig.Network network = config.network();
    return new NodeConfig(
        config.name(),
        config.dataDirectory(),
        new NodeConfig.Network(
            network.listenAddress(),
            network.advertisedHost(),
            0,
            0,
            HostAndPort.fromString(address).getPort(),
            network.security()),
        config.duties(),
        config.adminToken(),
        config.retention(),
        config.importPrefixes(),
        config.resources(),
        config.tuning());
  }

  private Node startNode(NodeConfig config, InMemoryCatalog catalog, ObjectStore nodeStore) {
    URI endpoint = URI.create(nodeStore.equals(store) ? "http://store" : "http://backup");
    return Node.start(
        config,
        new Backends(
            catalog.openSession(),
            WitnessTransport.NONE,
            nodeStore,
            List.of(endpoint),
            "region",
            null,
            _ -> store,
            BackupLocations.NONE));
  }

  private TestClient createClient(Node node) {
    return new TestClient(httpClient, node.getUrl(), TestCluster.ADMIN_TOKEN);
  }
}
