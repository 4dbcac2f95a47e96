package dev.lockstep.maintenance.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.ledger.ObjectRecord;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.proto.IndexedBackup;
import dev.lockstep.maintenance.task.FileBatches;
import dev.lockstep.maintenance.verification.FileVerifier;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.StoreLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every backup of a repository can be restored, reading nothing but the repository, and
 * marks the damaged copies for the next backup. Each manifest repeats all imports, tags and tokens,
 * so only the distinct versions and copies are kept in memory. Use an instance once.
 */
final class BackupVerifier {
  /** Backups that are verified in one walk, and the copies that they use. */
  private record BackupGroup(
      Set<Long> versions, Map<RootPointer, VersionSet> versionsByHead, CopyChecker copies) {}

  private final BackupRepository repository;
  private final Consumer<VerificationReport> progressListener;
  private final Verifier verifier;
  private final NodeReader reader;
  private final Map<Long, Long> lastIdsByVersion = new HashMap<>();

  /** Release 0.3.0 stored no content hashes, so its copies must not meet later backups' entries. */
  private final BackupGroup groupWithoutHashes;

  private final BackupGroup groupWithHashes;
  private BackupGroup currentGroup;
  private @Nullable Backup previous;

  BackupVerifier(
      BackupRepository repository,
      Scheduler scheduler,
      FileBatches batches,
      Consumer<VerificationReport> progressListener) {
    this.repository = repository;
    this.progressListener = progressListener;
    this.groupWithoutHashes = createGroup(repository);
    this.groupWithHashes = createGroup(repository);
    this.currentGroup = groupWithHashes;
    this.reader =
        new NodeFetcher(new ConcurrentRangeReader(repository.getObjects()::getRange, scheduler));
    this.verifier =
        new Verifier(
            repository.getObjects(),
            scheduler,
            this::readListedVersions,
            files ->
                FileVerifier.verifyObject(
                    repository.getObjects(), files, file -> currentGroup.copies.verifyCopies(file)),
            batches,
            this::markObject,
            progressListener);
  }

  private static BackupGroup createGroup(BackupRepository repository) {
    return new BackupGroup(new HashSet<>(), new LinkedHashMap<>(), new CopyChecker(repository));
  }

  VerificationReport verifyBackups() {
    List<IndexedBackup> backups = repository.requireBackups();
    for (IndexedBackup indexed : backups.reversed()) {
      lastIdsByVersion.putIfAbsent(indexed.getVersion(), indexed.getId());
      checkBackup(indexed, backup -> addBackup(backup, indexed.getId()));
    }
    for (BackupGroup group : List.of(groupWithHashes, groupWithoutHashes)) {
      currentGroup = group;
      verifier.verifyVersions(group.versionsByHead);
      group.copies.markDamagedCopies();
    }
    // This would report each missing object again.
    if (verifier.createReport().problemCount() == 0) {
      backups.forEach(indexed -> checkBackup(indexed, this::verifyLedger));
    }
    return verifier.createReport();
  }

  private void checkBackup(IndexedBackup indexed, Consumer<Backup> check) {
    verifier.checkReference(
        Range.singleton(indexed.getVersion()),
        () ->
            repository.runUnlessPruned(
                indexed.getId(), () -> check.accept(repository.readBackup(indexed))));
    progressListener.accept(verifier.createReport());
  }

  /** A tagged version is checked through the newest backup of the group that has it. */
  private void addBackup(Backup backup, long id) {
    List<ImportedFile> imports = backup.manifest().getImportsList();
    BackupGroup group =
        !imports.isEmpty() && imports.stream().allMatch(file -> file.getContentHash().isEmpty())
            ? groupWithoutHashes
            : groupWithHashes;
    List<VersionSet> versions = new ArrayList<>();
    versions.add(VersionSet.of(backup.getPointer().version()));
    group.versions.add(backup.getPointer().version());
    for (long version : backup.listHeldVersions()) {
      lastIdsByVersion.putIfAbsent(version, id);
      if (group.versions.add(version)) {
        versions.add(VersionSet.of(version));
      }
    }
    group.versionsByHead.merge(
        backup.getPointer(),
        VersionSet.union(versions),
        (first, second) -> VersionSet.union(List.of(first, second)));
    imports.forEach(file -> group.copies.addCopy(file, id));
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

  private void markObject(String key) {
    if (!StoreLocation.isAbsolute(key)) {
      repository.markDamaged(BackupRepository.OBJECT_PREFIX + key);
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
