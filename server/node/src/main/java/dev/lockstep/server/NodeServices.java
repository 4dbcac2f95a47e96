package dev.lockstep.server;

import dev.lockstep.cluster.CatalogAccessCheck;
import dev.lockstep.cluster.SharedFaultCheck;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.election.ClusterPeers;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.maintenance.backup.BackupService;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.query.ClusterStatements;
import dev.lockstep.server.query.QueryService;
import dev.lockstep.server.query.SnapshotSource;
import dev.lockstep.server.query.StatementRegistry;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.SlotScheduler;
import dev.lockstep.server.system.SystemTables;
import dev.lockstep.transaction.TransactionManager;
import java.nio.file.Path;

/**
 * What a protocol endpoint needs to serve clients. All services are blocking and thread-safe.
 *
 * <p>For each request, an endpoint holds a ticket from {@code admission}, and passes on the {@link
 * Principal} that {@code tokens} returned.
 *
 * @param queries the entry point for all reads
 * @param statements runs writes so that they can be listed and cancelled
 * @param engine describes statements and opens trusted sessions
 * @param transactions commits requests, and begins interactive transactions
 * @param commits outcomes, intents and the identity of the sequencer
 * @param uploadDirectory holds request files for the duration of their request
 */
public record NodeServices(
    TokenStore tokens,
    Admission admission,
    QueryService queries,
    SlotScheduler scheduler,
    StatementRegistry statements,
    ClusterStatements clusterStatements,
    SystemTables systemTables,
    SnapshotSource snapshots,
    QueryEngine engine,
    TransactionManager transactions,
    CommitService commits,
    SnapshotResolver resolver,
    Retention retention,
    Maintenance maintenance,
    BackupService backups,
    ClusterTasks tasks,
    Membership membership,
    ClusterPeers peers,
    CatalogAccessCheck catalogCheck,
    SharedFaultCheck versionFaultCheck,
    Backends backends,
    NodeMetrics metrics,
    Path uploadDirectory) {
  /** Returns the committer for the idempotency keys of {@code caller}. */
  public Committer getCommitter(Principal caller) {
    return commits.getCommitter().withPrincipal(caller.grants().principal());
  }
}
