package dev.lockstep.iceberg.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.Empty;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.server.ClusterTasks;
import dev.lockstep.server.NodeServices;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports tables, at most once per version. Blocking and thread-safe.
 *
 * <p>Nodes do not coordinate. Each attempt writes data files and manifests under random names, and
 * then the metadata file under a fixed name. The first such PUT wins and every node serves its
 * content. The objects of failed and losing attempts are deleted with the export.
 */
public final class TableExporter {
  private static final Logger LOG = LoggerFactory.getLogger(TableExporter.class);
  private static final long MAX_CACHED_CHARACTERS = 16 << 20;

  private final ObjectStore store;
  private final FileExporter files;
  private final SharedChunks chunks;

  /**
   * By metadata key. Also lets concurrent and retried requests wait for one export. Failures are
   * not cached.
   */
  private final AsyncCache<String, TableExport> exports =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String _, TableExport export) -> export.metadataJson().length())
          .buildAsync();

  /** Creates an exporter that gives no work to other nodes. */
  public TableExporter(ObjectStore store, QueryEngine engine, Maintenance maintenance) {
    this(store, new FileExporter(store, engine, maintenance), _ -> {});
  }

  private TableExporter(
      ObjectStore store, FileExporter files, Consumer<List<ChunkTask>> taskRunner) {
    this.store = store;
    this.files = files;
    this.chunks = new SharedChunks(store, files, taskRunner);
  }

  /** Returns the exporter of a node, which shares large exports with the maintenance nodes. */
  public static TableExporter start(NodeServices services) {
    ObjectStore store = services.backends().store();
    TableExporter exporter =
        new TableExporter(
            store,
            new FileExporter(store, services.engine(), services.maintenance()),
            tasks -> runTasks(services.tasks(), tasks));
    services
        .tasks()
        .registerHandler(
            ChunkTask.WRITE_CHUNKS, task -> exporter.runTask(services.resolver(), task));
    return exporter;
  }

  /** This node then writes what is left, and so reports a lasting error itself. */
  private static void runTasks(ClusterTasks cluster, List<ChunkTask> tasks) {
    try {
      cluster.runTasks(ChunkTask.WRITE_CHUNKS, tasks, _ -> {});
    } catch (LockstepException e) {
      LOG.info("other nodes did not finish an export: code={}", e.getCode());
    }
  }

  private Empty runTask(SnapshotResolver resolver, ChunkTask task) {
    try (SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Exact(task.version()))) {
      Table table = lease.getSnapshot().getTable(new TableName(task.dataset(), task.table()));
      List<List<FileEntry>> runs = task.decodeRuns();
      // No other entry removes a row of a chunk.
      Set<Long> unchangedIds =
          runs.stream().flatMap(List::stream).map(FileEntry::id).collect(Collectors.toSet());
      var _ =
          chunks.writeChunks(
              new FileExporter.Request(
                  lease.getSnapshot(), table, unchangedIds, task.padsColumns()),
              runs,
              new MetadataWriter(
                  store, new ExportPrefix(task.version(), table.getId()), table.getSchema()));
      return Empty.getDefaultInstance();
    }
  }

  /**
   * Returns the export of {@code table}. The caller holds a lease on {@code snapshot}.
   *
   * @param padsColumns whether the reader needs every column in every file
   */
  public TableExport exportTable(Snapshot snapshot, Table table, boolean padsColumns) {
    ExportPrefix prefix = new ExportPrefix(snapshot.getVersion(), table.getId());
    return Futures.await(
        exports.get(
            prefix.getMetadataKey(store.getLocation() + (padsColumns ? "" : "#unpadded")),
            (key, _) ->
                CompletableFuture.supplyAsync(
                    () ->
                        readOrWriteExport(
                            key, () -> writeFiles(prefix, snapshot, table, padsColumns)),
                    Futures.VIRTUAL_THREADS)));
  }

  private TableExport readOrWriteExport(String key, Supplier<byte[]> writer) {
    byte[] metadata;
    try {
      metadata = store.getObject(key);
    } catch (ObjectNotFoundException _) {
      metadata = publishMetadata(key, writer.get());
    }
    return new TableExport(store.getLocation().toAbsoluteKey(key), new String(metadata, UTF_8));
  }

  /** Returns the content of the metadata file, which is another node's if its PUT came first. */
  private byte[] publishMetadata(String key, byte[] metadata) {
    try {
      store.putIfAbsent(key, metadata);
      return metadata;
    } catch (ObjectAlreadyExistsException _) {
      return store.getObject(key);
    }
  }

  /** Writes every object except the metadata file, and returns that file's content. */
  private byte[] writeFiles(
      ExportPrefix prefix, Snapshot snapshot, Table table, boolean padsColumns) {
    List<FileEntry> entries = table.listEntries(Filter.all());
    var request =
        new FileExporter.Request(
            snapshot, table, ExportPlan.findUnchangedIds(table.getSchema(), entries), padsColumns);
    MetadataWriter writer = new MetadataWriter(store, prefix, table.getSchema());
    SharedChunks.Result shared =
        chunks.exportChunks(
            request,
            entries.stream()
                .filter(entry -> !entry.isDelete() && ExportPlan.getFile(entry).rowCount() > 0)
                .toList(),
            writer);
    FileExporter.Result own = files.exportEntries(request, shared.otherEntries(), prefix::getKey);
    List<PositionDeletes.Description> deletes =
        Stream.concat(shared.deletes().stream(), own.deletes().stream()).toList();
    byte[] metadata =
        writer.writeManifests(own.files(), shared.manifests(), deletes).getBytes(UTF_8);
    LOG.info(
        "exported: table_id={} version={} shared_manifests={} other_files={} delete_files={}",
        prefix.tableId(),
        prefix.version(),
        shared.manifests().size(),
        own.files().size(),
        deletes.size());
    return metadata;
  }
}
