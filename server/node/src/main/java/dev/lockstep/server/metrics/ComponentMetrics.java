package dev.lockstep.server.metrics;

import dev.lockstep.cluster.feed.FeedFollower;
import dev.lockstep.cluster.feed.FeedPublisher;
import dev.lockstep.cluster.feed.FileReceiver;
import dev.lockstep.cluster.feed.Pusher;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.runtime.SlownessDetector;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.backup.BackupService;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.QueryQueue;
import dev.lockstep.server.service.RequestQueue;
import dev.lockstep.server.service.SlotScheduler;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.RequestType;
import dev.lockstep.transaction.conflict.ExactConflictChecker;
import java.util.Map;

/** Exposes the counters that the node's components keep. */
public final class ComponentMetrics {
  private ComponentMetrics() {}

  public static void registerStore(
      NodeMetrics metrics, CountingObjectStore store, FeedPublisher feed) {
    for (RequestType type : RequestType.values()) {
      metrics.addCounter(
          "store.requests",
          "Object-store calls, without retries and hedges",
          () -> store.getRequestCount(type),
          "type",
          type.name());
    }
    Map.of("metadata", PackId.ROOT, "data", StagingPrefix.ROOT)
        .forEach(
            (kind, prefix) -> {
              metrics.addCounter(
                  "store.written.bytes",
                  "Bytes written to the object store",
                  () ->
                      prefix.equals(PackId.ROOT)
                          ? feed.getMetadataBytes()
                          : feed.getFileBytes() + store.getByteCount(RequestType.PUT, prefix),
                  "kind",
                  kind);
              metrics.addCounter(
                  "store.reads",
                  "GET calls to the object store",
                  () -> store.getRequestCount(RequestType.GET, prefix),
                  "kind",
                  kind);
            });
  }

  private static void registerSmallFileCounters(NodeMetrics metrics, QueryEngine engine) {
    metrics.addCounter(
        "batch_reads", "Column batches opened", () -> engine.getMetrics().batchReadCount());
    metrics.addCounter(
        "tail_scans",
        "Merges that read their small files as one segment",
        () -> engine.getMetrics().tailScanCount());
  }

  public static void registerEngine(NodeMetrics metrics, QueryEngine engine) {
    registerSmallFileCounters(metrics, engine);
    metrics.addGauge(
        "duckdb.resident.bytes",
        "Memory of the DuckDB processes",
        Supervisor.getInstance()::readResidentBytes);
    metrics.addCounter(
        "duckdb.starts", "DuckDB processes started", Supervisor.getInstance()::getStartCount);
    metrics.addCounter(
        "duckdb.cpu.seconds",
        "CPU time of the DuckDB processes",
        Supervisor.getInstance()::readCpuSeconds);
    metrics.addCounter(
        "duckdb.requests",
        "SQL texts that DuckDB parsed, planned or ran",
        () -> engine.getMetrics().duckDbRequestCount());
    metrics.addCounter("statements", "Statements run", () -> engine.getMetrics().statementCount());
    metrics.addCounter(
        "executor.statements",
        "Statements that the Java executor answered",
        () -> engine.getMetrics().javaStatementCount());
    metrics.addCounter(
        "executor.fallbacks",
        "Statements that the Java executor left to DuckDB",
        () -> engine.getMetrics().fallbackCount());
    metrics.addCounter(
        "executor.plans", "Misses of the plan cache", () -> engine.getMetrics().planCount());
    registerFragments(metrics, engine.getFragmentMetrics());
    metrics.addCounter("scans", "Table scans", () -> engine.getMetrics().scanCount());
    metrics.addCounter(
        "cold_scans",
        "Scans that waited for the store or decoded 50,000 values",
        () -> engine.getMetrics().coldScanCount());
    registerResidentCounters(metrics, engine);
    metrics.addCounter(
        "page_selections",
        "Row groups of which a lookup fetched only some pages",
        () -> engine.getMetrics().pageSelectionCount());
    metrics.addCounter(
        "hashed_reads",
        "Reads of commits whose matching keys were sent to the sequencer",
        ExactConflictChecker::getHashedReadCount);
    metrics.addCounter(
        "key_index_lookups",
        "Files whose row groups a stored key index selected",
        () -> engine.getMetrics().keyIndexLookupCount());
    metrics.addCounter(
        "recent_key_lookups",
        "Row groups whose replaced rows the index of recent keys found",
        () -> engine.getMetrics().recentKeyLookupCount());
    metrics.addGauge(
        "resident.bytes",
        "Native memory for resident rows",
        () -> engine.getMetrics().residentBytes());
    metrics.addGauge(
        "memory_cache.bytes",
        "Heap for files and decoded columns",
        () -> engine.getMetrics().memoryCacheBytes());
    metrics.addCounter(
        "file_cache.hits", "Cached file reads", () -> engine.getMetrics().cacheHitCount());
    metrics.addCounter(
        "file_cache.misses",
        "File reads from the store",
        () -> engine.getMetrics().cacheMissCount());
    metrics.addCounter(
        "file_cache.fetched.bytes", "Bytes fetched", () -> engine.getMetrics().fetchedBytes());
    metrics.addGauge(
        "file_cache.bytes", "Bytes on disk", () -> engine.getMetrics().diskCacheBytes());
  }

  private static void registerResidentCounters(NodeMetrics metrics, QueryEngine engine) {
    metrics.addCounter(
        "resident_scans",
        "Scans that read resident rows instead of files",
        () -> engine.getMetrics().residentScanCount());
    metrics.addCounter(
        "shard_scans",
        "Resident scans of a table of which the node has only some keys",
        () -> engine.getMetrics().shardScanCount());
    metrics.addCounter(
        "resident_loads",
        "Loads of a table's resident rows from its files",
        () -> engine.getMetrics().residentLoadCount());
    metrics.addCounter(
        "resident_view_scans",
        "Scans that read the resident groups of a materialized view",
        () -> engine.getMetrics().residentViewScanCount());
    metrics.addCounter(
        "resident_view_loads",
        "Loads of a view's resident groups from the files",
        () -> engine.getMetrics().residentViewLoadCount());
  }

  public static void registerBackups(NodeMetrics metrics, BackupService backups) {
    metrics.addGauge(
        "last_backup.seconds",
        "Unix time of the newest scheduled backup that this node has seen",
        backups::getLastBackupEpochSecond);
  }

  public static void registerMaintenance(NodeMetrics metrics, MaintenanceMetrics source) {
    metrics.addCounter("compactions", "Compactions committed", source.compactionCount::sum);
    metrics.addCounter(
        "compacted_entries",
        "File entries that compaction replaced",
        source.compactedEntryCount::sum);
    metrics.addCounter(
        "deletion_vectors",
        "Deletion vectors that compaction wrote",
        source.deletionVectorCount::sum);
    metrics.addCounter("seal_steps", "Merges of large commits started", source.sealStepCount::sum);
    metrics.addCounter("tier_merges", "Merges of history by key range", source.tierMergeCount::sum);
    metrics.addCounter(
        "delegated_merges", "Merges committed for other nodes", source.delegatedMergeCount::sum);
    metrics.addCounter(
        "adoption_steps",
        "Commits that adopted files of a shared index",
        source.adoptionCount::sum);
    metrics.addCounter(
        "outlier_files", "Files of rows with outlying times", source.outlierFileCount::sum);
    metrics.addCounter(
        "compaction.written.bytes",
        "Bytes that compaction wrote",
        source.compactionBytesWritten::sum);
    metrics.addCounter("checkpoints", "Checkpoint steps committed", source.checkpointCount::sum);
    metrics.addCounter(
        "deleted_objects", "Expired objects deleted", source.deletedObjectCount::sum);
    metrics.addCounter("deleted_orphans", "Orphans deleted", source.deletedOrphanCount::sum);
    metrics.addCounter("maintenance.failures", "Steps that failed", source.failureCount::sum);
    metrics.addGauge("compaction.backlog", "Entries awaiting compaction", source.backlog::get);
    metrics.addGauge(
        "compaction.failing_tables",
        "Tables whose compaction fails",
        source.failingTableCount::get);
    metrics.addGauge(
        "ledger_objects", "Objects in use; set on the collector", source.ledgerObjectCount::get);
  }

  public static void registerCommits(NodeMetrics metrics, CommitService commits) {
    metrics.addGauge(
        "version",
        "The newest version that the node knows",
        () ->
            commits
                .getHeadTracker()
                .findCachedHead()
                .map(head -> head.pointer().version())
                .orElse(0L));
    metrics.addGauge("sequencer", "1 on the sequencer", () -> commits.isSequencer() ? 1 : 0);
    metrics.addGauge(
        "witnesses_enabled",
        "1 if latest reads ask the witnesses instead of the catalog",
        () -> commits.getHeadTracker().hasWitnesses() ? 1 : 0);
  }

  private static void registerFragments(NodeMetrics metrics, FragmentMetrics fragments) {
    metrics.addCounter(
        "fragments", "Parts of statements that were sent to other nodes", fragments::getCallCount);
    metrics.addCounter(
        "shard_fragments",
        "Fragments that were sent to the shard of a key range",
        fragments::getShardCallCount);
    metrics.addCounter(
        "reused_fragment_results",
        "Slices of files whose aggregates came from the cache",
        fragments::getReuseCount);
    metrics.addCounter(
        "failed_fragments",
        "Fragments that were repeated after a failure",
        fragments::getFailureCount);
    metrics.addCounter(
        "hedged_fragments",
        "Late fragments that were also sent to a second node",
        fragments::getHedgeCount);
  }

  public static void registerSlowness(NodeMetrics metrics, SlownessDetector detector) {
    metrics.addGauge(
        "slow", "1 while the node is much slower than its peers", () -> detector.isSlow() ? 1 : 0);
    metrics.addGauge(
        "delay.microseconds",
        "The round trip of probes, plus stalls of the process",
        () -> detector.getDelay().toNanos() / 1000);
  }

  public static void registerLoad(NodeMetrics metrics, Admission admission, Membership membership) {
    metrics.addGauge(
        "request_memory.bytes",
        "Heap that requests have reserved",
        admission.getMemoryBudget()::getUsedBytes);
    metrics.addGauge("active_requests", "Requests in progress", admission::getActiveRequestCount);
    metrics.addGauge(
        "members", "Nodes in the view", () -> membership.getView().getMembers().size());
  }

  public static void registerQueues(
      NodeMetrics metrics, Admission admission, SlotScheduler scheduler) {
    QueryQueue queue = admission.getQueryQueue();
    RequestQueue requestQueue = admission.getRequestQueue();
    metrics.addGauge(
        "queued_requests",
        "Requests that wait for a core",
        () -> queue.getQueuedCount() + scheduler.getWaiterCount());
    metrics.addCounter(
        "refused_requests",
        "Requests that got no core",
        () ->
            queue.getRefusalCount() + requestQueue.getRefusalCount() + scheduler.getRefusalCount());
  }

  public static void registerFeed(
      NodeMetrics metrics, FeedFollower feed, FileReceiver receiver, Pusher pusher) {
    metrics.addCounter(
        "received_file.bytes",
        "Bytes of the data files that were pushed to this node",
        receiver::getReceivedBytes);
    metrics.addCounter(
        "received_metadata.bytes",
        "Bytes of the metadata that was pushed to this node",
        feed::getReceivedBytes);
    metrics.addCounter(
        "received_files", "Data files that writers pushed", receiver::getReceivedFileCount);
    metrics.addCounter(
        "pushed.bytes", "Files and metadata pushed to owners", pusher::getPushedBytes);
    metrics.addCounter("dropped_pushes", "Pushes that did not arrive", pusher::getDroppedCount);
    metrics.addCounter(
        "direct_barriers",
        "Latest reads that bypassed another sequencer",
        feed::getDirectBarrierCount);
  }
}
