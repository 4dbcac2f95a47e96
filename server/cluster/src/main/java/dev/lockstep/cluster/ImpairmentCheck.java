package dev.lockstep.cluster;

import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.common.Futures;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up a node's maintenance and readiness while it cannot reach the store or the sequencer. It
 * still answers pings then, so the other nodes would not notice.
 */
public final class ImpairmentCheck implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ImpairmentCheck.class);
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Consecutive failures. They outlast a failover of the sequencer, or a pause of this node. */
  private static final int MIN_FAILURE_COUNT = 3;

  private final Membership membership;
  private final ObjectStore store;
  private final RpcClient client;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("impairment").factory());
  private int failureCount;

  public ImpairmentCheck(Membership membership, ObjectStore store, RpcClient client) {
    this.membership = membership;
    this.store = store;
    this.client = client;
  }

  public void start() {
    if (!ClusterView.listProbedDuties(membership.getSelf()).isEmpty()) {
      var _ =
          executor.scheduleWithFixedDelay(
              this::checkBackends, INTERVAL.toMillis(), INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void checkBackends() {
    try {
      if (hasSubstitute()) {
        Futures.await(
            CompletableFuture.runAsync(this::probeBackends, Futures.VIRTUAL_THREADS)
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
      }
      failureCount = 0;
    } catch (RuntimeException e) {
      if (++failureCount == MIN_FAILURE_COUNT) {
        LOG.warn("cannot reach the store or the sequencer, so other nodes take over", e);
      }
    }
    membership.setImpaired(failureCount >= MIN_FAILURE_COUNT);
  }

  private boolean hasSubstitute() {
    Member self = membership.getSelf();
    Set<Duty> duties = ClusterView.listProbedDuties(self);
    return membership.getView().getMembers().stream()
        .anyMatch(member -> !member.equals(self) && !Collections.disjoint(member.duties(), duties));
  }

  private void probeBackends() {
    var _ = store.findSize(Warehouse.MARKER_KEY);
    membership.findRemoteSequencer().ifPresent(address -> client.checkReachable(address, TIMEOUT));
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
