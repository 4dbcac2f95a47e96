package dev.lockstep.server;

import dev.lockstep.cluster.SharedStoreCheck;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node that started before the sequencer, and turns out to use a copy of its store. If that
 * copy is up to date, the node could otherwise take over and commit into it. Also stops a node that
 * has outlived a move of the store.
 */
final class StoreWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreWatch.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final SharedStoreCheck storeCheck;
  private final StoreMoveCheck moveCheck;
  private final Membership membership;
  private final Runnable stopAction;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("store-watch").factory());

  StoreWatch(
      SharedStoreCheck storeCheck,
      StoreMoveCheck moveCheck,
      Membership membership,
      Runnable stopAction) {
    this.storeCheck = storeCheck;
    this.moveCheck = moveCheck;
    this.membership = membership;
    this.stopAction = stopAction;
  }

  void start() {
    long intervalMillis = POLL_INTERVAL.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(this::checkStore, 0, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private void checkStore() {
    try {
      moveCheck.checkIfNotified();
      membership.findRemoteSequencer().ifPresent(storeCheck::checkIfReachable);
    } catch (RuntimeException e) {
      if (e instanceof LockstepException error && error.getCode() == ErrorCode.INVALID_REQUEST) {
        LOG.error("this node stops serving: {}", e.getMessage());
        stopAction.run();
      } else {
        LOG.debug("cannot compare the store with the sequencer's", e);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
