package dev.lockstep.benchmark.workload;

import com.google.common.collect.Lists;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Operation;
import dev.lockstep.benchmark.data.Row;
import dev.lockstep.benchmark.data.Scope;
import dev.lockstep.benchmark.data.TableKind;
import dev.lockstep.benchmark.data.TableSpec;
import dev.lockstep.benchmark.data.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Draws the batches of one dataset. Thread-safe.
 *
 * <p>Tenants are dealt to writers in turn, as a hash partitioner would, so the minimum and maximum
 * keys of concurrent batches overlap although their keys do not.
 */
public final class BatchGenerator implements BatchSource {
  private static final int MAX_AMOUNT = 10_000;
  private static final int GROUP_COUNT = 8;
  private static final long BATCH_TIME_SPAN = TimeUnit.SECONDS.toMicros(2);
  private static final int INITIAL_FACTS_PER_TENANT = 120;
  private static final int MAX_PRELOAD_ROWS_PER_COMMIT = 20_000;
  private static final long HISTORY_STREAM = -1;
  private static final long INITIAL_BATCH_STREAM = -2;
  private static final long WINDOW_STREAM = -4;

  private final WorkloadSettings settings;
  private final Dataset dataset;
  private final Zipf tenantPopularity;
  private final Zipf memberPopularity;

  public BatchGenerator(WorkloadSettings settings, Dataset dataset) {
    this.settings = settings;
    this.dataset = dataset;
    this.tenantPopularity = new Zipf(settings.tenantsPerWriter(), settings.skew());
    this.memberPopularity = new Zipf(TableKind.FACT.getMemberCount(), settings.skew());
  }

  @Override
  public Batch drawBatch(int writer, long now, RandomGenerator random) {
    if (!settings.isAppendOnly() && random.nextDouble() < settings.deleteFraction()) {
      return new Batch.Erasure(Scope.ofTenant(getTenant(writer, settings.tenantsPerWriter() - 1)));
    }
    List<Integer> tenants = drawTenants(writer, random);
    List<TableSpec> tables = drawOptionalTables(random);
    List<TableSpec> rollupTables = new ArrayList<>(List.of(dataset.getRollupTable()));
    tables.stream().filter(table -> table.getKind() == TableKind.ROLLUP).forEach(rollupTables::add);
    tables.removeAll(rollupTables);

    int rowCount = (int) (settings.rowsPerCommit() * random.nextDouble(0.5, 1.5));
    int rollupRowCount =
        rollupTables.size() * tenants.size() * TableKind.ROLLUP.getMemberCount() * 2;
    int rowsPerTable = Math.max(1, (rowCount / 2 - rollupRowCount) / Math.max(1, tables.size()));
    LongSupplier times =
        () ->
            now
                - random.nextLong(
                    random.nextDouble() < settings.lateFraction()
                        ? Timeline.PERIOD
                        : BATCH_TIME_SPAN);
    List<Operation> operations =
        tables.stream()
            .map(
                table ->
                    table.getKind().isKeyed()
                        ? drawKeyedOperation(table, tenants, rowsPerTable, random)
                        : new Operation.Append(
                            table, drawFacts(tenants, rowsPerTable, times, random)))
            .toList();
    int otherRowCount =
        rollupRowCount + operations.stream().mapToInt(operation -> operation.rows().size()).sum();
    List<Row> facts =
        drawFacts(tenants, Math.max(rowCount / 2, rowCount - otherRowCount), times, random);
    long period = Timeline.roundDown(now, Timeline.PERIOD);
    return new Batch.Ingest(
        new Scope(tenants, period - Timeline.PERIOD, period + Timeline.PERIOD),
        facts,
        rollupTables,
        operations);
  }

  @Override
  public List<Round> planPreload(Duration window, Duration commitInterval) {
    List<Round> rounds = new ArrayList<>();
    for (int daysAgo = settings.historyDayCount(); daysAgo > 0; daysAgo--) {
      rounds.add(planHistory(Timeline.HISTORY_END - daysAgo * Timeline.DAY));
    }
    rounds.add(
        Round.ofWriters(
            dataset,
            /* hasBaseVersion= */ false,
            writer ->
                drawInitialBatch(
                    writer, settings.createRandom(INITIAL_BATCH_STREAM, dataset.index(), writer))));
    long intervalMicros = TimeUnit.MICROSECONDS.convert(commitInterval);
    List<Long> commitTimes =
        LongStream.range(-window.dividedBy(commitInterval), 0)
            .mapToObj(index -> Timeline.RUN_START + index * intervalMicros)
            .toList();
    for (List<Long> times :
        Lists.partition(
            commitTimes, Math.max(1, MAX_PRELOAD_ROWS_PER_COMMIT / settings.rowsPerCommit()))) {
      rounds.add(
          Round.ofWriters(
              dataset,
              /* hasBaseVersion= */ true,
              writer ->
                  drawCombinedBatch(
                      writer,
                      times,
                      settings.createRandom(
                          WINDOW_STREAM, dataset.index(), writer, times.getFirst()))));
    }
    return rounds;
  }

  /** A dataset's share of the history is its share of the writers. */
  private Round planHistory(long day) {
    long rowCount =
        Math.ceilDiv(
            settings.historyRowCount() * dataset.writerCount(),
            (long) settings.writerCount() * settings.historyDayCount());
    long commitCount = Math.ceilDiv(rowCount, MAX_PRELOAD_ROWS_PER_COMMIT);
    List<Supplier<Batch>> batches = new ArrayList<>();
    for (long index = 0; index < commitCount; index++) {
      RandomGenerator random = settings.createRandom(HISTORY_STREAM, dataset.index(), day, index);
      batches.add(
          () ->
              new Batch.Complete(
                  new Scope(List.of(), day, day + Timeline.DAY),
                  List.of(drawHistory(day, (int) (rowCount / commitCount), random))));
    }
    return new Round(/* hasBaseVersion= */ false, batches);
  }

  /** Returns the batch that fills the keyed tables and the last hour of the rollups of a writer. */
  public Batch drawInitialBatch(int writer, RandomGenerator random) {
    List<Integer> tenants = listTenants(writer);
    Scope scope = new Scope(tenants, Timeline.RUN_START - Timeline.HOUR, Timeline.RUN_START);
    int rowsPerTable = tenants.size() * TableKind.DIMENSION.getMemberCount();
    return new Batch.Ingest(
        scope,
        drawFacts(
            tenants,
            tenants.size() * INITIAL_FACTS_PER_TENANT,
            () -> random.nextLong(scope.fromTime(), scope.toTime()),
            random),
        dataset.listTables(TableKind.ROLLUP),
        dataset.tables().stream()
            .filter(table -> table.getKind().isKeyed())
            .map(table -> drawKeyedOperation(table, tenants, rowsPerTable, random))
            .toList());
  }

  /**
   * Returns one batch with the facts that {@code writer} would commit for its own tenants at the
   * ascending event times {@code commitTimes}.
   */
  public Batch.Ingest drawCombinedBatch(
      int writer, List<Long> commitTimes, RandomGenerator random) {
    List<Integer> tenants = listTenants(writer);
    List<Row> facts = new ArrayList<>();
    for (long time : commitTimes) {
      if (drawBatch(writer, time, random) instanceof Batch.Ingest ingest) {
        ingest.facts().stream().filter(fact -> tenants.contains(fact.tenant())).forEach(facts::add);
      }
    }
    Scope scope =
        new Scope(
            tenants,
            Timeline.roundDown(commitTimes.getFirst(), Timeline.PERIOD) - Timeline.PERIOD,
            Timeline.roundDown(commitTimes.getLast(), Timeline.PERIOD) + Timeline.PERIOD);
    return new Batch.Ingest(scope, facts, List.of(dataset.getRollupTable()), List.of());
  }

  /** Returns facts of all tenants on the day that starts at {@code day}. */
  public Operation drawHistory(long day, int rowCount, RandomGenerator random) {
    List<Integer> tenants = IntStream.range(0, dataset.tenantCount()).boxed().toList();
    return new Operation.Append(
        dataset.getFactTable(),
        drawFacts(tenants, rowCount, () -> day + random.nextLong(Timeline.DAY), random));
  }

  private List<Integer> listTenants(int writer) {
    return IntStream.range(0, settings.tenantsPerWriter())
        .mapToObj(rank -> getTenant(writer, rank))
        .toList();
  }

  private int getTenant(int writer, int rank) {
    return rank * dataset.writerCount() + writer;
  }

  private List<Integer> drawTenants(int writer, RandomGenerator random) {
    Set<Integer> tenants = new TreeSet<>();
    if (dataset.writerCount() > 1 && random.nextDouble() < settings.overlapFraction()) {
      tenants.add(
          getTenant(
              (writer + random.nextInt(1, dataset.writerCount())) % dataset.writerCount(), 0));
    }
    while (tenants.size() < settings.tenantsPerCommit()) {
      tenants.add(getTenant(writer, tenantPopularity.sampleRank(random)));
    }
    return List.copyOf(tenants);
  }

  /** Returns the tables to write besides the first fact table and the first rollup. */
  private List<TableSpec> drawOptionalTables(RandomGenerator random) {
    // Appending to the joined dimension would duplicate its keys.
    int firstIndex = dataset.getDimensionTable().index() + (settings.isAppendOnly() ? 1 : 0);
    List<TableSpec> tables =
        new ArrayList<>(dataset.tables().subList(firstIndex, dataset.tables().size()));
    Collections.shuffle(tables, random);
    int tableCount =
        random.nextInt(settings.minTablesPerCommit(), settings.maxTablesPerCommit() + 1);
    return new ArrayList<>(tables.subList(0, Math.min(tables.size(), tableCount - 2)));
  }

  private List<Row> drawFacts(
      List<Integer> tenants, int rowCount, LongSupplier times, RandomGenerator random) {
    List<Row> rows = new ArrayList<>(rowCount);
    for (int index = 0; index < rowCount; index++) {
      rows.add(
          new Row(
              tenants.get(random.nextInt(tenants.size())),
              times.getAsLong(),
              memberPopularity.sampleRank(random),
              1,
              random.nextInt(1, MAX_AMOUNT),
              random.nextLong()));
    }
    return rows;
  }

  /** Writes up to {@code rowCount} distinct keys. */
  private Operation drawKeyedOperation(
      TableSpec table, List<Integer> tenants, int rowCount, RandomGenerator random) {
    int keyCount = tenants.size() * table.getKind().getMemberCount();
    int firstKey = random.nextInt(keyCount);
    int amountBound = table.getKind() == TableKind.DIMENSION ? GROUP_COUNT : MAX_AMOUNT;
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < Math.min(rowCount, keyCount); index++) {
      int key = (firstKey + index) % keyCount;
      rows.add(
          new Row(
              tenants.get(key % tenants.size()),
              0,
              key / tenants.size(),
              1,
              random.nextInt(amountBound),
              random.nextLong()));
    }
    return table.hasPrimaryKey()
        ? new Operation.Upsert(table, rows)
        : new Operation.Append(table, rows);
  }
}
