package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.ledger.ObjectLedger;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.proto.BackupIndex;
import dev.lockstep.maintenance.proto.BackupManifest;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.verification.FileVerifier;
import dev.lockstep.scan.file.OldImportChecksums;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds a backup of the latest version to a repository, while the warehouse changes. */
final class BackupWriter {
  private static final long LEDGER_CACHE_BYTES = 32 << 20;

  private final MaintenanceContext context;
  private final BackupRepository repository;

  /** The newest backup, whose objects are not copied again. Its id is 0 if there is none. */
  private final @Nullable Backup base;

  private final long baseId;

  BackupWriter(
      MaintenanceContext context, BackupRepository repository, List<IndexedBackup> backups) {
    this.context = context;
    this.repository = repository;
    this.base = backups.isEmpty() ? null : repository.readBackup(backups.getLast());
    this.baseId = backups.isEmpty() ? 0 : backups.getLast().getId();
  }

  BackupProgress writeBackup(
      ByteString accessSnapshot, Path scratchDirectory, Consumer<BackupProgress> progressListener) {
    // In this order, no tag is newer than the pointer.
    Map<String, Long> tags = context.retention().listTags();
    RootPointer pointer = context.heads().readFromCatalog();
    BackupManifest.Builder manifest =
        BackupManifest.newBuilder()
            .setRootPointer(pointer.toBytes())
            .putAllTags(tags)
            .setAccessSnapshot(accessSnapshot);
    Backup backup = new Backup(manifest.build());
    ObjectCopier copier = new ObjectCopier(pointer.version(), scratchDirectory, progressListener);
    try (var _ = context.snapshots().holdVersions(backup.getVersions(), Duration.ZERO)) {
      context
          .retention()
          .readPeriod()
          .ifPresent(period -> manifest.setRetentionMillis(period.toMillis()));
      copyObjects(backup, copier);
      manifest.addAllImports(copyImports(listImports(backup, copier), copier));
      String manifestKey =
          BackupRepository.formatAttachmentKey(baseId, UUID.randomUUID() + ".manifest");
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

  private void copyObjects(Backup backup, ObjectCopier copier) {
    ObjectStore target = repository.getObjects();
    Predicate<ObjectRecord> isInBase = createBaseFilter();
    backup.visitObjects(
        new NodeFetcher(context.createRangeReader()),
        base,
        page ->
            copier.runAll(
                page,
                object -> {
                  if (!isInBase.test(object)) {
                    copier.copyObject(
                        context.store(), object.objectKey(), target, object.objectKey());
                  }
                }));
  }

  private Predicate<ObjectRecord> createBaseFilter() {
    if (base == null) {
      return _ -> false;
    }
    long baseVersion = base.getPointer().version();
    Predicate<ObjectRecord> filter = base.createObjectFilter();
    ObjectLedger ledger =
        base.openLedger(new NodeCache(repository.getObjects()::getRange, LEDGER_CACHE_BYTES));
    return object ->
        object.firstVersion() <= baseVersion
            && ledger.findRecordOf(object).filter(filter).isPresent();
  }

  /** Returns the files of later versions first, and of each version the later imports first. */
  private List<FileLocation> listImports(Backup backup, ObjectCopier copier) {
    RootPointer pointer = backup.getPointer();
    VersionIndex index = new VersionIndex(context.nodes(), Head.read(context.nodes(), pointer));
    Set<FileLocation> files = new LinkedHashSet<>();
    NavigableSet<Long> versions = new TreeSet<>(backup.manifest().getTagsMap().values());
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
                  .filter(entry -> findImport(entry).isPresent())
                  .forEach(entries::add);
            }
          });
      entries.stream()
          .sorted(Comparator.comparingLong(FileEntry::sequence).reversed())
          .forEach(entry -> files.add(findImport(entry).orElseThrow()));
    }
    return List.copyOf(files);
  }

  private static Optional<FileLocation> findImport(FileEntry entry) {
    return entry.content().findFile().map(DataFile::location).filter(FileLocation::isImported);
  }

  /** Keeps the order of {@code files}. */
  private List<ImportedFile> copyImports(List<FileLocation> files, ObjectCopier copier) {
    Map<ImportedFile, ImportedFile> baseCopies =
        base == null
            ? Map.of()
            : Maps.uniqueIndex(
                base.manifest().getImportsList(),
                copy -> copy.toBuilder().clearCopyKey().clearSeparateChecksums().build());
    Map<ImportedFile, ImportedFile> copies = new ConcurrentHashMap<>();
    copier.runAll(
        files,
        file -> {
          ImportedFile identity = createIdentity(file);
          copies.put(
              identity,
              Objects.requireNonNullElseGet(
                  baseCopies.get(identity), () -> copyImport(file, identity, copier)));
        });
    return files.stream()
        .map(BackupWriter::createIdentity)
        .distinct()
        .map(identity -> requireNonNull(copies.get(identity)))
        .toList();
  }

  private static ImportedFile createIdentity(FileLocation file) {
    FileLocation.Tail tail = requireNonNull(file.tail());
    return ImportedFile.newBuilder()
        .setUri(file.objectKey())
        .setLength(file.length())
        .setTailLength(tail.length())
        .setTailChecksum(tail.checksum())
        .build();
  }

  private ImportedFile copyImport(FileLocation file, ImportedFile identity, ObjectCopier copier) {
    ObjectStore target = repository.getStore();
    String key =
        BackupRepository.formatAttachmentKey(
            baseId, Hashing.sha256().hashBytes(identity.toByteArray()) + ".parquet");
    copier.copyObject(context.store(), file.objectKey(), target, key);
    try {
      // Unlike the warehouse's objects, its owner may have changed it.
      FileVerifier.verifyObject(target, List.of(file), _ -> key);
    } catch (LockstepException e) {
      if (e.getCode() == ErrorCode.DATA_CORRUPTED) {
        var _ = target.deleteObjects(List.of(key));
      }
      throw e;
    }
    ImportedFile.Builder copy = identity.toBuilder().setCopyKey(key);
    if (file.lacksBlockChecksums()) {
      new OldImportChecksums(context.store())
          .findCheckedLocation(file)
          .ifPresent(
              checked ->
                  copy.setSeparateChecksums(requireNonNull(checked.tail()).blockChecksums()));
    }
    return copy.build();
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
