package dev.lockstep.server;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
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
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Builds one dataset's change sets, whose files have bounds but no rows. Thread-safe. */
public final class SyntheticDataset {
  /** Overwrites {@code tenants} in the odd tables, and appends or upserts in the even ones. */
  public record Batch(List<Integer> tableIndexes, List<Value> tenants) {}

  private static final int TABLE_COUNT = 34;
  private static final int TENANTS_PER_WRITER = 10;
  private static final double OVERLAP_FRACTION = 0.04;
  private static final int COMPACTION_BACKLOG = 16;
  private static final int TENANT_COLUMN_ID = 1;
  private static final int TIME_COLUMN_ID = 2;
  private static final TableSchema SCHEMA =
      TableSchema.create(
          IntStream.rangeClosed(1, 8)
              .mapToObj(
                  id ->
                      new Column(id, "c" + id, ColumnType.of(TypeKind.BIGINT), id > TIME_COLUMN_ID))
              .toList(),
          List.of(),
          List.of());

  private final int writerCount;
  private final int rank;
  private final byte[] fileContent;
  private ListMultimap<Integer, FileEntry.Key> backlog = ArrayListMultimap.create();
  private long latestVersion;

  /** Each file has {@code fileBytes} zeros. */
  public SyntheticDataset(int rank, int writerCount, int fileBytes) {
    this.fileContent = new byte[fileBytes];
    this.rank = rank;
    this.writerCount = writerCount;
  }

  public int getWriterCount() {
    return writerCount;
  }

  public ChangeSet createSchema() {
    List<Change> changes = new ArrayList<>(List.of(new Change.CreateDataset("dataset_" + rank)));
    for (int index = 0; index < TABLE_COUNT; index++) {
      TableTarget target = getTarget(index);
      List<Integer> primaryKey =
          hasPrimaryKey(index) ? List.of(TENANT_COLUMN_ID, TIME_COLUMN_ID) : List.of();
      changes.add(
          new Change.CreateTable(
              target.name(),
              target.tableId(),
              TableSchema.create(SCHEMA.columns(), primaryKey, List.of())));
    }
    return new ChangeSet(changes, ReadSet.EMPTY, "");
  }

  public Batch drawBatch(int writer) {
    RandomGenerator random = ThreadLocalRandom.current();
    long[] tenants =
        random.longs(4, 0, TENANTS_PER_WRITER).map(index -> index * writerCount + writer).toArray();
    if (random.nextDouble() < OVERLAP_FRACTION) {
      tenants[0] = random.nextInt(TENANTS_PER_WRITER * writerCount);
    }
    return new Batch(
        random
            .ints(0, TABLE_COUNT)
            .distinct()
            .limit(random.nextInt(10, TABLE_COUNT))
            .boxed()
            .toList(),
        LongStream.of(tenants).mapToObj(Value::ofLong).toList());
  }

  public ChangeSet createChanges(Batch batch, long baseVersion, DataPack pack) {
    Filter tenants =
        Filter.or(
            batch.tenants().stream()
                .map(tenant -> Filter.equalTo(TENANT_COLUMN_ID, tenant))
                .toList());
    RowPredicate predicate =
        RowPredicate.of(
            Filter.and(
                List.of(
                    tenants, new Filter.Range(TIME_COLUMN_ID, Value.ofLong(0), true, null, false))),
            SCHEMA);
    List<Change> changes = new ArrayList<>();
    List<TableRead> reads = new ArrayList<>();
    for (int index : batch.tableIndexes()) {
      List<EntryContent> contents = new ArrayList<>();
      if (index % 2 == 1) {
        contents.add(new EntryContent.PredicateDelete(predicate));
        reads.add(new TableRead(getTarget(index), List.of(predicate), false));
      }
      contents.add(createRows(pack, batch.tenants()));
      KeyHashes hashes = null;
      if (hasPrimaryKey(index)) {
        reads.add(new TableRead(getTarget(index), List.of(), true));
        hashes =
            KeyHashes.of(
                    batch.tenants().stream().mapToInt(tenant -> KeyHashes.hashKey(List.of(tenant))))
                .orElseThrow();
      }
      changes.add(new Change.WriteRows(getTarget(index), contents, hashes));
    }
    return new ChangeSet(changes, new ReadSet(baseVersion, reads), "");
  }

  public synchronized void recordCommit(Batch batch, long version) {
    latestVersion = Math.max(latestVersion, version);
    for (int tableIndex : batch.tableIndexes()) {
      for (int entryIndex = 0; entryIndex <= tableIndex % 2; entryIndex++) {
        long id = Sequences.of(version, entryIndex);
        backlog.put(tableIndex, new FileEntry.Key(id, id));
      }
    }
  }

  /** Makes the outputs of {@code compaction} inputs of the next one. */
  public synchronized void recordCompaction(ChangeSet compaction, long version) {
    latestVersion = Math.max(latestVersion, version);
    for (Change change : compaction.changes()) {
      Change.Compact compact = (Change.Compact) change;
      backlog.put(
          (int) (compact.target().tableId() % TABLE_COUNT),
          new FileEntry.Key(compact.getFirstPosition(), Sequences.of(version, 0)));
    }
  }

  public synchronized Optional<Function<DataPack, ChangeSet>> planCompaction() {
    Map<Integer, List<FileEntry.Key>> inputs = Multimaps.asMap(backlog);
    if (inputs.values().stream().allMatch(keys -> keys.size() < COMPACTION_BACKLOG)) {
      return Optional.empty();
    }
    backlog = ArrayListMultimap.create();
    long version = latestVersion;
    return Optional.of(
        pack -> {
          List<Change> changes = new ArrayList<>();
          inputs.forEach(
              (index, keys) ->
                  changes.add(
                      new Change.Compact(
                          getTarget(index),
                          version,
                          keys,
                          List.of(createRows(pack, List.of(Value.ofLong(0)))))));
          return new ChangeSet(changes, ReadSet.EMPTY, "");
        });
  }

  private static boolean hasPrimaryKey(int tableIndex) {
    return tableIndex % 8 == 0;
  }

  private TableTarget getTarget(int tableIndex) {
    return new TableTarget(
        new TableName("dataset_" + rank, "table_" + tableIndex),
        (long) rank * TABLE_COUNT + tableIndex,
        SCHEMA.id());
  }

  private EntryContent createRows(DataPack pack, List<Value> tenants) {
    ColumnBounds range = ColumnBounds.of(Value.ofLong(1), Value.ofLong(1L << 40), false);
    Bounds bounds =
        new Bounds(
            Maps.toMap(
                SCHEMA.getColumnIds(),
                id -> id == TENANT_COLUMN_ID ? ColumnBounds.ofValues(tenants, false) : range));
    return new EntryContent.Rows(
        new DataFile(
            pack.addFile(fileContent), 50, SCHEMA.id(), SCHEMA.getColumnIds(), List.of(), bounds));
  }
}
