package dev.lockstep.maintenance.backup;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Multimaps;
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
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.expiry.ConfirmedClock;
import dev.lockstep.maintenance.proto.BackupManifest;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.scan.file.OldImportChecksums;
import dev.lockstep.scan.file.RestoredContents;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RestoredImports;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Creates a new warehouse from a backup. Any number of runs may overlap, pause or end at any step;
 * see {@link WarehouseFork}.
 */
public final class BackupRestore {
  /** The original may have assigned versions since its newest backup, but not this many. */
  private static final long VERSION_GAP = 1L << 32;

  /** Above any commit rate, so that a later restore also skips the versions of an earlier one. */
  private static final long VERSION_GAP_PER_MILLISECOND = 10;

  /** Matches the backups with {@code id} and {@code version}. Null matches any. */
  public record Selector(@Nullable Long id, @Nullable Long version) {
    boolean matches(IndexedBackup backup) {
      return (id == null || backup.getId() == id)
          && (version == null || backup.getVersion() == version);
    }
  }

  /** {@code version} has the backup's content, and so does {@code latestVersion}. */
  public record Result(long backupId, long version, long latestVersion) {}

  private final BackupRepository repository;
  private final Catalog catalog;
  private final ObjectStore target;
  private final Scheduler scheduler;
  private final PausedNodeCheck pausedNodeCheck;

  public BackupRestore(
      BackupRepository repository, Catalog catalog, ObjectStore target, Scheduler scheduler) {
    this(repository, catalog, target, scheduler, PausedNodeCheck.DEFAULT_RESPONSE_TIMEOUT);
  }

  @VisibleForTesting
  BackupRestore(
      BackupRepository repository,
      Catalog catalog,
      ObjectStore target,
      Scheduler scheduler,
      Duration nodeResponseTimeout) {
    this.repository = repository;
    this.catalog = catalog;
    this.target = target;
    this.scheduler = scheduler;
    this.pausedNodeCheck = new PausedNodeCheck(scheduler, nodeResponseTimeout);
  }

  /**
   * Fills the empty catalog and the empty target.
   *
   * @param selector of the backups that it matches, the one that an earlier run has left incomplete
   *     is used, or else the newest
   * @param accessWriter stores the backup's snapshot of the access log in the target
   */
  public Result restoreBackup(
      Selector selector,
      Consumer<ByteString> accessWriter,
      Path scratchDirectory,
      Consumer<BackupProgress> progressListener) {
    checkEndpointsVerified();
    List<IndexedBackup> backups = repository.requireBackups();
    IndexedBackup preferred = selectBackup(backups, selector);
    CatalogRestore.checkEmpty(catalog);
    Optional<WarehouseFork> earlierFork = WarehouseFork.findFork(target);
    WarehouseFork fork =
        earlierFork.isPresent() ? earlierFork.get() : claimTarget(preferred, backups);
    fork.checkUnused();
    IndexedBackup selected =
        requireClaimedBackup(
            fork, backups, fork.isComplete() ? new Selector(preferred.getId(), null) : selector);
    Backup backup = readSupportedBackup(selected);

    ObjectCopier copier =
        new ObjectCopier(selected.getVersion(), scratchDirectory, progressListener);
    ObjectStore objects = repository.getObjects();
    backup.visitKeys(
        new NodeFetcher(new ConcurrentRangeReader(objects::getRange, scheduler)),
        keys -> copier.copyMissingObjects(objects, target, keys));
    BackupManifest manifest = backup.manifest();
    copier.runAll(
        Multimaps.index(manifest.getImportsList(), ImportedFile::getUri).asMap().values(),
        files -> restoreImport(List.copyOf(files), copier));

    // The copy can take hours, in which the prefix may have been emptied for another restore.
    fork.checkUnused();
    accessWriter.accept(manifest.getAccessSnapshot());
    SettingsBackups.writeRestored(
        target,
        manifest.getTagsMap(),
        manifest.hasRetentionMillis()
            ? RetentionPolicy.ofMillis(manifest.getRetentionMillis())
            : null,
        VersionSet.union(List.of(backup.getVersions(), VersionSet.from(fork.getVersion()))));
    // The restored version is dated by this machine's clock, which may be ahead.
    ConfirmedClock.writeRestoredTime(
        target,
        manifest.hasConfirmedTimeMicros()
            ? Timestamps.toInstant(manifest.getConfirmedTimeMicros())
            : Instant.ofEpochMilli(selected.getCreatedAtMillis()));
    fork.publishWarehouse(catalog, backup.getPointer());
    return new Result(selected.getId(), selected.getVersion(), fork.getVersion());
  }

  private void checkEndpointsVerified() {
    List<URI> endpoints = repository.getStore().listUnverifiedEndpoints();
    if (!endpoints.isEmpty()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the endpoints %s do not respond, so the others could be those of an outdated copy; start them, or remove them from backup-endpoints"
              .formatted(endpoints));
    }
  }

  private IndexedBackup selectBackup(List<IndexedBackup> backups, Selector selector) {
    List<IndexedBackup> matches = backups.stream().filter(selector::matches).toList();
    if (matches.isEmpty()) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND,
          "%s has no such backup, only %s"
              .formatted(
                  repository.getStore().getLocation(),
                  backups.stream()
                      .map(BackupRestore::formatBackup)
                      .collect(Collectors.joining(", "))));
    }
    return Collections.max(matches, BackupRepository.VERSION_ORDER);
  }

  private Backup readSupportedBackup(IndexedBackup indexed) {
    Backup backup = repository.readBackup(indexed);
    backup.getPointer().checkFeatures();
    return backup;
  }

  private WarehouseFork claimTarget(IndexedBackup backup, List<IndexedBackup> backups) {
    IndexedBackup newest = Collections.max(backups, BackupRepository.VERSION_ORDER);
    Backup selected = readSupportedBackup(backup);
    // A node that was paused before the newest backup is not registered in it.
    List<BackupManifest> manifests = new ArrayList<>(List.of(selected.manifest()));
    if (!newest.equals(backup)) {
      BackupRepository.findReadable(() -> repository.readBackup(newest).manifest())
          .ifPresent(manifests::add);
    }
    pausedNodeCheck.checkNodes(manifests, target.getLocation());
    // Only a listing reveals the store's clock.
    var _ = target.listObjects(Warehouse.MARKER_KEY, null);
    Instant now = Warehouse.chooseEarlierTime(target, scheduler);
    long version =
        newest.getVersion()
            + VERSION_GAP
            + VERSION_GAP_PER_MILLISECOND
                * Math.max(0, now.toEpochMilli() - newest.getCreatedAtMillis());
    return WarehouseFork.claimStore(
        target, backup.getManifestKey(), selected.getPointer(), version, now);
  }

  private IndexedBackup requireClaimedBackup(
      WarehouseFork fork, List<IndexedBackup> backups, Selector selector) {
    IndexedBackup claimed =
        backups.stream()
            .filter(backup -> backup.getManifestKey().equals(fork.getBackupName()))
            .findAny()
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.INVALID_REQUEST,
                        "%s holds the restore of a backup that %s does not have; choose an empty prefix"
                            .formatted(target.getLocation(), repository.getStore().getLocation())));
    if (!selector.matches(claimed)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "%s holds the restore of the backup with %s; select that one with --backup-id, or choose an empty prefix"
              .formatted(target.getLocation(), formatBackup(claimed)));
    }
    return claimed;
  }

  private static String formatBackup(IndexedBackup backup) {
    return "id=%d version=%d".formatted(backup.getId(), backup.getVersion());
  }

  /** {@code files} are the records of one URI, newest first. */
  private void restoreImport(List<ImportedFile> files, ObjectCopier copier) {
    ImportedFile newest = files.getFirst();
    Map<String, String> copyKeysByKey = new LinkedHashMap<>();
    copyKeysByKey.put(RestoredImports.formatKey(newest.getUri()), newest.getCopyKey());
    boolean hasSeveralContents =
        files.stream().anyMatch(file -> !file.getCopyKey().equals(newest.getCopyKey()));
    for (ImportedFile file : files) {
      FileLocation location = ImportedFiles.toLocation(file);
      boolean hasSeparateChecksums = !file.getSeparateChecksums().isEmpty();
      if (hasSeveralContents) {
        ByteString entryHash = hasSeparateChecksums ? ByteString.EMPTY : file.getContentHash();
        copyKeysByKey.putIfAbsent(
            RestoredContents.formatKey(location, entryHash), file.getCopyKey());
      }
      if (hasSeparateChecksums) {
        new OldImportChecksums(target).storeChecksums(location);
      }
    }
    copyKeysByKey.forEach(
        (key, copyKey) -> {
          if (target.findSize(key).isEmpty()) {
            copier.copyObject(repository.getStore(), copyKey, target, key);
          }
        });
  }
}
