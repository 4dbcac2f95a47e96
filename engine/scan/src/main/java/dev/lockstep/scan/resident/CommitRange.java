package dev.lockstep.scan.resident;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanRequest;
import java.util.List;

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

  /**
   * Scans the rows of {@code request} that the commits have added. Its filter must be within the
   * shard, and no delete may match it.
   */
  public Scan openScan(ScanContext context, ScanRequest request) {
    ScanRequest added = request.withEntries(changes.files());
    RowLayout layout = rows.getLayout();
    if (!changes.areResident() || !layout.containsColumns(request)) {
      return environment.internalScanner().apply(context, added);
    }
    return new ResidentScan(
        context,
        rows,
        added,
        RunRange.of(layout, toVersion, request.filter())
            .withCommits(CommitSet.ofRange(fromVersion + 1, toVersion)),
        fileRequest -> environment.internalScanner().apply(context, fileRequest),
        _ -> {});
  }
}
