package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.storage.InMemoryObjectStore;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node of the old catalog that outlives a restore. */
class ReplacedCatalogTest {
  private static final Set<Duty> ALL_BUT_MAINTENANCE =
      Set.of(Duty.SEQUENCER, Duty.INGEST, Duty.QUERY);

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  @TempDir private Path directory;

  @Test
  void writesNoSettingsAndStopsServing() {
    InMemoryCatalog oldCatalog = new InMemoryCatalog();
    InMemoryCatalog newCatalog = new InMemoryCatalog();
    try (HttpClient httpClient = HttpClient.newHttpClient();
        Node sequencer = startNode("sequencer", ALL_BUT_MAINTENANCE, oldCatalog)) {
      new TestClient(httpClient, sequencer.getUrl(), TestCluster.ADMIN_TOKEN)
          .commitSql("CREATE SCHEMA d")
          .expectOk();
    }

    try (Node oldNode = startNode("old", Set.of(Duty.QUERY), oldCatalog)) {
      CatalogRestore.restoreCatalog(newCatalog, store, false, SystemScheduler.INSTANCE);
      assertThat(catchThrowable(() -> oldNode.getServices().retention().createTag("old", 1)))
          .hasMessageContaining("restore");
      try (Node newNode = startNode("new", ALL_BUT_MAINTENANCE, newCatalog)) {
        newNode.getServices().retention().createTag("new", 1);

        assertThat(newNode.getServices().retention().listTags()).containsOnlyKeys("new");
        TestCluster.waitUntil(
            () -> catchThrowable(oldNode.getServices().admission()::checkNotDraining) != null);
      }
    }
  }

  @Test
  void writesNoSettingsAndStopsServingOnceThePrefixHoldsAnotherWarehouse() {
    try (Node oldNode = startNode("old", Set.of(Duty.values()), new InMemoryCatalog())) {
      store.overwriteObject(Warehouse.MARKER_KEY, UUID.randomUUID().toString().getBytes(UTF_8));

      assertThat(catchThrowable(() -> oldNode.getServices().retention().createTag("old", 0)))
          .isNotNull();
      TestCluster.waitUntil(
          () -> catchThrowable(oldNode.getServices().admission()::checkNotDraining) != null);
    }
  }

  private Node startNode(String name, Set<Duty> duties, InMemoryCatalog catalog) {
    return Node.start(
        TestCluster.createConfig(name, directory, duties, null),
        new Backends(catalog.openSession(), store, List.of(), "region"));
  }
}
