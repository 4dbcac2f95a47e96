package dev.lockstep.commit.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.ReadSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds and commits change sets on numbered tables. Their files have bounds, but no rows. */
public final class TestCommits {
  public static final int TABLES_PER_DATASET = 40;

  private static final TableSchema SCHEMA =
      TableSchema.create(
          IntStream.rangeClosed(1, 6)
              .mapToObj(id -> new Column(id, "column_" + id, ColumnType.of(TypeKind.BIGINT), true))
              .toList(),
          List.of(),
          List.of());

  private final ObjectStore store;

  public TestCommits(ObjectStore store) {
    this.store = store;
  }

  public static TableTarget getTarget(int tableIndex) {
    TableName name =
        new TableName("dataset_" + tableIndex / TABLES_PER_DATASET, "table_" + tableIndex);
    return new TableTarget(name, tableIndex + 1L, SCHEMA.id());
  }

  public static Function<DataPack, ChangeSet> createTables(int tableCount) {
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < tableCount; index++) {
      TableTarget target = getTarget(index);
      if (index % TABLES_PER_DATASET == 0) {
        changes.add(new Change.CreateDataset(target.name().dataset()));
      }
      changes.add(new Change.CreateTable(target.name(), target.tableId(), SCHEMA));
    }
    return _ -> new ChangeSet(changes, ReadSet.EMPTY, "");
  }

  public static Function<DataPack, ChangeSet> appendFiles(int... tableIndexes) {
    return pack ->
        ChangeSet.of(
            IntStream.of(tableIndexes)
                .mapToObj(index -> createAppend(pack, index))
                .toArray(Change[]::new));
  }

  /**
   * Appends to a table after a read at {@code baseVersion} that only the exact check can decide.
   */
  public static Function<DataPack, ChangeSet> appendAfterRead(int tableIndex, long baseVersion) {
    return appendAfterRead(
        tableIndex,
        baseVersion,
        new RowPredicate(Filter.all(), Map.of(), new RowPredicate.TransientSql("c1 < c2")));
  }

  public static Function<DataPack, ChangeSet> appendAfterRead(
      int tableIndex, long baseVersion, RowPredicate predicate) {
    TableRead read = new TableRead(getTarget(tableIndex), List.of(predicate), false);
    return pack ->
        new ChangeSet(
            List.of(createAppend(pack, tableIndex)), new ReadSet(baseVersion, List.of(read)), "");
  }

  public static Fingerprint getFingerprint(String key) {
    return Fingerprint.of(key.getBytes(UTF_8));
  }

  public static Attempt openAttempt(CommitService node, String key) {
    return ((OpenResult.Opened) node.getCommitter().openAttempt(key, getFingerprint(key)))
        .attempt();
  }

  /** Writes the data pack of {@code attempt} and returns its change set. */
  public ChangeSet stageChanges(Attempt attempt, Function<DataPack, ChangeSet> changes) {
    DataPack pack = new DataPack(attempt.getStagingPrefix().getDataPackKey());
    ChangeSet changeSet = changes.apply(pack);
    store.putIfAbsent(pack.getObjectKey(), pack.finish(attempt.signChangeSet(changeSet)));
    return changeSet;
  }

  /** Runs the whole protocol, or replays the outcome of {@code key}. */
  public Outcome commitChanges(
      CommitService node, String key, Function<DataPack, ChangeSet> changes) {
    return switch (node.getCommitter().openAttempt(key, getFingerprint(key))) {
      case OpenResult.Finished(Outcome outcome) -> outcome;
      case OpenResult.Opened(Attempt attempt) -> {
        try (attempt) {
          yield uploadAndSubmit(node, attempt, changes);
        }
      }
    };
  }

  /** Builds the data pack of an open attempt and submits it. */
  public static Outcome uploadAndSubmit(
      CommitService node, Attempt attempt, Function<DataPack, ChangeSet> changes) {
    DataPack pack = new DataPack(attempt.getStagingPrefix().getDataPackKey());
    ChangeSet changeSet = changes.apply(pack);
    return node.getCommitter()
        .uploadAndSubmit(
            attempt,
            changeSet,
            pack.finish(attempt.signChangeSet(changeSet)),
            ConflictChecker.CONSERVATIVE,
            ConflictRecording.ALL);
  }

  private static Change createAppend(DataPack pack, int tableIndex) {
    return createAppend(pack, tableIndex, /* fileBytes= */ 8);
  }

  public static Change createAppend(DataPack pack, int tableIndex, int fileBytes) {
    ColumnBounds range = ColumnBounds.of(Value.ofLong(1 << 20), Value.ofLong(1 << 30), false);
    Bounds bounds =
        new Bounds(SCHEMA.getColumnIds().stream().collect(Collectors.toMap(id -> id, _ -> range)));
    DataFile file =
        new DataFile(
            pack.addFile(new byte[fileBytes]),
            50,
            SCHEMA.id(),
            SCHEMA.getColumnIds(),
            List.of(),
            bounds);
    return new Change.WriteRows(getTarget(tableIndex), List.of(new EntryContent.Rows(file)), null);
  }
}
