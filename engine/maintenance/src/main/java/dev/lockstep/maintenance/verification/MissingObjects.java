package dev.lockstep.maintenance.verification;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.retention.RecordedRetention;
import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.task.FileBatches;
import dev.lockstep.scan.file.RestoredContents;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RestoredImports;
import java.util.Collection;
import java.util.Map;

/**
 * Checks the copy of a stopped warehouse. It reads the metadata, but no data, and writes nothing.
 */
public final class MissingObjects {
  private MissingObjects() {}

  /**
   * Throws {@code DATA_CORRUPTED} if {@code store} lacks the tags, the last backup's claim, or an
   * object or imported file of a retained version.
   */
  public static void checkStore(Catalog catalog, ObjectStore store, Scheduler scheduler) {
    RecordedRetention.checkSettingsStored(catalog, store);
    LastBackupClaim.checkStored(catalog, store);
    RootPointer pointer = RootEntry.readLatest(catalog).pointer();
    VersionSet retained = RecordedRetention.readRetainedVersions(catalog, store);
    ObjectStore fileStore = new RestoredImports(store);
    RestoredContents contents = new RestoredContents(store);
    Verifier verifier =
        new Verifier(
            store,
            scheduler,
            () -> retained,
            files -> checkFilesExist(fileStore, contents, files),
            FileBatches.LOCAL,
            _ -> {},
            _ -> {});
    verifier.verifyVersions(Map.of(pointer, retained));
    VerificationReport report = verifier.createReport();
    if (report.problemCount() > 0) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "%s (problem_count=%d)".formatted(report.problems().getFirst(), report.problemCount()));
    }
  }

  private static void checkFilesExist(
      ObjectStore store, RestoredContents contents, Collection<FileLocation> files) {
    for (String key : files.stream().map(contents::resolveKey).distinct().toList()) {
      if (store.findSize(key).isEmpty()) {
        throw new ObjectNotFoundException(key);
      }
    }
  }
}
