package dev.lockstep.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.ImportIds;
import dev.lockstep.format.table.Table;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.TransactionLogs;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.query.InternalSession;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RestoredImports;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Turns the URIs of an import into files that a commit may reference. */
public final class ImportLoader {
  private static final int MAX_FILE_COUNT = 10_000;

  /** Each file in progress has a copy on the scratch disk. */
  private static final int MAX_CONCURRENT_FILES = 8;

  /** Each directory of a listed file costs two LIST requests. */
  private static final int MAX_CONCURRENT_CHECKS = 64;

  private final Dependencies dependencies;
  private final Workspace workspace;

  ImportLoader(Dependencies dependencies, Workspace workspace) {
    this.dependencies = dependencies;
    this.workspace = workspace;
  }

  List<StagedFile> loadFiles(BoundTable table, List<String> uris, InputOptions options) {
    Map<String, String> urisByKey = resolveKeys(table, uris);
    Set<String> keys = urisByKey.keySet();
    checkOutsideTables(Set.copyOf(urisByKey.values()));
    checkNotImported(table, keys);
    checkNotRestored(dependencies.store(), keys);
    // Extends that check to the commits after the snapshot.
    workspace.getReads().recordKeyRead(table);
    ParquetImporter importer =
        new ParquetImporter(dependencies.store(), workspace.getStager(), workspace::runLoad);
    List<StagedFile> files = new ArrayList<>();
    for (List<String> batch : Iterables.partition(keys, MAX_CONCURRENT_FILES)) {
      dependencies
          .config()
          .scheduler()
          .mapConcurrently(
              batch,
              key ->
                  importer.importFile(
                      key, requireNonNull(urisByKey.get(key)).length(), table.schema(), options))
          .stream()
          .flatMap(List::stream)
          .forEach(file -> files.add(new StagedFile(file, Optional.empty())));
    }
    return files;
  }

  /** Returns the key of each file, and the normalized URI that names it or its directory. */
  private Map<String, String> resolveKeys(BoundTable table, List<String> uris) {
    Map<String, String> keys = new LinkedHashMap<>();
    for (String uri : uris) {
      checkImportAllowed(dependencies, uri, workspace.getRights());
      ParquetImporter.checkImportable(dependencies.store().getLocation(), uri, table.schema());
      String normalized = dependencies.store().getLocation().toAbsoluteKey(uri);
      for (String key : uri.endsWith("/") ? listDataFiles(normalized) : List.of(normalized)) {
        if (keys.put(key, normalized) != null) {
          throw new LockstepException(
              ErrorCode.INVALID_REQUEST, "'%s' is listed twice".formatted(key));
        }
      }
      if (keys.size() > MAX_FILE_COUNT) {
        throw new LockstepException(
            ErrorCode.LIMIT_EXCEEDED,
            "the import exceeds the limit of %d files".formatted(MAX_FILE_COUNT));
      }
    }
    return keys;
  }

  private void checkOutsideTables(Set<String> uris) {
    // The node's credentials may not reach beyond the import prefixes.
    TransactionLogs logs =
        new TransactionLogs(
            prefix -> isImportAllowed(dependencies, prefix) ? listKeys(prefix) : Stream.empty());
    for (List<String> batch : Iterables.partition(uris, MAX_CONCURRENT_CHECKS)) {
      var _ =
          dependencies
              .config()
              .scheduler()
              .mapConcurrently(
                  batch,
                  uri -> {
                    logs.checkAncestors(uri);
                    return uri;
                  });
    }
  }

  private Stream<String> listKeys(String prefix) {
    return dependencies.store().streamObjects(prefix).map(ObjectSummary::key);
  }

  private List<String> listDataFiles(String prefix) {
    List<String> keys =
        listKeys(prefix)
            .filter(key -> InputFiles.isDataFile(key.substring(prefix.length())))
            .limit(MAX_FILE_COUNT + 1)
            .toList();
    if (keys.isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_DATA, "directory '%s' has no data file".formatted(prefix));
    }
    return keys;
  }

  /** Refuses a file from which the table still has a row. */
  private void checkNotImported(BoundTable target, Set<String> keys) {
    Table table = workspace.getUnobservedSnapshot().getTable(target.name());
    Map<Long, String> keysById = Maps.uniqueIndex(keys, ImportIds::computeId);
    List<FileEntry> entries =
        table.listEntries(
            _ -> true,
            entry -> ImportIds.listIds(List.of(entry)).stream().anyMatch(keysById::containsKey),
            Integer.MAX_VALUE);
    if (entries.isEmpty()) {
      return;
    }
    try (InternalSession session = workspace.getEngine().openSession(workspace.getQueryContext())) {
      String sql =
          "SELECT %1$s FROM %2$s WHERE %1$s IN (%3$s) LIMIT 1"
              .formatted(
                  ImportIds.COLUMN.getPhysicalName(),
                  session.bindLiveRows(table, entries),
                  Joiner.on(", ").join(keysById.keySet()));
      var rows = session.query(sql).readAllRows();
      if (!rows.isEmpty()) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "table %s already has rows of '%s'; delete them before importing the file again"
                .formatted(target.name(), keysById.get((Long) rows.getFirst().getFirst())));
      }
    }
  }

  /** Reads of such a key return the backup's copy, and not what the key holds now. */
  public static void checkNotRestored(ObjectStore store, Collection<String> keys) {
    Optional<String> key =
        keys.stream().filter(RestoredImports.createCopyFilter(store)).findFirst();
    if (key.isPresent()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "'%s' was restored from a backup, and reads of it use that copy; import the file under another name"
              .formatted(key.get()));
    }
  }

  private static boolean isImportAllowed(Dependencies dependencies, String uri) {
    // Some S3 gateways resolve dot segments, which would lead out of an allowed prefix.
    return Splitter.on('/').splitToStream(uri).noneMatch(Set.of(".", "..")::contains)
        && dependencies.config().importPrefixes().stream()
            .anyMatch(prefix -> uri.startsWith(prefix.endsWith("/") ? prefix : prefix + "/"));
  }

  static void checkImportAllowed(Dependencies dependencies, String uri, DatasetRights rights) {
    if (!isImportAllowed(dependencies, uri)) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "cannot import '%s': it is not under an import prefix that the operator has allowed"
              .formatted(uri));
    }
    if (!rights.importPolicy().test(dependencies.store().getLocation().toAbsoluteKey(uri))) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "the token may not import '%s'; create one with `--import PREFIX`".formatted(uri));
    }
  }
}
