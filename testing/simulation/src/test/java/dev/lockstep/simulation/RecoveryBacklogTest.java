package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryBacklogTest extends OutageTestBase {
  private static final int ATTEMPT_COUNT = 600;
  private static final Duration TRANSACTION_TIME = Duration.ofMillis(20);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1500);

  private int queueLength;

  @Test
  void keepsItsTermWhileItDiscardsManyAttemptsThroughASlowCatalog() {
    world.runScript(
        () -> {
          int writerIndex = world.findNode(/* isSequencer= */ false);
          var _ =
              callNode(
                  writerIndex,
                  node ->
                      world
                          .cluster()
                          .getProcess(writerIndex)
                          .mapConcurrently(
                              IntStream.range(0, ATTEMPT_COUNT).boxed().toList(),
                              index ->
                                  node.getCommitter()
                                      .openAttempt("key-" + index, new Fingerprint(index))));
          assertThat(world.observer().getOpenAttemptIds()).hasSize(ATTEMPT_COUNT);
          long epoch = world.observer().getEpoch();
          transactionFault = this::waitInQueue;

          world.cluster().getProcess(writerIndex).killProcess();

          assertThat(
                  world.waitUntil(
                      () -> world.observer().getOpenAttemptIds().isEmpty(), Duration.ofSeconds(30)))
              .isTrue();
          assertThat(world.observer().getEpoch()).isEqualTo(epoch);
        });
  }

  /** The catalog applies one transaction at a time. */
  private void waitInQueue(Scheduler process) {
    Duration waitTime = TRANSACTION_TIME.multipliedBy(++queueLength);
    try {
      process.sleep(waitTime);
    } finally {
      queueLength--;
    }
    if (waitTime.compareTo(RESPONSE_TIMEOUT) > 0) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "no response for " + RESPONSE_TIMEOUT);
    }
  }
}
