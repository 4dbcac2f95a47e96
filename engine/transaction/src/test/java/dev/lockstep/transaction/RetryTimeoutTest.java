package dev.lockstep.transaction;

import static dev.lockstep.transaction.TestWarehouse.createAppend;
import static dev.lockstep.transaction.TestWarehouse.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose next append to {@code EVENTS} must execute twice, because its schema is stale. */
class RetryTimeoutTest extends WarehouseTestBase {
  private final ManualClockScheduler scheduler = new ManualClockScheduler();
  private TransactionManager manager;

  @BeforeEach
  void cacheStaleSchema(@TempDir Path directory) {
    manager =
        new TransactionManager(
            TransactionConfig.createDefault(directory, TestWarehouse.CLUSTER_SECRET)
                .withScheduler(scheduler),
            warehouse.getCommitService().getCommitter(),
            warehouse.getResolver(),
            warehouse.getEngine(),
            warehouse.getStore());
    manager.commit(createAppendRequest());
    warehouse.execute("DROP TABLE fleet.events", "CREATE TABLE fleet.events (id BIGINT)");
  }

  @Test
  void opensNoSecondAttemptAfterFirstHasWaitedForRetryTimeout() {
    CommitRequest request = createAppendRequest();
    scheduler.nextOpenDelay = Duration.ofSeconds(30);

    warehouse.assertRefused(ErrorCode.OVERLOADED, () -> manager.commit(request));

    assertThat(manager.commit(request).replayed()).isFalse();
    assertThat(readTable(EVENTS)).containsExactly("7");
  }

  @Test
  void excludesFirstExecutionFromRetryTimeout() {
    scheduler.nextExecutionDelay = Duration.ofMinutes(5);

    manager.commit(createAppendRequest());

    assertThat(scheduler.getNanos()).isEqualTo(Duration.ofMinutes(5).toNanos());
    assertThat(readTable(EVENTS)).containsExactly("7");
  }

  private static CommitRequest createAppendRequest() {
    return createRequest(
        BaseVersion.OMITTED, List.of(), DatasetRights.ALL, createAppend(EVENTS, "{'id':7}"));
  }

  private static final class ManualClockScheduler implements Scheduler {
    /** Elapses after a request's first clock read, which precedes the opening of its attempt. */
    Duration nextOpenDelay = Duration.ZERO;

    /** Elapses in {@link #getRandom}, which the execution of operations calls. */
    Duration nextExecutionDelay = Duration.ZERO;

    private long nowNanos;

    @Override
    public long getNanos() {
      long nanos = nowNanos;
      nowNanos += nextOpenDelay.toNanos();
      nextOpenDelay = Duration.ZERO;
      return nanos;
    }

    @Override
    public RandomGenerator getRandom() {
      nowNanos += nextExecutionDelay.toNanos();
      nextExecutionDelay = Duration.ZERO;
      return SystemScheduler.INSTANCE.getRandom();
    }

    @Override
    public Instant getWallTime() {
      return SystemScheduler.INSTANCE.getWallTime();
    }

    @Override
    public void execute(Runnable task) {
      SystemScheduler.INSTANCE.execute(task);
    }

    @Override
    public boolean waitFor(CompletableFuture<?> future, Duration timeout) {
      return SystemScheduler.INSTANCE.waitFor(future, timeout);
    }
  }
}
