package dev.lockstep.commit.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a {@link SlownessDetector} with this process's timer and CPU time. */
public final class SlownessMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SlownessMonitor.class);

  // Random, so that the ticks do not follow the period of a CPU quota.
  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(300);

  private static final Duration CPU_WINDOW = Duration.ofSeconds(1);

  /** A collection that stops all threads uses one core. A process on one core shares it. */
  private static final double MIN_BUSY_CORES =
      Runtime.getRuntime().availableProcessors() == 1 ? 0.5 : 0.9;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final SlownessDetector detector;
  private final Scheduler scheduler;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private boolean isBusy = true;

  public SlownessMonitor(SlownessDetector detector, Scheduler scheduler) {
    this.detector = detector;
    this.scheduler = scheduler;
  }

  /** Runs {@code tickListener}, which starts a probe and must not block, five times a second. */
  public void start(Runnable tickListener) {
    windowStartNanos = scheduler.getNanos();
    windowStartCpuNanos = system.getProcessCpuTime();
    scheduler.executeDedicated(() -> runTicks(tickListener));
  }

  private void runTicks(Runnable tickListener) {
    while (true) {
      Duration interval =
          Duration.ofNanos(
              scheduler.getRandom().nextLong(MIN_INTERVAL.toNanos(), MAX_INTERVAL.toNanos()));
      long startNanos = scheduler.getNanos();
      if (scheduler.waitFor(closed, interval)) {
        return;
      }
      recordTick(scheduler.getElapsedSince(startNanos).minus(interval));
      try {
        tickListener.run();
      } catch (RuntimeException e) {
        LOG.warn("cannot act on the delay of this process", e);
      }
    }
  }

  private void recordTick(Duration lateness) {
    long windowNanos = scheduler.getNanos() - windowStartNanos;
    if (windowNanos >= CPU_WINDOW.toNanos()) {
      long cpuNanos = system.getProcessCpuTime();
      isBusy = cpuNanos - windowStartCpuNanos >= MIN_BUSY_CORES * windowNanos;
      windowStartNanos += windowNanos;
      windowStartCpuNanos = cpuNanos;
    }
    boolean wasSlow = detector.isSlow();
    detector.recordTick(lateness, isBusy);
    if (detector.isSlow() != wasSlow) {
      LOG.warn(
          "this process is {} slower than its peers: delay={} ms, median of the peers={} ms",
          wasSlow ? "no longer" : "much",
          detector.getDelay().toMillis(),
          detector.getPeerDelay().toMillis());
    }
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
