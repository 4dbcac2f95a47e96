package dev.lockstep.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.outcome.OutcomePolicy;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.PublicationListener;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.edit.SealedPack;
import dev.lockstep.simulation.runtime.CatalogServer;
import dev.lockstep.simulation.runtime.EventLoop;
import dev.lockstep.simulation.runtime.FaultInjector;
import dev.lockstep.simulation.runtime.Network;
import dev.lockstep.simulation.runtime.Network.Link;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import dev.lockstep.simulation.runtime.StoreClient;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The nodes, the catalog and the store of one simulation. A killed node restarts, empty. */
public final class Cluster {
  public static final int NODE_COUNT = 3;

  /** The version that creates the tables. */
  public static final long SCHEMA_VERSION = 1;

  private static final Link NODE_LINK =
      new Link(Duration.ofNanos(100_000), Duration.ofMillis(3), Duration.ofSeconds(6));
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MIN_RESTART_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(5);

  /** Tiny runs, so that lookups use filters and blocks as well as recent outcomes. */
  private static final OutcomePolicy OUTCOMES = new OutcomePolicy(Duration.ofHours(24), 24, 3);

  /** Even smaller runs, so that lookups also use merged filters. */
  private static final OutcomePolicy MERGED_OUTCOMES =
      new OutcomePolicy(Duration.ofHours(24), 1, 2);

  private final EventLoop loop;
  private final FaultInjector faults;
  private final Network network;
  private final CatalogServer catalogServer;
  private final Witnesses witnesses;
  private final ObjectStore store;
  private final NodeAdapter adapter;
  private final Map<Integer, SimulatedProcess> processes = new HashMap<>();
  private final Map<Integer, Node> nodes = new HashMap<>();
  private final Set<Integer> isolatedNodes = new HashSet<>();

  private boolean resetsConnections;
  private boolean hasFeed = true;
  private Consumer<Node> startListener = _ -> {};

  public Cluster(
      Network network,
      CatalogServer catalog,
      Witnesses witnesses,
      ObjectStore store,
      NodeAdapter adapter) {
    this.loop = network.getLoop();
    this.faults = network.getFaults();
    this.network = network;
    this.catalogServer = catalog;
    this.witnesses = witnesses;
    this.store = store;
    this.adapter = adapter;
  }

  /** Starts all nodes at once on an empty warehouse, and creates the tables. */
  public void startProcesses(SimulatedProcess caller) {
    IntStream.range(0, NODE_COUNT).forEach(this::startProcess);
    while (nodes.size() < NODE_COUNT) {
      caller.sleep(MIN_RESTART_DELAY);
    }
    var _ =
        sendRequest(
            caller,
            0,
            node -> {
              Attempt attempt = node.getCommitter().openMaintenanceAttempt();
              return node.getCommitter().submit(attempt, Tables.createSchema(), node.checker());
            });
  }

  /** Calls {@code listener} for every node, now and after each restart. */
  public void setStartListener(Consumer<Node> listener) {
    startListener = listener;
    nodes.values().forEach(startListener);
  }

  public SimulatedProcess getProcess(int nodeIndex) {
    return requireNonNull(processes.get(nodeIndex));
  }

  /** Cuts a node off from the other nodes. It still reaches the catalog, the store and clients. */
  public void isolateNode(int nodeIndex) {
    isolatedNodes.add(nodeIndex);
  }

  /** Makes a crash that of a process, which its peers notice, instead of a silent machine. */
  public void enableConnectionResets() {
    resetsConnections = true;
  }

  /** Makes every node one that follows no dataset, so that no feed hides its stale reads. */
  public void disableFeed() {
    hasFeed = false;
  }

  public int chooseNode() {
    return loop.getRandom().nextInt(NODE_COUNT);
  }

  /** Returns the store as a client process sees it. */
  public ObjectStore connectStore(SimulatedProcess process) {
    return new StoreClient(store, network, process);
  }

  /** Runs {@code handler} on a node. The network may lose, delay or duplicate the request. */
  public <T> T sendRequest(SimulatedProcess caller, int nodeIndex, Function<Node, T> handler) {
    return network.sendRequest(
        caller,
        NODE_LINK,
        task -> deliverTask(nodeIndex, task),
        true,
        () -> {
          Node node = nodes.get(nodeIndex);
          if (node == null) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "connection refused");
          }
          return handler.apply(node);
        });
  }

  private byte[] sendToSequencer(
      int sourceIndex, SimulatedProcess source, int targetIndex, byte[] request) {
    if (isolatedNodes.contains(sourceIndex) || isolatedNodes.contains(targetIndex)) {
      source.sleep(SILENCE_TIMEOUT);
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the node is unreachable");
    }
    Supplier<byte[]> call =
        () ->
            sendRequest(
                source,
                targetIndex,
                node ->
                    node.commits()
                        .getSequencerService()
                        .handleRequest(adapter.adaptRequest(request, node)));
    SimulatedProcess target = getProcess(targetIndex);
    if (!resetsConnections || !target.isAlive()) {
      return call.get();
    }
    CompletableFuture<byte[]> response = source.startTask(call);
    var _ =
        target
            .getExit()
            .thenRun(
                () -> {
                  if (!response.isDone()) {
                    response.completeExceptionally(
                        new LockstepException(ErrorCode.UNAVAILABLE, "connection reset"));
                  }
                });
    return source.getResult(response);
  }

  private void deliverTask(int nodeIndex, Runnable task) {
    if (nodes.containsKey(nodeIndex)) {
      getProcess(nodeIndex).execute(task);
    } else {
      // Without a node, the task only reports the refused connection and does not block.
      task.run();
    }
  }

  private void startProcess(int nodeIndex) {
    SimulatedProcess process = new SimulatedProcess(loop, false);
    process.setComputationTime(faults::drawComputationTime);
    processes.put(nodeIndex, process);
    var _ =
        process
            .getExit()
            .thenRun(
                () -> {
                  nodes.remove(nodeIndex);
                  Duration delay = faults.drawDuration(MIN_RESTART_DELAY, MAX_RESTART_DELAY);
                  loop.scheduleEvent(delay, () -> startProcess(nodeIndex));
                });
    process.execute(() -> startNode(nodeIndex, process));
  }

  private void startNode(int nodeIndex, SimulatedProcess process) {
    Scheduler scheduler = adapter.adaptScheduler(process);
    WitnessTransport transport = adapter.adaptWitnesses(witnesses.connectClient(process), process);
    Catalog catalog =
        adapter.adaptCatalog(catalogServer.connectClient(process), transport, process);
    ObjectStore nodeStore = adapter.adaptStore(connectStore(process), process);
    CompletableFuture<Node> startedNode = new CompletableFuture<>();
    ConflictChecker checker = adapter.adaptChecker(new PartitionChecker(startedNode));
    CommitConfig config =
        CommitConfig.of(
                new NodeIdentity("node-" + nodeIndex, String.valueOf(nodeIndex)),
                (address, request) ->
                    sendToSequencer(nodeIndex, process, Integer.parseInt(address), request))
            .withWitnesses(transport)
            .withHooks(
                SequencerHooks.DEFAULT.withListener(
                    adapter.adaptFeed(
                        hasFeed ? new Feed(process) : SequencerHooks.DEFAULT.listener(),
                        catalog,
                        process)))
            .withScheduler(scheduler)
            .withOutcomePolicy(nodeIndex == 1 ? MERGED_OUTCOMES : OUTCOMES);
    try {
      Node node = Node.startNode(config, catalog, nodeStore, checker, adapter);
      startedNode.complete(node);
      nodes.put(nodeIndex, node);
      startListener.accept(node);
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      process.killProcess();
    }
  }

  /** Stands in for the feed's RPCs: each node gets a pack's encoded nodes, and then its pointer. */
  private final class Feed implements PublicationListener {
    private final SimulatedProcess sequencer;

    Feed(SimulatedProcess sequencer) {
      this.sequencer = sequencer;
    }

    @Override
    public void onSealed(SealedPack pack) {
      nodes.values().forEach(node -> adapter.adaptCache(node, pack));
      List<DatasetUpdate> updates = transmitUpdates(pack);
      pushMessage(
          node ->
              node.feed().applyUpdates(adapter.adaptFeedPointer(pack.getPointer(), node), updates));
    }

    @Override
    public void onPublished(SealedPack pack) {
      List<DatasetUpdate> updates = transmitUpdates(pack);
      pushMessage(node -> node.feed().applyPublication(pack.getPointer(), updates));
    }

    private static List<DatasetUpdate> transmitUpdates(SealedPack pack) {
      return pack.listDatasetUpdates().stream()
          .map(update -> DatasetUpdate.fromBytes(update.toBytes()))
          .toList();
    }

    private void pushMessage(Consumer<Node> handler) {
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        // The others stand for nodes that follow none of the pack's datasets.
        if (sequencer.getRandom().nextInt(3) > 0) {
          pushMessage(nodeIndex, handler);
        }
      }
    }

    private void pushMessage(int nodeIndex, Consumer<Node> handler) {
      var _ =
          network.startRequest(
              sequencer,
              NODE_LINK,
              task -> deliverTask(nodeIndex, task),
              true,
              () -> {
                Optional.ofNullable(nodes.get(nodeIndex)).ifPresent(handler);
                return true;
              });
    }
  }
}
