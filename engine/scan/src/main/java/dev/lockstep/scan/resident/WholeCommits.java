package dev.lockstep.scan.resident;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.FileEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The recent commits of which a table has all rows, however late. Those rows can stand for their
 * files until compaction replaces them. Beside a materialized view, a lookup would otherwise test
 * the rows of all tenants in each such file. Thread-safe.
 */
final class WholeCommits {
  /** Compaction has usually replaced a commit's files after this many calls of {@link #runTick}. */
  private static final int RETAINED_TICK_COUNT = 90;

  /** The files whose rows a {@link CommitSet} stands for. */
  record Replacement(CommitSet commits, List<FileEntry> entries) {}

  private final ResidentRows rows;

  /** By row version, the data files of a commit that reach the shard; none if it has just one. */
  private final ConcurrentNavigableMap<Integer, List<FileEntry>> filesByVersion =
      new ConcurrentSkipListMap<>();

  private final Deque<Integer> tickVersions = new ArrayDeque<>();

  WholeCommits(ResidentRows rows) {
    this.rows = rows;
  }

  void addCommit(int version, List<FileEntry> entries) {
    List<FileEntry> files = entries.stream().filter(entry -> !entry.isDelete()).toList();
    if (version >= rows.getFirstWholeVersion() && !files.isEmpty()) {
      filesByVersion.put(version, files.size() == 1 ? List.of() : files);
    }
  }

  synchronized void runTick(int appliedVersion) {
    tickVersions.add(appliedVersion);
    if (tickVersions.size() > RETAINED_TICK_COUNT) {
      rows.raiseFirstWholeVersion(tickVersions.remove() + 1);
    }
    filesByVersion.headMap(rows.getFirstWholeVersion()).clear();
  }

  /**
   * Returns those of {@code files} that resident rows can replace in a scan of {@code filter} at
   * row version {@code readVersion}, if there is any.
   *
   * @param baseVersion the content version of row version 0
   */
  Optional<Replacement> findReplacement(
      List<FileEntry> files, Filter filter, long baseVersion, int readVersion) {
    // Maintenance gives a file a new id, which is not the version of any user's commit.
    Map<Long, List<FileEntry>> filesByContentVersion =
        files.stream().collect(Collectors.groupingBy(FileEntry::getAddedVersion));
    long minVersion = rows.getFirstWholeVersion();
    List<Integer> versions = new ArrayList<>();
    List<FileEntry> replaced = new ArrayList<>();
    filesByContentVersion.forEach(
        (contentVersion, selected) -> {
          long version = contentVersion - baseVersion;
          List<FileEntry> written =
              version >= minVersion && version <= readVersion
                  ? filesByVersion.get((int) version)
                  : null;
          if (written != null
              && Iterables.all(selected, file -> file.id() == file.sequence())
              && coversCommit(selected, written, filter)) {
            versions.add((int) version);
            replaced.addAll(selected);
          }
        });
    return versions.isEmpty()
        ? Optional.empty()
        : Optional.of(new Replacement(CommitSet.of(versions), replaced));
  }

  /** The rows of a file that compaction has replaced would be read twice. */
  private static boolean coversCommit(
      List<FileEntry> selected, List<FileEntry> written, Filter filter) {
    return Iterables.all(
        written,
        file ->
            Iterables.any(selected, other -> other.id() == file.id())
                || !file.content().mayMatch(filter));
  }
}
