package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.proto.MemberMessage;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.FormatVersion;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.RootProtos;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStartTest {
  @Test
  void refusesAStoreThatIgnoresConditionalPuts(@TempDir Path directory) {
    InMemoryObjectStore objects = new InMemoryObjectStore();
    ObjectStore overwritingStore =
        new ForwardingObjectStore(objects) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            deleteObjects(List.of(key));
            super.putIfAbsent(key, content);
          }
        };
    NodeConfig config =
        TestCluster.createConfig("node", directory, EnumSet.allOf(Duty.class), null);
    Backends backends = new Backends(new InMemoryCatalog(), overwritingStore, List.of(), "region");

    assertThatThrownBy(() -> Node.start(config, backends)).hasMessageContaining("conditional PUT");
    assertThat(objects.streamObjects("")).isEmpty();
  }

  @Test
  void waitsOutAStoreOutage(@TempDir Path directory) {
    AtomicBoolean isDown = new AtomicBoolean(true);
    ObjectStore store =
        new ForwardingObjectStore(new InMemoryObjectStore()) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            if (isDown.getAndSet(false)) {
              throw new LockstepException(ErrorCode.UNAVAILABLE, "outage");
            }
            super.putIfAbsent(key, content);
          }
        };
    NodeConfig config = TestCluster.createConfig("node", directory, Set.of(Duty.QUERY), null);

    try (var _ =
        Node.start(config, new Backends(new InMemoryCatalog(), store, List.of(), "region"))) {
      assertThat(store.findSize("warehouse-id")).isPresent();
    }
  }

  @Test
  void doesNotStartBesideASequencerWithAnotherSecret(@TempDir Path directory) throws Exception {
    InMemoryCatalog catalog = new InMemoryCatalog();
    ObjectStore store = new InMemoryObjectStore();
    NodeConfig first =
        TestCluster.createConfig("first", directory, EnumSet.allOf(Duty.class), null);
    NodeConfig second =
        TestCluster.createConfig(
            "second",
            directory,
            Set.of(Duty.QUERY),
            new RpcSecurity("another-secret-for-tests", null),
            NodeConfig.Tuning.EMBEDDED);
    CompletableFuture<Node> start;

    try (var _ =
        Node.start(first, new Backends(catalog.openSession(), store, List.of(), "region"))) {
      TestCluster.waitUntil(() -> Membership.readCoordinatorAddress(catalog).isPresent());
      start =
          CompletableFuture.supplyAsync(
              () -> Node.start(second, new Backends(catalog, store, List.of(), "region")),
              Futures.VIRTUAL_THREADS);
      // Only the running sequencer keeps the node out.
      SecretVerifier.replaceSecret(catalog, second.network().security().clusterSecret());
      assertThatThrownBy(() -> start.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }
    start.get().close();
  }

  @Test
  void doesNotStartFirstWithAnotherSecret(@TempDir Path directory) throws Exception {
    InMemoryCatalog catalog = new InMemoryCatalog();
    ObjectStore store = new InMemoryObjectStore();
    Set<Duty> duties = EnumSet.allOf(Duty.class);
    Node.start(
            TestCluster.createConfig("first", directory, duties, null),
            new Backends(catalog.openSession(), store, List.of(), "region"))
        .close();
    NodeConfig second =
        TestCluster.createConfig(
            "second",
            directory,
            duties,
            new RpcSecurity("another-secret-for-tests", null),
            NodeConfig.Tuning.EMBEDDED);

    Semaphore verifierReads = new Semaphore(0);
    Catalog observedCatalog =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("read") && arguments[0].equals("/secret-verifier")) {
                verifierReads.release();
              }
              return method.invoke(catalog, arguments);
            });

    CompletableFuture<Node> start =
        CompletableFuture.supplyAsync(
            () -> Node.start(second, new Backends(observedCatalog, store, List.of(), "region")),
            Futures.VIRTUAL_THREADS);

    TestCluster.waitUntil(() -> start.isDone() || verifierReads.availablePermits() >= 2);
    assertThat(start).isNotDone();
    assertThatThrownBy(() -> SecretVerifier.checkSecret(catalog, "another-secret-for-tests"))
        .hasMessageContainingAll("cluster-secret differs", "set-cluster-secret");
    SecretVerifier.replaceSecret(catalog, "another-secret-for-tests");
    start.get(60, TimeUnit.SECONDS).close();
  }

  @Test
  void refusesToStartBesideANodeOfAnotherFormatOnlyBeforeTheConversion(@TempDir Path directory)
      throws Exception {
    InMemoryCatalog catalog = new InMemoryCatalog();
    Backends backends = new Backends(catalog, new InMemoryObjectStore(), List.of(), "region");
    NodeConfig first = TestCluster.createConfig("first", directory, Set.of(Duty.QUERY), null);
    NodeConfig second = TestCluster.createConfig("second", directory, Set.of(Duty.QUERY), null);
    String path = "/members/first";

    try (var _ = Node.start(first, backends)) {
      TestCluster.waitUntil(() -> catalog.read(path).isPresent());
      Entry entry = catalog.read(path).orElseThrow();
      MemberMessage format2Member =
          MemberMessage.parseFrom(entry.value()).toBuilder().setFormatVersion(2).build();
      catalog.transact(new Operation.Update(path, entry.revision(), format2Member.toByteString()));

      Node.start(second, backends).close();

      setRootFormat(catalog, 2);
      assertThatThrownBy(() -> Node.start(second, backends))
          .hasMessageContainingAll("node first", "formatVersion=" + FormatVersion.CURRENT);
    }
  }

  /** A node of release 0.2.0 exits once its catalog has another id. */
  @Test
  void renewsTheCatalogIdOnceBeforeTheConversion(@TempDir Path directory) {
    InMemoryCatalog catalog = new InMemoryCatalog();
    Backends backends = new Backends(catalog, new InMemoryObjectStore(), List.of(), "region");
    NodeConfig config = TestCluster.createConfig("node", directory, Set.of(Duty.QUERY), null);
    Node.start(config, backends).close();
    String oldId = Warehouse.findCatalogId(catalog).orElseThrow();
    Node.start(config, backends).close();
    assertThat(Warehouse.findCatalogId(catalog)).contains(oldId);
    setRootFormat(catalog, 2);

    Node.start(config, backends).close();
    String newId = Warehouse.findCatalogId(catalog).orElseThrow();
    Node.start(config, backends).close();

    assertThat(newId).isNotEqualTo(oldId);
    assertThat(Warehouse.findCatalogId(catalog)).contains(newId);
  }

  private static void setRootFormat(Catalog catalog, int formatVersion) {
    Entry root = catalog.read(RootEntry.PATH).orElseThrow();
    ByteString value =
        Messages.parse(RootProtos.RootPointer.parser(), root.value()).toBuilder()
            .setFormatVersion(formatVersion)
            .build()
            .toByteString();
    catalog.transact(new Operation.Update(root.path(), root.revision(), value));
  }

  @Test
  void restrictsTheCatalogOnlyOnceNoNodeOfAnotherFormatListens(@TempDir Path directory)
      throws Exception {
    InMemoryCatalog entries = new InMemoryCatalog();
    AtomicBoolean isRestricted = new AtomicBoolean();
    Catalog catalog =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              isRestricted.compareAndSet(false, method.getName().equals("restrictAccess"));
              return method.invoke(entries, arguments);
            });
    Backends backends = new Backends(catalog, new InMemoryObjectStore(), List.of(), "region");
    NodeConfig config = TestCluster.createConfig("new", directory, Set.of(Duty.QUERY), null);
    String path = "/members/old";

    try (ServerSocket oldNode = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      MemberMessage member =
          MemberMessage.newBuilder()
              .setName("old")
              .setCoreCount(1)
              .setUrl("http://127.0.0.1:1")
              .setRpcAddress("127.0.0.1:" + oldNode.getLocalPort())
              .build();
      entries.transact(new Operation.Create(path, member.toByteString()));
      CompletableFuture<Node> start =
          CompletableFuture.supplyAsync(
              () -> Node.start(config, backends), Futures.VIRTUAL_THREADS);

      assertThatThrownBy(() -> start.get(60, TimeUnit.SECONDS)).hasMessageContaining("node old");
    }
    assertThat(isRestricted).isFalse();
    entries.transact(new Operation.Delete(path, entries.read(path).orElseThrow().revision()));
    Node.start(config, backends).close();
    assertThat(isRestricted).isTrue();
  }

  @Test
  void keepsSecretsOutOfTheConfigText(@TempDir Path directory) {
    NodeConfig config = TestCluster.createConfig("node", directory, Set.of(Duty.QUERY), null);

    assertThat(config.toString())
        .doesNotContain(config.adminToken(), config.network().security().clusterSecret());
  }
}
