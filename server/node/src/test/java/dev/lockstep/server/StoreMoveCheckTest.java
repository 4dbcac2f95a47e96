package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node keeps the former store after a move, as one does that was frozen or cut off. */
class StoreMoveCheckTest {
  private static final Set<Duty> SEQUENCER = Set.of(Duty.SEQUENCER, Duty.INGEST, Duty.QUERY);
  private static final List<URI> FORMER_ENDPOINTS = List.of(URI.create("http://former"));
  private static final List<URI> NEW_ENDPOINTS = List.of(URI.create("http://new"));

  private final Closer resources = Closer.create();
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore formerStore = new InMemoryObjectStore();
  private final ObjectStore newStore = new InMemoryObjectStore();
  private final HttpClient httpClient = HttpClient.newHttpClient();
  @TempDir private Path directory;

  @AfterEach
  void stopNodes() throws IOException {
    resources.close();
    httpClient.shutdownNow();
  }

  @Test
  void stopsNodeThatStartedBeforeMove() {
    Node node = startFormerSequencer(catalog.openSession());
    CompletableFuture<?> termination =
        CompletableFuture.runAsync(node::awaitTermination, Thread.ofVirtual()::start);

    moveWarehouse();

    TestCluster.waitUntil(termination::isDone);
    assertThatThrownBy(node::awaitTermination).hasMessageContaining("stopped serving");
  }

  @Test
  void startsNoTermOnFormerStore() {
    Node node = startFormerSequencer(openSessionWithoutNotifications());
    CompletableFuture<?> termination =
        CompletableFuture.runAsync(node::awaitTermination, Thread.ofVirtual()::start);
    long epoch = Lease.readLatest(catalog).epoch();

    moveWarehouse();

    // The node takes a second epoch only after its attempt to start the first has ended.
    TestCluster.waitUntil(
        () ->
            Lease.readLatest(catalog).epoch() >= epoch + 2
                || termination.isDone()
                || !Warehouse.hasPublishedPack(catalog, newStore));
    assertThat(Warehouse.hasPublishedPack(catalog, newStore)).isTrue();
  }

  @Test
  void sendsNoCommitToSequencerOfNewStore() {
    Node sequencer = startFormerSequencer(catalog.openSession());
    Node writer =
        startNode(
            "writer",
            Set.of(Duty.INGEST),
            new Backends(
                openSessionWithoutNotifications(), formerStore, FORMER_ENDPOINTS, "region"));
    createClient(writer).commitSql("CREATE SCHEMA before_move").expectOk();
    sequencer.close();
    moveWarehouse();
    TestClient moved =
        createClient(
            startNode(
                "moved",
                SEQUENCER,
                new Backends(catalog.openSession(), newStore, NEW_ENDPOINTS, "region")));
    moved.commitSql("CREATE SCHEMA after_move").expectOk();

    // The writer answers UNAVAILABLE, or has stopped at its first check.
    var _ = catchThrowable(() -> createClient(writer).commitSql("CREATE SCHEMA of_former_store"));

    assertThat(moved.get("/v1/datasets").getText())
        .contains("before_move", "after_move")
        .doesNotContain("of_former_store");
  }

  private void moveWarehouse() {
    StoreEndpoints.read(catalog).confirmMove(NEW_ENDPOINTS, List.of());
    formerStore
        .streamObjects("")
        .forEach(object -> newStore.putIfAbsent(object.key(), formerStore.getObject(object.key())));
  }

  private Catalog openSessionWithoutNotifications() {
    Catalog session = catalog.openSession();
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) ->
            method.getName().equals("watch") && arguments[0].equals(StoreEndpoints.PATH)
                ? (Catalog.Subscription) () -> {}
                : method.invoke(session, arguments));
  }

  private Node startFormerSequencer(Catalog session) {
    Node node =
        startNode(
            "former", SEQUENCER, new Backends(session, formerStore, FORMER_ENDPOINTS, "region"));
    createClient(node).commitSql("CREATE SCHEMA d").expectOk();
    TestCluster.waitUntil(() -> Membership.readCoordinatorAddress(catalog).isPresent());
    return node;
  }

  private Node startNode(String name, Set<Duty> duties, Backends backends) {
    Node node = Node.start(TestCluster.createConfig(name, directory, duties, null), backends);
    resources.register(node::close);
    return node;
  }

  private TestClient createClient(Node node) {
    return new TestClient(httpClient, node.getUrl(), TestCluster.ADMIN_TOKEN);
  }
}
