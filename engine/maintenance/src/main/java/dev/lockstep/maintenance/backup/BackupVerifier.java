package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeFetcher;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.verification.VerificationReport;
import dev.lockstep.maintenance.verification.Verifier;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks that every backup of a repository can be restored, reading nothing but the repository. */
final class BackupVerifier {
  private BackupVerifier() {}

  static VerificationReport verifyBackups(
      BackupRepository repository,
      Scheduler scheduler,
      Consumer<VerificationReport> progressListener) {
    List<Backup> backups =
        repository.requireBackups().stream().map(repository::readBackup).toList();
    Map<String, String> copyUris = new HashMap<>();
    Map<RootPointer, VersionSet> versionsByHead = new LinkedHashMap<>();
    for (Backup backup : backups) {
      versionsByHead.merge(
          backup.getPointer(),
          backup.getVersions(),
          (first, second) -> VersionSet.union(List.of(first, second)));
      for (ImportedFile file : backup.manifest().getImportsList()) {
        copyUris.put(
            formatIdentity(file.getUri(), file.getTailChecksum()),
            repository.getStore().getLocation().toAbsoluteKey(file.getCopyKey()));
      }
    }
    ObjectStore objects = repository.getObjects();
    Verifier verifier =
        new Verifier(
            objects,
            scheduler,
            // A backup that is pruned meanwhile has no problem.
            () ->
                VersionSet.union(
                    repository.readIndex().getBackupsList().stream()
                        .flatMap(
                            indexed ->
                                backups.stream()
                                    .filter(
                                        backup ->
                                            backup.getPointer().version() == indexed.getVersion()))
                        .map(Backup::getVersions)
                        .toList()),
            file ->
                copyUris.getOrDefault(
                    formatIdentity(file.objectKey(), requireNonNull(file.tail()).checksum()),
                    "the copy of " + file.objectKey()),
            progressListener);
    verifier.verifyVersions(versionsByHead);
    // A restore also copies the objects of the ledger that no version reaches any more.
    NodeReader reader = new NodeFetcher(new ConcurrentRangeReader(objects::getRange, scheduler));
    for (int i = 0; i < backups.size() && verifier.createReport().problemCount() == 0; i++) {
      Backup backup = backups.get(i);
      Backup base = i == 0 ? null : backups.get(i - 1);
      verifier.checkReference(
          Range.singleton(backup.getPointer().version()),
          () ->
              backup.visitObjects(
                  reader,
                  base,
                  page ->
                      ObjectCopier.runConcurrently(
                          page, object -> checkExists(objects, object.objectKey()), () -> {})));
      progressListener.accept(verifier.createReport());
    }
    return verifier.createReport();
  }

  private static void checkExists(ObjectStore store, String key) {
    if (store.findSize(key).isEmpty()) {
      throw new ObjectNotFoundException(key);
    }
  }

  /** One URI can have been imported with different contents. */
  private static String formatIdentity(String uri, int tailChecksum) {
    return tailChecksum + " " + uri;
  }
}
