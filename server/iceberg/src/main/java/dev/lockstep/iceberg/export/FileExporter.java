package dev.lockstep.iceberg.export;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.common.Futures;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Makes data files readable for Iceberg, by reference where it can. Blocking and thread-safe. */
final class FileExporter {
  private static final int MAX_CONCURRENT_READS = 32;

  /** What readers get for some entries. */
  record Result(List<DataFile> files, List<PositionDeletes.Description> deletes) {}

  /**
   * One export.
   *
   * @param unchangedIds the result of {@link ExportPlan#findUnchangedIds}
   * @param padsColumns whether the reader needs every column in every file
   */
  record Request(Snapshot snapshot, Table table, Set<Long> unchangedIds, boolean padsColumns) {
    boolean needsPadding(FileEntry entry) {
      return padsColumns && ExportPlan.lacksColumn(table.getSchema(), entry);
    }
  }

  private final ObjectStore store;
  private final QueryEngine engine;
  private final Materializer materializer;
  private final FileChecker fileChecker;

  FileExporter(ObjectStore store, QueryEngine engine, Maintenance maintenance) {
    this.store = store;
    this.engine = engine;
    this.materializer = new Materializer(store, engine, maintenance);
    this.fileChecker = new FileChecker(store);
  }

  /** {@code keys} turns the name of a new file into its key. */
  Result exportEntries(Request request, List<FileEntry> entries, UnaryOperator<String> keys) {
    Snapshot snapshot = request.snapshot();
    Table table = request.table();
    Set<Long> unusableIds =
        new HashSet<>(fileChecker.findMisreadEntries(table.getSchema(), entries));
    entries.stream().filter(request::needsPadding).forEach(entry -> unusableIds.add(entry.id()));
    ExportPlan plan =
        ExportPlan.create(table.getSchema(), entries, request.unchangedIds(), unusableIds);
    List<DataFile> files = new ArrayList<>(plan.referencedFiles());
    List<PositionDeletes.Description> deletes = new ArrayList<>();
    for (PositionDeletes.ExportedFile changed :
        Iterables.concat(
            mapInBatches(
                Lists.partition(plan.changedFiles(), PositionDeletes.MAX_FILES_PER_CALL),
                Materializer.MAX_CONCURRENT_REWRITES,
                new PositionDeletes(store, engine, keys, snapshot, table)::exportFiles))) {
      files.add(changed.file());
      Optional.ofNullable(changed.deletes()).ifPresent(deletes::add);
    }
    files.addAll(provideCopies(snapshot, table, plan.copies()));
    mapInBatches(
            plan.rewrites(),
            Materializer.MAX_CONCURRENT_REWRITES,
            inputs -> materializer.writeLiveRows(keys, snapshot, table, inputs))
        .forEach(file -> file.ifPresent(files::add));
    return new Result(files, deletes);
  }

  private List<DataFile> provideCopies(Snapshot snapshot, Table table, List<FileEntry> entries) {
    List<Optional<DataFile>> storedCopies =
        mapInBatches(entries, MAX_CONCURRENT_READS, entry -> materializer.findCopy(table, entry));
    List<DataFile> copies = new ArrayList<>();
    List<FileEntry> uncopiedEntries = new ArrayList<>();
    Streams.forEachPair(
        entries.stream(),
        storedCopies.stream(),
        (entry, copy) -> copy.ifPresentOrElse(copies::add, () -> uncopiedEntries.add(entry)));
    mapInBatches(
            uncopiedEntries,
            Materializer.MAX_CONCURRENT_REWRITES,
            entry -> materializer.writeCopy(snapshot, table, entry))
        .forEach(copy -> copy.ifPresent(copies::add));
    return copies;
  }

  static <T, R> List<R> mapInBatches(List<T> inputs, int batchSize, Function<T, R> function) {
    return Lists.partition(inputs, batchSize).stream()
        .flatMap(
            batch -> Futures.mapConcurrently(batch, function, Futures.VIRTUAL_THREADS).stream())
        .toList();
  }
}
