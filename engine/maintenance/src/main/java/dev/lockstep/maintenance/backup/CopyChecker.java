package dev.lockstep.maintenance.backup;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.verification.FileVerifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Compares the entries of imported files with their copies in some backups of a location. */
final class CopyChecker {
  /** {@code lastId} is the newest backup that uses {@code file}. */
  private record UsedCopy(ImportedFile file, long lastId) {}

  private final BackupRepository repository;
  private final Table<ImportedFiles.Footer, String, UsedCopy> copies = HashBasedTable.create(1, 1);

  /** The copies without a hash that differ from an entry, and those that match one. */
  private final Map<String, String> differingKeysByMark = new ConcurrentHashMap<>();

  private final Set<String> matchingKeys = ConcurrentHashMap.newKeySet();

  CopyChecker(BackupRepository repository) {
    this.repository = repository;
  }

  /** Call it for the newest backup first, and before any check. */
  void addCopy(ImportedFile file, long backupId) {
    copies
        .row(ImportedFiles.getFooter(file))
        .putIfAbsent(file.getCopyKey(), new UsedCopy(file, backupId));
  }

  /** Throws {@code DATA_CORRUPTED} unless each copy of {@code file} is intact. Thread-safe. */
  void verifyCopies(FileLocation file) {
    ImportedFile identity = ImportedFiles.createRecord(file);
    List<UsedCopy> matches =
        copies.row(ImportedFiles.getFooter(identity)).values().stream()
            .filter(copy -> mayHaveContent(copy.file, identity))
            .toList();
    if (matches.isEmpty()) {
      throw new LockstepException(ErrorCode.DATA_CORRUPTED, "no backup has a copy of " + file);
    }
    FileVerifier.verifyEach(
        matches,
        copy ->
            verifyCopy(
                file.lacksBlockChecksums() ? ImportedFiles.toLocation(copy.file) : file, copy));
  }

  /**
   * Marks the copies without a hash that match no entry. Release 0.3.0 used one copy for all
   * contents with one footer, so a copy that matches any entry may be the only one of its content.
   */
  void markDamagedCopies() {
    differingKeysByMark.forEach(
        (mark, key) -> {
          if (!matchingKeys.contains(key)) {
            repository.markDamaged(mark);
          }
        });
  }

  private void verifyCopy(FileLocation file, UsedCopy copy) {
    String key = copy.file.getCopyKey();
    boolean hasHash = !copy.file.getContentHash().isEmpty();
    try {
      repository.runUnlessPruned(
          copy.lastId, () -> FileVerifier.verifyImported(repository.getStore(), file, key));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      if (hasHash || file.lacksBlockChecksums()) {
        repository.markDamaged(key);
      } else {
        differingKeysByMark.put(
            ImportCopier.formatContentMark(key, ImportedFiles.createRecord(file)), key);
      }
      throw e;
    }
    if (!hasHash) {
      matchingKeys.add(key);
    }
  }

  private static boolean mayHaveContent(ImportedFile copy, ImportedFile identity) {
    return copy.getContentHash().isEmpty()
        || copy.getContentHash().equals(identity.getContentHash())
        || (identity.getContentHash().isEmpty() && !copy.getSeparateChecksums().isEmpty());
  }
}
