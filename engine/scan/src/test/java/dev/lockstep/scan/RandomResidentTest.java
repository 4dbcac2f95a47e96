package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.shard.KeyRange;
import dev.lockstep.format.shard.KeyRanges;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.ShardKey;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.PartialAggregate;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.column.DecodedColumn;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.CanonicalValues;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares resident rows with the files in a seeded history of telemetry: with late rows, wrong
 * clocks, every kind of change, old versions, gaps, paused scans, and too little memory.
 */
class RandomResidentTest extends ResidentTestBase {
  private static final int STEP_COUNT = Integer.getInteger("lockstep.scan.steps", 100);
  private static final int TENANT_COUNT = 6;

  private record PausedScan(ScanRequest request, Scan scan, List<List<Object>> rows) {}

  private final List<Table> versions = new ArrayList<>();
  private final List<PausedScan> pausedScans = new ArrayList<>();
  private Random random;
  private long now = START_TIME;

  /** The files that resident rows replaced in scans without a view. */
  private long replacedRawFileCount;

  /** Null unless the table is sharded. */
  private volatile ShardAssignment assignment;

  @ParameterizedTest
  @CsvSource({
    "1, UNKEYED, false, 100000000",
    "2, UNKEYED, true, 1000000",
    "3, UNKEYED, false, 100000",
    "4, KEYED, false, 1000000",
    "5, KEYED, true, 500000",
    "6, KEYED_WITHOUT_TENANT, false, 100000000",
    "7, KEYED_WITHOUT_TENANT, true, 250000",
    "8, LATEST_BY, false, 100000000",
    "9, LATEST_BY, true, 10000000",
    "12, LATEST_BY, false, 1000000",
    "10, WITH_VIEW, false, 1000000",
    "11, WITH_VIEW, true, 200000"
  })
  void matchesFiles(long seed, Shape tableShape, boolean usesTextKeys, long capacityBytes) {
    runHistory(seed, tableShape, usesTextKeys, capacityBytes);

    assertThat(getTotal(Counter.RESIDENT_SCANS)).isGreaterThan(STEP_COUNT / 2);
    assertThat(getTotal(Counter.REPLACED_FILES) > STEP_COUNT).isEqualTo(shape == Shape.WITH_VIEW);
    assertThat(replacedRawFileCount > 0).isEqualTo(shape == Shape.WITH_VIEW);
  }

  /** The node's keys grow, shrink and move, also under paused scans. */
  @ParameterizedTest
  @CsvSource({
    "21, UNKEYED, false, 100000000",
    "22, UNKEYED, true, 300000",
    "23, KEYED, true, 100000000",
    "24, KEYED_WITHOUT_TENANT, false, 100000000",
    "25, LATEST_BY, false, 100000000",
    "26, WITH_VIEW, false, 100000000"
  })
  void matchesFilesInShard(long seed, Shape tableShape, boolean usesTextKeys, long capacityBytes) {
    ShardKey key =
        new ShardKey("tenant", usesTextKeys ? ShardKey.Kind.TEXT : ShardKey.Kind.INTEGER);
    assignment = new ShardAssignment(key, KeyRanges.ALL, 1);
    runHistory(seed, tableShape, usesTextKeys, capacityBytes);

    assertThat(getTotal(Counter.RESIDENT_SCANS)).isGreaterThan(STEP_COUNT / 2);
    assertThat(getTotal(Counter.SHARD_SCANS) > STEP_COUNT / 3)
        .isEqualTo(shape != Shape.KEYED_WITHOUT_TENANT);
    assertThat(getTotal(Counter.REPLACED_FILES) > STEP_COUNT / 2)
        .isEqualTo(shape == Shape.WITH_VIEW);
  }

  /** Often keeps a part of the current keys, which needs no load. */
  private void assignKeys() {
    List<KeyRange> ranges =
        KeyRange.divideAt(
            IntStream.range(0, TENANT_COUNT)
                .mapToObj(tenant -> DecodedColumn.encodeValue(createKey(tenant)))
                .toList());
    boolean shrinks = random.nextBoolean();
    KeyRanges keys =
        new KeyRanges(
            ranges.stream()
                .filter(range -> !shrinks || assignment.keys().enclosesRange(range))
                .filter(_ -> random.nextInt(4) > 0)
                .toList());
    assignment = new ShardAssignment(assignment.key(), keys, 0.5);
    if (random.nextBoolean()) {
      var _ = resident.applyShardAssignment(TableHistory.NAME.dataset());
    }
  }

  private void runHistory(long seed, Shape tableShape, boolean usesTextKeys, long capacityBytes) {
    random = new Random(seed + Long.getLong("lockstep.scan.seed", 0));
    hasTextKeys = usesTextKeys;
    createTable(tableShape, new ResidentLimits(capacityBytes, /* isEager= */ true));
    resident.setShardFinder(_ -> assignment);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (assignment != null && random.nextInt(8) == 0) {
        assignKeys();
      }
      for (int gap = random.nextInt(10) == 0 ? 12 : 1; gap > 0; gap--) {
        commitChange();
      }
      if (random.nextInt(3) == 0) {
        resident.followDataset(history.getSnapshot(), TableHistory.NAME.dataset());
      }
      replacedRawFileCount -= getTotal(Counter.REPLACED_FILES);
      checkScan(createRandomRequest(versions.getLast()));
      replacedRawFileCount += getTotal(Counter.REPLACED_FILES);
      checkScan(
          createRandomRequest(versions.get(Math.max(0, versions.size() - random.nextInt(1, 20)))));
      if (shape == Shape.WITH_VIEW) {
        checkViewScan(versions.getLast());
        checkViewScan(versions.get(Math.max(0, versions.size() - random.nextInt(1, 8))));
      }
      if (random.nextInt(5) == 0) {
        pauseScan(createRandomRequest(versions.getLast()));
      }
      if (random.nextInt(6) == 0 && !pausedScans.isEmpty()) {
        finishScan(pausedScans.remove(random.nextInt(pausedScans.size())));
      }
      if (random.nextInt(3) == 0) {
        nanos.addAndGet(Duration.ofSeconds(10).toNanos());
        runTick();
      }
    }
    awaitBackgroundWork(resident);
    resident.clearCaches();
    pausedScans.forEach(this::finishScan);
    awaitBackgroundWork(resident);
    resident.clearCaches();
    assertThat(resident.getResidentBytes()).isZero();
  }

  /** Compares the partial aggregates, and the rows that are read beside them. */
  private void checkViewScan(Table table) {
    Filter times = random.nextBoolean() ? Filter.all() : selectTimesFrom(now - 500 * MINUTE);
    Filter filter = Filter.and(List.of(selectRandomTenant(), times));
    TableSchema schema = table.getSchema();
    ScanRequest request = ScanRequest.of(table, schema.columns().subList(0, PRICE), filter);
    RollupRequest rollup =
        new RollupRequest(
            ROLLUP.id(),
            schema,
            Set.of(TENANT),
            request.columns(),
            filter,
            (_, _, _) -> Optional.empty(),
            false);
    Function<ScanService, Optional<List<Multiset<List<Object>>>>> reader =
        service ->
            service
                .openScan(this, request)
                .splitByRollup(rollup)
                .map(
                    split ->
                        List.of(
                            HashMultiset.create(readRows(split.rows())),
                            HashMultiset.create(readRows(split.groups()))));
    assertThat(reader.apply(resident)).isEqualTo(reader.apply(scanner));
  }

  /** Rewrites some files, and so often only a part of a commit. The output has a partial. */
  private void compactFiles() {
    Table table = history.getTable();
    List<FileEntry> inputs =
        table.listEntries(Filter.all()).stream()
            .filter(entry -> !entry.isDelete() && !entry.isCompacted() && random.nextInt(3) == 0)
            .toList();
    List<Column> columns = table.getSchema().columns().subList(0, PRICE);
    List<Object[]> rows = new ArrayList<>();
    try (Scan scan =
        scanner.openScan(this, ScanRequest.of(table, columns, Filter.all()).withEntries(inputs))) {
      for (Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
        for (int index = 0; index < batch.rowCount(); index++) {
          Object[] row = new Object[PRICE];
          for (int column = 0; column < PRICE; column++) {
            row[column] =
                CanonicalValues.readValue(
                    batch.getVector(column), index, columns.get(column).type());
          }
          rows.add(row);
        }
      }
    }
    if (!rows.isEmpty()) {
      DataFile groups =
          history.stageFile(columns, assignment == null ? rows.subList(0, 1) : rows, 1_000);
      DataFile output =
          history
              .stageFile(columns, rows, 1_000)
              .withPartials(List.of(new PartialAggregate(ROLLUP.id(), groups, 0, 0)));
      history.commit(history.createCompaction(inputs, List.of(new EntryContent.Rows(output))));
    }
  }

  private void pauseScan(ScanRequest request) {
    Scan scan = resident.openScan(this, request);
    Batch first = random.nextInt(4) == 0 ? null : scan.readBatch();
    pausedScans.add(new PausedScan(request, scan, first == null ? List.of() : listRows(first)));
  }

  private void finishScan(PausedScan paused) {
    Multiset<List<Object>> expected = readFiles(paused.request);
    Multiset<List<Object>> rows = HashMultiset.create(paused.rows);
    rows.addAll(readRows(paused.scan.fork(random.nextBoolean())));
    rows.addAll(readRows(paused.scan));
    assertThat(rows).isEqualTo(expected);
    assertThat(paused.scan.countMatches()).isEqualTo(expected.size());
    assertThat(HashMultiset.create(readRows(paused.scan.reopen(paused.request.columns()))))
        .isEqualTo(expected);
  }

  private ScanRequest createRandomRequest(Table table) {
    List<Filter> conditions = new ArrayList<>();
    switch (random.nextInt(6)) {
      case 0 -> {}
      case 1 -> conditions.add(Filter.or(List.of(selectRandomTenant(), selectRandomTenant())));
      default -> conditions.add(selectRandomTenant());
    }
    if (random.nextInt(8) > 0) {
      conditions.add(
          selectTimesFrom(now - MINUTE * random.nextInt(random.nextInt(8) > 0 ? 30 : 999)));
    }
    if (random.nextInt(6) == 0) {
      conditions.add(createRandomCondition());
    }
    List<Column> columns =
        table.getSchema().columns().stream().filter(_ -> random.nextInt(4) > 0).toList();
    ScanRequest request = ScanRequest.of(table, columns, Filter.and(conditions));
    return random.nextInt(8) == 0 ? request.withOrderHint(TIME, random.nextBoolean()) : request;
  }

  private Filter selectRandomTenant() {
    if (assignment != null && random.nextInt(5) == 0) {
      // As a fragment does, whose coordinator may have other split points.
      Value point = DecodedColumn.encodeValue(createKey(random.nextInt(TENANT_COUNT)));
      List<KeyRange> ranges = new ArrayList<>(assignment.keys().ranges());
      ranges.addAll(KeyRange.divideAt(List.of(point)));
      return ranges.get(random.nextInt(ranges.size())).toFilter(TENANT);
    }
    return selectKey(TENANT, random.nextInt(TENANT_COUNT));
  }

  private Filter createRandomCondition() {
    return switch (random.nextInt(5)) {
      case 0 -> Filter.equalTo(AMOUNT, Value.ofLong(random.nextInt(7)));
      case 1 -> Filter.equalTo(LABEL, Value.ofString("label " + random.nextInt(5)));
      case 2 -> new Filter.IsNull(random.nextInt(TIME, PRICE + 1));
      case 3 -> new Filter.Range(PRICE, Value.ofLong(random.nextInt(3_000)), false, null, false);
      default ->
          new Filter.Range(
              TIME, null, false, Value.ofLong(now - MINUTE * random.nextInt(40)), false);
    };
  }

  private void commitChange() {
    now += MINUTE / 2;
    if (random.nextInt(100) == 0) {
      addColumn();
    } else if (shape == Shape.WITH_VIEW && random.nextInt(8) == 0) {
      compactFiles();
    } else {
      history.commit(
          history.createWrite(
              Stream.generate(this::createEntry).limit(random.nextInt(1, 3)).toList()));
    }
    versions.add(history.getTable());
  }

  private void addColumn() {
    Table table = history.getTable();
    List<Column> columns = new ArrayList<>(table.getSchema().columns());
    int id = columns.size() + 1;
    columns.add(new Column(id, "column" + id, BIGINT, true));
    history.commit(
        new Change.AlterTable(TableTarget.of(table), table.getSchema().evolve(columns, List.of())));
  }

  private EntryContent createEntry() {
    List<Column> columns = history.getColumns().subList(0, PRICE);
    // An equality delete keeps the files that it overlaps from using their partials.
    int kind = random.nextInt(16);
    return switch (kind == 2 && shape == Shape.WITH_VIEW ? 3 : kind) {
      case 0 ->
          history.createDelete(Filter.and(List.of(selectRandomTenant(), createRandomCondition())));
      case 1 ->
          history.createDelete(
              Filter.and(List.of(selectRandomTenant(), selectTimesFrom(now - 3 * MINUTE))));
      case 2 -> {
        List<Column> key =
            Lists.transform(
                shape.key.isEmpty() ? List.of(TENANT, AMOUNT, LABEL) : shape.key,
                id -> columns.get(id - 1));
        List<Object[]> keys =
            Lists.transform(
                createRandomRows(random.nextInt(1, shape.key.isEmpty() ? 4 : 200)),
                row -> key.stream().map(column -> row[column.id() - 1]).toArray());
        yield new EntryContent.EqualityDelete(history.stageFile(key, keys, 100));
      }
      default -> {
        int rowCount = random.nextInt(1, random.nextInt(12) == 0 ? 1_500 : 60);
        yield new EntryContent.Rows(history.stageFile(columns, createRandomRows(rowCount), 1_000));
      }
    };
  }

  private List<Object[]> createRandomRows(int rowCount) {
    List<Object[]> rows = new ArrayList<>();
    // The bounds of some commits exclude a scan, which then need not wait for them.
    int firstTenant = random.nextBoolean() ? 0 : random.nextInt(TENANT_COUNT);
    for (int id = random.nextInt(1_000); rows.size() < rowCount; id += random.nextInt(1, 3)) {
      int tenant = random.nextBoolean() ? firstTenant : random.nextInt(firstTenant, TENANT_COUNT);
      Object[] row = createRow(tenant, id, chooseTime());
      if (random.nextInt(8) == 0) {
        row[LABEL - 1] = "label " + random.nextInt(1_000);
      }
      if (random.nextInt(8_000) == 0) {
        row[PRICE - 1] = new BigDecimal("9".repeat(30) + ".25");
      }
      Column column = history.getColumns().get(random.nextInt(PRICE));
      if (column.nullable() && random.nextInt(4) == 0) {
        row[column.id() - 1] = null;
      }
      rows.add(row);
    }
    return rows;
  }

  /** Whole minutes, so that rows tie with each other and with the floor. */
  private long chooseTime() {
    int kind = random.nextInt(100);
    long offset =
        kind == 0 ? 1_000_000 : kind < 10 ? -random.nextInt(1_000) : -random.nextInt(40) / 38;
    return (now / MINUTE + offset) * MINUTE;
  }
}
