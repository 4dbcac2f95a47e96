package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.testing.TestCommits.getFingerprint;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client can write any object under the prefix of its attempt, the data pack included. */
class ForgedDataPackTest {
  @Test
  @ExpectedToFail(value = "journal/bugs/forged-data-pack.md", withExceptions = AssertionError.class)
  void discardsAnAttemptWhoseDataPackNoNodeHasStored() {
    try (TestCluster cluster = new TestCluster()) {
      CommitService node = cluster.startNode("first");
      Committer committer = node.getCommitter();
      TestCommits commits = new TestCommits(cluster.getStore());
      commits.commitChanges(node, "schema", createTables(1));
      Attempt opened = ((OpenResult.Opened) committer.openClientAttempt("key")).attempt();
      commits.stageChanges(opened, appendFiles(0));
      AtomicBoolean isConnected = new AtomicBoolean(true);
      OpenResult resumed =
          committer.resumeAttempt("key", opened.getId(), getFingerprint("key"), isConnected::get);

      try (var _ = ((OpenResult.Opened) resumed).attempt()) {
        isConnected.set(false);
        while (committer.findOutcome("key") instanceof KeyState.Pending) {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
      }

      assertThat(committer.findOutcome("key")).isEqualTo(new KeyState.Absent());
    }
  }
}
