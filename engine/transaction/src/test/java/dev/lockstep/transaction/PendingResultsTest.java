package dev.lockstep.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client can write any object under the prefix of its attempt. */
class PendingResultsTest extends WarehouseTestBase {
  private static final DatasetRights OTHER_RIGHTS =
      new DatasetRights(AccessPolicy.ofDatasets("other"::equals), "other"::equals);
  private static final Operation INSERT = Operation.Sql.of("INSERT INTO other.t VALUES (7, 7)");

  private long baseVersion;

  @BeforeEach
  void createOtherTable() {
    baseVersion =
        warehouse.execute("CREATE SCHEMA other", "CREATE TABLE other.t (id BIGINT, distance INT)");
  }

  @Test
  void refusesAResultThatNoNodeHasStored() {
    Attempt attempt = openAttempt("key");
    applyPending(attempt, INSERT, OTHER_RIGHTS);
    var snapshot = warehouse.getSnapshot(baseVersion);
    List<EntryContent> unreadableFiles =
        snapshot.getTable(TableName.parse(EVENTS)).listEntries(Filter.all()).stream()
            .map(FileEntry::content)
            .toList();
    Change change =
        new Change.WriteRows(
            TableTarget.of(snapshot.getTable(TableName.parse("other.t"))), unreadableFiles, null);
    PendingResult forged =
        new PendingResult(
            List.of(change), new ReadSet(baseVersion, List.of()), List.of(), Instant.EPOCH);
    String key = getResultKey(attempt);
    replaceObject(key, new DataPack(key).finish(forged.toBytes()));

    assertCommitRefused(ErrorCode.INVALID_REQUEST, attempt, INSERT);
  }

  @Test
  void refusesTheResultOfAnotherAttempt() {
    Attempt attempt = openAttempt("key");
    Attempt other = openAttempt("other");
    applyPending(attempt, INSERT, OTHER_RIGHTS);
    applyPending(other, INSERT, OTHER_RIGHTS);
    replaceObject(getResultKey(attempt), warehouse.getStore().getObject(getResultKey(other)));
    warehouse.getCommitService().getCommitter().abandonAttempt("other", other.getId());

    assertCommitRefused(ErrorCode.INVALID_REQUEST, attempt, INSERT);
  }

  @Test
  void refusesAResultFromATableThatTheTokenCannotRead() {
    Attempt attempt = openAttempt("key");
    Operation copy = Operation.Sql.of("INSERT INTO other.t FROM " + EVENTS);
    applyPending(attempt, copy, DatasetRights.ALL);

    assertCommitRefused(ErrorCode.PERMISSION_DENIED, attempt, copy);
  }

  @Test
  void commitsTheResultThatANodeHasStored() {
    Attempt attempt = openAttempt("key");
    applyPending(attempt, INSERT, OTHER_RIGHTS);

    commitAttempt(attempt, INSERT);

    assertThat(readTable("other.t")).containsExactly("7|7");
  }

  private void assertCommitRefused(ErrorCode code, Attempt attempt, Operation operation) {
    warehouse.assertRefused(code, () -> commitAttempt(attempt, operation));
  }

  private void commitAttempt(Attempt attempt, Operation operation) {
    var _ =
        warehouse
            .getManager()
            .commit(
                new CommitRequest(
                    attempt.getKey(),
                    BaseVersion.of(baseVersion),
                    "",
                    List.of(operation),
                    List.of(),
                    OTHER_RIGHTS,
                    attempt.getId()));
  }

  /** The node renews an interactive attempt, in place of a client. */
  private Attempt openAttempt(String key) {
    return ((OpenResult.Opened)
            warehouse.getCommitService().getCommitter().openInteractiveAttempt(key))
        .attempt();
  }

  private void applyPending(Attempt attempt, Operation operation, DatasetRights rights) {
    try (Transaction preview =
        warehouse.getManager().begin(warehouse.getSnapshot(baseVersion), rights, attempt.getId())) {
      var _ = preview.apply(operation);
    }
  }

  private String getResultKey(Attempt attempt) {
    return warehouse
        .getStore()
        .streamObjects(attempt.getStagingPrefix().getPrefix() + "pending-")
        .map(ObjectSummary::key)
        .findFirst()
        .orElseThrow();
  }

  private void replaceObject(String key, byte[] content) {
    assertThat(warehouse.getStore().deleteObjects(List.of(key))).isEmpty();
    warehouse.getStore().putIfAbsent(key, content);
  }
}
