package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Plans the merges of an unkeyed table's history into time partitions that are divided by key. It
 * reads metadata only. See journal/tiers.md.
 *
 * <p>One merge takes a few files with the same keys and consecutive times, and writes about as many
 * with narrower {@link KeyCells cells}. It has a bounded size, and commits by itself. Groups are
 * filled from the oldest file, so removing one changes no other, and all nodes find the same ones.
 */
final class TierPlanner {
  /** A level with more files is planned for one key range at a time. */
  private static final int MAX_LISTED_FILE_COUNT = 2_048;

  /** That range has this many files of each partition. */
  private static final int FILES_PER_KEY_RANGE = 64;

  /** The history of an existing table is converted from its oldest files, this many at a time. */
  private static final int MAX_LISTED_SEALED_COUNT = 512;

  /** Bounds the time and the scratch disk of a merge, in files of the largest size. */
  private static final int MAX_MERGED_OUTPUT_COUNT = 12;

  private static final int MAX_MERGED_FILE_COUNT = 128;

  /**
   * A partition is formed once its last row is older than this share of its time range. A scan of
   * all keys' recent rows therefore reads at most about nine times as many.
   */
  private static final double MIN_AGE_SHARE = 1.0 / 8;

  /** A partition covers at most this share of the TTL, since it is freed only as a whole. */
  private static final int PARTITIONS_PER_TTL = 8;

  /**
   * From this tier on, a merge covers less than the time for which expired rows may stay stored, so
   * its outputs are never rewritten for them. Lower tiers have writes to spare for that.
   */
  private static final int MIN_TIER_THAT_EXPIRES_WHOLE = 2;

  /** Each output lists the imports of all inputs. */
  private static final int MAX_IMPORT_ID_COUNT = 64;

  /** Longer rows give a lookup whole pages anyway. */
  private static final int MAX_ROW_BYTES = 16 << 10;

  private final Table table;
  private final FileWeights weights;
  private final List<Column> sortColumns;
  private final Column keyColumn;
  private final Optional<Column> timeColumn;

  /** The first of {@code sortColumns} is the key. */
  TierPlanner(Table table, FileWeights weights, List<Column> sortColumns) {
    this.table = table;
    this.weights = weights;
    this.sortColumns = sortColumns;
    this.keyColumn = sortColumns.getFirst();
    this.timeColumn = RowTimes.findColumn(table.getSchema());
  }

  /** Returns the bytes of each level that tier merges read, or nothing if no merge can be due. */
  static List<Long> listMergedBytes(Table table) {
    return table
        .findSummary()
        .map(EntrySummary::layout)
        .filter(layout -> !layout.levelBytes().isEmpty() && !table.getSchema().hasPrimaryKey())
        .map(layout -> HistoryLevels.MERGED_LEVELS.stream().map(layout::getLevelBytes).toList())
        .orElse(List.of());
  }

  /** Returns the groups that are due, lowest tier and oldest first. */
  List<TierGroup> listDueGroups() {
    List<TierGroup> dueGroups = new ArrayList<>();
    long presentTime = Long.MIN_VALUE;
    for (int level : HistoryLevels.MERGED_LEVELS) {
      List<TierGroup> files = listFiles(level);
      if (level == HistoryLevels.SEALED) {
        presentTime = files.stream().mapToLong(TierGroup::maxTime).max().orElse(presentTime);
      }
      List<TierGroup> lowerGroups = List.copyOf(dueGroups);
      groupFiles(files, level, presentTime).stream()
          .filter(group -> lowerGroups.stream().noneMatch(lower -> willJoin(lower, group)))
          .forEach(dueGroups::add);
    }
    return dueGroups;
  }

  CompactionPlan createPlan(TierGroup group) {
    int level = HistoryLevels.getNextLevel(group.getLevel());
    // Files that no merge can widen would be listed until they expire.
    boolean isFinal =
        group.minKey().equals(group.maxKey())
            || (2 * group.getTimeSpan() > getMaxTimeSpan(level)
                && !HistoryLevels.isFirstTier(group.getLevel()));
    return new CompactionPlan(
        table,
        List.of(
            new CompactionPlan.Merge(
                Stream.concat(
                        group.listEntries().stream(),
                        JoinedOutliers.listFiles(
                            table, weights, group, keyColumn, this::isMergeable)
                            .stream())
                    .toList(),
                CompactionPlan.Output.KEY_RANGES,
                isFinal ? HistoryLevels.getLastLevel(level) : level,
                sortColumns)));
  }

  /** Returns whether the outputs of {@code lower} belong between the files of {@code group}. */
  private static boolean willJoin(TierGroup lower, TierGroup group) {
    return HistoryLevels.isSameSeries(lower.getLevel(), group.getLevel())
        && lower.overlapsKeys(group)
        && lower.maxTime() > group.minTime()
        && lower.maxTime() < group.maxTime();
  }

  /** Returns a group for each file of {@code level}, oldest first. */
  private List<TierGroup> listFiles(int level) {
    boolean isFirstTier = HistoryLevels.isFirstTier(level);
    List<TierGroup> files =
        listFiles(
            level, Filter.all(), isFirstTier ? MAX_LISTED_SEALED_COUNT : MAX_LISTED_FILE_COUNT);
    if (files.size() == MAX_LISTED_FILE_COUNT) {
      files = listFiles(level, selectKeyRange(files), MAX_LISTED_FILE_COUNT);
    }
    Comparator<TierGroup> byPosition = Comparator.comparingLong(TierGroup::getPosition);
    return files.stream()
        .sorted(
            isFirstTier && haveOverlappingTimes(files)
                ? byPosition
                : Comparator.comparingLong(TierGroup::maxTime).thenComparing(byPosition))
        .toList();
  }

  private List<TierGroup> listFiles(int level, Filter keys, int limit) {
    return table
        .listEntries(
            summary -> summary.layout().getLevelBytes(level) > 0 && keys.mayMatch(summary.bounds()),
            entry ->
                !entry.isDelete()
                    && FileWeights.getFile(entry).level() == level
                    && entry.content().mayMatch(keys)
                    && isMergeable(entry),
            limit)
        .stream()
        .flatMap(entry -> TierGroup.ofFile(entry, keyColumn, timeColumn).stream())
        .toList();
  }

  /**
   * Returns the keys of some adjacent files of one partition among the oldest {@code files}. Their
   * merges remove them, and so move the next range. The first files could be ones that stay.
   */
  private Filter selectKeyRange(List<TierGroup> files) {
    List<TierGroup> newestFirst =
        files.stream().sorted(Comparator.comparingLong(TierGroup::getPosition).reversed()).toList();
    TierGroup range = newestFirst.getFirst();
    for (TierGroup file : newestFirst.subList(1, FILES_PER_KEY_RANGE)) {
      if (file.maxKey().compareTo(range.minKey()) > 0) {
        break;
      }
      range = range.combineWith(file);
    }
    return new Filter.Range(keyColumn.id(), range.minKey(), true, range.maxKey(), true);
  }

  private boolean isMergeable(FileEntry entry) {
    DataFile file = FileWeights.getFile(entry);
    ColumnBounds keys = file.bounds().findColumn(keyColumn.id());
    if (keys == null || keys.min() == null || keys.max() == null) {
      return false;
    }
    boolean hasOneKey = keys.min().equals(keys.max());
    return entry.isCompacted()
        && file.findImportUri().isEmpty()
        && file.importIds().size() <= MAX_IMPORT_ID_COUNT
        && file.decodedBytes() > 0
        && weights.getBufferBytes(entry) <= file.rowCount() * MAX_ROW_BYTES
        && !(hasOneKey && weights.getWeight(entry) >= weights.getSealWeight() / 2);
  }

  /**
   * The bounds of such files reflect their outliers, and the order of commits is a better guide.
   */
  private static boolean haveOverlappingTimes(List<TierGroup> files) {
    double totalSpan =
        (double) files.stream().mapToLong(TierGroup::maxTime).max().orElse(0)
            - files.stream().mapToLong(TierGroup::minTime).min().orElse(0);
    return files.stream().mapToDouble(TierGroup::getTimeSpan).sum() > 2 * totalSpan;
  }

  private List<TierGroup> groupFiles(List<TierGroup> files, int level, long presentTime) {

    List<TierGroup> dueGroups = new ArrayList<>();
    NavigableMap<Value, TierGroup> openGroupsByMinKey = new TreeMap<>();
    for (TierGroup file : files) {
      List<TierGroup> overlapping =
          openGroupsByMinKey
              .headMap(file.maxKey(), /* inclusive= */ true)
              .reversed()
              .values()
              .stream()
              .takeWhile(file::overlapsKeys)
              .toList();
      overlapping.forEach(group -> openGroupsByMinKey.remove(group.minKey()));
      TierGroup joined =
          Stream.concat(overlapping.stream(), Stream.of(file))
              .reduce(TierGroup::combineWith)
              .orElseThrow();
      int depth = joined.computeDepth();
      boolean isTooDeep =
          overlapping.stream().anyMatch(group -> isFull(group) && depth > group.computeDepth());
      if (isTooDeep
          || exceedsLimits(joined, level)
          || overlapping.stream().anyMatch(group -> hasPartitionBetween(group, file))) {
        // A shallower neighbor of a full group can take the file once that group is gone.
        overlapping.stream()
            .filter(group -> isTooDeep ? isFull(group) : group.computeDepth() > 1)
            .forEach(dueGroups::add);
        joined = file;
      }
      openGroupsByMinKey.put(joined.minKey(), joined);
    }
    openGroupsByMinKey.values().stream()
        .filter(this::isFull)
        .filter(
            group -> (double) presentTime - group.maxTime() >= MIN_AGE_SHARE * group.getTimeSpan())
        .forEach(dueGroups::add);
    return dueGroups;
  }

  private boolean isFull(TierGroup group) {
    int level = group.getLevel();
    Duration minSpan = HistoryLevels.getMinTimeSpan(level, weights);
    boolean isShort =
        timeColumn
            .filter(column -> group.getTimeSpan() < RowTimes.toColumnUnits(minSpan, column))
            .isPresent();
    return group.computeDepth()
        >= (isShort ? HistoryLevels.MAX_FAN_IN : HistoryLevels.getMinFanIn(level));
  }

  private boolean exceedsLimits(TierGroup group, int level) {
    return group.members().size() > MAX_MERGED_FILE_COUNT
        || weights.sumWeights(group.listEntries())
            > MAX_MERGED_OUTPUT_COUNT * weights.getMaxOutputWeight()
        // Files that already cover the same times lose nothing.
        || group.getTimeSpan() > Math.max(getMaxTimeSpan(level), 1.5 * group.getMinTimeSpan());
  }

  /** Returns the longest time range of a merge of {@code level}, in the unit of the time column. */
  private double getMaxTimeSpan(int level) {
    Ttl ttl = table.getSchema().properties().ttl();
    if (ttl == null) {
      return Double.POSITIVE_INFINITY;
    }
    Duration span = ttl.estimateDuration().dividedBy(PARTITIONS_PER_TTL);
    if (HistoryLevels.getTier(level) >= MIN_TIER_THAT_EXPIRES_WHOLE) {
      span = Comparators.min(span, MajorPlanner.MAX_PURGE_DELAY.minusDays(1));
    }
    return RowTimes.toColumnUnits(span, timeColumn.orElseThrow());
  }

  /** Such a gap follows a backfill, and a merge across it would overlap the partitions in it. */
  private boolean hasPartitionBetween(TierGroup group, TierGroup file) {
    if (timeColumn.isEmpty() || (double) file.minTime() - group.maxTime() <= file.getTimeSpan()) {
      return false;
    }
    int level = group.getLevel();
    Filter gap =
        Filter.and(
            List.of(
                new Filter.Range(keyColumn.id(), group.minKey(), true, group.maxKey(), true),
                new Filter.Range(
                    timeColumn.get().id(),
                    Value.ofLong(group.maxTime()),
                    false,
                    Value.ofLong(file.minTime()),
                    false)));
    return !table
        .listEntries(
            summary ->
                summary.layout().levelBytes().length() > level && gap.mayMatch(summary.bounds()),
            entry -> {
              if (entry.isDelete() || !entry.content().mayMatch(gap)) {
                return false;
              }
              int otherLevel = FileWeights.getFile(entry).level();
              return otherLevel > level
                  && HistoryLevels.isSameSeries(level, otherLevel)
                  && Range.open(group.maxTime(), file.maxTime())
                      .encloses(TierGroup.getTimes(entry.content().getBounds(), timeColumn));
            },
            1)
        .isEmpty();
  }
}
