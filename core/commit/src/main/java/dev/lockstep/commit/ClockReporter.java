package dev.lockstep.commit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.commit.proto.CommitProtos.ClockReading;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.request.SequencerClient;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges {@link ClusterClock} readings with the sequencer, so that the median also counts the
 * nodes that do not commit. Thread-safe.
 */
final class ClockReporter {
  private static final Logger LOG = LoggerFactory.getLogger(ClockReporter.class);
  private static final Duration STANDBY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration BACKGROUND_INTERVAL = Duration.ofSeconds(10);

  /** For a node that the median does not count. It only keeps its own sample from expiring. */
  private static final Duration IGNORED_INTERVAL = Duration.ofMinutes(2);

  private final SequencerClient client;
  private final Scheduler scheduler;
  private final CompletableFuture<Boolean> stop = new CompletableFuture<>();

  ClockReporter(SequencerClient client, Scheduler scheduler) {
    this.client = client;
    this.scheduler = scheduler;
  }

  /** Blocks until {@link #stopReports} has been called. */
  void runReports(BooleanSupplier isStandby) {
    Deadline nextReport = Deadline.createAfter(scheduler, Duration.ZERO);
    do {
      try {
        if (isStandby.getAsBoolean() || nextReport.hasPassed()) {
          nextReport = Deadline.createAfter(scheduler, BACKGROUND_INTERVAL);
          if (exchangeReadings(STANDBY_INTERVAL).getIgnoresCaller()) {
            nextReport = Deadline.createAfter(scheduler, IGNORED_INTERVAL);
          }
        }
      } catch (RuntimeException e) {
        LOG.debug("cannot report the clock to the sequencer", e);
      }
    } while (!scheduler.waitFor(stop, STANDBY_INTERVAL));
  }

  void stopReports() {
    stop.complete(true);
  }

  /** Returns the sequencer's reading, or throws {@code UNAVAILABLE} if none answers. */
  @CanIgnoreReturnValue
  ClockReading exchangeReadings(Duration timeout) {
    SequencerRequest request = SequencerRequest.newBuilder().setExchangeClocks(true).build();
    // A sequencer counts a reading only from a node that has had one of its responses.
    var _ = client.sendRequest(request, Deadline.createAfter(scheduler, timeout));
    return client.sendRequest(request, Deadline.createAfter(scheduler, timeout)).getClock();
  }
}
