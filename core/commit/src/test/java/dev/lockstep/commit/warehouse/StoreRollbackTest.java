package dev.lockstep.commit.warehouse;

import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.testing.TestCommits.openAttempt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.WritePosition;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectPage;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store of one member restarts on an older copy between an upload and its commit. */
class StoreRollbackTest {
  private static final String PROCESS_ID = new UUID(0, 1).toString();

  private final AtomicInteger stagingListCount = new AtomicInteger();
  private final AtomicLong writeCount = new AtomicLong();
  private volatile long retainedWriteCount = Long.MAX_VALUE;
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final TestCluster cluster = new TestCluster(catalog, new OneMemberStore());
  private final TestCommits commits = new TestCommits(cluster.getStore());
  private final CommitService node = cluster.startNode("first");

  private final class OneMemberStore extends ForwardingObjectStore {
    OneMemberStore() {
      super(new InMemoryObjectStore());
    }

    @Override
    public void putIfAbsent(String key, byte[] content) {
      super.putIfAbsent(key, content);
      writeCount.incrementAndGet();
    }

    @Override
    public List<WritePosition> getWritePositions() {
      return List.of(new WritePosition(PROCESS_ID, writeCount.get()));
    }

    @Override
    public boolean requireWrites(List<WritePosition> positions) {
      return positions.stream().allMatch(position -> position.writeCount() <= retainedWriteCount);
    }

    @Override
    public ObjectPage listObjects(String prefix, @Nullable String startAfter) {
      if (prefix.startsWith(StagingPrefix.ROOT)) {
        stagingListCount.incrementAndGet();
      }
      return super.listObjects(prefix, startAfter);
    }
  }

  @BeforeEach
  void createTable() {
    commits.commitChanges(node, "schema", createTables(1));
  }

  @AfterEach
  void stopNodes() {
    cluster.close();
  }

  @Test
  void discardsAttemptWhoseUploadIsLost() {
    assertThatThrownBy(() -> commitUpload(/* isLost= */ true))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("older copy");

    assertThat(node.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
    assertThat(commitUpload(/* isLost= */ false)).isEqualTo(new Outcome.Committed(2));
  }

  @Test
  void recordsPositionOfUploadWithoutListingIt() {
    // The creation of the warehouse lists the prefix.
    stagingListCount.set(0);
    long earlierWriteCount = writeCount.get();

    assertThat(commitUpload(/* isLost= */ false)).isEqualTo(new Outcome.Committed(2));

    assertThat(stagingListCount).hasValue(0);
    assertThat(RootEntry.readLatest(catalog).storePositions().getFirst().writeCount())
        .isGreaterThan(earlierWriteCount);
  }

  private Outcome commitUpload(boolean isLost) {
    Attempt attempt = openAttempt(node, "key");
    retainedWriteCount = isLost ? writeCount.get() : Long.MAX_VALUE;
    DataPack upload = new DataPack(attempt.getStagingPrefix().getPrefix() + "upload.pack");
    ChangeSet changeSet = appendFiles(0).apply(upload);
    cluster.getStore().putIfAbsent(upload.getObjectKey(), upload.finish(changeSet.toBytes()));
    if (isLost) {
      var _ = cluster.getStore().deleteObjects(List.of(upload.getObjectKey()));
    }
    return TestCommits.uploadAndSubmit(node, attempt, _ -> changeSet);
  }
}
