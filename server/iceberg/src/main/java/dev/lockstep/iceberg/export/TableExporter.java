package dev.lockstep.iceberg.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.common.Futures;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.DeleteFile;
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
  private static final int MAX_CONCURRENT_READS = 32;

  private final ObjectStore store;
  private final Materializer materializer;
  private final FileChecker fileChecker;
  private final QueryEngine engine;

  /** Also lets concurrent and retried requests wait for one export. Failures are not cached. */
  private final AsyncCache<ExportPrefix, TableExport> exports =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((ExportPrefix _, TableExport export) -> export.metadataJson().length())
          .buildAsync();

  public TableExporter(ObjectStore store, QueryEngine engine, Maintenance maintenance) {
    this.engine = engine;
    this.store = store;
    this.materializer = new Materializer(store, engine, maintenance);
    this.fileChecker = new FileChecker(store);
  }

  /** Returns the export of {@code table}. The caller holds a lease on {@code snapshot}. */
  public TableExport exportTable(Snapshot snapshot, Table table) {
    return Futures.await(
        exports.get(
            new ExportPrefix(snapshot.getVersion(), table.getId()),
            (prefix, _) ->
                CompletableFuture.supplyAsync(
                    () -> readOrWriteExport(prefix, snapshot, table), Futures.VIRTUAL_THREADS)));
  }

  private TableExport readOrWriteExport(ExportPrefix prefix, Snapshot snapshot, Table table) {
    String key = prefix.getMetadataKey(store.getLocation().toString());
    byte[] metadata;
    try {
      metadata = store.getObject(key);
    } catch (ObjectNotFoundException _) {

      metadata = publishMetadata(key, writeFiles(prefix, snapshot, table));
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
  private byte[] writeFiles(ExportPrefix prefix, Snapshot snapshot, Table table) {
    List<FileEntry> entries = table.listEntries(Filter.all());
    ExportPlan plan =
        ExportPlan.create(
            table.getSchema(), entries, fileChecker.findMisreadEntries(table.getSchema(), entries));
    List<DataFile> files = new ArrayList<>(plan.referencedFiles());
    List<DeleteFile> deleteFiles = new ArrayList<>();
    for (PositionDeletes.ExportedFile changed :
        Iterables.concat(
            mapInBatches(
                Lists.partition(plan.changedFiles(), PositionDeletes.MAX_FILES_PER_CALL),
                Materializer.MAX_CONCURRENT_REWRITES,
                new PositionDeletes(store, engine, prefix, snapshot, table)::exportFiles))) {
      files.add(changed.file());
      Optional.ofNullable(changed.deletes()).ifPresent(deleteFiles::add);
    }
    int referencedCount = files.size();
    files.addAll(copyImports(snapshot, table, plan.imports()));
    mapInBatches(
            plan.rewrites(),
            Materializer.MAX_CONCURRENT_REWRITES,
            inputs -> materializer.writeLiveRows(prefix, snapshot, table, inputs))
        .forEach(file -> file.ifPresent(files::add));
    byte[] metadata =
        new MetadataWriter(store, prefix, table.getSchema())
            .writeManifests(files, deleteFiles)
            .getBytes(UTF_8);
    LOG.info(
        "exported: table_id={} version={} referenced_files={} delete_files={} import_copies={} written_files={}",
        prefix.tableId(),
        prefix.version(),
        referencedCount,
        deleteFiles.size(),
        plan.imports().size(),
        files.size() - referencedCount - plan.imports().size());
    return metadata;
  }

  private List<DataFile> copyImports(Snapshot snapshot, Table table, List<FileEntry> imports) {
    List<Optional<DataFile>> storedCopies =
        mapInBatches(imports, MAX_CONCURRENT_READS, entry -> materializer.findCopy(table, entry));
    List<DataFile> copies = new ArrayList<>();
    List<FileEntry> uncopiedImports = new ArrayList<>();
    Streams.forEachPair(
        imports.stream(),
        storedCopies.stream(),
        (entry, copy) -> copy.ifPresentOrElse(copies::add, () -> uncopiedImports.add(entry)));
    copies.addAll(
        mapInBatches(
            uncopiedImports,
            Materializer.MAX_CONCURRENT_REWRITES,
            entry -> materializer.writeCopy(snapshot, table, entry)));
    return copies;
  }

  private static <T, R> List<R> mapInBatches(
      List<T> inputs, int batchSize, Function<T, R> function) {
    return Lists.partition(inputs, batchSize).stream()
        .flatMap(
            batch -> Futures.mapConcurrently(batch, function, Futures.VIRTUAL_THREADS).stream())
        .toList();
  }
}
