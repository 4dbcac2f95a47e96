package dev.lockstep.commit.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectPage;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WitnessQuorumTest implements WitnessTransport {
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  private final List<Witness> otherWitnesses =
      List.of(
          new Witness(catalog, /* startId= */ 10, MonotonicClock.SYSTEM),
          new Witness(catalog, /* startId= */ 20, MonotonicClock.SYSTEM));

  private Witness witness = new Witness(catalog, /* startId= */ 1, MonotonicClock.SYSTEM);

  @Test
  void newIncarnationDiscardsGreaterPointerOfLostCatalog() {
    catalog.transact(new Operation.Create(RootEntry.PATH, createPointer(1).toBytes()));
    WitnessQuorum oldNode = publishRoot(createPointer(9), new WitnessSet(1, 1));

    WitnessQuorum newNode = publishRoot(createPointer(5), new WitnessSet(2, 1));

    assertThat(newNode.readLatest(List.of()).orElseThrow().pointer()).isEqualTo(createPointer(5));
    assertThatThrownBy(() -> oldNode.readLatest(List.of())).hasMessageContaining("restored");
    assertThat(oldNode.isActive()).isFalse();
  }

  @Test
  void startsFromLatestRootAlthoughReplicaIsStale() {
    catalog.transact(new Operation.Create(RootEntry.PATH, createPointer(1).toBytes()));
    WitnessQuorum node = publishRoot(createPointer(2), new WitnessSet(1, 1));
    Optional<Entry> staleRoot = catalog.read(RootEntry.PATH);
    var _ = publishRoot(createPointer(3), new WitnessSet(1, 1));
    Catalog laggingReplica =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) ->
                method.getName().equals("readStale")
                    ? staleRoot
                    : method.invoke(catalog, arguments));

    witness = new Witness(laggingReplica, /* startId= */ 2, MonotonicClock.SYSTEM);

    assertThat(node.readLatest(List.of()).orElseThrow().pointer()).isEqualTo(createPointer(3));
  }

  @Test
  void refusesReadsFromAWitnessThatRestartedOnAnOldCatalog() {
    catalog.transact(new Operation.Create(RootEntry.PATH, createPointer(1).toBytes()));
    WitnessQuorum node = publishRoot(createPointer(2), new WitnessSet(1, 1));
    assertThat(node.readLatest(List.of()).orElseThrow().pointer()).isEqualTo(createPointer(2));
    String lostKey = createPointer(3).head().pack().getObjectKey();
    store.putIfAbsent(lostKey, new byte[1]);

    witness = new Witness(catalog, /* startId= */ 2, MonotonicClock.SYSTEM);

    assertThatThrownBy(() -> node.readLatest(List.of()))
        .hasMessageContaining("the catalog is older than " + lostKey);
    var _ = publishRoot(createPointer(3), new WitnessSet(1, 1));
    assertThat(node.readLatest(List.of()).orElseThrow().pointer()).isEqualTo(createPointer(3));
  }

  @Test
  void readsWithoutTheStoreAfterTheRestartOfAMinority() {
    catalog.transact(new Operation.Create(RootEntry.PATH, createPointer(1).toBytes()));
    catalog.transact(
        RootEntry.readLatest(catalog).createSwap(createPointer(2), new WitnessSet(1, 3)));
    AtomicBoolean isStoreDown = new AtomicBoolean();
    ObjectStore failingStore =
        new ForwardingObjectStore(store) {
          @Override
          public ObjectPage listObjects(String prefix, String startAfter) {
            if (isStoreDown.get()) {
              throw new LockstepException(ErrorCode.UNAVAILABLE, "the store is down");
            }
            return super.listObjects(prefix, startAfter);
          }
        };
    WitnessQuorum node =
        new WitnessQuorum(this, _ -> List.of(), failingStore, SystemScheduler.INSTANCE);
    // The first witness is unreachable, so this read admits the other two.
    witness = null;
    var _ = node.revealPointer(RootEntry.readLatest(catalog));
    var _ = node.readLatest(List.of());

    isStoreDown.set(true);
    witness = new Witness(catalog, /* startId= */ 2, MonotonicClock.SYSTEM);

    assertThat(node.readLatest(List.of()).orElseThrow().pointer()).isEqualTo(createPointer(2));
  }

  @Override
  public List<Integer> discoverWitnesses(List<Integer> currentIds) {
    return List.of(0);
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request) {
    Witness target = witnessIndex == 0 ? witness : otherWitnesses.get(witnessIndex - 1);
    return target == null
        ? CompletableFuture.failedFuture(new IOException("connection refused"))
        : CompletableFuture.completedFuture(target.handleRequest(request));
  }

  private WitnessQuorum publishRoot(RootPointer pointer, WitnessSet witnesses) {
    catalog.transact(RootEntry.readLatest(catalog).createSwap(pointer, witnesses));
    WitnessQuorum node = new WitnessQuorum(this, _ -> List.of(), store, SystemScheduler.INSTANCE);
    assertThat(node.revealPointer(RootEntry.readLatest(catalog))).isEqualTo(pointer);
    return node;
  }

  static RootPointer createPointer(long sequence) {
    NodeRef ref = new NodeRef(new PackId(false, 1, sequence), 0, 1, 0, sequence, NodeRef.NONE, 0);
    return new RootPointer(sequence, ref, ref, FeatureSet.NONE);
  }
}
