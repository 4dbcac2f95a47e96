package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * What the recent commits to an unkeyed table have added to its shard, and what they may have
 * deleted. With it, an aggregate of one version is brought up to a later one. Versions are those of
 * {@link ResidentRows}. One thread at a time adds commits, and any thread may read.
 */
final class CommitLog {
  /** An aggregate that is older than this many calls of {@link #runTick} is computed anew. */
  private static final int RETAINED_TICK_COUNT = 90;

  /**
   * The commits between two versions.
   *
   * @param deletes each deleted row satisfies one of them
   * @param areResident whether all rows of {@code files} were stored
   */
  record Changes(List<FileEntry> files, List<Filter> deletes, boolean areResident) {}

  private final ConcurrentNavigableMap<Integer, Changes> commitsByVersion =
      new ConcurrentSkipListMap<>();
  private final Deque<Integer> tickVersions = new ArrayDeque<>();

  /** All later commits are in the log. It rises before any is dropped. */
  private volatile int startVersion = Runs.LIVE;

  boolean isStarted() {
    return startVersion != Runs.LIVE;
  }

  synchronized void startAfter(int appliedVersion) {
    startVersion = appliedVersion;
  }

  void addCommit(int version, List<FileEntry> entries, boolean areResident) {
    if (!isStarted() || entries.isEmpty()) {
      return;
    }
    List<FileEntry> files = new ArrayList<>(1);
    List<Filter> deletes = new ArrayList<>(0);
    for (FileEntry entry : entries) {
      switch (entry.content()) {
        case EntryContent.Rows _ -> files.add(entry);
        case EntryContent.EqualityDelete(DataFile file) ->
            deletes.add(file.bounds().toFilter(file.columnIds()));
        case EntryContent.PredicateDelete(RowPredicate predicate) ->
            deletes.add(predicate.hasExactFilter() ? predicate.filter() : Filter.all());
      }
    }
    commitsByVersion.put(version, new Changes(files, deletes, areResident));
  }

  synchronized void runTick(int appliedVersion) {
    tickVersions.add(appliedVersion);
    if (tickVersions.size() > RETAINED_TICK_COUNT) {
      startVersion = Math.max(startVersion, tickVersions.remove());
      commitsByVersion.headMap(startVersion, true).clear();
    }
  }

  /** Returns the commits after {@code fromVersion} up to an applied one, or null if any is gone. */
  @Nullable Changes findChanges(int fromVersion, int toVersion) {
    if (fromVersion > toVersion || fromVersion < startVersion) {
      return null;
    }
    List<FileEntry> files = new ArrayList<>();
    List<Filter> deletes = new ArrayList<>(0);
    boolean areResident = true;
    for (Changes commit : commitsByVersion.subMap(fromVersion, false, toVersion, true).values()) {
      files.addAll(commit.files);
      deletes.addAll(commit.deletes);
      areResident &= commit.areResident;
    }
    return fromVersion < startVersion ? null : new Changes(files, deletes, areResident);
  }
}
