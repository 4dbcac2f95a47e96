package dev.lockstep.maintenance.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SettingsBackups;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.CatalogRestore;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.commit.warehouse.WarehouseFork;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.BackupManifest;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.scan.file.OldImportChecksums;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RestoredImports;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates a new warehouse from a backup. An interrupted restore can be repeated. */
public final class BackupRestore {
  /**
   * Names the backup while the target is incomplete, so that only that restore can continue there.
   */
  private static final String CLAIM_KEY = PackId.ROOT + "restoring";

  /** The original may have assigned versions since its newest backup, but not this many. */
  private static final long VERSION_GAP = 1L << 32;

  /** Above any commit rate, so that a later restore also skips the versions of an earlier one. */
  private static final long VERSION_GAP_PER_MILLISECOND = 10;

  /** {@code version} has the backup's content, and so does {@code latestVersion}. */
  public record Result(long version, long latestVersion) {}

  private final BackupRepository repository;
  private final Catalog catalog;
  private final ObjectStore target;
  private final Scheduler scheduler;

  public BackupRestore(
      BackupRepository repository, Catalog catalog, ObjectStore target, Scheduler scheduler) {
    this.repository = repository;
    this.catalog = catalog;
    this.target = target;
    this.scheduler = scheduler;
  }

  /**
   * Fills the empty catalog and the empty target.
   *
   * @param version null for the highest
   * @param accessWriter stores the backup's snapshot of the access log in the target
   */
  public Result restoreBackup(
      @Nullable Long version,
      Consumer<ByteString> accessWriter,
      Path scratchDirectory,
      Consumer<BackupProgress> progressListener) {
    List<IndexedBackup> backups = repository.requireBackups();
    IndexedBackup selected = selectBackup(backups, version);
    Backup backup = repository.readBackup(selected);
    backup.getPointer().checkFeatures();
    CatalogRestore.checkEmpty(catalog);
    claimTarget(selected);

    ObjectCopier copier =
        new ObjectCopier(selected.getVersion(), scratchDirectory, progressListener);
    ObjectStore objects = repository.getObjects();
    backup.visitObjects(
        new NodeFetcher(new ConcurrentRangeReader(objects::getRange, scheduler)),
        null,
        page ->
            copier.runAll(
                page,
                object ->
                    copier.copyObject(objects, object.objectKey(), target, object.objectKey())));
    BackupManifest manifest = backup.manifest();
    // A URI holds one content, as it did for the original, although older entries can name others.
    Map<String, ImportedFile> importsByUri = new LinkedHashMap<>();
    manifest.getImportsList().forEach(file -> importsByUri.putIfAbsent(file.getUri(), file));
    copier.runAll(importsByUri.values(), file -> restoreImport(file, copier));
    accessWriter.accept(manifest.getAccessSnapshot());

    IndexedBackup newest = selectBackup(backups, null);
    Instant now = Warehouse.chooseEarlierTime(target, scheduler);
    long latestVersion =
        newest.getVersion()
            + VERSION_GAP
            + VERSION_GAP_PER_MILLISECOND
                * Math.max(0, now.toEpochMilli() - newest.getCreatedAtMillis());
    SettingsBackups.writeRestored(
        target,
        manifest.getTagsMap(),
        manifest.hasRetentionMillis()
            ? RetentionPolicy.ofMillis(manifest.getRetentionMillis())
            : null,
        VersionSet.union(List.of(backup.getVersions(), VersionSet.from(latestVersion))));
    RootPointer root =
        WarehouseFork.storeFirstPack(target, backup.getPointer(), latestVersion, now);
    if (!target.deleteObjects(List.of(CLAIM_KEY)).isEmpty()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "could not delete %s; run the restore again".formatted(CLAIM_KEY));
    }
    CatalogRestore.bindCatalog(catalog, target, root);
    return new Result(selected.getVersion(), latestVersion);
  }

  private IndexedBackup selectBackup(List<IndexedBackup> backups, @Nullable Long version) {
    return backups.stream()
        .filter(backup -> version == null || backup.getVersion() == version)
        .max(BackupRepository.VERSION_ORDER)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.VERSION_NOT_FOUND,
                    "%s has no backup of version %d, only of %s"
                        .formatted(
                            repository.getStore().getLocation(),
                            version,
                            backups.stream().map(IndexedBackup::getVersion).distinct().toList())));
  }

  private void claimTarget(IndexedBackup backup) {
    if (target.findSize(CLAIM_KEY).isEmpty() && !target.listObjects("", null).objects().isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "%s is not empty; choose an empty prefix, or run `lockstep catalog restore` to open the warehouse that it holds"
              .formatted(target.getLocation()));
    }
    try {
      target.putIfAbsent(CLAIM_KEY, backup.getManifestKey().getBytes(UTF_8));
    } catch (ObjectAlreadyExistsException e) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "%s holds the interrupted restore of another backup; select that one with --at-version, or choose an empty prefix"
              .formatted(target.getLocation()),
          e);
    }
  }

  private void restoreImport(ImportedFile file, ObjectCopier copier) {
    copier.copyObject(
        repository.getStore(), file.getCopyKey(), target, RestoredImports.formatKey(file.getUri()));
    if (!file.getSeparateChecksums().isEmpty()) {
      new OldImportChecksums(target)
          .storeChecksums(
              new FileLocation(
                  file.getUri(),
                  0,
                  file.getLength(),
                  0,
                  new FileLocation.Tail(
                      file.getTailLength(), file.getTailChecksum(), file.getSeparateChecksums())));
    }
  }
}
