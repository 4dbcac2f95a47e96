package dev.lockstep.scan.resident;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.shard.ShardAssignment;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.table.RawFileReader;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Chooses the columns, partitions and floor of one table from samples of its scans. */
final class ResidencyPlanner {
  /** Scans of at most this much of the latest time count as recent. */
  private static final Duration RECENT_PERIOD = Duration.ofHours(2);

  private static final Duration MAX_FLOOR_MARGIN = Duration.ofMinutes(2);

  /** A column that fewer of the covered scans read is left to the files. */
  private static final int MAX_SCANS_PER_COLUMN_USE = 32;

  /** A lookup of older rows adds at most this many columns. */
  private static final int MAX_HISTORY_COLUMN_COUNT = 3;

  private static final int TYPICAL_ROW_BYTES = 32;

  /** A table within this fraction of the capacity and these rows has no floor. */
  private static final int SMALL_TABLE_DIVISOR = 64;

  private static final long MAX_SMALL_TABLE_ROWS = 1 << 20;

  /** Rows that are not recent are loaded only if they fit in this fraction of the capacity. */
  private static final int LARGE_TABLE_DIVISOR = 4;

  private static final int MAX_PARTITION_BITS = 16;
  private static final int MIN_PARTITION_BITS = 6;
  private static final int UNIQUE_KEYS_PER_PARTITION = 256;
  private static final int TIME_SAMPLE_COUNT = 15;
  private static final int MAX_UNREAD_COLUMN_COUNT = 3;
  private static final ImmutableSet<TypeKind> NARROW_TYPES =
      Sets.immutableEnumSet(TypeKind.BOOLEAN, TypeKind.SMALLINT, TypeKind.INTEGER);

  record Plan(
      RowLayout layout,
      TableShard shard,
      TableShard partitionedRows,
      long floor,
      RecentTime recentTime) {
    /**
     * The samples rarely show the longest window, and a second load of so many rows takes seconds.
     * So a shard keeps all of the period that it is sized for, and a whole table a margin.
     */
    long getLoadedFloor() {
      if (floor == ResidentRows.NO_FLOOR || recentTime.getTime() == RecentTime.UNKNOWN) {
        return floor;
      }
      Column timeColumn = layout.getColumns().get(layout.getTimeColumn());
      if (!shard.isWhole()) {
        return Math.min(floor, computePeriodStart(recentTime.getTime(), timeColumn));
      }
      long margin =
          Math.clamp(
              LongMath.saturatedSubtract(recentTime.getTime(), floor) / 2,
              0,
              RecentTime.convertDuration(MAX_FLOOR_MARGIN, timeColumn));
      return LongMath.saturatedSubtract(floor, margin);
    }
  }

  private final ScanContext context;
  private final Table table;
  private final TableSchema schema;
  private final List<ScanSample> samples;
  private final LocalShards assignments;
  private final TableShard shard;
  private final double rowShare;
  private final ResidentLimits limits;
  private final FileStore store;
  private final Function<ScanRequest, Scan> fileScanner;

  ResidencyPlanner(
      ScanContext context,
      Table table,
      List<ScanSample> samples,
      ResidentEnvironment environment,
      Function<ScanRequest, Scan> fileScanner) {
    this.context = context;
    this.table = table;
    this.schema = table.getSchema();
    this.samples = samples;
    this.assignments = environment.assignments();
    this.shard = assignments.findShard(table);
    this.rowShare = shard.isWhole() ? 1 : assignments.getShare(table);
    this.limits = environment.limits();
    this.store = environment.store();
    this.fileScanner = fileScanner;
  }

  /**
   * Returns empty if no part of the table is worth its memory.
   *
   * @param current what is resident now, and stays in case of doubt
   * @param addedColumnIds columns that it needs whatever the samples read
   */
  Optional<Plan> createPlan(
      @Nullable ResidentTable current, Set<Integer> addedColumnIds, Set<Integer> wideColumnIds) {
    if (shard.isEmpty()) {
      return Optional.empty();
    }
    RowLayout old = current == null ? null : current.getLayout();
    int oldTimeId = old == null ? 0 : old.getColumnId(old.getTimeColumn());
    int timeId = chooseColumn(ScanSample::timeColumnId, oldTimeId);
    int lookupId =
        chooseColumn(
            ScanSample::lookupColumnId, old == null ? 0 : old.getColumnId(old.getLookupColumn()));
    RecentTime recentTime = new RecentTime(schema.findColumn(timeId).orElse(null));
    long knownTime =
        current != null && timeId == oldTimeId
            ? current.getRecentTime().getTime()
            : RecentTime.UNKNOWN;
    if (knownTime != RecentTime.UNKNOWN) {
      recentTime.addSamples(new long[] {knownTime}, null, 1, 1);
    } else if (timeId != 0) {
      sampleLastCommit(schema.getColumn(timeId), recentTime);
    }
    long rowCount = (long) (rowShare * table.findSummary().map(EntrySummary::rowCount).orElse(0L));
    OptionalLong floor = chooseFloor(timeId, recentTime.getTime(), rowCount);
    if (floor.isEmpty()) {
      return Optional.empty();
    }
    Set<Integer> columnIds = chooseColumns(timeId, floor.orElseThrow());
    columnIds.addAll(addedColumnIds);
    columnIds.add(shard.columnId());
    if (!shard.isWhole()) {
      columnIds.addAll(listNarrowColumnIds());
    }
    RowLayout layout =
        new RowLayout(
            schema, columnIds, wideColumnIds, lookupId, timeId, chooseBits(lookupId, rowCount));
    return Optional.of(
        new Plan(
            layout,
            shard,
            assignments.findQueriedRows(table, lookupId),
            floor.orElseThrow(),
            recentTime));
  }

  /** Returns the most frequent column, unless {@code currentId} has half as many scans, or 0. */
  private int chooseColumn(ToIntFunction<ScanSample> role, int currentId) {
    Multiset<Integer> ids = HashMultiset.create();
    for (ScanSample sample : samples) {
      schema
          .findColumn(role.applyAsInt(sample))
          .filter(column -> Layout.of(column.type().kind()) != Layout.DOUBLES)
          .ifPresent(column -> ids.add(column.id()));
    }
    int bestId = ids.elementSet().stream().max(Comparator.comparingInt(ids::count)).orElse(0);
    return 2 * ids.count(currentId) >= ids.count(bestId) && schema.findColumn(currentId).isPresent()
        ? currentId
        : bestId;
  }

  /** The bounds of a file would show its wrong clocks. */
  private void sampleLastCommit(Column timeColumn, RecentTime recentTime) {
    List<FileEntry> entries =
        table.readChanges(List.of(table.getManifest().lastChange())).getFirst().entries().stream()
            .filter(entry -> !entry.isDelete())
            .sorted(Comparator.comparing(entry -> !entry.content().mayMatch(shard.toFilter())))
            .limit(1)
            .toList();
    try (BatchSource rows = new RawFileReader(context, store, List.of(timeColumn), entries)) {
      Batch batch = rows.readBatch();
      if (batch != null) {
        Vector times = batch.getVector(0);
        recentTime.addSamples(
            times.getLongs(),
            times.mayHaveNulls() ? times.getNulls() : null,
            batch.rowCount(),
            TIME_SAMPLE_COUNT);
      }
    }
  }

  /**
   * Recent rows need no estimate, which a few wrong clocks would inflate to the whole table. Their
   * load raises its floor if they do not fit.
   */
  private OptionalLong chooseFloor(int timeId, long recentTime, long rowCount) {
    long capacityRows = limits.capacityBytes() / TYPICAL_ROW_BYTES;
    long maxRowCount = capacityRows / LARGE_TABLE_DIVISOR;
    if (rowCount <= Math.min(MAX_SMALL_TABLE_ROWS, capacityRows / SMALL_TABLE_DIVISOR)) {
      return OptionalLong.of(ResidentRows.NO_FLOOR);
    }
    if (!RowLayout.allowsFloor(schema, timeId)) {
      return rowCount <= maxRowCount
          ? OptionalLong.of(ResidentRows.NO_FLOOR)
          : OptionalLong.empty();
    }
    if (recentTime == RecentTime.UNKNOWN) {
      return OptionalLong.empty();
    }
    long[] floors =
        samples.stream().mapToLong(sample -> sample.getRequiredFloor(timeId)).sorted().toArray();
    long recentStart =
        LongMath.saturatedSubtract(
            recentTime, RecentTime.convertDuration(RECENT_PERIOD, schema.getColumn(timeId)));
    long[] recentFloors = Arrays.stream(floors).filter(floor -> floor >= recentStart).toArray();
    if (2 * recentFloors.length < floors.length) {
      for (long floor : List.of(floors[floors.length / 10], floors[floors.length / 2])) {
        if (estimateRowCount(timeId, floor, rowCount) <= maxRowCount) {
          return OptionalLong.of(floor);
        }
      }
    }
    return 8 * recentFloors.length >= floors.length
        ? OptionalLong.of(
            recentFloors[0] == Long.MAX_VALUE
                ? computePeriodStart(recentTime, schema.getColumn(timeId))
                : recentFloors[0])
        : OptionalLong.empty();
  }

  private static long computePeriodStart(long recentTime, Column timeColumn) {
    return LongMath.saturatedSubtract(
        recentTime, RecentTime.convertDuration(ShardAssignment.RESIDENT_PERIOD, timeColumn));
  }

  /** They take a byte or two, while a shard's second load takes seconds. */
  private List<Integer> listNarrowColumnIds() {
    return schema.columns().stream()
        .filter(column -> NARROW_TYPES.contains(column.type().kind()))
        .limit(MAX_UNREAD_COLUMN_COUNT)
        .map(Column::id)
        .toList();
  }

  private long estimateRowCount(int timeId, long floor, long tableRowCount) {
    if (floor == ResidentRows.NO_FLOOR) {
      return tableRowCount;
    }
    Filter times = new Filter.Range(timeId, Value.ofLong(floor), true, null, false);
    try (Scan scan = fileScanner.apply(ScanRequest.of(table, List.of(), times))) {
      return (long) (rowShare * scan.estimateRowCount());
    }
  }

  private Set<Integer> chooseColumns(int timeId, long floor) {
    List<ScanSample> covered =
        samples.stream().filter(sample -> sample.getRequiredFloor(timeId) >= floor).toList();
    Multiset<Integer> ids = HashMultiset.create();
    covered.forEach(sample -> sample.columnIds().stream().forEach(ids::add));
    Set<Integer> chosen = new HashSet<>(ids.elementSet());
    chosen.removeIf(
        id -> !limits.isEager() && ids.count(id) * MAX_SCANS_PER_COLUMN_USE < covered.size());
    // A lookup that reaches below the floor would otherwise decode all files of recent rows.
    Multiset<Set<Integer>> missingIds = HashMultiset.create();
    for (ScanSample sample : samples) {
      if (sample.lookupColumnId() != 0 && sample.getRequiredFloor(timeId) < floor) {
        missingIds.add(
            sample.columnIds().stream()
                .boxed()
                .filter(id -> !chosen.contains(id))
                .collect(toSet()));
      }
    }
    missingIds.forEachEntry(
        (missing, scanCount) -> {
          if (missing.size() <= MAX_HISTORY_COLUMN_COUNT
              && scanCount * MAX_SCANS_PER_COLUMN_USE >= samples.size()) {
            chosen.addAll(missing);
          }
        });
    return chosen;
  }

  /** With a partition for each value, a unique column would have runs of single rows. */
  private int chooseBits(int lookupId, long rowCount) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(rowCount / UNIQUE_KEYS_PER_PARTITION);
    return schema.primaryKey().equals(List.of(lookupId))
        ? Math.clamp(bits, MIN_PARTITION_BITS, MAX_PARTITION_BITS)
        : MAX_PARTITION_BITS;
  }
}
