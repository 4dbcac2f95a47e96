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
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WitnessQuorumTest implements WitnessTransport {
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private Witness witness = new Witness(catalog);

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

    witness = new Witness(laggingReplica);

    assertThat(node.readLatest(List.of()).orElseThrow().pointer()).isEqualTo(createPointer(3));
  }

  @Override
  public int discoverWitnesses() {
    return 1;
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request) {
    return CompletableFuture.completedFuture(witness.handleRequest(request));
  }

  private WitnessQuorum publishRoot(RootPointer pointer, WitnessSet witnesses) {
    catalog.transact(RootEntry.readLatest(catalog).createSwap(pointer, witnesses));
    WitnessQuorum node = new WitnessQuorum(this, _ -> List.of(), SystemScheduler.INSTANCE);
    assertThat(node.revealPointer(RootEntry.readLatest(catalog))).isEqualTo(pointer);
    return node;
  }

  private static RootPointer createPointer(long sequence) {
    NodeRef ref = new NodeRef(new PackId(false, 1, sequence), 0, 1, 0, sequence, NodeRef.NONE, 0);
    return new RootPointer(sequence, ref, ref);
  }
}
