package dev.lockstep.commit.testing;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** Nodes in one process, on real threads, that share an in-memory catalog and a store. */
public final class TestCluster implements AutoCloseable {
  private static final long CACHE_BYTES = 1L << 30;

  private final InMemoryCatalog catalog;
  private final CountingObjectStore store;
  private final Map<String, CommitService> nodes = new ConcurrentHashMap<>();

  public TestCluster() {
    this(new InMemoryCatalog(), new InMemoryObjectStore());
  }

  public TestCluster(InMemoryCatalog catalog, ObjectStore store) {
    this.catalog = catalog;
    this.store = new CountingObjectStore(store);
  }

  public CountingObjectStore getStore() {
    return store;
  }

  public CommitService startNode(String name) {
    return startNode(name, SequencerHooks.DEFAULT);
  }

  /** Starts a node with an empty cache. */
  public CommitService startNode(String name, SequencerHooks hooks) {
    return startConfiguredNode(name, config -> config.withHooks(hooks));
  }

  public CommitService startConfiguredNode(String name, UnaryOperator<CommitConfig> settings) {
    CommitConfig config =
        CommitConfig.of(
            new NodeIdentity(name, name),
            (address, request) -> nodes.get(address).getSequencerService().handleRequest(request));
    CommitService node =
        CommitService.start(
            settings.apply(config),
            catalog.openSession(),
            store,
            new NodeCache(
                new ConcurrentRangeReader(store::getRange, SystemScheduler.INSTANCE), CACHE_BYTES));
    nodes.put(name, node);
    return node;
  }

  public void stopNode(String name) {
    nodes.get(name).close();
    nodes.remove(name);
  }

  /** Reads the latest version without any cache. */
  public Snapshot readLatest() {
    return Snapshot.open(new NodeFetcher(store::getRange), RootEntry.readLatest(catalog).pointer());
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
  }
}
