package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.verification.FileVerifier;
import dev.lockstep.storage.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Gives each imported file of a new backup an intact copy, which may be that of its base. */
final class ImportCopier {
  private final ObjectStore source;
  private final ObjectStore target;
  private final ObjectCopier copier;
  private final long baseId;
  private final Multimap<ImportedFiles.Footer, ImportedFile> baseCopies;
  private final Set<String> missingKeys;
  private final Set<String> damagedKeys;

  /** Two contents with one footer must not both be written to the key of one lost copy. */
  private final Set<String> rewrittenKeys = ConcurrentHashMap.newKeySet();

  ImportCopier(
      ObjectStore source,
      ObjectStore target,
      ObjectCopier copier,
      long baseId,
      List<ImportedFile> baseCopies,
      Set<String> damagedKeys) {
    this.source = source;
    this.target = target;
    this.copier = copier;
    this.baseId = baseId;
    this.baseCopies = Multimaps.index(baseCopies, ImportedFiles::getFooter);
    this.missingKeys =
        MissingKeys.findMissingKeys(target, Lists.transform(baseCopies, ImportedFile::getCopyKey));
    this.damagedKeys = damagedKeys;
  }

  /** Keeps the order of {@code files}. */
  List<ImportedFile> copyImports(List<FileLocation> files) {
    Map<FileLocation, ImportedFile> copies = new ConcurrentHashMap<>();
    copier.runAll(files, file -> copies.put(file, createCopy(file)));
    return files.stream().map(file -> requireNonNull(copies.get(file))).distinct().toList();
  }

  private ImportedFile createCopy(FileLocation file) {
    FileLocation checked = FileVerifier.addBlockChecksums(source, file);
    ImportedFile identity = ImportedFiles.createRecord(checked);
    ImportedFile.Builder copy = identity.toBuilder().setCopyKey(provideCopy(checked, identity));
    if (file.lacksBlockChecksums()) {
      copy.setSeparateChecksums(requireNonNull(checked.tail()).blockChecksums());
    }
    return copy.build();
  }

  /** Returns the key of the copy. */
  private String provideCopy(FileLocation file, ImportedFile identity) {
    Collection<ImportedFile> candidates = baseCopies.get(ImportedFiles.getFooter(identity));
    for (ImportedFile candidate : candidates) {
      String key = candidate.getCopyKey();
      if (candidate.getContentHash().equals(identity.getContentHash())) {
        if (missingKeys.contains(key) || damagedKeys.contains(key)) {
          ensureIntactCopy(file, key);
        }
        return key;
      }
    }
    // A record without a hash does not say which content its copy has.
    for (ImportedFile candidate : candidates) {
      String key = candidate.getCopyKey();
      if (!candidate.getContentHash().isEmpty()) {
        continue;
      }
      // The verification compares the new copy with the entries of the earlier backups.
      if (missingKeys.contains(key) && rewrittenKeys.add(key)) {
        ensureIntactCopy(file, key);
        return key;
      }
      if (findDamage(file, key).isEmpty()) {
        return key;
      }
    }
    String key =
        BackupRepository.formatAttachmentKey(
            baseId, Hashing.sha256().hashBytes(identity.toByteArray()) + ".parquet");
    ensureIntactCopy(file, key);
    return key;
  }

  /** Leaves an intact copy alone: an interrupted or concurrent backup may have stored it. */
  private void ensureIntactCopy(FileLocation file, String key) {
    if (target.findSize(key).isEmpty()) {
      copier.copyObject(source, file.objectKey(), target, key);
    } else if (findDamage(file, key).isPresent()) {
      copier.replaceObject(source, file.objectKey(), target, key);
    } else {
      return;
    }
    // Unlike the warehouse's objects, its owner may have changed it.
    Optional<LockstepException> damage = findDamage(file, key);
    if (damage.isPresent()) {
      var _ = target.deleteObjects(List.of(key));
      throw damage.get();
    }
  }

  private Optional<LockstepException> findDamage(FileLocation file, String key) {
    try {
      FileVerifier.verifyImported(target, file, key);
      return Optional.empty();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.of(e);
    }
  }
}
