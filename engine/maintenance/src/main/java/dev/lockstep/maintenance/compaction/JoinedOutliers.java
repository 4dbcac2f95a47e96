package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The files of late or early rows that a tier merge takes besides its group. Their rows within the
 * group's keys and times join its partition, and the others go back to their levels. See
 * journal/tiers.md.
 *
 * @param bounds those of the group, in its key and time columns
 */
record JoinedOutliers(List<FileEntry> files, Bounds bounds) {
  /**
   * They are rewritten for each cell that they overlap, which this bounds relative to the group.
   */
  private static final int GROUP_WEIGHT_DIVISOR = 2;

  /** The least share of a sealed file's time range that makes its rewrite worthwhile. */
  private static final double MIN_TIME_SHARE = 0.25;

  /** Few late rows of a shorter partition have arrived when it is written. */
  private static final Duration MIN_UNSEALED_SPAN = Duration.ofHours(1);

  private static final int MAX_FILE_COUNT = 16;

  /** Returns the outliers among the {@code inputs} of a merge, whose first is one of its group. */
  static JoinedOutliers ofInputs(List<FileEntry> inputs, TableSchema schema, Column keyColumn) {
    int level = FileWeights.getFile(inputs.getFirst()).level();
    Map<Boolean, List<FileEntry>> inputsByIsJoined =
        inputs.stream()
            .collect(
                Collectors.partitioningBy(input -> FileWeights.getFile(input).level() != level));
    Bounds all =
        Bounds.unionAll(
            Lists.transform(
                requireNonNull(inputsByIsJoined.get(false)), input -> input.content().getBounds()));
    Set<Integer> columnIds = new HashSet<>(Set.of(keyColumn.id()));
    RowTimes.findColumn(schema).ifPresent(column -> columnIds.add(column.id()));
    return new JoinedOutliers(
        requireNonNull(inputsByIsJoined.get(true)),
        new Bounds(Maps.filterKeys(all.columns(), columnIds::contains)));
  }

  /** Returns the files that the merge of {@code group} should take. It reads metadata only. */
  static List<FileEntry> listFiles(
      Table table,
      FileWeights weights,
      TierGroup group,
      Column keyColumn,
      Predicate<FileEntry> isMergeable) {
    Optional<Column> timeColumn = RowTimes.findColumn(table.getSchema());
    boolean hasTruncatedKey =
        keyColumn.type().kind() == TypeKind.VARCHAR
            && !(group.minKey().bytes().isValidUtf8() && group.maxKey().bytes().isValidUtf8());
    int level = group.getLevel();
    // A merge of the first tier is too early, and finds outliers of its own.
    if (timeColumn.isEmpty()
        || hasTruncatedKey
        || level == HistoryLevels.SEALED
        || !HistoryLevels.isDense(level)
        || group.minTime() == Long.MIN_VALUE
        || group.maxTime() == Long.MAX_VALUE) {
      return List.of();
    }
    Filter inside =
        ofInputs(group.listEntries(), table.getSchema(), keyColumn).createInsideFilter();
    List<FileEntry> files =
        table.listEntries(
            summary ->
                HistoryLevels.hasOutliers(summary.layout()) && inside.mayMatch(summary.bounds()),
            entry ->
                !entry.isDelete()
                    && entry.content().mayMatch(inside)
                    && isWorthJoining(entry, group, timeColumn.get())
                    && isMergeable.test(entry),
            MAX_FILE_COUNT);
    long maxWeight = weights.sumWeights(group.listEntries()) / GROUP_WEIGHT_DIVISOR;
    return weights.takePrefix(
        files.stream().filter(file -> weights.getWeight(file) <= maxWeight).toList(), maxWeight);
  }

  private static boolean isWorthJoining(FileEntry entry, TierGroup group, Column timeColumn) {
    int level = FileWeights.getFile(entry).level();
    Range<Long> times = TierGroup.getTimes(entry.content().getBounds(), Optional.of(timeColumn));
    double first = times.lowerEndpoint();
    double last = times.upperEndpoint();
    if (HistoryLevels.isUnsealedOutliers(level)) {
      // Wrong clocks stretch the far end of such a file.
      double distance =
          level == HistoryLevels.EARLIER ? last - group.maxTime() : group.minTime() - first;
      return distance <= group.getTimeSpan()
          && group.getTimeSpan() >= RowTimes.toColumnUnits(MIN_UNSEALED_SPAN, timeColumn);
    }
    double overlap =
        Math.min(last, (double) group.maxTime()) - Math.max(first, (double) group.minTime());
    return level > 0 && !HistoryLevels.isDense(level) && overlap >= MIN_TIME_SHARE * (last - first);
  }

  /** Returns a filter that all rows of the group satisfy. */
  Filter createInsideFilter() {
    return bounds.toFilter(bounds.listColumnIds());
  }

  /** Returns the filter of exactly the rows that fail {@link #createInsideFilter}. */
  Filter createOutsideFilter() {
    List<Filter> filters = new ArrayList<>();
    bounds
        .columns()
        .forEach(
            (columnId, column) -> {
              filters.add(
                  new Filter.Range(columnId, null, false, requireNonNull(column.min()), false));
              filters.add(
                  new Filter.Range(columnId, requireNonNull(column.max()), false, null, false));
              if (!column.hasNulls()) {
                filters.add(new Filter.IsNull(columnId));
              }
            });
    return Filter.or(filters);
  }
}
