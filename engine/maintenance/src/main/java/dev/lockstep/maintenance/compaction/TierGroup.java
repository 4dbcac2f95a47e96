package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Files of one level whose key ranges overlap, and the keys and times that they cover. Without
 * bounds, a file covers all times. In a table without a time column, all times are zero.
 */
record TierGroup(List<Member> members, Value minKey, Value maxKey, long minTime, long maxTime) {
  /** A file, with the range of its keys and the length of its time range. */
  record Member(FileEntry entry, Value minKey, Value maxKey, double timeSpan) {}

  /** Returns empty if the keys of {@code entry} have no bounds, or are all NULL. */
  static Optional<TierGroup> ofFile(
      FileEntry entry, Column keyColumn, Optional<Column> timeColumn) {
    Bounds bounds = entry.content().getBounds();
    ColumnBounds keys = bounds.findColumn(keyColumn.id());
    Value minKey = keys == null ? null : keys.min();
    Value maxKey = keys == null ? null : keys.max();
    if (minKey == null || maxKey == null) {
      return Optional.empty();
    }
    Range<Long> times = getTimes(bounds, timeColumn);
    Member member =
        new Member(entry, minKey, maxKey, (double) times.upperEndpoint() - times.lowerEndpoint());
    return Optional.of(
        new TierGroup(
            List.of(member), minKey, maxKey, times.lowerEndpoint(), times.upperEndpoint()));
  }

  static Range<Long> getTimes(Bounds bounds, Optional<Column> timeColumn) {
    if (timeColumn.isEmpty()) {
      return Range.singleton(0L);
    }
    Optional<ColumnBounds> times = Optional.ofNullable(bounds.findColumn(timeColumn.get().id()));
    return Range.closed(
        times.map(ColumnBounds::min).map(Value::toLong).orElse(Long.MIN_VALUE),
        times.map(ColumnBounds::max).map(Value::toLong).orElse(Long.MAX_VALUE));
  }

  TierGroup combineWith(TierGroup other) {
    return new TierGroup(
        Stream.concat(members.stream(), other.members.stream()).toList(),
        Comparators.min(minKey, other.minKey),
        Comparators.max(maxKey, other.maxKey),
        Math.min(minTime, other.minTime),
        Math.max(maxTime, other.maxTime));
  }

  /** Returns the entries in the order in which they joined. */
  List<FileEntry> listEntries() {
    return Lists.transform(members, Member::entry);
  }

  int getLevel() {
    return FileWeights.getFile(members.getFirst().entry).level();
  }

  long getPosition() {
    return members.getFirst().entry.position();
  }

  /** A double, because infinite times overflow. */
  double getTimeSpan() {
    return (double) maxTime - minTime;
  }

  double getMinTimeSpan() {
    return members.stream().mapToDouble(Member::timeSpan).min().orElseThrow();
  }

  boolean overlapsKeys(TierGroup other) {
    return minKey.compareTo(other.maxKey) <= 0 && other.minKey.compareTo(maxKey) <= 0;
  }

  /** Returns the most files that a lookup of one key opens. */
  int computeDepth() {
    List<Value> starts = members.stream().map(Member::minKey).sorted().toList();
    List<Value> ends = members.stream().map(Member::maxKey).sorted().toList();
    int depth = 0;
    for (int startCount = 1, endCount = 0; startCount <= starts.size(); startCount++) {
      while (ends.get(endCount).compareTo(starts.get(startCount - 1)) < 0) {
        endCount++;
      }
      depth = Math.max(depth, startCount - endCount);
    }
    return depth;
  }
}
