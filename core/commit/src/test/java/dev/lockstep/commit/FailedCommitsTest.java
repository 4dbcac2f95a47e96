package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.data.DataPack;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Commits that fail while they are pending together leave unused bytes in their pack. */
class FailedCommitsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);
  private static final int MISSING_TABLE_INDEX = 1;

  private volatile boolean isSlow;

  @Test
  void commitsAfterFailedCommitsHaveFilledThePack() {
    try (TestCluster cluster = new TestCluster()) {
      CommitService node =
          cluster.startConfiguredNode("first", config -> config.withScheduler(createScheduler()));
      TestCommits commits = new TestCommits(cluster.getStore());
      commits.commitChanges(node, "schema", createTables(1));
      // A refusal after its base version goes back to the writer, and adds nothing to the batch.
      commits.commitChanges(node, "after-base", appendFiles(0));
      isSlow = true;

      List<CompletableFuture<Outcome>> outcomes =
          Stream.of("a", "b")
              .map(
                  key ->
                      SystemScheduler.INSTANCE.startTask(
                          () -> commits.commitChanges(node, key, this::createLargeRefusedWrite)))
              .toList();

      for (CompletableFuture<Outcome> outcome : outcomes) {
        assertThat(outcome).succeedsWithin(TIMEOUT).isInstanceOf(Outcome.Refused.class);
      }
      isSlow = false;
      assertThat(commits.commitChanges(node, "append", appendFiles(0)))
          .isInstanceOf(Outcome.Committed.class);
    }
  }

  /** The sequencer embeds the file once per change, so this takes 2 MiB of its pack. */
  private ChangeSet createLargeRefusedWrite(DataPack pack) {
    Change append = TestCommits.createAppend(pack, MISSING_TABLE_INDEX, 128 << 10);
    return new ChangeSet(Collections.nCopies(16, append), new ReadSet(1, List.of()), "");
  }

  /**
   * Delays the workers until both commits have started, and the serial section, which reads the
   * clock before it finishes a commit, until both have been applied.
   */
  private Scheduler createScheduler() {
    return Reflection.newProxy(
        Scheduler.class,
        (_, method, arguments) -> {
          if (isSlow && method.getName().equals("markComputation")) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
          } else if (isSlow && method.getName().equals("getWallTime")) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
          }
          return method.invoke(SystemScheduler.INSTANCE, arguments);
        });
  }
}
