package dev.lockstep.simulation;

import dev.lockstep.simulation.check.CatalogObserver;
import dev.lockstep.simulation.check.GuardedStore;
import dev.lockstep.simulation.check.History;
import dev.lockstep.simulation.cluster.Cluster;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.cluster.Witnesses;
import dev.lockstep.simulation.runtime.CatalogServer;
import dev.lockstep.simulation.runtime.EventLoop;
import dev.lockstep.simulation.runtime.FaultInjector;
import dev.lockstep.simulation.runtime.Network;
import dev.lockstep.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Everything that one seed simulates.
 *
 * @param controller runs the script and the clients, and never fails
 */
record World(
    EventLoop loop,
    FaultInjector faults,
    GuardedStore store,
    History history,
    CatalogObserver observer,
    Witnesses witnesses,
    Cluster cluster,
    SimulatedProcess controller) {
  private static final Duration MAX_RUN_TIME = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  static World createWorld(long seed, NodeAdapter adapter) {
    EventLoop loop = new EventLoop(seed);
    FaultInjector faults = new FaultInjector(loop.getRandom());
    Network network = new Network(loop, faults);
    CatalogServer catalog = new CatalogServer(network);
    GuardedStore store = new GuardedStore(loop);
    History history = new History();
    Witnesses witnesses = new Witnesses(network, catalog, history.getFreshness(), adapter);
    return new World(
        loop,
        faults,
        store,
        history,
        new CatalogObserver(catalog, store, history),
        witnesses,
        new Cluster(network, catalog, witnesses, store, adapter),
        new SimulatedProcess(loop, true));
  }

  /** Starts the cluster, then runs {@code script} while the promises are checked. Call it once. */
  void runScript(Runnable script) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    controller.execute(
        () -> {
          cluster.startProcesses(controller);
          history.getFreshness().recordRevealed(Cluster.SCHEMA_VERSION);
          script.run();
          completion.complete(true);
        });
    try (loop) {
      loop.runUntilDone(completion, MAX_RUN_TIME, observer::checkCatalog);
    }
  }

  /** Returns the index of the sequencer, or of the first other node. */
  int findNode(boolean isSequencer) {
    return IntStream.range(0, Cluster.NODE_COUNT)
        .filter(index -> runOnNode(index, node -> node.commits().isSequencer() == isSequencer))
        .findFirst()
        .orElseThrow();
  }

  /** Runs {@code handler} on a node, and waits for it without a timeout. */
  <T> T runOnNode(int nodeIndex, Function<Node, T> handler) {
    Node node = cluster.sendRequest(controller, nodeIndex, Function.identity());
    return controller.getResult(node.scheduler().startTask(() -> handler.apply(node)));
  }

  /** Blocks the script until {@code condition} holds or {@code timeout} passes. */
  boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = controller.getNanos();
    while (!condition.getAsBoolean()) {
      if (controller.hasElapsed(startNanos, timeout)) {
        return false;
      }
      controller.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
