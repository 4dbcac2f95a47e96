package dev.lockstep.server.system;

import static java.util.stream.Collectors.joining;

import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.live.LiveRows;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.query.ClusterStatements;
import dev.lockstep.transaction.history.CommitLog;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads each {@link LiveTable} under a caller's rights. See journal/system-tables.md. Blocking and
 * thread-safe.
 */
public final class SystemTables {
  private final SnapshotResolver resolver;
  private final Membership membership;
  private final ClusterRows clusterRows;
  private final TableStorage storage;

  public SystemTables(
      SnapshotResolver resolver,
      Membership membership,
      NodeRows nodeRows,
      RpcServer rpcServer,
      RpcClient rpcClient) {
    this.resolver = resolver;
    this.membership = membership;
    this.clusterRows =
        new ClusterRows(
            nodeRows::readRows,
            () -> ClusterStatements.listMembers(membership),
            rpcServer,
            rpcClient);
    this.storage = new TableStorage(resolver, membership, rpcServer, rpcClient);
  }

  public List<List<@Nullable Object>> readRows(
      Principal principal, LiveTable table, LiveRows.Selection selection) {
    Grants grants = principal.grants();
    grants.checkUnrestricted("information_schema." + Identifiers.normalize(table.name()));
    return switch (table) {
      case QUERY_LOG -> clusterRows.readQueryLog(principal);
      case NODES -> clusterRows.readNodes(principal);
      case REQUEST_HISTORY -> readRequestHistory(principal, Instant.EPOCH);
      case MAINTENANCE_JOBS -> clusterRows.readJobs(principal);
      case COMMITS -> readCommits(grants, selection.version());
      case SHARDS ->
          ShardRows.listRows(
              membership.getView(), membership.readLoads(), listDatasets(grants, selection));
      case TABLE_STORAGE ->
          storage.readRows(
              listDatasets(grants, selection).stream().filter(selection.datasetFilter()).toList(),
              selection);
    };
  }

  /** Returns the rows of {@link LiveTable#REQUEST_HISTORY} from {@code startTime} on. */
  public List<List<@Nullable Object>> readRequestHistory(Principal principal, Instant startTime) {
    return clusterRows.readRequestHistory(principal, startTime);
  }

  /** Returns the rows of {@link LiveTable#QUERY_LOG} with the greatest elapsed time. */
  public List<List<@Nullable Object>> readSlowestQueries(
      Principal principal, Instant startTime, int maxRowCount) {
    return clusterRows.readSlowestQueries(principal, startTime, maxRowCount);
  }

  private List<String> listDatasets(Grants grants, LiveRows.Selection selection) {
    try (SnapshotLease lease =
        resolver.openSnapshot(new VersionSelector.Exact(selection.version()))) {
      return lease.getSnapshot().listDatasets().stream()
          .map(Dataset::name)
          .filter(grants::canRead)
          .toList();
    }
  }

  private List<List<@Nullable Object>> readCommits(Grants grants, long version) {
    return new CommitLog(resolver)
            .listCommits(null, version, CommitLog.MAX_PAGE_SIZE, grants.toAccessPolicy())
            .commits()
            .stream()
            .map(
                commit ->
                    Arrays.<@Nullable Object>asList(
                        commit.version(),
                        commit.timestamp(),
                        ScopedKey.decode(commit.key()).key(),
                        commit.message(),
                        commit.changedTables().size(),
                        commit.changedTables().stream()
                            .map(TableName::toString)
                            .collect(joining(", "))))
            .toList();
  }
}
