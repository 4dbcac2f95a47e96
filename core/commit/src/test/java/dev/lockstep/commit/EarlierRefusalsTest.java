package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendAfterRead;
import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.outcome.OutcomePolicy;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client reaches the commit of {@code key#N} only through the refusals of the earlier runs. */
@Timeout(120)
class EarlierRefusalsTest {
  /** Each batch is a run of its own. */
  private static final OutcomePolicy POLICY = new OutcomePolicy(Duration.ofSeconds(3), 1);

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final TestCommits commits = new TestCommits(cluster.getStore());
  private final CommitService node =
      cluster.startConfiguredNode("node", config -> config.withOutcomePolicy(POLICY));
  private int commitCount;

  @BeforeEach
  void refuseTwoRuns() {
    commits.commitChanges(node, "schema", createTables(1));
    commits.commitChanges(node, "append", appendFiles(0));
    commits.commitChanges(node, "job#0", appendAfterRead(0, 1));
    commits.commitChanges(node, "job#1", appendAfterRead(0, 1));
  }

  @Test
  void keepsRefusalsAsLongAsTheCommit() throws InterruptedException {
    Thread.sleep(POLICY.retention().dividedBy(3));
    commitOtherKey();
    KeyState refusal = node.getCommitter().findOutcome("job#0");
    assumeTrue(refusal instanceof KeyState.Finished(Outcome.Refused _), "the refusal has expired");
    commits.commitChanges(node, "job#2", appendFiles(0));

    waitUntilExpired("job#0");

    assertThat(node.getCommitter().findOutcome("job#2")).isEqualTo(new KeyState.Absent());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-refusal-expires-during-run.md",
      withExceptions = AssertionError.class)
  void restoresRefusalThatExpiredAfterTheClientReadIt() throws InterruptedException {
    waitUntilExpired("job#0");

    commits.commitChanges(node, "job#2", appendFiles(0));

    assertThat(node.getCommitter().findOutcome("job#0")).isInstanceOf(KeyState.Finished.class);
  }

  private void waitUntilExpired(String key) throws InterruptedException {
    while (node.getCommitter().findOutcome(key) instanceof KeyState.Finished) {
      Thread.sleep(20);
      commitOtherKey();
    }
  }

  /** Outcomes expire only when a batch is written. */
  private void commitOtherKey() {
    commits.commitChanges(node, "other-" + commitCount++, appendFiles(0));
  }
}
