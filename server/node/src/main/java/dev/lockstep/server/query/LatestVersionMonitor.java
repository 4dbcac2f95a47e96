package dev.lockstep.server.query;

import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether this node can confirm the latest version, so that a caller with an alternative need
 * not wait for its own attempt to fail. Thread-safe.
 */
public final class LatestVersionMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LatestVersionMonitor.class);

  /** Far longer than a confirmation takes on a busy node or a slow network. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofMillis(500);

  /** Bounds the staleness with which an idle node enters an outage. */
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Repeated reads of the latest version, until one succeeds. */
  private record Probe(CompletableFuture<?> success, Deadline timeout) {}

  private final HeadTracker heads;
  private final Scheduler scheduler;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private volatile Probe probe;

  private LatestVersionMonitor(HeadTracker heads, Scheduler scheduler) {
    this.heads = heads;
    this.scheduler = scheduler;
    this.probe =
        new Probe(
            CompletableFuture.completedFuture(true),
            Deadline.createAfter(scheduler, Duration.ZERO));
  }

  public static LatestVersionMonitor start(HeadTracker heads, Scheduler scheduler) {
    LatestVersionMonitor monitor = new LatestVersionMonitor(heads, scheduler);
    scheduler.execute(monitor::runRefreshes);
    return monitor;
  }

  /** Returns whether a probe has been without success for the timeout. Does not block. */
  boolean isFailing() {
    Probe current = probe;
    return !current.success.isDone() && current.timeout.hasPassed();
  }

  /** Returns whether a confirmation succeeds in time. During an outage, it returns at once. */
  public boolean canConfirm() {
    Probe current = startProbe();
    return scheduler.waitFor(current.success, current.timeout.getRemaining());
  }

  private synchronized Probe startProbe() {
    if (probe.success.isDone()) {
      probe =
          new Probe(
              CompletableFuture.runAsync(this::readUntilConfirmed, scheduler),
              Deadline.createAfter(scheduler, FAILURE_TIMEOUT));
    }
    return probe;
  }

  private void readUntilConfirmed() {
    do {
      try {
        var _ = heads.readLatest();
        return;
      } catch (RuntimeException e) {
        LOG.debug("cannot confirm the latest version: {}", e.getMessage());
      }
    } while (!scheduler.waitFor(closed, RETRY_DELAY));
  }

  /** Without witnesses, each read would be a load on the catalog's leader. */
  private void runRefreshes() {
    while (!scheduler.waitFor(closed, REFRESH_INTERVAL) && !heads.hasUnsupportedFeature()) {
      if (heads.hasWitnesses()) {
        var _ = startProbe();
      }
    }
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
