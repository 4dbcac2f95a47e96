package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void writesNothingToACatalogThatWasEmptiedOrRestored() {
    InMemoryCatalog catalog = new InMemoryCatalog();
    startNode("sequencer", ALL_BUT_MAINTENANCE, catalog).close();
    InMemoryCatalog newCatalog = new InMemoryCatalog();
    // Each instance counts its revisions from 1, whereas those of ZooKeeper are random.
    for (int index = 0; index < 10; index++) {
      var _ = newCatalog.transact(new Operation.Create("/unused-" + index, ByteString.EMPTY));
    }
    AtomicReference<Catalog> connection = new AtomicReference<>(catalog.openSession());
    Catalog client =
        Reflection.newProxy(
            Catalog.class, (_, method, arguments) -> method.invoke(connection.get(), arguments));

    try (Node oldNode =
        Node.start(
            TestCluster.createConfig("old", directory, Set.of(Duty.QUERY), null),
            new Backends(client, store, List.of(), "region"))) {
      connection.set(newCatalog.openSession());
      var _ = catchThrowable(() -> oldNode.getServices().tokens().readSnapshot());
      assertThat(newCatalog.read(Warehouse.ACCESS_POINTER_PATH)).isEmpty();

      // Another warehouse, whose first node has not created these entries yet.
      Warehouse.openWarehouse(newCatalog, new InMemoryObjectStore(), SystemScheduler.INSTANCE);
      var _ = catchThrowable(() -> oldNode.getServices().tokens().readSnapshot());
      var _ = catchThrowable(() -> oldNode.getServices().retention().listTags());
      assertThat(newCatalog.read(Warehouse.ACCESS_POINTER_PATH)).isEmpty();
      assertThat(newCatalog.read(Retention.PATH)).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-node-without-store-outlives-restore.md",
      withExceptions = AssertionError.class)
  void refusesLatestReadsAfterARestoreWhileItCannotReachTheStore() {
    InMemoryCatalog oldCatalog = new InMemoryCatalog();
    InMemoryCatalog newCatalog = new InMemoryCatalog();
    AtomicBoolean isCutOff = new AtomicBoolean();
    ObjectStore oldStore =
        new ForwardingObjectStore(store) {
          @Override
          public ObjectPage listObjects(String prefix, String startAfter) {
            if (isCutOff.get()) {
              throw new LockstepException(ErrorCode.UNAVAILABLE, "cut off");
            }
            return super.listObjects(prefix, startAfter);
          }
        };
    try (HttpClient httpClient = HttpClient.newHttpClient();
        Node oldNode =
            Node.start(
                TestCluster.createConfig("old", directory, ALL_BUT_MAINTENANCE, null),
                new Backends(oldCatalog, oldStore, List.of(), "region"))) {
      TestClient oldClient = new TestClient(httpClient, oldNode.getUrl(), TestCluster.ADMIN_TOKEN);
      oldClient.commitSql("CREATE SCHEMA before_restore").expectOk();
      isCutOff.set(true);
      CatalogRestore.restoreCatalog(newCatalog, store, false, SystemScheduler.INSTANCE);

      try (Node newNode = startNode("new", ALL_BUT_MAINTENANCE, newCatalog)) {
        new TestClient(httpClient, newNode.getUrl(), TestCluster.ADMIN_TOKEN)
            .commitSql("CREATE SCHEMA after_restore")
            .expectOk();

        assertThat(oldClient.get("/v1/datasets").getText())
            .containsAnyOf("after_restore", "UNAVAILABLE");
      }
    }
  }

  private Node startNode(String name, Set<Duty> duties, InMemoryCatalog catalog) {
    return Node.start(
        TestCluster.createConfig(name, directory, duties, null),
        new Backends(catalog.openSession(), store, List.of(), "region"));
  }
}
