package dev.lockstep.scan.resident;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The commits to a resident table after one version, up to an applied one. Immutable. */
public final class CommitRange {
  private final ResidentEnvironment environment;
  private final ResidentRows rows;
  private final CommitLog.Changes changes;
  private final int fromVersion;
  private final int toVersion;

  CommitRange(
      ResidentEnvironment environment,
      ResidentRows rows,
      CommitLog.Changes changes,
      int fromVersion,
      int toVersion) {
    this.environment = environment;
    this.rows = rows;
    this.changes = changes;
    this.fromVersion = fromVersion;
    this.toVersion = toVersion;
  }

  /** Returns the conditions of the deletes that may remove a row of {@code filter}. */
  public List<Filter> listDeletes(Filter filter) {
    return changes.deletes().isEmpty()
        ? List.of()
        : changes.deletes().stream().filter(filter::mayOverlap).toList();
  }

  /** Returns whether the resident rows still show which of them these commits have added. */
  boolean areResident() {
    return changes.areResident() && fromVersion + 1 >= rows.getFirstWholeVersion();
  }

  /**
   * Scans the rows of {@code request} that the commits have added, or returns null if they are
   * neither resident nor still in their own files. The filter must be within the shard, and no
   * delete may match it.
   */
  public @Nullable Scan tryOpenScan(ScanContext context, ScanRequest request) {
    RowLayout layout = rows.getLayout();
    if (changes.areResident() && layout.containsColumns(request)) {
      RunRange range =
          RunRange.of(layout, toVersion, request.filter())
              .withCommits(CommitSet.ofRange(fromVersion + 1, toVersion));
      Scan scan = RetainedScan.tryOpen(context, rows, range, request.columns());
      if (scan != null) {
        return scan;
      }
    }
    Set<FileLocation> liveFiles =
        environment.index().openView(request.table()).listMatchingEntries(request.filter()).stream()
            .map(entry -> entry.getFile().location())
            .collect(toSet());
    List<FileEntry> files =
        changes.files().stream().filter(file -> file.content().mayMatch(request.filter())).toList();
    return Iterables.all(
            files, file -> liveFiles.contains(file.content().findFile().orElseThrow().location()))
        ? environment.internalScanner().apply(context, request.withEntries(files))
        : null;
  }

  /** Like {@link #tryOpenScan}, but it also reads compacted files, and fails if they are gone. */
  Scan openScan(ScanContext context, ScanRequest request) {
    Scan scan = tryOpenScan(context, request);
    return scan != null
        ? scan
        : environment.internalScanner().apply(context, request.withEntries(changes.files()));
  }
}
