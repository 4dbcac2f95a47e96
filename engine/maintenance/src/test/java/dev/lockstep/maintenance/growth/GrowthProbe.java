package dev.lockstep.maintenance.growth;

import static dev.lockstep.maintenance.MaintainedWarehouse.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.MaintainedWarehouse;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.RequestType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Grows a warehouse, and measures the metadata that a commit and a cold, selective query cost in
 * it.
 */
final class GrowthProbe {
  /** Metadata requests and bytes per operation. */
  record Cost(double commitRequests, double commitBytes, double queryRequests, double queryBytes) {
    @Override
    public String toString() {
      return "commit: %.1f requests, %.1f KiB; query: %.1f requests, %.1f KiB"
          .formatted(commitRequests, commitBytes / 1024, queryRequests, queryBytes / 1024);
    }
  }

  private static final int TABLES_PER_DATASET = 33;
  private static final int TABLES_PER_COMMIT = 5;
  private static final int ENTRIES_PER_COMMIT = 10_000;
  private static final int CONCURRENT_COMMITS = 500;
  private static final long FILE_BYTES = 256 << 20;
  private static final long ROWS_PER_FILE = 1_000_000;

  private final MaintainedWarehouse warehouse;
  private final List<TableName> probedTables;
  private final List<TableTarget> otherTables = new ArrayList<>();
  private final AtomicLong nextId = new AtomicLong();

  GrowthProbe(MaintainedWarehouse warehouse) {
    this.warehouse = warehouse;
    this.probedTables =
        IntStream.range(0, TABLES_PER_COMMIT)
            .mapToObj(i -> warehouse.createTable("probed_" + i, false))
            .toList();
  }

  void addTablesUpTo(int tableCount) {
    TableSchema schema = warehouse.getTable(probedTables.getFirst()).getSchema();
    List<Change> changes = new ArrayList<>();
    for (int index = probedTables.size() + otherTables.size(); index < tableCount; index++) {
      String dataset =
          index < TABLES_PER_DATASET ? "fleet" : "dataset_" + index / TABLES_PER_DATASET;
      if (index % TABLES_PER_DATASET == 0) {
        changes.add(new Change.CreateDataset(dataset));
      }
      TableTarget table =
          new TableTarget(new TableName(dataset, "table_" + index), 1_000L + index, schema.id());
      otherTables.add(table);
      changes.add(new Change.CreateTable(table.name(), table.tableId(), schema));
    }
    Lists.partition(changes, 1_000).forEach(part -> warehouse.commit(_ -> part));
  }

  /** Commits to all tables in turn, the probed ones included, until {@code version} exists. */
  void addVersionsUpTo(long version) {
    List<TableTarget> tables = new ArrayList<>(otherTables);
    probedTables.forEach(name -> tables.add(TableTarget.of(warehouse.getTable(name))));
    RowPredicate noRows = new RowPredicate(Filter.none(), Map.of());
    for (long latest = warehouse.getLatest().getVersion();
        latest < version;
        latest = warehouse.getLatest().getVersion()) {
      warehouse.scheduler.mapConcurrently(
          LongStream.range(latest, Math.min(version, latest + CONCURRENT_COMMITS)).boxed().toList(),
          index -> {
            TableTarget table = tables.get((int) (index % tables.size()));
            return warehouse.commit(
                _ ->
                    List.of(
                        new Change.WriteRows(
                            table, List.of(new EntryContent.PredicateDelete(noRows)), null)));
          });
    }
  }

  /** Adds entries for 256 MiB files, which do not exist, to the first probed table. */
  void addProbedEntries(int entryCount) {
    addEntries(TableTarget.of(warehouse.getTable(probedTables.getFirst())), entryCount);
  }

  void addOtherEntries(int entriesPerTable) {
    for (List<TableTarget> tables : Lists.partition(otherTables, 4)) {
      warehouse.scheduler.mapConcurrently(tables, table -> addEntries(table, entriesPerTable));
    }
  }

  private long addEntries(TableTarget table, int entryCount) {
    long version = 0;
    for (int added = 0; added < entryCount; added += ENTRIES_PER_COMMIT) {
      List<EntryContent> contents =
          Stream.generate(this::describeLargeFile)
              .limit(Math.min(ENTRIES_PER_COMMIT, entryCount - added))
              .toList();
      version = warehouse.commit(_ -> List.of(new Change.WriteRows(table, contents, null)));
    }
    return version;
  }

  private EntryContent describeLargeFile() {
    long firstId = nextId.getAndAdd(ROWS_PER_FILE);
    Bounds bounds =
        new Bounds(
            Map.of(
                1,
                    ColumnBounds.of(
                        Value.ofLong(firstId), Value.ofLong(firstId + ROWS_PER_FILE - 1), false),
                2, ColumnBounds.of(Value.ofLong(0), Value.ofLong(1_000), false),
                3, ColumnBounds.of(Value.ofString("braking"), Value.ofString("position"), true)));
    FileLocation location =
        new FileLocation(
            "s3://lake/events/part-" + firstId + ".parquet",
            0,
            FILE_BYTES,
            0,
            new FileLocation.Tail(10_000, 0));
    return new EntryContent.Rows(
        new DataFile(
            location,
            ROWS_PER_FILE,
            1,
            List.of(1, 2, 3),
            List.of("id", "customer", "payload"),
            bounds));
  }

  /**
   * Averages over samples, each of commits to five tables and then a query for the last row on an
   * empty node.
   */
  Cost measureCost(int sampleCount, int commitsPerSample) {
    compactProbedTables();
    CountingObjectStore store = warehouse.countingStore;
    long[] totals = new long[4];
    for (int sample = 0; sample < sampleCount; sample++) {
      store.resetCounts();
      List<Object> row =
          Stream.generate(this::commitRow).limit(commitsPerSample).toList().getLast();
      addCounts(store, totals, 0);
      store.resetCounts();
      Snapshot cold =
          Snapshot.open(
              new NodeCache(store::getRange, 64 << 20), warehouse.context.heads().readLatest());
      String sql = "SELECT * FROM " + probedTables.getFirst().toSql() + " WHERE id = $1";
      try (QueryEngine engine = warehouse.createColdEngine()) {
        assertThat(
                engine
                    .execute(
                        QueryContext.of(cold, AccessPolicy.ALLOW_ALL), sql, List.of(row.getFirst()))
                    .readAllRows())
            .containsExactly(row);
      }
      addCounts(store, totals, 2);
    }
    double count = sampleCount;
    return new Cost(
        totals[0] / count / commitsPerSample,
        totals[1] / count / commitsPerSample,
        totals[2] / count,
        totals[3] / count);
  }

  private List<Object> commitRow() {
    List<Object> row = createRow(nextId.getAndIncrement(), 1L, "probe");
    warehouse.commit(
        stager ->
            probedTables.stream()
                .map(table -> warehouse.stageRows(stager, table, List.of(row)))
                .toList());
    return row;
  }

  private void compactProbedTables() {
    Snapshot snapshot = warehouse.getLatest();
    warehouse.compactor.compactTables(
        snapshot, Lists.transform(probedTables, snapshot::getTable), -1);
  }

  private static void addCounts(CountingObjectStore store, long[] totals, int offset) {
    for (RequestType type : List.of(RequestType.GET, RequestType.PUT)) {
      totals[offset] += store.getRequestCount(type, PackId.ROOT);
      totals[offset + 1] += store.getByteCount(type, PackId.ROOT);
    }
  }
}
