package dev.lockstep.transaction.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Lists the users' commits in the retained history, newest first. Blocking and thread-safe. */
public final class CommitLog {
  public static final int MAX_PAGE_SIZE = 1_000;

  /** Bounds the work for a page, which can therefore be short, or empty, before the end. */
  private static final int MAX_VISITED_VERSION_COUNT = 16_384;

  private static final int BATCH_SIZE = 256;
  private static final int MAX_ATTEMPT_COUNT = 5;

  /**
   * One page of the log.
   *
   * @param commits each with only those changed tables that the caller may read
   * @param nextMaxVersion where the next page starts; empty at the end of the retained history
   */
  public record Page(List<CommitInfo> commits, OptionalLong nextMaxVersion) {}

  private final SnapshotResolver resolver;

  public CommitLog(SnapshotResolver resolver) {
    this.resolver = resolver;
  }

  /**
   * Returns up to {@code limit} commits at or before {@code maxVersion}.
   *
   * @param table keeps only the commits that changed the table or view of that name
   */
  public Page listCommits(
      @Nullable TableName table, long maxVersion, int limit, AccessPolicy policy) {
    if (limit < 1 || limit > MAX_PAGE_SIZE) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "limit=%d is not between 1 and %d".formatted(limit, MAX_PAGE_SIZE));
    }
    if (table != null) {
      DatasetRights.ofReader(policy).checkReadable(table.dataset());
    }
    // The log holds no lease, which would keep every listed version for another period.
    RangeSet<Long> retained = resolver.readRetainedVersions().ranges();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      try {
        return readPage(retained, table, maxVersion, limit, policy);
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
          throw e;
        }
        RangeSet<Long> remaining = resolver.readRetainedVersions().ranges();
        if (remaining.equals(retained)) {
          throw e;
        }
        retained = remaining;
      }
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "versions expired during each of %d attempts to read the log; retry"
            .formatted(MAX_ATTEMPT_COUNT));
  }

  private Page readPage(
      RangeSet<Long> retained,
      @Nullable TableName table,
      long maxVersion,
      int limit,
      AccessPolicy policy) {
    long version = Math.min(maxVersion, readLatestVersion());
    VersionIndex index = resolver.readVersionIndex();
    List<CommitInfo> commits = new ArrayList<>();
    int visitedCount = 0;
    Optional<Range<Long>> range = findLastRange(retained, version);
    for (;
        range.isPresent() && commits.size() < limit && visitedCount < MAX_VISITED_VERSION_COUNT;
        range = findLastRange(retained, version)) {
      long oldestVersion = range.get().lowerEndpoint();
      version = range.get().upperEndpoint() - 1;
      OptionalLong lastChange = findLastChange(index, table, version);
      version = lastChange.orElse(version);
      if (version < oldestVersion) {
        visitedCount++;
        continue;
      }
      long firstVersion =
          Math.max(oldestVersion, version + 1 - (lastChange.isPresent() ? 1 : BATCH_SIZE));
      for (CommitInfo commit : readCommits(index, firstVersion, version).reversed()) {
        if (commits.size() < limit) {
          restrictCommit(commit, table, policy).ifPresent(commits::add);
        }
      }
      visitedCount += (int) (version + 1 - firstVersion);
      version = (commits.size() == limit ? commits.getLast().version() : firstVersion) - 1;
    }
    return new Page(commits, range.isEmpty() ? OptionalLong.empty() : OptionalLong.of(version));
  }

  /**
   * Returns the last consecutive retained versions up to {@code version}. Tags and pins leave gaps.
   */
  private static Optional<Range<Long>> findLastRange(RangeSet<Long> retained, long version) {
    return retained
        .subRangeSet(Range.closedOpen(1L, Math.max(1, version + 1)))
        .asDescendingSetOfRanges()
        .stream()
        .findFirst();
  }

  private long readLatestVersion() {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Latest())) {
      return lease.getSnapshot().getVersion();
    }
  }

  /**
   * Returns the last version up to {@code version} that changed {@code name}, so that the log of a
   * table skips the commits to others. Empty if only a scan can tell, as for a dropped table.
   */
  private static OptionalLong findLastChange(
      VersionIndex index, @Nullable TableName name, long version) {
    if (name == null) {
      return OptionalLong.empty();
    }
    return index.findSnapshot(version).flatMap(snapshot -> snapshot.findTable(name)).stream()
        .mapToLong(Table::getContentVersion)
        .findFirst();
  }

  private static List<CommitInfo> readCommits(VersionIndex index, long first, long last) {
    List<Snapshot> snapshots =
        index.listSnapshots(first, (int) (last + 1 - first)).stream()
            .filter(snapshot -> snapshot.getVersion() <= last)
            .toList();
    if (!snapshots.isEmpty()) {
      snapshots
          .getFirst()
          .getReader()
          .readNodes(snapshots.stream().map(Snapshot::getRootRef).toList());
    }
    return snapshots.stream().map(snapshot -> snapshot.getRootManifest().commit()).toList();
  }

  /** A commit's key and message are shown only to those who may read one of its tables. */
  private static Optional<CommitInfo> restrictCommit(
      CommitInfo commit, @Nullable TableName table, AccessPolicy policy) {
    List<TableName> readableTables =
        commit.changedTables().stream()
            .filter(name -> policy.canRead(Identifiers.normalize(name.dataset())))
            .toList();
    boolean isVisible =
        table != null
            ? readableTables.contains(table)
            : !readableTables.isEmpty() || commit.changedTables().isEmpty();
    if (commit.maintenance() || !isVisible) {
      return Optional.empty();
    }
    boolean showsText = !readableTables.isEmpty() || policy.canReadAll();
    return Optional.of(
        new CommitInfo(
            commit.version(),
            commit.timestamp(),
            showsText ? commit.key() : "",
            showsText ? commit.message() : "",
            false,
            readableTables));
  }
}
