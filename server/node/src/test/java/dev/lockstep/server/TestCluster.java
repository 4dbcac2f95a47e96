package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.witness.LocalWitness;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.server.http.RouteGroup;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Nodes in this process, with real sockets, over an in-memory catalog and object store. */
public final class TestCluster implements AutoCloseable {
  private static final String LOOPBACK_HOST = "127.0.0.1";
  static final String ADMIN_TOKEN = "admin-token-for-tests";

  static final String CLUSTER_SECRET = "cluster-secret-for-tests";
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final WitnessTransport witness = new LocalWitness(catalog);
  private volatile BooleanSupplier dataPutCondition = () -> true;
  private volatile Predicate<String> putCondition = _ -> true;
  private volatile Predicate<String> readCondition = _ -> true;
  private final ObjectStore store =
      new ForwardingObjectStore(new InMemoryObjectStore()) {
        @Override
        public void putIfAbsent(String key, byte[] content) {
          if (key.endsWith(StagingPrefix.PACK_SUFFIX)) {
            waitUntil(dataPutCondition);
          }
          waitUntil(() -> putCondition.test(key));
          super.putIfAbsent(key, content);
        }

        @Override
        public byte[] getObject(String key) {
          waitUntil(() -> readCondition.test(key));
          return super.getObject(key);
        }
      };
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Node> nodes = new ArrayList<>();
  private final List<CountingObjectStore> storeCounters = new ArrayList<>();
  private final List<RouteGroup> routeGroups = new ArrayList<>();
  private final Set<Integer> indexesWithFailingLookups = ConcurrentHashMap.newKeySet();
  private volatile IntPredicate isCutFromCatalog = _ -> false;
  private final Path directory;
  private NodeConfig.Tuning tuning = NodeConfig.Tuning.EMBEDDED;
  private boolean joinsOnStandby;
  private String advertisedHost = LOOPBACK_HOST;

  TestCluster(Path directory) {
    this.directory = directory;
  }

  static NodeConfig createConfig(
      String name, Path directory, Set<Duty> duties, @Nullable TlsFiles tls) {
    return createConfig(
        name, directory, duties, new RpcSecurity(CLUSTER_SECRET, tls), NodeConfig.Tuning.EMBEDDED);
  }

  static NodeConfig createConfig(
      String name,
      Path directory,
      Set<Duty> duties,
      RpcSecurity security,
      NodeConfig.Tuning tuning) {
    return createConfig(name, directory, duties, security, tuning, LOOPBACK_HOST);
  }

  private static NodeConfig createConfig(
      String name,
      Path directory,
      Set<Duty> duties,
      RpcSecurity security,
      NodeConfig.Tuning tuning,
      String advertisedHost) {
    return new NodeConfig(
        name,
        directory.resolve(name),
        new NodeConfig.Network(InetAddress.getLoopbackAddress(), advertisedHost, 0, 0, 0, security),
        duties,
        ADMIN_TOKEN,
        Duration.ofHours(1),
        List.of(),
        new NodeConfig.Resources(256 << 20, 512 << 20, 2),
        tuning);
  }

  public static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(WAIT_TIMEOUT);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  /** Starts a node. Without arguments it has every duty except maintenance. */
  TestClient startNode(Duty... duties) {
    return startNode(null, httpClient, duties);
  }

  TestClient startNode(@Nullable TlsFiles tls, HttpClient client, Duty... duties) {
    Set<Duty> dutySet =
        duties.length == 0 ? EnumSet.complementOf(EnumSet.of(Duty.MAINTENANCE)) : Set.of(duties);
    int nodeIndex = nodes.size();
    CountingObjectStore counter =
        new CountingObjectStore(
            new ForwardingObjectStore(store) {
              @Override
              public OptionalLong findSize(String key) {
                if (indexesWithFailingLookups.contains(nodeIndex)) {
                  throw new LockstepException(ErrorCode.UNAVAILABLE, "the store is unreachable");
                }
                return super.findSize(key);
              }
            });
    NodeConfig config =
        createConfig(
            "node-" + nodes.size(),
            directory,
            dutySet,
            new RpcSecurity(CLUSTER_SECRET, tls),
            tuning,
            advertisedHost);
    Node node =
        Node.start(
            config,
            new Backends(
                guardCatalogAccess(Catalog.class, catalog.openSession(), nodeIndex),
                guardCatalogAccess(WitnessTransport.class, witness, nodeIndex),
                counter,
                List.of(),
                "us-east-1",
                null,
                Backends.NO_STORE_FACTORY,
                BackupLocations.NONE),
            services -> {
              if (joinsOnStandby) {
                services.membership().requestStandby();
              }
              return routeGroups;
            });
    nodes.add(node);
    storeCounters.add(counter);
    return new TestClient(client, node.getUrl(), ADMIN_TOKEN);
  }

  private <T> T guardCatalogAccess(Class<T> type, T delegate, int nodeIndex) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          if (isCutFromCatalog.test(nodeIndex) && method.getName().equals("sendRequest")) {
            return CompletableFuture.failedFuture(new IOException("injected failure"));
          }
          checkReachable(
              !isCutFromCatalog.test(nodeIndex)
                  || !method.getName().matches("(read|list|transact).*"));
          try {
            return method.invoke(delegate, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private static void checkReachable(boolean isReachable) {
    if (!isReachable) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "injected failure");
    }
  }

  /** Makes the catalog and its witness fail on exactly the nodes whose index passes the test. */
  void failCatalog(IntPredicate nodeIndexTest) {
    isCutFromCatalog = nodeIndexTest;
  }

  /** Makes each PUT wait until {@code condition} holds for its key. */
  void delayPutsUntil(Predicate<String> condition) {
    putCondition = condition;
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Starts a node that advertises a loopback address on which it does not listen. */
  TestClient startUnreachableNode(Duty... duties) {
    advertisedHost = "127.0.0.2";
    int port = startNode(duties).url().getPort();
    advertisedHost = LOOPBACK_HOST;
    return new TestClient(
        httpClient, URI.create("http://%s:%d".formatted(LOOPBACK_HOST, port)), ADMIN_TOKEN);
  }

  /** Makes each PUT of a data pack wait until {@code condition} holds. */
  void delayDataPutsUntil(BooleanSupplier condition) {
    dataPutCondition = condition;
  }

  /** Makes each GET of a whole object wait until {@code condition} holds for its key. */
  void delayReadsUntil(Predicate<String> condition) {
    readCondition = condition;
  }

  /** Makes the nodes that start from now on stay on standby until the test ends it. */
  void holdNewNodesOnStandby() {
    joinsOnStandby = true;
  }

  /** Makes the nodes that start from now on serve {@code group}. */
  void addRoutes(RouteGroup group) {
    routeGroups.add(group);
  }

  /** Makes the store's size lookups fail on exactly the nodes with {@code nodeIndexes}. */
  void failStoreLookups(Set<Integer> nodeIndexes) {
    indexesWithFailingLookups.retainAll(nodeIndexes);
    indexesWithFailingLookups.addAll(nodeIndexes);
  }

  /** Sets the tuning of the nodes that start from now on. */
  void setTuning(NodeConfig.Tuning newTuning) {
    tuning = newTuning;
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  CountingObjectStore getStoreCounter(int nodeIndex) {
    return storeCounters.get(nodeIndex);
  }

  /** Waits until each of {@code clients} sees {@code memberCount} members. */
  static void waitForMembers(int memberCount, TestClient... clients) {
    for (TestClient client : clients) {
      waitUntil(() -> client.get("/v1/nodes").expectOk().path("nodes").size() == memberCount);
    }
  }

  @Override
  public void close() {
    isCutFromCatalog = _ -> false;
    putCondition = _ -> true;
    nodes.reversed().forEach(Node::close);
    httpClient.shutdownNow();
  }
}
