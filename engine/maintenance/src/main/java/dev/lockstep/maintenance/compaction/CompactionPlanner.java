package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses what to compact in one table, reading metadata only. See journal/compaction-policy.md.
 *
 * <p>Small files merge like a binary counter: going from new to old, a file joins the merge while
 * it is no larger than what has joined so far. That leaves a logarithmic number of files, each
 * covering a contiguous stretch of time. Deletes count as bytes against the files that they affect.
 * Packed files and deletes also have a maximum age, so that packs die and deleted rows leave the
 * store.
 */
final class CompactionPlanner {
  /** An {@code agedVersion} at which nothing has reached its maximum age. */
  static final long NO_AGED_VERSION = -1;

  /** One rewrite takes at most this many input bytes, unless it has a single input. */
  static final long MAX_OUTPUT_BYTES = 64 << 20;

  /** A file of this size is final, unless a delete affects it. */
  private static final long MAX_SMALL_FILE_BYTES = MAX_OUTPUT_BYTES / 2;

  /** Rewriting this many bytes costs about as much as opening one more file. */
  private static final long MIN_MERGE_BYTES = 16 << 10;

  /** A pending delete justifies rewriting this many bytes of a file that it affects. */
  private static final long BYTES_PER_DELETE = 256 << 10;

  /**
   * A plan takes no more files once it has this size, because its table's new files wait for it.
   */
  private static final long FULL_PLAN_BYTES = MAX_SMALL_FILE_BYTES;

  private static final int MAX_PLAN_FILES = 1_024;
  private static final int MAX_CANDIDATES = 4_096;

  /** An affected file beyond this many keeps its delete from retiring until a later round. */
  private static final int MAX_FILES_PER_DELETE = MAX_CANDIDATES;

  private final Table table;
  private final long agedVersion;
  private final Map<FileEntry.Key, FileEntry> inputs = new LinkedHashMap<>();
  private final Map<FileEntry.Key, List<FileEntry>> affectedFilesByDelete = new HashMap<>();
  private final Map<FileEntry.Key, Integer> deleteCountsByFile = new HashMap<>();
  private long inputBytes;

  private CompactionPlanner(Table table, long agedVersion) {
    this.table = table;
    this.agedVersion = agedVersion;
  }

  /**
   * Plans {@code table}. Packed files and deletes from {@code agedVersion} or before have reached
   * their maximum age.
   */
  static CompactionPlan plan(Table table, long agedVersion) {
    return new CompactionPlanner(table, agedVersion).plan();
  }

  private CompactionPlan plan() {
    List<FileEntry> deletes =
        table.listEntries(summary -> summary.deleteCount() > 0, MAX_CANDIDATES);
    for (FileEntry delete : deletes) {
      List<FileEntry> affected = listAffectedFiles(delete);
      affectedFilesByDelete.put(delete.getKey(), affected);
      affected.forEach(file -> deleteCountsByFile.merge(file.getKey(), 1, Integer::sum));
    }
    List<FileEntry> smallFiles =
        new ArrayList<>(
            table.listEntries(
                summary -> summary.minFileBytes() < MAX_SMALL_FILE_BYTES, MAX_CANDIDATES));
    smallFiles.sort(Comparator.comparingLong(FileEntry::position));

    selectNewestRun(smallFiles);
    smallFiles.stream().filter(this::isAgedInPack).forEach(this::select);
    for (FileEntry delete : deletes) {
      boolean aged = Sequences.getVersion(delete.sequence()) <= agedVersion;
      getAffectedFiles(delete).stream()
          .filter(file -> aged || getBytes(file) <= getDeleteAllowance(file))
          .forEach(this::select);
    }
    return new CompactionPlan(
        table, groupInputs(deletes), deletes.stream().filter(this::canRetire).toList());
  }

  private List<FileEntry> listAffectedFiles(FileEntry delete) {
    Filter filter =
        switch (delete.content()) {
          case EntryContent.PredicateDelete(RowPredicate predicate) -> predicate.filter();
          case EntryContent.EqualityDelete(DataFile file) ->
              file.bounds().toFilter(file.columnIds());
          case EntryContent.Rows _ ->
              throw new IllegalArgumentException("entry is not a delete: " + delete);
        };
    return listOlderFiles(delete.sequence(), filter, MAX_FILES_PER_DELETE);
  }

  private List<FileEntry> listOlderFiles(long sequence, Filter filter, int limit) {
    return table.listEntries(
        summary -> summary.minRowSequence() < sequence && filter.mayMatch(summary.bounds()), limit);
  }

  private List<FileEntry> getAffectedFiles(FileEntry delete) {
    return requireNonNull(affectedFilesByDelete.get(delete.getKey()));
  }

  private long getDeleteAllowance(FileEntry file) {
    return deleteCountsByFile.getOrDefault(file.getKey(), 0) * BYTES_PER_DELETE;
  }

  private void selectNewestRun(List<FileEntry> smallFiles) {
    int start = smallFiles.size();
    long runBytes = 0;
    for (FileEntry file : smallFiles.reversed()) {
      // A run always reaches back to the oldest uncompacted file, however uneven the commits were.
      if (!file.isBacklog()
          && runBytes > 0
          && getBytes(file) > Math.max(runBytes, MIN_MERGE_BYTES)
          && smallFiles.subList(0, start).stream().noneMatch(FileEntry::isBacklog)) {
        break;
      }
      runBytes += getBytes(file);
      start--;
    }
    List<FileEntry> run = smallFiles.subList(start, smallFiles.size());
    if (run.size() > 1) {
      run.reversed().forEach(this::select);
    }
  }

  private boolean isAgedInPack(FileEntry file) {
    return getLocation(file).isPacked() && file.objectVersion() <= agedVersion;
  }

  private void select(FileEntry file) {
    boolean fits = inputs.size() < MAX_PLAN_FILES && inputBytes < FULL_PLAN_BYTES;
    if (fits && inputs.putIfAbsent(file.getKey(), file) == null) {
      inputBytes += getBytes(file);
    }
  }

  private boolean canRetire(FileEntry delete) {
    List<FileEntry> affected = getAffectedFiles(delete);
    return affected.size() < MAX_FILES_PER_DELETE
        && affected.stream().allMatch(file -> inputs.containsKey(file.getKey()));
  }

  private List<CompactionPlan.Rewrite> groupInputs(List<FileEntry> deletes) {
    List<List<FileEntry>> groups = new ArrayList<>();
    long groupBytes = 0;
    for (FileEntry file :
        inputs.values().stream().sorted(Comparator.comparingLong(FileEntry::position)).toList()) {
      if (groups.isEmpty() || groupBytes + getBytes(file) > MAX_OUTPUT_BYTES) {
        groups.add(new ArrayList<>());
        groupBytes = 0;
      }
      groups.getLast().add(file);
      groupBytes += getBytes(file);
    }
    return groups.stream()
        .map(
            group ->
                new CompactionPlan.Rewrite(
                    group, isExpectedToStay(group), mayExposeOlderRows(group, deletes)))
        .toList();
  }

  private boolean isExpectedToStay(List<FileEntry> group) {
    return table.getContentVersion() <= agedVersion || group.stream().anyMatch(this::isAgedInPack);
  }

  // A predicate on key columns alone deletes every row of a key, and outlives the older ones
  // itself.
  private boolean mayExposeOlderRows(List<FileEntry> group, List<FileEntry> deletes) {
    List<Integer> primaryKey = table.getSchema().primaryKey();
    if (primaryKey.isEmpty()) {
      return false;
    }
    boolean mayDeleteByOtherColumns =
        deletes.size() == MAX_CANDIDATES
            || deletes.stream()
                .anyMatch(
                    delete ->
                        delete.content()
                                instanceof EntryContent.PredicateDelete(RowPredicate predicate)
                            && !primaryKey.containsAll(predicate.columnTypes().keySet()));
    if (!mayDeleteByOtherColumns) {
      return false;
    }
    long newestSequence = group.stream().mapToLong(FileEntry::sequence).max().orElseThrow();
    Bounds bounds =
        group.stream().map(file -> file.content().getBounds()).reduce(Bounds::union).orElseThrow();
    return listOlderFiles(newestSequence, bounds.toFilter(primaryKey), inputs.size() + 1).stream()
        .anyMatch(file -> !inputs.containsKey(file.getKey()));
  }

  private static long getBytes(FileEntry file) {
    return getLocation(file).length();
  }

  private static FileLocation getLocation(FileEntry file) {
    return file.content().findFile().orElseThrow().location();
  }
}
