package dev.lockstep.commit.retention;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.ledger.SourceHold;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An immutable set of versions, held as closed-open ranges. */
public record VersionSet(ImmutableRangeSet<Long> ranges) {
  /** The end of a range that includes all future versions. */
  private static final long UNBOUNDED = Long.MAX_VALUE;

  private static final int INDEX_PAGE_SIZE = 4_096;
  private static final int MAX_COARSE_RANGE_COUNT = 128;

  public static VersionSet of(long version) {
    return between(version, version + 1);
  }

  /** Returns {@code firstVersion} and every later version. */
  public static VersionSet from(long firstVersion) {
    return between(firstVersion, UNBOUNDED);
  }

  /**
   * Returns the indexed and all future versions. The index can hold millions, so the search for
   * gaps ends at the first page of consecutive versions. That can only add versions to the result.
   */
  static VersionSet fromIndex(VersionIndex index) {
    RangeSet<Long> versions = TreeRangeSet.create(from(0).ranges);
    long nextVersion = 0;
    boolean hasGap = true;
    while (hasGap) {
      hasGap = false;
      for (Snapshot snapshot : index.listSnapshots(nextVersion, INDEX_PAGE_SIZE)) {
        hasGap |= snapshot.getVersion() > nextVersion;
        versions.remove(Range.closedOpen(nextVersion, snapshot.getVersion()));
        nextVersion = snapshot.getVersion() + 1;
      }
    }
    return new VersionSet(ImmutableRangeSet.copyOf(versions));
  }

  private static VersionSet between(long start, long end) {
    return new VersionSet(ImmutableRangeSet.of(Range.closedOpen(start, end)));
  }

  public static VersionSet union(Collection<VersionSet> sets) {
    return new VersionSet(
        ImmutableRangeSet.unionOf(
            sets.stream().flatMap(set -> set.ranges.asRanges().stream()).toList()));
  }

  VersionSet intersect(VersionSet other) {
    return new VersionSet(ranges.intersection(other.ranges));
  }

  VersionSet subtract(VersionSet other) {
    return new VersionSet(ranges.difference(other.ranges));
  }

  public boolean contains(long version) {
    return ranges.contains(version);
  }

  public boolean containsAll(VersionSet other) {
    return ranges.enclosesAll(other.ranges);
  }

  /**
   * Returns whether a version from {@code start} up to, but excluding, {@code end} is in the set.
   */
  public boolean containsAnyBetween(long start, long end) {
    return ranges.intersects(Range.closedOpen(start, end));
  }

  /** Returns a test for the records of a ledger with {@code holds} that these versions may need. */
  public Predicate<ObjectRecord> createObjectFilter(List<SourceHold> holds) {
    List<SourceHold> neededHolds = holds.stream().filter(this::needsHold).toList();
    return object ->
        !object.isDropped()
            || containsAnyBetween(object.firstVersion(), object.droppedVersion())
            || neededHolds.stream().anyMatch(hold -> hold.holdsObject(object));
  }

  public boolean needsHold(SourceHold hold) {
    return containsAnyBetween(hold.firstVersion(), hold.getEndVersion());
  }

  public long getFirst() {
    return ranges.span().lowerEndpoint();
  }

  /** Returns the start of the last range. In a set of retained versions, this is the watermark. */
  public long getLastRangeStart() {
    return ranges.asRanges().asList().getLast().lowerEndpoint();
  }

  /** Returns the versions before the last range that are not in the set, in order. */
  public List<Range<Long>> listGaps() {
    return ranges
        .complement()
        .subRangeSet(Range.closedOpen(0L, getLastRangeStart()))
        .asRanges()
        .asList();
  }

  /** Returns a superset of both sets that has a bounded size. */
  VersionSet addCoarsely(VersionSet other) {
    return containsAll(other) ? this : union(List.of(this, other)).coarsen(MAX_COARSE_RANGE_COUNT);
  }

  /** Returns a superset with at most {@code maxRangeCount} ranges, by filling the smallest gaps. */
  VersionSet coarsen(int maxRangeCount) {
    RangeSet<Long> coarse = TreeRangeSet.create(ranges);
    ranges.complement().subRangeSet(ranges.span()).asRanges().stream()
        .sorted(Comparator.comparingLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint()))
        .limit(Math.max(0, ranges.asRanges().size() - maxRangeCount))
        .forEach(coarse::add);
    return new VersionSet(ImmutableRangeSet.copyOf(coarse));
  }

  List<Long> toEndpoints() {
    return ranges.asRanges().stream()
        .flatMap(range -> Stream.of(range.lowerEndpoint(), range.upperEndpoint()))
        .toList();
  }

  static VersionSet fromEndpoints(List<Long> endpoints) {
    return union(
        Lists.transform(Lists.partition(endpoints, 2), ends -> between(ends.get(0), ends.get(1))));
  }
}
