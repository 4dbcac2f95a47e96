package dev.lockstep.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import dev.lockstep.scan.vector.BatchSource;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares scans of a seeded random history with a list of rows to which each change is applied.
 */
class RandomScanTest extends ScanTestBase {
  private static final int STEP_COUNT = Integer.getInteger("lockstep.scan.steps", 60);
  private static final BigDecimal WIDE = new BigDecimal("9".repeat(36) + ".99");

  private static final List<ColumnType> TYPES =
      List.of(
          BIGINT,
          ColumnType.of(TypeKind.VARCHAR),
          ColumnType.of(TypeKind.DOUBLE),
          ColumnType.ofDecimal(38, 2),
          BIGINT,
          ColumnType.of(TypeKind.UUID),
          ColumnType.of(TypeKind.BOOLEAN),
          ColumnType.of(TypeKind.FLOAT),
          ColumnType.of(TypeKind.BLOB));

  private static final List<List<?>> VALUES =
      List.of(
          LongStream.range(-50, 250).boxed().toList(),
          List.of("", "a", "\uFFFD", "\uD83D\uDE00", "z".repeat(50) + "1", "z".repeat(50) + "2"),
          List.of(
              Double.NaN,
              Double.longBitsToDouble(-1L << 51),
              -0.0,
              0.0,
              -1.5,
              Double.MIN_VALUE,
              Double.NEGATIVE_INFINITY,
              Double.POSITIVE_INFINITY),
          List.of(
              BigDecimal.valueOf(-1, 2),
              BigDecimal.valueOf(Long.MAX_VALUE, 2),
              BigDecimal.valueOf(Long.MIN_VALUE, 2),
              WIDE,
              WIDE.negate()),
          List.of(Long.MIN_VALUE, -1L, 0L, 256L, 1L << 40, Long.MAX_VALUE),
          List.of(new UUID(0, 0), new UUID(-1, 2), new UUID(1, -1)),
          List.of(true, false),
          List.of(Float.NaN, -0f, 0f, 0.1f),
          List.of(new byte[0], new byte[] {0}, new byte[] {-1, 1}));

  private record Version(Table table, List<Object[]> rows) {}

  private final AtomicLong nanos = new AtomicLong();
  private Random random;
  private int keyCount;
  private int vectorCount;

  @ParameterizedTest
  @CsvSource({
    "1, 0, false",
    "2, 0, false",
    "3, 1, false",
    "4, 2, false",
    "5, 2, false",
    "6, 0, true",
    "7, 1, true"
  })
  void matchesModel(long seed, int keyColumnCount, boolean hasLargeFiles) {
    history.minPaddedRowCount = hasLargeFiles ? 4 : Integer.MAX_VALUE;
    random = new Random(seed);
    keyCount = keyColumnCount;
    history.createTable(keyCount, TYPES);
    ScanService resident = openEagerScanner("resident", LARGE_CACHE_BYTES);
    List<ScanService> scanners =
        List.of(
            scanner,
            openScanner(store, "small", hasLargeFiles ? 1_000 : 200_000, 100_000),
            resident,
            openEagerScanner("small-resident", 300_000));
    List<Object[]> model = new ArrayList<>();
    List<Version> versions = new ArrayList<>();
    Change compaction = null;
    for (int step = 0; step < STEP_COUNT; step++) {
      if (compaction != null && random.nextInt(3) == 0) {
        history.commit(compaction);
        compaction = null;
      } else {
        history.commit(createWrite(model));
      }
      if (compaction == null && random.nextInt(6) == 0) {
        compaction = createCompaction(model);
      }
      versions.add(new Version(history.getTable(), List.copyOf(model)));
      if (random.nextInt(3) == 0) {
        followCommits();
        followCommits(resident);
        nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        scanners.forEach(ScanService::maintainResidentTables);
      }
      for (ScanService reader : scanners) {
        if (random.nextBoolean()) {
          checkScan(reader, versions.getLast());
          checkScan(reader, versions.get(Math.max(0, step - random.nextInt(12))));
        }
      }
      if (random.nextInt(4) == 0) {
        checkUncommittedWrites(model);
      }
    }
    assertThat(vectorCount).isPositive();
    assertThat(resident.getTotals().get(Counter.RESIDENT_SCANS)).isGreaterThan(STEP_COUNT / 4);
  }

  private ScanService openEagerScanner(String cacheName, long capacityBytes) {
    return openResidentScanner(
        cacheName, new ResidentLimits(capacityBytes, /* isEager= */ true), nanos::get);
  }

  /** Other readers see later manifests with the same content version as the transaction's base. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, false",
    "2, 0, false",
    "3, 1, false",
    "4, 1, false",
    "5, 2, false",
    "6, 0, true",
    "7, 1, true",
    "8, 2, true"
  })
  void matchesModelInTransactionsDuringMaintenance(
      long seed, int keyColumnCount, boolean maintainsBetweenStatements) {
    random = new Random(seed);
    keyCount = keyColumnCount;
    history.createTable(keyCount, TYPES);
    List<Object[]> model = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      for (int i = random.nextInt(1, 8); i > 0; i--) {
        history.commit(createWrite(model));
      }
      Snapshot snapshot = history.getSnapshot();
      List<Object[]> rows = new ArrayList<>(model);
      commitMaintenance(model, random.nextInt(40));
      checkScan(scanner, new Version(history.getTable(), model));
      for (int i = random.nextInt(8, 24); i > 0; i--) {
        snapshot = ProvisionalSnapshots.apply(snapshot, List.of(createWrite(rows)));
        history.uploadStagedFiles();
        checkScan(scanner, new Version(snapshot.getTable(TableHistory.NAME), rows));
        if (random.nextInt(4) == 0) {
          if (maintainsBetweenStatements) {
            commitMaintenance(model, random.nextInt(8));
          }
          checkScan(scanner, new Version(history.getTable(), model));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesModelWithLongListsOfCompositeKeys(long seed) {
    random = new Random(seed);
    history.createTable(0, TYPES);
    ScanService resident = openEagerScanner("resident", LARGE_CACHE_BYTES);
    List<Object[]> model = new ArrayList<>();
    for (int columnId = 2; columnId <= TYPES.size(); columnId++) {
      List<Object[]> rows = createRandomRows(300);
      model.addAll(rows);
      history.writeEntries(history.stageRows(rows, random.nextInt(1, 200)));
      Filter filter = createKeyList(columnId, rows);
      long matchCount = model.stream().filter(row -> matches(filter, row)).count();
      assertThat(matchCount).isBetween(1L, model.size() - 1L);
      assertThat(scanRows(filter, 1)).hasSize((int) matchCount);
      assertThat(readRows(resident.openScan(this, createRequest(filter, 1))))
          .hasSize((int) matchCount);

      history.writeEntries(history.createDelete(filter));

      model.removeIf(row -> matches(filter, row));
      checkScan(scanner, new Version(history.getTable(), model));
      checkScan(resident, new Version(history.getTable(), model));
    }
  }

  /** Returns 300 keys of the id and another column, and some operands of other forms. */
  private Filter createKeyList(int columnId, List<Object[]> rows) {
    List<Filter> operands = new ArrayList<>();
    for (int index = 0; index < 303; index++) {
      int otherId = index % 101 == 0 ? 2 : columnId;
      Object id = rows.get(random.nextInt(rows.size()))[0];
      operands.add(
          Filter.and(
              List.of(
                  Filter.equalTo(otherId, encodeValue(chooseValue(otherId), otherId)),
                  Filter.equalTo(1, encodeValue(id, 1)))));
    }
    operands.add(Filter.and(List.of(new Filter.IsNull(columnId), selectIds(0, 20))));
    return Filter.or(operands);
  }

  /** A warm or differently delayed pass would read the files in another order. */
  @ParameterizedTest
  @CsvSource({"1, 0, false", "2, 1, false", "3, 0, true", "4, 1, true"})
  void repeatsTheOrderOfAColdPass(long seed, int keyColumnCount, boolean hasLargeFiles) {
    history.minPaddedRowCount = hasLargeFiles ? 4 : Integer.MAX_VALUE;
    random = new Random(seed);
    keyCount = keyColumnCount;
    history.createTable(keyCount, TYPES);
    List<Object[]> model = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      history.commit(createWrite(model));
    }
    List<Column> columns = history.getColumns();
    // The rows of these ids are cached, so the first pass reads their files first.
    scanRows(selectIds(100, 120), 1, 2, 3, 4, 5, 6, 7, 8, 9);

    try (Scan scan =
        scanner.openScan(this, ScanRequest.of(history.getTable(), columns, Filter.all()))) {
      List<List<Object>> firstRows;
      try (BatchSource interrupted = scan.reopen(columns)) {
        firstRows = listRows(interrupted.readBatch());
      }
      List<List<Object>> allRows = readRows(scan.repeatPass(columns));

      assertThat(allRows.subList(0, firstRows.size())).isEqualTo(firstRows);
      assertThat(HashMultiset.create(allRows))
          .isEqualTo(HashMultiset.create(readRows(scan)))
          .hasSize(model.size());
      assertThat(readRows(scan.repeatPass(columns))).isEqualTo(allRows);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "3, 1", "4, 1", "5, 2"})
  void tailScanEqualsTheScanOfTheSameFiles(long seed, int keyColumnCount) {
    random = new Random(seed);
    keyCount = keyColumnCount;
    history.createTable(keyCount, TYPES);
    List<Object[]> model = new ArrayList<>();
    int tailScanCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      Change compaction = random.nextInt(8) == 0 ? createCompaction(model) : null;
      history.commit(compaction == null ? createWrite(model) : compaction);
      Table table = history.getTable();
      List<FileEntry> files =
          table.listEntries(Filter.all()).stream().filter(entry -> !entry.isDelete()).toList();
      for (int start = Math.max(0, files.size() - 12); start < files.size(); start++) {
        List<FileEntry> inputs = new ArrayList<>(files.subList(start, files.size()));
        inputs.removeIf(_ -> random.nextInt(20) == 0);
        Collections.shuffle(inputs, random);
        BatchSource tail =
            scanner.tryOpenTail(this, table, history.getColumns(), inputs).orElse(null);
        if (tail != null) {
          tailScanCount++;
          ScanRequest request = ScanRequest.of(table, history.getColumns(), Filter.all());
          assertThat(HashMultiset.create(readRows(tail)))
              .isEqualTo(
                  HashMultiset.create(
                      readRows(scanner.openScan(this, request.withEntries(inputs)))));
        }
      }
    }
    assertThat(tailScanCount).isGreaterThan(STEP_COUNT / 2);
  }

  private void commitMaintenance(List<Object[]> model, int commitCount) {
    for (int i = 0; i < commitCount; i++) {
      long packSequence = history.getSnapshot().getRootRef().pack().sequence();
      Change compaction = random.nextInt(8) == 0 ? createCompaction(model) : null;
      history.commit(
          compaction == null ? new Change.Checkpoint(packSequence, packSequence) : compaction);
    }
  }

  /** Such writes have the sequences that the next commits will have. */
  private void checkUncommittedWrites(List<Object[]> model) {
    List<Object[]> rows = new ArrayList<>(model);
    Snapshot snapshot = history.getSnapshot();
    for (int i = 0; i < 2; i++) {
      snapshot = ProvisionalSnapshots.apply(snapshot, List.of(createWrite(rows)));
      history.uploadStagedFiles();
      checkScan(scanner, new Version(snapshot.getTable(TableHistory.NAME), rows));
    }
  }

  private void checkScan(ScanService reader, Version version) {
    Filter first = random.nextBoolean() ? Filter.all() : createFilter(2);
    Filter second = random.nextInt(3) > 0 ? Filter.all() : createFilter(1);
    List<Column> columns =
        history.getColumns().stream().filter(_ -> random.nextInt(3) > 0).toList();
    ScanRequest request = ScanRequest.of(version.table(), columns, first);
    List<List<Value>> expected =
        version.rows().stream()
            .filter(row -> matches(first, row) && matches(second, row))
            .map(row -> encodeRow(row, columns))
            .toList();
    try (Scan scan =
        reader.openScan(
            this,
            random.nextBoolean() ? request : request.withOrderHint(1, random.nextBoolean()))) {
      scan.narrow(second);
      if (columns.size() % 2 == 0) {
        scan.expectFullRead();
      }
      assertThat(scan.estimateRowCount()).isGreaterThanOrEqualTo(expected.size());
      List<List<Value>> actual =
          readRows(scan.reopen(columns)).stream()
              .map(row -> row.stream().map(RandomScanTest::encodeScanned).toList())
              .toList();
      assertThat(HashMultiset.create(actual))
          .as("%s and %s", first, second)
          .isEqualTo(HashMultiset.create(expected));
      assertThat(scan.countRows()).isEqualTo(expected.size());
    }
  }

  private static Value encodeScanned(Object value) {
    return switch (value) {
      case null -> null;
      case Long integer -> Value.ofLong(integer);
      case Double number -> Value.ofDouble(number);
      case BigInteger unscaled -> Value.ofUnscaled(unscaled);
      case UUID uuid -> Value.ofUuid(uuid);
      case ByteString bytes -> new Value(bytes);
      default -> Value.ofString((String) value);
    };
  }

  private static Value encodeValue(Object value, int columnId) {
    return value == null ? null : Value.of(TYPES.get(columnId - 1), value);
  }

  private static List<Value> encodeRow(Object[] row, List<Column> columns) {
    return columns.stream().map(column -> encodeValue(row[column.id() - 1], column.id())).toList();
  }

  private static boolean matches(Filter filter, Object[] row) {
    return switch (filter) {
      case Filter.And(var operands) -> operands.stream().allMatch(operand -> matches(operand, row));
      case Filter.Or(var operands) -> operands.stream().anyMatch(operand -> matches(operand, row));
      case Filter.IsNull(int columnId) -> row[columnId - 1] == null;
      case Filter.Range range -> {
        Value value = encodeValue(row[range.columnId() - 1], range.columnId());
        yield value != null
            && (range.lower() == null
                || value.compareTo(range.lower()) >= (range.lowerInclusive() ? 0 : 1))
            && (range.upper() == null
                || range.upper().compareTo(value) >= (range.upperInclusive() ? 0 : 1));
      }
    };
  }

  private Filter createFilter(int depth) {
    int columnId = random.nextInt(3) == 0 ? 1 : 1 + random.nextInt(TYPES.size());
    return switch (random.nextInt(depth > 0 ? 7 : 4)) {
      case 0 -> new Filter.IsNull(columnId);
      case 1 -> Filter.equalTo(columnId, encodeValue(chooseValue(columnId), columnId));
      case 2, 3 ->
          new Filter.Range(
              columnId,
              chooseBound(columnId),
              random.nextBoolean(),
              chooseBound(columnId),
              random.nextBoolean());
      case 4 -> new Filter.And(List.of(createFilter(depth - 1), createFilter(depth - 1)));
      default ->
          new Filter.Or(
              Stream.generate(() -> createFilter(depth - 1)).limit(random.nextInt(6)).toList());
    };
  }

  private Value chooseBound(int columnId) {
    return random.nextInt(3) == 0 ? null : encodeValue(chooseValue(columnId), columnId);
  }

  private Object chooseValue(int columnId) {
    List<?> values = VALUES.get(columnId - 1);
    return values.get(random.nextInt(values.size()));
  }

  private Change createWrite(List<Object[]> model) {
    return history.createWrite(
        Stream.generate(() -> createEntry(model)).limit(random.nextInt(1, 4)).toList());
  }

  private EntryContent createEntry(List<Object[]> model) {
    int kind = random.nextInt(8);
    if (kind == 0) {
      Filter filter = Filter.and(List.of(createFilter(1), createFilter(0)));
      model.removeIf(row -> matches(filter, row));
      return history.createDelete(filter);
    }
    List<Object[]> rows =
        createRandomRows(1 + random.nextInt((kind > 1 && random.nextInt(4) == 0) ? 200 : 4));
    List<Column> key = history.getColumns().subList(0, keyCount);
    if (kind == 1 && keyCount == 0) {
      int first = random.nextInt(TYPES.size() - 1);
      key = history.getColumns().subList(first, first + 2);
    }
    if (!key.isEmpty()) {
      removeEqualRows(model, rows, key);
    }
    if (kind == 1) {
      return stageEqualityDelete(rows, key);
    }
    model.addAll(rows);
    return history.stageRows(rows, random.nextInt(30, 200));
  }

  private static void removeEqualRows(
      List<Object[]> target, List<Object[]> others, List<Column> key) {
    Set<List<Value>> keys =
        others.stream().map(row -> encodeRow(row, key)).collect(Collectors.toSet());
    target.removeIf(row -> keys.contains(encodeRow(row, key)));
  }

  private EntryContent stageEqualityDelete(List<Object[]> rows, List<Column> key) {
    List<Object[]> keys =
        rows.stream()
            .map(row -> key.stream().map(column -> row[column.id() - 1]).toArray())
            .toList();
    return new EntryContent.EqualityDelete(history.stageFile(key, keys, 100));
  }

  private List<Object[]> createRandomRows(int rowCount) {
    List<Object[]> rows = new ArrayList<>();
    for (long id = (Long) chooseValue(1); rows.size() < rowCount; id++) {
      Object[] row = new Object[TYPES.size()];
      Arrays.setAll(
          row,
          index -> (index >= keyCount && random.nextInt(4) == 0) ? null : chooseValue(index + 1));
      row[0] = id;
      rows.add(row);
    }
    return rows;
  }

  /** Rewrites some data files. Keys that they replaced and that have no live row stay deleted. */
  private Change createCompaction(List<Object[]> model) {
    List<FileEntry> inputs =
        history.getTable().listEntries(Filter.all()).stream()
            .filter(entry -> !entry.isDelete() && random.nextBoolean())
            .toList();
    List<Column> columns = history.getColumns();
    Map<List<Value>, Object[]> modelRows = new HashMap<>();
    model.forEach(row -> modelRows.put(encodeRow(row, columns), row));
    List<Object[]> liveRows =
        readRows(
                scanner.openScan(
                    this,
                    ScanRequest.of(history.getTable(), columns, Filter.all()).withEntries(inputs)))
            .stream()
            .map(row -> modelRows.get(row.stream().map(RandomScanTest::encodeScanned).toList()))
            .toList();
    List<EntryContent> outputs = new ArrayList<>();
    if (vectorCount == 0 || random.nextBoolean()) {
      outputs.addAll(markFiles(inputs));
    } else if (!liveRows.isEmpty()) {
      outputs.add(history.stageRows(liveRows, 500));
    }
    if (keyCount > 0) {
      List<Column> key = columns.subList(0, keyCount);
      List<Object[]> deletedKeys =
          new ArrayList<>(
              Lists.transform(readRows(scanner.openFiles(this, key, inputs)), List::toArray));
      removeEqualRows(deletedKeys, model, key);
      if (!deletedKeys.isEmpty()) {
        outputs.add(stageEqualityDelete(deletedKeys, key));
      }
    }
    return inputs.isEmpty() ? null : history.createCompaction(inputs, outputs);
  }

  /** Returns the files of {@code inputs} that have a live row, with vectors of their other rows. */
  private List<EntryContent> markFiles(List<FileEntry> inputs) {
    List<RoaringBitmap> positionsByFile =
        scanner.findDeletedPositions(this, history.getTable(), inputs);
    List<EntryContent> outputs = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      DataFile file = inputs.get(index).content().findFile().orElseThrow();
      RoaringBitmap positions = positionsByFile.get(index);
      if (positions.getCardinality() < file.rowCount()) {
        outputs.add(
            new EntryContent.Rows(
                positions.isEmpty() ? file : history.stageVector(file, positions)));
        vectorCount += positions.isEmpty() ? 0 : 1;
      }
    }
    return outputs;
  }
}
