package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendAfterRead;
import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.outcome.OutcomePolicy;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client reaches the commit of {@code key#N} only through the refusals of the earlier runs. */
@Timeout(120)
class EarlierRefusalsTest {
  /** Each batch is a run of its own. */
  private static final OutcomePolicy POLICY = new OutcomePolicy(Duration.ofHours(25), 1, 2);

  private final AtomicLong shiftNanos = new AtomicLong();
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final TestCommits commits = new TestCommits(cluster.getStore());
  private final CommitService node =
      cluster.startConfiguredNode(
          "node", config -> config.withOutcomePolicy(POLICY).withScheduler(new ShiftedScheduler()));
  private int commitCount;

  @BeforeEach
  void refuseTwoRuns() {
    commits.commitChanges(node, "schema", createTables(1));
    commits.commitChanges(node, "append", appendFiles(0));
    commits.commitChanges(node, "job#0", appendAfterRead(0, 1));
    commits.commitChanges(node, "job#1", appendAfterRead(0, 1));
  }

  @Test
  void keepsRefusalsAsLongAsTheCommit() {
    advanceHours(20);

    commits.commitChanges(node, "job#2", appendFiles(0));

    assertRefusedAfterHours(24);
  }

  @Test
  void keepsRefusalsDuringTheRunThatFollowsTheirLookup() {
    advanceHours(24);
    assertThat(isRefused("job#0")).isTrue();
    assertThat(node.getCommitter().openClientAttempt("job#1"))
        .isInstanceOf(OpenResult.Finished.class);
    advanceHours(24);

    commits.commitChanges(node, "job#2", appendFiles(0));

    assertRefusedAfterHours(24);
  }

  @Test
  void expiresUnreadRefusalsAndAllOtherOutcomes() {
    commits.commitChanges(node, "plain", appendAfterRead(0, 1));
    commits.commitChanges(node, "done#0", appendFiles(0));
    advanceHours(20);
    assertThat(isRefused("plain")).isTrue();
    assertThat(node.getCommitter().findOutcome("done#0")).isInstanceOf(KeyState.Finished.class);

    advanceHours(6);

    assertThat(List.of("job#0", "plain", "done#0"))
        .map(node.getCommitter()::findOutcome)
        .containsOnly(new KeyState.Absent());
  }

  private void assertRefusedAfterHours(int hourCount) {
    advanceHours(hourCount);
    assertThat(List.of("job#0", "job#1")).allMatch(this::isRefused);
  }

  private boolean isRefused(String key) {
    return node.getCommitter().findOutcome(key) instanceof KeyState.Finished(Outcome.Refused _);
  }

  /** Outcomes expire only when a batch is written. */
  private void advanceHours(int hourCount) {
    shiftNanos.addAndGet(Duration.ofHours(hourCount).toNanos());
    commits.commitChanges(node, "other-" + commitCount++, appendFiles(0));
  }

  private final class ShiftedScheduler implements Scheduler {
    @Override
    public long getNanos() {
      return SystemScheduler.INSTANCE.getNanos() + shiftNanos.get();
    }

    @Override
    public Instant getWallTime() {
      return SystemScheduler.INSTANCE.getWallTime().plusNanos(shiftNanos.get());
    }

    @Override
    public RandomGenerator getRandom() {
      return SystemScheduler.INSTANCE.getRandom();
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
