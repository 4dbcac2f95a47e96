package dev.lockstep.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TimeSlices;
import dev.lockstep.server.query.ReplicaWarmer;
import dev.lockstep.server.query.StartupReplay;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a new JVM for its share of the queries, while the node already serves requests. See
 * journal/warm-up.md.
 *
 * <p>A {@link SyntheticLoad} runs against two more nodes in this JVM, whose warehouse is in memory,
 * so that the request paths, forwarding and the feed get loaded and compiled. Real queries end it,
 * as they do the same. Real commits replace the synthetic ones, and end the load on a node without
 * spare cores, if there are no queries to prepare for.
 *
 * <p>If the cluster has working sets, the node is ready after their {@link StartupReplay}, which
 * the synthetic load accompanies only on spare cores. Otherwise it is ready at once.
 */
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  static final int MAX_SYNTHETIC_ROUNDS = 200;
  private static final int MAX_SYNTHETIC_TERMS = 32;
  private static final int MAX_REAL_COMMITS_PER_TERM = 50;

  /** Applies once the cluster answers queries. One core needs minutes for all rounds. */
  static final Duration MAX_SYNTHETIC_TIME = Duration.ofSeconds(25);

  /** The node is ready after this time, even if the store does not answer. */
  static final Duration READINESS_TIMEOUT = Duration.ofSeconds(55);

  /** No query is loaded after this time. Those in progress end before READINESS_TIMEOUT. */
  private static final Duration MAX_LOAD_TIME = Duration.ofSeconds(40);

  /** No query is repeated after this time. */
  private static final Duration MAX_REPETITION_TIME = Duration.ofSeconds(8);

  /** A short replay does not end the synthetic load before this many rounds. */
  private static final int MIN_SYNTHETIC_ROUNDS = 10;

  /** More real statements or commits in one round show that the node has load of its own. */
  private static final int MAX_REAL_STATEMENTS_PER_ROUND = 10;

  /** C2 compiles a method after thousands of calls, which only spare cores can afford. */
  private static final int CORES_PER_SYNTHETIC_CLIENT = 2;

  /** In all rounds, these bring the request path to C2's threshold even on one core. */
  private static final int EXTRA_QUERY_BATCHES_PER_ROUND = 6;

  private static final int MAX_SYNTHETIC_CLIENTS = 3;

  private static final NodeConfig.Resources SYNTHETIC_RESOURCES =
      new NodeConfig.Resources(64 << 20, 256 << 20, 1);

  private final NodeConfig config;
  private final NodeServices services;
  private final Function<NodeServices, SyntheticClient> otherClients;
  private final ReplicaWarmer warmer;
  private final MonotonicClock clock;
  private final long startNanos;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Thread thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(this::run);
  private long commitRequestCount;

  WarmUp(
      NodeConfig config,
      NodeServices services,
      Function<NodeServices, SyntheticClient> otherClients,
      MonotonicClock clock) {
    this.clock = clock;
    this.startNanos = clock.getNanos();
    this.config = config;
    this.services = services;
    this.otherClients = otherClients;
    this.warmer = services.queries().getWarmer();
  }

  void start() {
    thread.start();
  }

  /** Returns at once, so that the node can leave the cluster before it calls {@link #close}. */
  void requestStop() {
    stopSignal.countDown();
    warmer.cancelQueries();
  }

  private void run() {
    try {
      Optional<StartupReplay> replay =
          config.duties().contains(Duty.QUERY)
              ? Optional.of(warmer.prepareReplay(services.backends().store()))
                  .filter(StartupReplay::hasWorkingSets)
              : Optional.empty();
      int queryCount = 0;
      int roundCount;
      if (replay.isPresent() && getClientCount() == 1) {
        // The synthetic nodes would take more of the core than the replay does.
        queryCount = runReplay(replay.get());
        roundCount = 0;
      } else if (replay.isPresent()) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
          Future<Integer> result = executor.submit(() -> runReplay(replay.get()));
          roundCount = runSyntheticLoad(count -> count >= MIN_SYNTHETIC_ROUNDS && result.isDone());
          queryCount = Futures.await(result);
        }
      } else {
        warmer.finishStart();
        roundCount = runSyntheticLoad(_ -> false);
        runSyntheticTerms();
      }
      LOG.info(
          "warmed up: elapsed_ms={} replayed_queries={} synthetic_rounds={}",
          clock.getElapsedSince(startNanos).toMillis(),
          queryCount,
          roundCount);
    } catch (IOException | RuntimeException e) {
      LOG.warn("the warm-up failed, so the first requests will be slower", e);
    } finally {
      if (config.duties().contains(Duty.QUERY)) {
        TimeSlices.deprioritizeCompiler();
      }
      warmer.finishStart();
      services.membership().endStandby();
    }
  }

  /** Returns the number of distinct queries. */
  private int runReplay(StartupReplay replay) {
    int queryCount = replay.loadQueries(() -> shouldStop(MAX_LOAD_TIME));
    // The queries of clients that ignore readiness compile the same code.
    replay.repeatQueries(
        () -> shouldStop(MAX_REPETITION_TIME) || warmer.getClientPageCount() > queryCount);
    return queryCount;
  }

  private boolean shouldStop(Duration timeLimit) {
    return stopSignal.getCount() == 0 || clock.hasElapsed(startNanos, timeLimit);
  }

  /**
   * A node that answers queries has a smaller cluster to sequence, and other work for its cores.
   */
  private void runSyntheticTerms() {
    if (config.duties().contains(Duty.SEQUENCER) && !config.duties().contains(Duty.QUERY)) {
      Deadline deadline = Deadline.createAfter(clock, MAX_SYNTHETIC_TIME);
      for (int count = 0;
          count < MAX_SYNTHETIC_TERMS && !deadline.hasPassed() && stopSignal.getCount() > 0;
          count++) {
        long version = services.commits().getHeadTracker().readAtLeast(0).version();
        var _ = SyntheticSequencerLoad.runTerm();
        if (services.commits().isSequencer()
            && services.commits().getHeadTracker().readAtLeast(0).version() - version
                > MAX_REAL_COMMITS_PER_TERM) {
          return;
        }
      }
    }
  }

  /** Returns the number of rounds, which {@code isFinished} also receives before each round. */
  int runSyntheticLoad(IntPredicate isFinished) throws IOException {
    // Nothing outside this process knows the secret, and no other node learns the ports.
    String secret = UUID.randomUUID().toString();
    Path directory = config.dataDirectory().resolve("warm-up");
    EnumSet<Duty> queryDuty = EnumSet.of(Duty.QUERY);
    Backends backends = Backends.createInMemory();
    int roundCount = 0;
    try (Node entry =
            Node.start(
                createSyntheticConfig("entry", EnumSet.complementOf(queryDuty), directory, secret),
                backends);
        Node replica =
            Node.start(createSyntheticConfig("replica", queryDuty, directory, secret), backends);
        SyntheticStoreLoad storeLoad = new SyntheticStoreLoad()) {
      AtomicLong pageCount = new AtomicLong();
      // On saturated cores, one round can take a minute.
      BooleanSupplier hasQueryLoad =
          () -> warmer.getClientPageCount() - pageCount.get() > getMaxRealRequestCount();
      SyntheticLoad load =
          new SyntheticLoad(List.of(entry.getUrl(), replica.getUrl()), secret, hasQueryLoad);
      load.createTables();
      SyntheticClient otherClient = otherClients.apply(replica.getServices());
      pageCount.set(warmer.getClientPageCount());
      while (roundCount < MAX_SYNTHETIC_ROUNDS
          && !isFinished.test(roundCount)
          && !(clock.hasElapsed(startNanos, MAX_SYNTHETIC_TIME)
              && services.membership().getView().hasRoutes())
          && stopSignal.getCount() > 0
          && !hasQueryLoad.getAsBoolean()) {
        pageCount.set(warmer.getClientPageCount());
        boolean hasCommitLoad = pollCommitLoad();
        if (hasCommitLoad && getClientCount() == 1) {
          break;
        }
        if (roundCount >= MIN_SYNTHETIC_ROUNDS && config.duties().contains(Duty.QUERY)) {
          IntStream.range(0, getClientCount()).forEach(_ -> load.sendQueries(otherClient));
        }
        storeLoad.sendReads();
        // The first rounds can delay readiness.
        runRound(load, roundCount < MIN_SYNTHETIC_ROUNDS ? 1 : getClientCount(), hasCommitLoad);
        if (roundCount >= MIN_SYNTHETIC_ROUNDS && config.duties().contains(Duty.QUERY)) {
          load.clearCaches();
          IntStream.range(0, EXTRA_QUERY_BATCHES_PER_ROUND).forEach(_ -> load.sendQueries());
        }
        roundCount++;
      }
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    return roundCount;
  }

  private void runRound(SyntheticLoad load, int clientCount, boolean hasCommitLoad) {
    var _ =
        Futures.mapConcurrently(
            IntStream.range(0, clientCount).boxed().toList(),
            clientIndex -> {
              // One commit remains, so that the queries read new files.
              if (clientIndex == 0 || !hasCommitLoad) {
                load.sendCommit();
              }
              if (config.duties().contains(Duty.QUERY)) {
                IntStream.range(0, clientCount).forEach(_ -> load.sendQueries());
                if (clientIndex == 0) {
                  load.sendNewShape();
                }
              }
              return true;
            },
            Futures.VIRTUAL_THREADS);
  }

  private int getClientCount() {
    return config.duties().contains(Duty.QUERY)
        ? Math.clamp(
            config.resources().queryThreadCount() / CORES_PER_SYNTHETIC_CLIENT,
            1,
            MAX_SYNTHETIC_CLIENTS)
        : 1;
  }

  /** A round of several clients takes longer. */
  private int getMaxRealRequestCount() {
    return MAX_REAL_STATEMENTS_PER_ROUND * getClientCount();
  }

  /**
   * Returns whether the node has had load since the last call, in a cluster that answers no
   * queries. Nothing else would end the synthetic load there, which competes with the commits.
   */
  private boolean pollCommitLoad() {
    long previousCount = commitRequestCount;
    commitRequestCount = services.transactions().getCommitRequestCount();
    return commitRequestCount - previousCount > getMaxRealRequestCount()
        && !services.membership().getView().hasRoutes();
  }

  private NodeConfig createSyntheticConfig(
      String name, Set<Duty> duties, Path directory, String secret) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    return new NodeConfig(
        NodeIdentity.SYNTHETIC_NAME_PREFIX + "-" + name,
        directory.resolve(name),
        new NodeConfig.Network(
            loopback, loopback.getHostAddress(), 0, 0, 0, new RpcSecurity(secret, null)),
        duties,
        secret,
        config.retention(),
        List.of(),
        SYNTHETIC_RESOURCES,
        new NodeConfig.Tuning(Set.of(Optimization.WARM_UP), MAX_SYNTHETIC_TIME));
  }

  @Override
  public void close() {
    requestStop();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
