package dev.lockstep.chaos.record;

import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation;
import dev.lockstep.chaos.model.Operation.AddColumn;
import dev.lockstep.chaos.model.Operation.Copy;
import dev.lockstep.chaos.model.Operation.CreateTable;
import dev.lockstep.chaos.model.Operation.Delete;
import dev.lockstep.chaos.model.Operation.Increment;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Operation.InsertRange;
import dev.lockstep.chaos.model.Operation.Overwrite;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Generates commits and pages. Key ranges are small, so that concurrent commits often overlap. */
final class Workload {
  /** The ranges overlap, so that tenants share cached files and partial aggregates. */
  static final List<Filter> TENANT_POLICIES =
      List.of(
          Filter.forValue(Filter.Column.BUCKET, 0),
          new Filter(Filter.Column.BUCKET, 0, 11),
          new Filter(Filter.Column.BUCKET, 8, 23));

  private static final int DATASET_COUNT = 4;
  private static final int KEY_COUNT = 200;
  private static final int BUCKET_COUNT = 24;
  private static final int NOTE_COUNT = 40;
  private static final int COUNTER_COUNT = 8;

  /** Compaction would rewrite a smaller file instead of giving it a deletion vector. */
  private static final int LARGE_FILE_ROW_COUNT = 640_000;

  private static final int MAX_LARGE_COMMIT_ROW_COUNT = 20_000;
  private static final long VALUE_BOUND = 1L << 39;

  private final List<String> datasets;

  Workload(String runName) {
    this.datasets = IntStream.range(0, DATASET_COUNT).mapToObj(i -> runName + "_" + i).toList();
  }

  List<String> listDatasets() {
    return datasets;
  }

  Table getLargeTable() {
    return new Table(datasets.getLast(), Table.Kind.LEDGER);
  }

  List<Table> listTables() {
    return datasets.stream().flatMap(Workload::streamTables).toList();
  }

  /** Is the same for all recorders, so that one of them commits it and the others replay it. */
  Commit createSetupCommit() {
    List<Operation> operations = new ArrayList<>();
    listTables().forEach(table -> operations.add(new CreateTable(table)));
    List<Row> counters =
        LongStream.range(0, COUNTER_COUNT).mapToObj(id -> new Row(id, 0, 0, null)).toList();
    datasets.forEach(
        dataset -> operations.add(new Insert(new Table(dataset, Table.Kind.COUNTERS), counters)));
    operations.add(new InsertRange(getLargeTable(), LARGE_FILE_ROW_COUNT));
    return Commit.forLatest(operations);
  }

  /** Returns a commit of the full mix. {@code baseVersion} is used if the base is numeric. */
  Commit generateCommit(RandomGenerator random, long baseVersion) {
    int draw = random.nextInt(100);
    if (draw < 2) {
      return generateSchemaChange(random);
    }
    if (draw == 2) {
      return generateLargeFileChange(random);
    }
    String dataset = pickElement(datasets, random);
    if (draw < 15) {
      return new Commit(
          Commit.Base.OMITTED,
          0,
          List.of(generateIncrement(dataset, random), generateLedgerEntry(dataset, random)),
          List.of());
    }
    List<Operation> operations = new ArrayList<>();
    addOperations(dataset, random, operations);
    while (random.nextInt(4) == 0) {
      addOperations(pickElement(datasets, random), random, operations);
    }
    if (draw < 60) {
      return Commit.forLatest(operations);
    }
    List<Scan> reads = new ArrayList<>();
    while (random.nextBoolean()) {
      reads.add(generateScan(generateDataTable(dataset, random), random));
    }
    return new Commit(Commit.Base.NUMERIC, baseVersion, operations, reads);
  }

  /** Overwrites a range of the large ledger, or upserts random keys that no small commit has. */
  Commit generateLargeCommit(RandomGenerator random) {
    int rowCount = random.nextInt(MAX_LARGE_COMMIT_ROW_COUNT / 4, MAX_LARGE_COMMIT_ROW_COUNT);
    String dataset = getLargeTable().dataset();
    Operation write;
    if (random.nextBoolean()) {
      long firstId = random.nextInt(LARGE_FILE_ROW_COUNT - rowCount);
      write =
          new Overwrite(
              getLargeTable(),
              new Filter(Filter.Column.ID, firstId, firstId + rowCount - 1),
              LongStream.range(firstId, firstId + rowCount)
                  .mapToObj(id -> generateRow(id, random))
                  .toList());
    } else {
      Table.Kind kind = random.nextBoolean() ? Table.Kind.ACCOUNTS : Table.Kind.POSITIONS;
      write =
          new Insert(
              new Table(dataset, kind),
              random
                  .longs(rowCount, 2 * KEY_COUNT, MAX_LARGE_COMMIT_ROW_COUNT)
                  .mapToObj(id -> generateRow(id, random))
                  .toList());
    }
    return Commit.forLatest(List.of(write, generateLedgerEntry(dataset, random)));
  }

  /** Returns a commit that differs from every other, and shows in the ledger if it is applied. */
  Commit generateLedgerCommit(RandomGenerator random) {
    return Commit.forLatest(List.of(generateLedgerEntry(pickElement(datasets, random), random)));
  }

  /** Returns every table of one dataset, and sometimes a table of another. */
  List<Scan> generatePage(RandomGenerator random) {
    List<Table> tables = new ArrayList<>(streamTables(pickElement(datasets, random)).toList());
    if (random.nextInt(4) == 0) {
      tables.add(pickElement(streamTables(pickElement(datasets, random)).toList(), random));
    }
    return tables.stream()
        .map(
            table ->
                table.kind() == Table.Kind.LEDGER || random.nextInt(3) > 0
                    ? new Scan(table, Filter.ALL)
                    : generateScan(table, random))
        .toList();
  }

  static <T> T pickElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Only the first dataset changes its schema, so that the others keep old rows to compact. */
  private Commit generateSchemaChange(RandomGenerator random) {
    Table table = generateDataTable(datasets.getFirst(), random);
    Operation change =
        switch (random.nextInt(4)) {
          case 0 -> new ReplaceTable(table);
          case 1 -> new ReplaceColumn(table);
          default -> new AddColumn(table, "extra_" + random.nextLong(VALUE_BOUND));
        };
    return Commit.forLatest(
        List.of(
            generateInsert(table, random),
            change,
            generateInsert(table, random),
            generateLedgerEntry(table.dataset(), random)));
  }

  /** Outdates the partial aggregates of the large file, but changes no commit's ledger entry. */
  private Commit generateLargeFileChange(RandomGenerator random) {
    Table table = getLargeTable();
    long id = random.nextInt(LARGE_FILE_ROW_COUNT - BUCKET_COUNT);
    Filter idRange = new Filter(Filter.Column.ID, id, id + random.nextInt(BUCKET_COUNT));
    Operation change =
        switch (random.nextInt(8)) {
          case 0 ->
              new Delete(
                  table,
                  Filter.forValue(Filter.Column.BUCKET, random.nextInt(1, BUCKET_COUNT / 2)));
          case 1, 2, 3 -> new Increment(table, idRange, random.nextInt(1, 100));
          default -> new Delete(table, idRange);
        };
    return Commit.forLatest(List.of(change, generateLedgerEntry(table.dataset(), random)));
  }

  private static void addOperations(
      String dataset, RandomGenerator random, List<Operation> operations) {
    int operationCount = random.nextInt(1, 4);
    for (int i = 0; i < operationCount; i++) {
      operations.add(generateOperation(dataset, random));
    }
    operations.add(generateLedgerEntry(dataset, random));
  }

  private static Operation generateOperation(String dataset, RandomGenerator random) {
    Table table = generateDataTable(dataset, random);
    return switch (random.nextInt(12)) {
      case 0, 1 -> new Delete(table, generateFilter(random));
      case 2, 3 -> {
        long bucket = random.nextInt(BUCKET_COUNT);
        List<Row> rows =
            generateRows(random).stream()
                .map(row -> new Row(row.id(), bucket, row.amount(), row.note()))
                .toList();
        yield new Overwrite(table, Filter.forValue(Filter.Column.BUCKET, bucket), rows);
      }
      case 4 -> generateIncrement(dataset, random);
      case 5 ->
          random.nextBoolean()
              ? new Increment(table, generateFilter(random), random.nextInt(1, 100))
              : new Copy(
                  new Table(dataset, Table.Kind.EVENTS),
                  generateScan(new Table(dataset, Table.Kind.ACCOUNTS), random));
      default -> generateInsert(table, random);
    };
  }

  private static Operation generateInsert(Table table, RandomGenerator random) {
    return new Insert(table, generateRows(random));
  }

  private static Operation generateIncrement(String dataset, RandomGenerator random) {
    return new Increment(
        new Table(dataset, Table.Kind.COUNTERS),
        Filter.forValue(Filter.Column.ID, random.nextInt(COUNTER_COUNT)),
        random.nextInt(1, 100));
  }

  private static Operation generateLedgerEntry(String dataset, RandomGenerator random) {
    return new Insert(
        new Table(dataset, Table.Kind.LEDGER),
        List.of(new Row(random.nextLong(LARGE_FILE_ROW_COUNT, VALUE_BOUND), 0, 0, null)));
  }

  private static List<Row> generateRows(RandomGenerator random) {
    return Stream.generate(() -> generateRow(random.nextInt(KEY_COUNT), random))
        .limit(random.nextInt(1, 7))
        .toList();
  }

  private static Row generateRow(long id, RandomGenerator random) {
    return new Row(
        id,
        random.nextInt(BUCKET_COUNT),
        random.nextLong(VALUE_BOUND),
        random.nextInt(4) == 0 ? null : Long.valueOf(random.nextInt(NOTE_COUNT)));
  }

  private static Scan generateScan(Table table, RandomGenerator random) {
    return new Scan(table, generateFilter(random));
  }

  private static Filter generateFilter(RandomGenerator random) {
    long id = random.nextInt(KEY_COUNT);
    return switch (random.nextInt(3)) {
      case 0 -> new Filter(Filter.Column.ID, id, id + random.nextInt(8));
      case 1 -> Filter.forValue(Filter.Column.BUCKET, random.nextInt(BUCKET_COUNT));
      default -> Filter.forValue(Filter.Column.NOTE, random.nextInt(NOTE_COUNT));
    };
  }

  private static Table generateDataTable(String dataset, RandomGenerator random) {
    return new Table(
        dataset,
        pickElement(List.of(Table.Kind.EVENTS, Table.Kind.ACCOUNTS, Table.Kind.POSITIONS), random));
  }

  private static Stream<Table> streamTables(String dataset) {
    return Arrays.stream(Table.Kind.values()).map(kind -> new Table(dataset, kind));
  }
}
