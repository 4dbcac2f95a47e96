package dev.lockstep.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  @Test
  void doesNotPollAShortQueueTwice() {
    AtomicLong pollCount = new AtomicLong();
    RunQueue queue = new RunQueue(pollCount::incrementAndGet, 1, Duration.ZERO);

    queue.admitCommit();

    assertThat(pollCount).hasValue(1);
  }

  @Test
  void refusesCommitsWhileOthersWaitAndThenRecovers() {
    Semaphore polls = new Semaphore(0);
    CompletableFuture<Long> length = new CompletableFuture<>();
    RunQueue queue =
        new RunQueue(
            () -> {
              polls.release();
              return Futures.await(length);
            },
            1,
            Duration.ZERO);
    List<CompletableFuture<Void>> waiting =
        Stream.generate(
                () -> CompletableFuture.runAsync(queue::admitCommit, Futures.VIRTUAL_THREADS))
            .limit(2)
            .toList();
    polls.acquireUninterruptibly(waiting.size());

    assertThatThrownBy(queue::admitCommit)
        .isInstanceOfSatisfying(
            LockstepException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED));

    length.complete(0L);
    waiting.forEach(CompletableFuture::join);
    queue.admitCommit();
  }
}
