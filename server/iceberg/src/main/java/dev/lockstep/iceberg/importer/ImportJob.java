package dev.lockstep.iceberg.importer;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.server.NodeServices;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.ImportLoader;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.Transaction;
import dev.lockstep.transaction.ddl.DdlExecutor;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of an import, on the node that has received the request. */
final class ImportJob {
  /** A batch is one commit, and its files can all be on the scratch disk at once. */
  private static final int MAX_BATCH_FILE_COUNT = 256;

  private static final long MAX_BATCH_BYTES = 1 << 30;

  /** A small import has smaller batches, so that all nodes get some. */
  private static final int MIN_BATCH_COUNT = 128;

  private static final long MIN_BATCH_BYTES = 32 << 20;

  /** Bounds the message of a batch, in which each file lists its delete files. */
  private static final int MAX_BATCH_DELETE_COUNT = 50_000;

  /** Other commits wait while the sequencer removes this many entries. */
  private static final int MAX_REMOVED_ENTRY_COUNT = 512;

  record Progress(long fileCount, long remainingFileCount, long remainingBytes) {}

  /**
   * The outcome of an import.
   *
   * @param readFileCount the files that the table did not have yet
   * @param copiedFileCount all files whose rows are not read in place
   */
  record Result(
      long version,
      @Nullable Long snapshotId,
      long rowCount,
      long fileCount,
      long readFileCount,
      long copiedFileCount,
      @Nullable String warning) {}

  private final NodeServices services;
  private final DatasetRights rights;
  private final TableName target;
  private final String metadataUri;
  private final SourceTable source;
  private final StagingTable staging;
  private final Map<String, SourceFile> filesByIdentity = new LinkedHashMap<>();

  /** Reads the source's schema, and changes nothing. */
  ImportJob(NodeServices services, DatasetRights rights, TableName target, String metadataUri) {
    rights.checkWritable(target.dataset());
    this.services = services;
    this.rights = rights;
    this.target = target;
    this.metadataUri = metadataUri;
    this.source =
        SourceTable.read(
            metadataUri,
            services.backends().store(),
            uri -> services.transactions().checkImportAllowed(uri, rights));
    this.staging = new StagingTable(target, source.getColumns(), source.getLastFieldId());
  }

  /** Throws what the last commit would throw for the target as it is now. */
  void checkTarget(boolean mayCreate) {
    try (SnapshotLease lease = openLatest();
        Transaction preview = services.transactions().begin(lease.getSnapshot(), rights, null)) {
      if (!mayCreate && lease.getSnapshot().findTable(target).isEmpty()) {
        throw new LockstepException(
            ErrorCode.TABLE_NOT_FOUND,
            "table %s does not exist; pass --create to create it".formatted(target));
      }
      var _ = preview.apply(createOperation(staging::replaceTarget));
    }
  }

  Result run(Consumer<Progress> listener) {
    source.listFiles().stream()
        .filter(file -> file.rowCount() > 0)
        .forEach(file -> filesByIdentity.put(file.computeIdentity(source.getUuid()), file));
    Optional<Result> unchanged = findUnchangedResult();
    if (unchanged.isPresent()) {
      return unchanged.get();
    }
    commit("start an import from " + metadataUri, staging::createTable);
    Set<String> keptIdentities = removeStaleEntries(listener);
    List<SourceFile> newFiles =
        List.copyOf(Maps.filterKeys(filesByIdentity, id -> !keptIdentities.contains(id)).values());
    ImportLoader.checkNotRestored(
        services.backends().store(),
        Lists.transform(newFiles, file -> SourceFile.toUri(file.location())));
    importFiles(newFiles, listener);
    try (SnapshotLease lease = openLatest()) {
      Table staged = staging.getTable(lease.getSnapshot());
      TableDifference difference = TableDifference.compute(staged, filesByIdentity.keySet());
      if (!difference.staleKeys().isEmpty() || lacksFile(difference)) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "another commit has changed table %s; run the import again"
                .formatted(staging.getName()));
      }
      long version =
          commit(
              "import " + metadataUri,
              (workspace, ddl) -> staging.publishTable(workspace, ddl, staged));
      return createResult(version, difference, newFiles.size());
    }
  }

  /** A file whose rows are all deleted has no entry. */
  private boolean lacksFile(TableDifference difference) {
    return filesByIdentity.entrySet().stream()
        .anyMatch(
            file ->
                file.getValue().deletes().isEmpty()
                    && !difference.keptIdentities().contains(file.getKey()));
  }

  private Optional<Result> findUnchangedResult() {
    try (SnapshotLease lease = openLatest()) {
      Snapshot snapshot = lease.getSnapshot();
      return snapshot
          .findTable(target)
          .filter(table -> table.getSchema().declaredColumns().equals(source.getColumns()))
          .filter(_ -> snapshot.findTable(staging.getName()).isEmpty())
          .map(table -> TableDifference.compute(table, filesByIdentity.keySet()))
          .filter(difference -> difference.staleKeys().isEmpty())
          .filter(difference -> difference.keptIdentities().size() == filesByIdentity.size())
          .map(difference -> createResult(snapshot.getVersion(), difference, 0));
    }
  }

  /** Returns the identities of the files that the staging table keeps. */
  private Set<String> removeStaleEntries(Consumer<Progress> listener) {
    while (true) {
      TableDifference difference;
      try (SnapshotLease lease = openLatest()) {
        difference =
            TableDifference.compute(
                staging.getTable(lease.getSnapshot()), filesByIdentity.keySet());
      }
      if (difference.staleKeys().isEmpty()) {
        return difference.keptIdentities();
      }
      int remainingFileCount = filesByIdentity.size() - difference.keptIdentities().size();
      for (var keys : Lists.partition(difference.staleKeys(), MAX_REMOVED_ENTRY_COUNT)) {
        listener.accept(new Progress(filesByIdentity.size(), remainingFileCount, 0));
        AtomicInteger executionCount = new AtomicInteger();
        commit(
            "remove %d files of an earlier import".formatted(keys.size()),
            (workspace, _) -> {
              // It executes again if compaction has replaced one of the entries.
              if (executionCount.incrementAndGet() == 1) {
                staging.removeEntries(workspace, keys);
              }
            });
        if (executionCount.get() > 1) {
          break; // The deletes must stay until the rows that they affect are gone.
        }
      }
    }
  }

  private void importFiles(List<SourceFile> files, Consumer<Progress> listener) {
    services
        .tasks()
        .runTasks(
            ImportWorker.IMPORT_BATCH,
            createBatches(files),
            remaining -> {
              List<SourceFile> remainingFiles =
                  remaining.stream().flatMap(batch -> batch.files().stream()).toList();
              listener.accept(
                  new Progress(
                      filesByIdentity.size(),
                      remainingFiles.size(),
                      remainingFiles.stream().mapToLong(SourceFile::sizeBytes).sum()));
            });
  }

  private List<ImportBatch> createBatches(List<SourceFile> files) {
    byte[] equalitySchema =
        source.getEqualityColumns().isEmpty()
            ? new byte[0]
            : TableSchema.create(source.getEqualityColumns(), List.of(), List.of())
                .toProto()
                .toByteArray();
    long batchBytes =
        Math.clamp(
            files.stream().mapToLong(SourceFile::sizeBytes).sum() / MIN_BATCH_COUNT,
            MIN_BATCH_BYTES,
            MAX_BATCH_BYTES);
    List<ImportBatch> batches = new ArrayList<>();
    for (int start = 0; start < files.size(); ) {
      int end = findBatchEnd(files, start, batchBytes);
      batches.add(
          new ImportBatch(
              "import-%d-%d".formatted(staging.getId(), start),
              target.dataset(),
              staging.getName().name(),
              staging.getId(),
              source.getUuid(),
              source.getNameMapping(),
              equalitySchema,
              files.subList(start, end)));
      start = end;
    }
    return batches;
  }

  private static int findBatchEnd(List<SourceFile> files, int start, long batchBytes) {
    int end = start;
    long byteCount = 0;
    long deleteCount = 0;
    while (end < Math.min(files.size(), start + MAX_BATCH_FILE_COUNT)
        && byteCount < batchBytes
        && deleteCount < MAX_BATCH_DELETE_COUNT) {
      byteCount += files.get(end).sizeBytes();
      deleteCount += files.get(end++).deletes().size();
    }
    return end;
  }

  private Result createResult(long version, TableDifference difference, long readFileCount) {
    String warning =
        source
            .findSnapshotId()
            .filter(id -> !source.hasTag(id))
            .map(
                id ->
                    "snapshot %d has no tag, so expiring it in the source can delete files that %s reads; create a tag on it"
                        .formatted(id, target))
            .orElse(null);
    return new Result(
        version,
        source.findSnapshotId().orElse(null),
        difference.rowCount(),
        filesByIdentity.size(),
        readFileCount,
        difference.copiedFileCount(),
        warning);
  }

  private SnapshotLease openLatest() {
    return services.resolver().openSnapshot(new VersionSelector.Latest());
  }

  private Operation createOperation(BiConsumer<Workspace, DdlExecutor> body) {
    return new Operation.Procedure(target.dataset(), metadataUri, body);
  }

  /** A rerun compares the tables with the source again, so no key needs to outlive this run. */
  private long commit(String message, BiConsumer<Workspace, DdlExecutor> body) {
    return services
        .transactions()
        .commit(
            new CommitRequest(
                "import-" + UUID.randomUUID(),
                BaseVersion.LATEST,
                message,
                List.of(createOperation(body)),
                List.of(),
                rights,
                /* clientAttemptId= */ null))
        .version();
  }
}
