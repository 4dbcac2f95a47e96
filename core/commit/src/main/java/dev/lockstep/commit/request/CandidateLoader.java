package dev.lockstep.commit.request;

import dev.lockstep.commit.conflict.ConflictIndex;
import dev.lockstep.commit.conflict.ConflictIndex.Candidates;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.change.ReadDigest;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Loads the changes of a table that the {@link ConflictIndex} does not rule out. Thread-safe. */
public record CandidateLoader(ConflictIndex index, ChangeHistory history, Scheduler scheduler) {
  /**
   * A search among the changes of {@code table} in (baseVersion, maxVersion].
   *
   * @param table at {@code published} or an earlier version; later changes are omitted
   */
  public record Search(
      RootPointer published, Table table, ReadDigest read, long baseVersion, long maxVersion) {}

  /** Finding the end of a range through the version index costs as much as this many changes. */
  private static final int CHANGES_PER_RANGE = 6;

  /**
   * Concurrent checks repeat a load of up to this many changes, rather than wait for each other.
   */
  private static final int MAX_CHEAP_CHANGE_COUNT = 64;

  private static final int MIN_GAIN_OF_SEPARATE_LOADS = 4;

  /**
   * Returns the changes that may conflict, oldest first, or empty if they exceed {@code maxCount}
   * or the memory for loads.
   *
   * @see ChangeHistory#listChanges
   */
  public Optional<List<RecordedChange>> loadCandidates(
      Search search, int maxCount, Deadline deadline, Runnable cancellationCheck) {
    Table table = search.table;
    List<Candidates> ranges = listRanges(search, cancellationCheck);
    if (ranges.isEmpty()) {
      return Optional.of(List.of());
    }
    long startVersion = ranges.getFirst().startVersion();
    long endVersion = ranges.getLast().endVersion();
    long separateCost =
        ranges.stream().mapToLong(range -> range.changeCount() + CHANGES_PER_RANGE).sum();
    long sharedCost =
        Math.min(endVersion - startVersion, ChangeLoader.estimateChangeCount(table, startVersion));
    if (Math.min(separateCost, endVersion - startVersion) > maxCount) {
      return Optional.empty();
    }
    if (separateCost
        > Math.clamp(
            sharedCost / MIN_GAIN_OF_SEPARATE_LOADS,
            MAX_CHEAP_CHANGE_COUNT,
            ChangeHistory.MAX_CHANGE_COUNT)) {
      return history.listChanges(
          search.published, table, startVersion, endVersion, deadline, cancellationCheck);
    }
    return history.readChanges(search.published, table, ranges, cancellationCheck);
  }

  /**
   * Searches candidates that are too large for {@link #loadCandidates}. See {@link
   * ChangeHistory#findInWindows}.
   */
  public <T> Optional<T> findInCandidates(
      Search search, Duration timeout, Function<List<RecordedChange>, Optional<T>> finder) {
    return history.findInWindows(
        search.published, search.table, listRanges(search, () -> {}), timeout, finder);
  }

  private List<Candidates> listRanges(Search search, Runnable cancellationCheck) {
    long maxVersion = Math.min(search.maxVersion, search.table.getContentVersion());
    return maxVersion <= search.baseVersion
        ? List.of()
        : ChangeHistory.clipRanges(
            index
                .openView(search.published, search.baseVersion, cancellationCheck)
                .listCandidates(search.read),
            search.baseVersion,
            maxVersion);
  }
}
