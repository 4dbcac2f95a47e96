package dev.lockstep.commit.sequencer.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.storage.InMemoryObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** After an outage of the whole store, the standby's PUT can precede the sequencer's retry. */
class PutComparisonTest {
  private static final long EPOCH = 1;
  private static final int PUT_BYTES = 64 << 10;
  private static final Duration VOTE_INTERVAL = Duration.ofMillis(500);

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Boolean> verdicts = new ArrayList<>();
  private final PutComparison comparison =
      new PutComparison(new StoreProbe(new InMemoryObjectStore(), new VotingScheduler()));
  private Duration elapsedTime = Duration.ZERO;
  private Duration recoveryTime = Duration.ofHours(1);

  @Test
  void blamesSequencerWhosePutStillFailsThreeSecondsAfterTheStandbys() {
    runTrial();

    assertThat(elapsedTime).isEqualTo(Duration.ofSeconds(3));
    assertThat(verdicts.removeLast()).isTrue();
    assertThat(verdicts).containsOnly(false);
  }

  @Test
  void keepsSequencerWhoseRetrySucceedsWithinThreeSeconds() {
    recoveryTime = Duration.ofMillis(2500);

    runTrial();

    assertThat(verdicts).containsOnly(false);
    assertThat(comparison.isFaultOfSequencer(EPOCH, PUT_BYTES)).as("a later failure").isFalse();
  }

  private void runTrial() {
    receiveVote();
    tasks.remove().run();
    receiveVote();
  }

  private void receiveVote() {
    int failingPutBytes = elapsedTime.compareTo(recoveryTime) < 0 ? PUT_BYTES : 0;
    verdicts.add(comparison.isFaultOfSequencer(EPOCH, failingPutBytes));
  }

  /** Delivers the sequencer's votes while a task sleeps. */
  private final class VotingScheduler implements Scheduler {
    private final RandomGenerator random = new Random(1);

    @Override
    public long getNanos() {
      return elapsedTime.toNanos();
    }

    @Override
    public Instant getWallTime() {
      return Instant.EPOCH.plus(elapsedTime);
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
      for (long index = 0; index < timeout.dividedBy(VOTE_INTERVAL); index++) {
        elapsedTime = elapsedTime.plus(VOTE_INTERVAL);
        receiveVote();
      }
      return future.isDone();
    }
  }
}
