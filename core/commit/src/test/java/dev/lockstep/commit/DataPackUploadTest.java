package dev.lockstep.commit;

import static dev.lockstep.commit.testing.TestCommits.appendAfterRead;
import static dev.lockstep.commit.testing.TestCommits.appendFiles;
import static dev.lockstep.commit.testing.TestCommits.createTables;
import static dev.lockstep.commit.testing.TestCommits.openAttempt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.request.DataPackUploader;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens while the PUT of a data pack is in flight. */
class DataPackUploadTest {
  private static final int SMALL_PACK_BYTES = 100;
  private static final int LARGE_PACK_BYTES = DataPackUploader.MAX_ATTACHED_PACK_BYTES + 1;

  private volatile CompletableFuture<Boolean> dataPutGate = CompletableFuture.completedFuture(true);
  private volatile CompletableFuture<String> metadataPut = new CompletableFuture<>();
  private final TestCluster cluster = new TestCluster(new InMemoryCatalog(), new GatedStore());
  private final TestCommits commits = new TestCommits(cluster.getStore());
  private final CommitService node = cluster.startNode("first");

  private final class GatedStore extends ForwardingObjectStore {
    GatedStore() {
      super(new InMemoryObjectStore());
    }

    @Override
    public void putIfAbsent(String key, byte[] content) {
      if (key.startsWith(StagingPrefix.ROOT)) {
        Futures.await(dataPutGate);
      }
      super.putIfAbsent(key, content);
      if (key.startsWith(PackId.ROOT)) {
        metadataPut.complete(key);
      }
    }
  }

  @BeforeEach
  void blockDataPutsAtVersionTwo() {
    commits.commitChanges(node, "schema", createTables(1));
    commits.commitChanges(node, "append", appendFiles(0));
    dataPutGate = new CompletableFuture<>();
    metadataPut = new CompletableFuture<>();
  }

  @AfterEach
  void stopNodes() {
    dataPutGate.complete(true);
    cluster.close();
  }

  @Test
  void storesAttachedFilesInTheMetadataPack() throws Exception {
    assertThat(submitChanges(appendFiles(0), SMALL_PACK_BYTES)).isEqualTo(new Outcome.Committed(3));

    FileLocation file =
        cluster
            .readLatest()
            .getTable(TestCommits.getTarget(0).name())
            .listEntries(Filter.all())
            .getLast()
            .content()
            .findFile()
            .orElseThrow()
            .location();
    assertThat(file.objectKey()).isEqualTo(metadataPut.get(1, TimeUnit.MINUTES));
    assertThat(cluster.getStore().streamObjects(StagingPrefix.ROOT)).isEmpty();
  }

  @Test
  void discardsAttemptWhoseAttachedFileIsDamaged() {
    Attempt attempt = openAttempt(node, "key");
    DataPack pack = new DataPack(attempt.getStagingPrefix().getDataPackKey());
    ChangeSet changeSet = appendFiles(0, 0).apply(pack);
    byte[] content = pack.finish(attempt.signChangeSet(changeSet));
    content[pack.getSize() - 1]++;

    assertThatThrownBy(
            () ->
                node.getCommitter()
                    .uploadAndSubmit(
                        attempt,
                        changeSet,
                        content,
                        ConflictChecker.CONSERVATIVE,
                        ConflictRecording.ALL))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);

    assertThat(submitChanges(appendFiles(0), SMALL_PACK_BYTES)).isEqualTo(new Outcome.Committed(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_PACK_BYTES, LARGE_PACK_BYTES})
  void refusesProvenConflictWithoutExactCheckOrUpload(int paddingBytes) {
    Outcome outcome = submitChanges(appendAfterRead(0, 1, RowPredicate.ALL_ROWS), paddingBytes);

    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.message()).contains("version 2 added"));
    assertThat(node.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Finished(outcome));
    cluster.close();
    assertThat(commits.commitChanges(cluster.startNode("second"), "key", appendFiles(0)))
        .isEqualTo(outcome);
  }

  @Test
  void discardsAttemptWhenWritersUploadFails() {
    dataPutGate.completeExceptionally(new LockstepException(ErrorCode.UNAVAILABLE, "PUT failed"));

    assertThatThrownBy(() -> submitChanges(appendAfterRead(0, 2), LARGE_PACK_BYTES))
        .hasMessageContaining("PUT failed");
    assertThat(node.getCommitter().findOutcome("key")).isEqualTo(new KeyState.Absent());
    assertThat(cluster.readLatest().getVersion()).isEqualTo(2);
  }

  private Outcome submitChanges(Function<DataPack, ChangeSet> changes, int paddingBytes) {
    return TestCommits.uploadAndSubmit(
        node,
        openAttempt(node, "key"),
        pack -> {
          ChangeSet changeSet = changes.apply(pack);
          pack.addFile(new byte[paddingBytes]);
          return changeSet;
        });
  }
}
