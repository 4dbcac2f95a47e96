package dev.lockstep.maintenance.backup;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.expiry.ConfirmedClock;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.BackupManifest;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.task.FileBatches;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds a backup of the latest version to a repository, while the warehouse changes. */
final class BackupWriter {
  private static final Logger LOG = LoggerFactory.getLogger(BackupWriter.class);
  private static final int MARKS_PER_BATCH = 1_000;

  private final MaintenanceContext context;
  private final BackupRepository repository;

  /** The newest backup, whose imported files are not copied again. Its id is 0 if there is none. */
  private final @Nullable IndexedBackup base;

  private final long baseId;
  private final boolean sharesServer;

  BackupWriter(
      MaintenanceContext context,
      BackupRepository repository,
      List<IndexedBackup> backups,
      boolean sharesServer) {
    this.sharesServer = sharesServer;
    this.context = context;
    this.repository = repository;
    this.base = backups.isEmpty() ? null : backups.getLast();
    this.baseId = base == null ? 0 : base.getId();
  }

  BackupProgress writeBackup(
      ByteString accessSnapshot,
      List<String> nodeAddresses,
      Path scratchDirectory,
      FileBatches batches,
      Consumer<BackupProgress> progressListener) {
    // In this order, no tag is newer than the pointer.
    Map<String, Long> tags = context.retention().listTags();
    RootPointer pointer = context.heads().readFromCatalog();
    BackupManifest.Builder manifest =
        BackupManifest.newBuilder()
            .setRootPointer(pointer.toBytes())
            .putAllTags(tags)
            .addAllBranchBases(Branch.listBaseVersions(Snapshot.open(context.nodes(), pointer)))
            .setAccessSnapshot(accessSnapshot)
            .setWarehouseUri(context.store().getLocation().toString())
            .addAllNodeAddresses(nodeAddresses);
    ConfirmedClock.findStoredTime(context.catalog())
        .ifPresent(time -> manifest.setConfirmedTimeMicros(Timestamps.toMicros(time)));
    Backup backup = new Backup(manifest.build());
    ObjectCopier copier = new ObjectCopier(pointer.version(), scratchDirectory, progressListener);
    try (var _ = context.snapshots().holdVersions(backup.getVersions(), Duration.ZERO)) {
      context
          .retention()
          .readPeriod()
          .ifPresent(period -> manifest.setRetentionMillis(period.toMillis()));
      new LocationClaims(context, repository).renewClaim();
      copier.setCopiesOnServer(sharesServer);
      copier.setBatches(batches);
      replaceDamagedObjects(copier);
      // The location may have lost any object, so an earlier backup of it proves nothing.
      backup.visitKeys(
          new NodeFetcher(context.createRangeReader()),
          keys -> copier.copyMissingObjects(context.store(), repository.getObjects(), keys));
      manifest.addAllImports(copyImports(listImports(backup, copier), copier));
      String manifestKey =
          BackupRepository.formatAttachmentKey(
              baseId, UUID.randomUUID() + BackupRepository.MANIFEST_SUFFIX);
      repository
          .getStore()
          .putIfAbsent(manifestKey, PackTrailer.encode(manifest.build().toByteString()));
      repository.updateIndex(index -> addBackup(index, backup, manifestKey));
    } catch (ObjectNotFoundException e) {
      checkRetained(backup);
      throw e;
    }
    return copier.getProgress();
  }

  /** Also repairs earlier backups, as far as the warehouse still has their objects. */
  private void replaceDamagedObjects(ObjectCopier copier) {
    ObjectStore marks =
        new PrefixedStore(repository.getDamageMarks(), BackupRepository.OBJECT_PREFIX);
    Iterators.partition(streamKeys(marks, "").iterator(), MARKS_PER_BATCH)
        .forEachRemaining(
            keys -> {
              copier.runAll(keys, key -> replaceIfPresent(key, copier));
              var _ = marks.deleteObjects(keys);
            });
  }

  private void replaceIfPresent(String key, ObjectCopier copier) {
    try {
      copier.replaceObject(context.store(), key, repository.getObjects(), key);
    } catch (ObjectNotFoundException _) {
      LOG.warn("the damaged copy of {} stays, because the warehouse no longer has it", key);
    }
  }

  private static Stream<String> streamKeys(ObjectStore store, String prefix) {
    return store
        .streamObjects(prefix)
        .filter(object -> !object.isDirectoryMarker())
        .map(ObjectSummary::key);
  }

  /** Returns the files of later versions first, and of each version the later imports first. */
  private List<FileLocation> listImports(Backup backup, ObjectCopier copier) {
    RootPointer pointer = backup.getPointer();
    VersionIndex index = new VersionIndex(context.nodes(), Head.read(context.nodes(), pointer));
    Set<FileLocation> files = new LinkedHashSet<>();
    NavigableSet<Long> versions = new TreeSet<>(backup.listHeldVersions());
    versions.add(pointer.version());
    for (long version : versions.reversed()) {
      Queue<FileEntry> entries = new ConcurrentLinkedQueue<>();
      Snapshot snapshot = index.findSnapshot(version).orElseThrow(() -> createExpiredError(backup));
      copier.runAll(
          snapshot.listDatasets(),
          dataset -> {
            for (Table table : snapshot.listTables(dataset)) {
              table
                  .listEntries(summary -> summary.layout().mayHaveImports(), Integer.MAX_VALUE)
                  .stream()
                  .filter(entry -> !listImports(entry).isEmpty())
                  .forEach(entries::add);
            }
          });
      entries.stream()
          .sorted(Comparator.comparingLong(FileEntry::sequence).reversed())
          .forEach(entry -> files.addAll(listImports(entry)));
    }
    return List.copyOf(files);
  }

  private static List<FileLocation> listImports(FileEntry entry) {
    return entry.content().listFiles().stream().filter(FileLocation::isImported).toList();
  }

  private List<ImportedFile> copyImports(List<FileLocation> files, ObjectCopier copier) {
    Set<String> damagedKeys =
        streamKeys(repository.getDamageMarks(), BackupRepository.ATTACHMENT_PREFIX)
            .collect(Collectors.toSet());
    List<ImportedFile> copies =
        new ImportCopier(
                context.store(),
                repository.getStore(),
                copier,
                baseId,
                readBaseCopies(),
                damagedKeys)
            .copyImports(files);
    var _ = repository.getDamageMarks().deleteObjects(damagedKeys);
    return copies;
  }

  private List<ImportedFile> readBaseCopies() {
    return Optional.ofNullable(base)
        .flatMap(indexed -> BackupRepository.findReadable(() -> repository.readBackup(indexed)))
        .map(backup -> backup.manifest().getImportsList())
        .orElse(List.of());
  }

  /** These checks follow the read of {@code index}, so a later pruning makes the swap fail. */
  private BackupIndex addBackup(BackupIndex index, Backup backup, String manifestKey) {
    List<IndexedBackup> backups = index.getBackupsList();
    if (backups.stream().anyMatch(other -> other.getManifestKey().equals(manifestKey))) {
      return index;
    }
    checkRetained(backup);
    if (baseId < index.getMinId()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the backup that this one builds on was pruned meanwhile; run it again");
    }
    // The later time, so that a slow clock has nothing pruned early.
    Instant ownTime = context.scheduler().getWallTime();
    Instant time =
        Comparators.max(ownTime, repository.getStore().estimateServerTime().orElse(ownTime));
    return index.toBuilder()
        .addBackups(
            IndexedBackup.newBuilder()
                .setId(backups.isEmpty() ? 1 : backups.getLast().getId() + 1)
                .setVersion(backup.getPointer().version())
                .setCreatedAtMillis(time.toEpochMilli())
                .setManifestKey(manifestKey))
        .build();
  }

  private void checkRetained(Backup backup) {
    if (!context.retention().readRetainedVersions().containsAll(backup.getVersions())) {
      throw createExpiredError(backup);
    }
  }

  private static LockstepException createExpiredError(Backup backup) {
    return new LockstepException(
        ErrorCode.VERSION_EXPIRED,
        "version %d or a version whose tag was deleted expired during the backup; run it again"
            .formatted(backup.getPointer().version()));
  }
}
