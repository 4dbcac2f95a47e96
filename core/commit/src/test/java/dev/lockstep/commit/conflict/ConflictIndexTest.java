package dev.lockstep.commit.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.testing.TestCluster;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.storage.RequestType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Commits whose base precedes the term of a sequencer with an empty cache. */
class ConflictIndexTest {
  private static final int TABLE_COUNT = 4;
  private static final TableSchema SCHEMA =
      TableSchema.create(
          List.of(new Column(1, "id", ColumnType.of(TypeKind.BIGINT), false)),
          List.of(1),
          List.of());

  /** A write of one key, by what its metadata says about that key. */
  enum WriteKind {
    UPSERT_WITH_KEY_HASH,
    UPSERT_WITH_EXACT_BOUNDS,
    PREDICATE_DELETE,
    OPAQUE_UPSERT
  }

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final TestCommits commits = new TestCommits(cluster.getStore());

  /** By table index and key. */
  private final Table<Integer, Integer, Long> writtenVersions = HashBasedTable.create();

  private CommitService node = cluster.startNode("node");
  private long latestVersion = 1;
  private int requestCount;

  /** The keys of an upsert with hashes. Only the first can also be in another upsert. */
  private int keyCount = 1;

  @BeforeEach
  void createTables() {
    List<Change> changes = new ArrayList<>(List.of(new Change.CreateDataset("d")));
    for (int index = 0; index < TABLE_COUNT; index++) {
      changes.add(
          new Change.CreateTable(getTarget(index).name(), getTarget(index).tableId(), SCHEMA));
    }
    commits.commitChanges(node, "schema", _ -> new ChangeSet(changes, ReadSet.EMPTY, ""));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPAQUE_UPSERT")
  void screensOldBaseWithFarFewerRequestsThanChanges(WriteKind kind) {
    for (int key = 0; key < 1200; key++) {
      submitWrite(0, kind, key, latestVersion);
      if (key % 700 == 699) {
        restartNode();
      }
    }
    restartNode();
    var _ = node.getCommitter().findOutcome("key");
    cluster.getStore().resetCounts();

    submitWrite(0, kind, -1, /* baseVersion= */ 1);

    assertThat(cluster.getStore().getRequestCount(RequestType.GET)).isLessThan(60);
    for (int key = 0; key < 1200; key += 127) {
      // Each key was written by the version key + 2.
      submitWrite(0, kind, key, key + 1);
      submitWrite(0, kind, key, key + 2);
    }
  }

  @Test
  void screensOldBaseOfUpsertsOfManyKeysWithFarFewerRequestsThanChanges() {
    keyCount = 50;
    screensOldBaseWithFarFewerRequestsThanChanges(WriteKind.UPSERT_WITH_KEY_HASH);
  }

  @Test
  void screensOldBaseOfOpaqueWritesWithFarFewerRequestsThanChanges() {
    screensOldBaseWithFarFewerRequestsThanChanges(WriteKind.OPAQUE_UPSERT);
  }

  @Test
  void refusesOldBaseWithFarFewerRequestsThanChanges() {
    for (int key = 0; key < 1200; key++) {
      submitWrite(0, WriteKind.UPSERT_WITH_KEY_HASH, key, latestVersion);
    }
    restartNode();
    var _ = node.getCommitter().findOutcome("key");
    cluster.getStore().resetCounts();

    submitWrite(0, WriteKind.UPSERT_WITH_KEY_HASH, 1199, /* baseVersion= */ 1);

    assertThat(cluster.getStore().getRequestCount(RequestType.GET)).isLessThan(60);
  }

  /** Each of the first tables has writes that one kind of hash describes, and the last has all. */
  @Test
  void refusesExactlyTheConflictsOfRandomWritesAcrossTerms() {
    Random random = new Random(1);
    for (int count = 0; count < 2000; count++) {
      if (random.nextInt(150) == 0) {
        restartNode();
      }
      int tableIndex = random.nextInt(TABLE_COUNT);
      int kindIndex =
          switch (tableIndex) {
            case 0 -> 0;
            case 1 -> random.nextInt(1, 3);
            default -> random.nextInt(20) == 0 ? random.nextInt(4) : tableIndex - 2;
          };
      submitWrite(
          tableIndex,
          WriteKind.values()[kindIndex],
          random.nextInt(300),
          random.nextLong(1, latestVersion + 1));
    }

    assertThat(latestVersion).isBetween(1000L, 1900L);
  }

  private void restartNode() {
    cluster.stopNode("node");
    node = cluster.startNode("node");
  }

  /** Asserts that the write is refused exactly if its key was written after {@code baseVersion}. */
  private void submitWrite(int tableIndex, WriteKind kind, int key, long baseVersion) {
    boolean hasConflict = writtenVersions.row(tableIndex).getOrDefault(key, 0L) > baseVersion;
    Attempt attempt = TestCommits.openAttempt(node, "request-" + requestCount++);
    ChangeSet changeSet =
        commits.stageChanges(
            attempt, pack -> createChangeSet(pack, getTarget(tableIndex), kind, key, baseVersion));

    Outcome outcome =
        node.getCommitter()
            .submit(
                attempt, changeSet, (_, _, _) -> Optional.of("conflict").filter(_ -> hasConflict));

    assertThat(outcome)
        .as("kind=%s key=%s baseVersion=%s", kind, key, baseVersion)
        .isInstanceOf(hasConflict ? Outcome.Refused.class : Outcome.Committed.class);
    if (outcome instanceof Outcome.Committed(long version)) {
      latestVersion = version;
      writtenVersions.put(tableIndex, key, version);
    }
  }

  private ChangeSet createChangeSet(
      DataPack pack, TableTarget target, WriteKind kind, int key, long baseVersion) {
    Value value = Value.ofLong(key);
    if (kind == WriteKind.PREDICATE_DELETE) {
      RowPredicate predicate = new RowPredicate(Filter.equalTo(1, value), Map.of());
      return new ChangeSet(
          List.of(
              new Change.WriteRows(
                  target, List.of(new EntryContent.PredicateDelete(predicate)), null)),
          new ReadSet(baseVersion, List.of(new TableRead(target, List.of(predicate), false))),
          "");
    }
    Bounds bounds =
        kind == WriteKind.UPSERT_WITH_EXACT_BOUNDS
            ? new Bounds(Map.of(1, ColumnBounds.ofValues(List.of(value), false)))
            : Bounds.UNKNOWN;
    KeyHashes hashes =
        kind == WriteKind.UPSERT_WITH_KEY_HASH
            ? KeyHashes.of(
                    IntStream.range(0, keyCount)
                        .map(
                            index ->
                                KeyHashes.hashKey(List.of(Value.ofLong(key + index * 10_000L)))))
                .orElseThrow()
            : null;
    DataFile file =
        new DataFile(pack.addFile(new byte[8]), 1, SCHEMA.id(), List.of(1), List.of(), bounds);
    return new ChangeSet(
        List.of(new Change.WriteRows(target, List.of(new EntryContent.Rows(file)), hashes)),
        new ReadSet(baseVersion, List.of(new TableRead(target, List.of(), true))),
        "");
  }

  private static TableTarget getTarget(int tableIndex) {
    return new TableTarget(new TableName("d", "t" + tableIndex), tableIndex + 1L, SCHEMA.id());
  }
}
