package dev.lockstep.server;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a new JVM for its share of the queries, while the node already serves requests. See
 * journal/warm-up.md.
 *
 * <p>A {@link SyntheticLoad} runs against two more nodes in this JVM, whose warehouse is in memory,
 * so that the request paths, forwarding and the feed get loaded and compiled. Real queries end it,
 * as they do the same. So do real commits, if there are no queries to prepare for.
 */
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  static final int MAX_SYNTHETIC_ROUNDS = 200;
  private static final int MAX_SYNTHETIC_TERMS = 32;
  private static final int MAX_REAL_COMMITS_PER_TERM = 50;

  /** Applies once the cluster answers queries. One core needs minutes for all rounds. */
  static final Duration MAX_SYNTHETIC_TIME = Duration.ofSeconds(25);

  /** More real statements or commits in one round show that the node has load of its own. */
  private static final int MAX_REAL_STATEMENTS_PER_ROUND = 10;

  private static final NodeConfig.Resources SYNTHETIC_RESOURCES =
      new NodeConfig.Resources(64 << 20, 256 << 20, 1);

  private final NodeConfig config;
  private final NodeServices services;
  private final MonotonicClock clock;
  private final long startNanos;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Thread thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(this::run);
  private long commitRequestCount;

  WarmUp(NodeConfig config, NodeServices services, MonotonicClock clock) {
    this.clock = clock;
    this.startNanos = clock.getNanos();
    this.config = config;
    this.services = services;
  }

  static WarmUp start(NodeConfig config, NodeServices services, MonotonicClock clock) {
    WarmUp warmUp = new WarmUp(config, services, clock);
    warmUp.thread.start();
    return warmUp;
  }

  private void run() {
    try {
      int roundCount = runSyntheticLoad();
      runSyntheticTerms();
      if (stopSignal.getCount() > 0) {
        services.queries().warmReplicas();
      }

      LOG.info(
          "warmed up: elapsed_ms={} synthetic_rounds={}",
          clock.getElapsedSince(startNanos).toMillis(),
          roundCount);
    } catch (IOException | RuntimeException e) {
      LOG.warn("the warm-up failed, so the first requests will be slower", e);
    } finally {
      services.membership().endStandby();
    }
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

  /** Returns the number of rounds. */
  int runSyntheticLoad() throws IOException {
    // Nothing outside this process knows the secret, and no other node learns the ports.
    String secret = UUID.randomUUID().toString();
    Path directory = config.dataDirectory().resolve("warm-up");
    EnumSet<Duty> queryDuty = EnumSet.of(Duty.QUERY);
    Backends backends =
        new Backends(new InMemoryCatalog(), new InMemoryObjectStore(), List.of(), "none");
    int roundCount = 0;
    try (Node entry =
            Node.start(
                createSyntheticConfig(
                    "warm-up", EnumSet.complementOf(queryDuty), directory, secret),
                backends);
        Node _ =
            Node.start(
                createSyntheticConfig("warm-up-replica", queryDuty, directory, secret), backends);
        SyntheticStoreLoad storeLoad = new SyntheticStoreLoad()) {
      SyntheticLoad load = new SyntheticLoad(entry.getUrl(), secret);
      load.createTables();
      long statementCount = getRealStatementCount();
      while (roundCount < MAX_SYNTHETIC_ROUNDS
          && !(clock.hasElapsed(startNanos, MAX_SYNTHETIC_TIME)
              && services.membership().getView().hasRoutes())
          && stopSignal.getCount() > 0
          && !pollCommitLoad()
          && getRealStatementCount() - statementCount <= MAX_REAL_STATEMENTS_PER_ROUND) {
        statementCount = getRealStatementCount();
        load.sendCommit();
        storeLoad.sendReads();
        if (config.duties().contains(Duty.QUERY)) {
          load.sendQueries();
        }
        roundCount++;
      }
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    return roundCount;
  }

  private long getRealStatementCount() {
    return services.engine().getMetrics().statementCount();
  }

  /**
   * Returns whether the node has had load since the last call, in a cluster that answers no
   * queries. Nothing else would end the synthetic load there, which competes with the commits.
   */
  private boolean pollCommitLoad() {
    long previousCount = commitRequestCount;
    commitRequestCount = services.transactions().getCommitRequestCount();
    return commitRequestCount - previousCount > MAX_REAL_STATEMENTS_PER_ROUND
        && !services.membership().getView().hasRoutes();
  }

  private NodeConfig createSyntheticConfig(
      String name, Set<Duty> duties, Path directory, String secret) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    return new NodeConfig(
        name,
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
    stopSignal.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
