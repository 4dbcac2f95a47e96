package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.testing.TestCommits.getFingerprint;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client can write any object under the prefix of its attempt, the data pack included. */
class ForgedDataPackTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsAnAttemptWhoseDataPackNoNodeHasStored(boolean hasOtherSignature) {
    try (TestCluster cluster = new TestCluster()) {
      CommitService node = cluster.startNode("first");
      Committer committer = node.getCommitter();
      TestCommits commits = new TestCommits(cluster.getStore());
      commits.commitChanges(node, "schema", createTables(1));
      Attempt opened = ((OpenResult.Opened) committer.openClientAttempt("key")).attempt();
      DataPack pack = new DataPack(opened.getStagingPrefix().getDataPackKey());
      ChangeSet forged = appendFiles(0).apply(pack);
      // The claim replaces the owner token, so this is like a signature from another commit's pack.
      ByteString payload = hasOtherSignature ? opened.signChangeSet(forged) : forged.toBytes();
      cluster.getStore().putIfAbsent(pack.getObjectKey(), pack.finish(payload));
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
