package dev.lockstep.maintenance.backup;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.Table;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.verification.FileVerifier;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.StoreLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every backup of a repository can be restored, reading nothing but the repository, and
 * marks the damaged copies for the next backup. Each manifest repeats all imports, tags and tokens,
 * so only the distinct versions and copies are kept in memory. Use an instance once.
 */
final class BackupVerifier {
  /** {@code lastId} is the newest backup that uses {@code file}. */
  private record UsedCopy(ImportedFile file, long lastId) {}

  private final BackupRepository repository;
  private final Consumer<VerificationReport> progressListener;
  private final Verifier verifier;
  private final NodeReader reader;
  private final Map<Long, Long> lastIdsByVersion = new HashMap<>();
  private final Map<RootPointer, VersionSet> versionsByHead = new LinkedHashMap<>();
  private final Table<ImportedFiles.Footer, String, UsedCopy> copies = HashBasedTable.create(1, 1);
  private @Nullable Backup previous;

  BackupVerifier(
      BackupRepository repository,
      Scheduler scheduler,
      Consumer<VerificationReport> progressListener) {
    this.repository = repository;
    this.progressListener = progressListener;
    this.reader =
        new NodeFetcher(new ConcurrentRangeReader(repository.getObjects()::getRange, scheduler));
    this.verifier =
        new Verifier(
            repository.getObjects(),
            scheduler,
            this::readListedVersions,
            this::verifyCopies,
            this::markObject,
            progressListener);
  }

  VerificationReport verifyBackups() {
    List<IndexedBackup> backups = repository.requireBackups();
    for (IndexedBackup indexed : backups.reversed()) {
      lastIdsByVersion.putIfAbsent(indexed.getVersion(), indexed.getId());
      checkBackup(indexed, backup -> addBackup(backup, indexed.getId()));
    }
    verifier.verifyVersions(versionsByHead);
    // This would report each missing object again.
    if (verifier.createReport().problemCount() == 0) {
      backups.forEach(indexed -> checkBackup(indexed, this::verifyLedger));
    }
    return verifier.createReport();
  }

  private void checkBackup(IndexedBackup indexed, Consumer<Backup> check) {
    verifier.checkReference(
        Range.singleton(indexed.getVersion()),
        () -> runUnlessPruned(indexed.getId(), () -> check.accept(repository.readBackup(indexed))));
    progressListener.accept(verifier.createReport());
  }

  /** A tagged version is checked through the newest backup that has it. */
  private void addBackup(Backup backup, long id) {
    List<VersionSet> versions = new ArrayList<>();
    versions.add(VersionSet.of(backup.getPointer().version()));
    for (long version : backup.manifest().getTagsMap().values()) {
      if (lastIdsByVersion.putIfAbsent(version, id) == null) {
        versions.add(VersionSet.of(version));
      }
    }
    versionsByHead.merge(
        backup.getPointer(),
        VersionSet.union(versions),
        (first, second) -> VersionSet.union(List.of(first, second)));
    for (ImportedFile file : backup.manifest().getImportsList()) {
      copies
          .row(ImportedFiles.getFooter(file))
          .putIfAbsent(file.getCopyKey(), new UsedCopy(file, id));
    }
    checkOneContentPerUri(backup);
  }

  private static void checkOneContentPerUri(Backup backup) {
    Map<String, String> keysByUri = new HashMap<>();
    for (ImportedFile file : backup.manifest().getImportsList()) {
      if (!keysByUri
          .computeIfAbsent(file.getUri(), _ -> file.getCopyKey())
          .equals(file.getCopyKey())) {
        throw new LockstepException(
            ErrorCode.DATA_CORRUPTED,
            "a table or tag needs an earlier content of %s, but a restore provides only the last; restore it from an earlier backup"
                .formatted(file.getUri()));
      }
    }
  }

  /** A restore also copies the objects of the ledger that no version reaches any more. */
  private void verifyLedger(Backup backup) {
    backup.visitObjects(
        reader,
        previous,
        page ->
            MissingKeys.findMissingKeys(
                    repository.getObjects(), Lists.transform(page, ObjectRecord::objectKey))
                .forEach(
                    key ->
                        verifier.checkObject(
                            key,
                            Range.singleton(backup.getPointer().version()),
                            () -> {
                              throw new ObjectNotFoundException(key);
                            })));
    previous = backup;
  }

  private void verifyCopies(FileLocation file) {
    ImportedFile identity = ImportedFiles.createRecord(file);
    List<UsedCopy> matches =
        copies.row(ImportedFiles.getFooter(identity)).values().stream()
            .filter(copy -> mayHaveContent(copy.file, identity))
            .toList();
    if (matches.isEmpty()) {
      throw new LockstepException(ErrorCode.DATA_CORRUPTED, "no backup has a copy of " + file);
    }
    for (UsedCopy copy : matches) {
      String key = copy.file.getCopyKey();
      FileLocation checked =
          file.lacksBlockChecksums() ? ImportedFiles.toLocation(copy.file) : file;
      try {
        runUnlessPruned(
            copy.lastId, () -> FileVerifier.verifyImported(repository.getStore(), checked, key));
      } catch (LockstepException e) {
        if (e.getCode() == ErrorCode.DATA_CORRUPTED) {
          repository.markDamaged(key);
        }
        throw e;
      }
    }
  }

  private static boolean mayHaveContent(ImportedFile copy, ImportedFile identity) {
    return copy.getContentHash().isEmpty()
        || copy.getContentHash().equals(identity.getContentHash())
        || (identity.getContentHash().isEmpty() && !copy.getSeparateChecksums().isEmpty());
  }

  private void markObject(String key) {
    if (!StoreLocation.isAbsolute(key)) {
      repository.markDamaged(BackupRepository.OBJECT_PREFIX + key);
    }
  }

  /** A backup that is pruned meanwhile has no problem. */
  private void runUnlessPruned(long backupId, Runnable check) {
    try {
      check.run();
    } catch (ObjectNotFoundException e) {
      if (backupId >= repository.readIndex().getMinId()) {
        throw e;
      }
    }
  }

  private VersionSet readListedVersions() {
    long minId = repository.readIndex().getMinId();
    return VersionSet.union(
        lastIdsByVersion.entrySet().stream()
            .filter(entry -> entry.getValue() >= minId)
            .map(entry -> VersionSet.of(entry.getKey()))
            .toList());
  }
}
