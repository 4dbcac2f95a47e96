package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.SharedStoreCheck;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreEndpointCheckTest {
  private static final URI FIRST = URI.create("http://first");
  private static final URI SECOND = URI.create("http://second");

  private final Closer resources = Closer.create();
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final Map<URI, ObjectStore> reachableStores = new HashMap<>();
  @TempDir private Path directory;

  @BeforeEach
  void createWarehouse() {
    Warehouse.openWarehouse(catalog, store, SystemScheduler.INSTANCE);
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @Test
  void addsEndpointThatIsListedBesideRecordedOne() {
    checkEndpoints(store, FIRST);

    checkEndpoints(store, FIRST, SECOND);

    assertThat(readEndpoints()).containsExactly(FIRST, SECOND);
  }

  @Test
  void addsEndpointThatRecordedOneConfirms() {
    checkEndpoints(store, FIRST);
    reachableStores.put(FIRST, store);

    checkEndpoints(store, SECOND);

    assertThat(readEndpoints()).containsExactly(SECOND, FIRST);
    assertThat(store.streamObjects(ConditionalPutProbe.KEY_PREFIX)).isEmpty();
  }

  @Test
  void addsEndpointThatSequencerConfirms() {
    resources.register(startSequencer()::close);

    checkEndpoints(store, SECOND);

    assertThat(readEndpoints()).containsExactly(SECOND, FIRST);
  }

  @Test
  void waitsForOperatorIfNoRecordedEndpointServesWarehouse() {
    checkEndpoints(store, FIRST);
    ObjectStore copy = copyObjects("");
    assertWaits(copy, SECOND);
    reachableStores.put(FIRST, new InMemoryObjectStore());
    assertWaits(copy, SECOND);

    StoreEndpoints.read(catalog).replaceEndpoints(List.of(SECOND));

    checkEndpoints(copy, SECOND);
    assertWaits(store, FIRST);
  }

  @Test
  void ignoresListedEndpointThatDidNotAnswer() {
    checkEndpoints(withUnverifiedEndpoint(store, SECOND), FIRST, SECOND);

    assertWaits(withUnverifiedEndpoint(copyObjects(""), FIRST), FIRST, SECOND);
  }

  @Test
  void doesNotRecordOutdatedCopyAsFirstEndpoint() {
    checkEndpoints(copyObjects(Warehouse.MARKER_KEY), SECOND);

    assertThat(readEndpoints()).isEmpty();
  }

  @Test
  void waitsWhileTheSequencerRejectsTheCheck() {
    startSequencer().close();
    String address = Membership.readCoordinatorAddress(catalog).orElseThrow();
    int port = URI.create("rpc://" + address).getPort();

    String catalogId = Warehouse.findCatalogId(catalog).orElseThrow();
    try (var _ = startServer(port, getSecurity().withCatalogId(catalogId))) {
      assertWaits(store, SECOND);
    }
  }

  private void assertWaits(ObjectStore nodeStore, URI... endpoints) {
    List<URI> recorded = readEndpoints();
    assertThatThrownBy(() -> checkEndpoints(nodeStore, endpoints))
        .hasMessageContaining("lockstep catalog set-store-endpoints")
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(readEndpoints()).isEqualTo(recorded);
  }

  private void checkEndpoints(ObjectStore nodeStore, URI... endpoints) {
    try (RpcServer server = startServer(0, getSecurity());
        RpcClient client = new RpcClient(getSecurity(), MonotonicClock.SYSTEM)) {
      new StoreEndpointCheck(
              createBackends(nodeStore, endpoints),
              new SharedStoreCheck(nodeStore, server, client, "self"))
          .checkEndpoints();
    }
  }

  private Node startSequencer() {
    Node node = Node.start(createConfig(), createBackends(store, FIRST));
    TestCluster.waitUntil(() -> Membership.readCoordinatorAddress(catalog).isPresent());
    return node;
  }

  private Backends createBackends(ObjectStore nodeStore, URI... endpoints) {
    return new Backends(
        catalog.openSession(),
        WitnessTransport.NONE,
        nodeStore,
        List.of(endpoints),
        "region",
        null,
        this::openStore,
        BackupLocations.NONE);
  }

  private ObjectStore openStore(List<URI> endpoints) {
    ObjectStore reachable = reachableStores.get(endpoints.getFirst());
    if (reachable == null) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "connection refused");
    }
    return reachable;
  }

  private NodeConfig createConfig() {
    return TestCluster.createConfig("sequencer", directory, Set.of(Duty.SEQUENCER), null);
  }

  private RpcSecurity getSecurity() {
    return createConfig().network().security();
  }

  private static RpcServer startServer(int port, RpcSecurity security) {
    return RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), security);
  }

  private List<URI> readEndpoints() {
    return StoreEndpoints.read(catalog).getEndpoints();
  }

  private ObjectStore copyObjects(String prefix) {
    ObjectStore copy = new InMemoryObjectStore();
    store
        .streamObjects(prefix)
        .forEach(object -> copy.putIfAbsent(object.key(), store.getObject(object.key())));
    return copy;
  }

  private static ObjectStore withUnverifiedEndpoint(ObjectStore delegate, URI endpoint) {
    return new ForwardingObjectStore(delegate) {
      @Override
      public List<URI> listUnverifiedEndpoints() {
        return List.of(endpoint);
      }
    };
  }
}
