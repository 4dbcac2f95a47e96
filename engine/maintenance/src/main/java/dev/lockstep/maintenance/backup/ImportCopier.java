package dev.lockstep.maintenance.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.maintenance.proto.FileTask;
import dev.lockstep.maintenance.proto.ImportedFile;
import dev.lockstep.maintenance.task.FileBatches;
import dev.lockstep.maintenance.verification.FileVerifier;
import dev.lockstep.scan.file.RestoredContents;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSuffix;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Gives each imported file of a new backup an intact copy, which may be that of its base. */
final class ImportCopier {
  private static final char CONTENT_SEPARATOR = '_';

  private final ObjectStore source;
  private final RestoredContents restoredContents;
  private final ObjectStore target;
  private final ObjectCopier copier;
  private final long baseId;
  private final Multimap<ImportedFiles.Footer, ImportedFile> baseCopies;
  private final Set<String> missingKeys;
  private final Set<String> damagedKeys;

  /** The damaged copies whose records have no hash, by the content that their entries need. */
  private final Multimap<String, String> damagedKeysByContent = HashMultimap.create();

  /**
   * Two contents with one footer must not both be written to the key of one lost or damaged copy.
   */
  private final Set<String> rewrittenKeys = ConcurrentHashMap.newKeySet();

  ImportCopier(
      ObjectStore source,
      ObjectStore target,
      ObjectCopier copier,
      long baseId,
      List<ImportedFile> baseCopies,
      Set<String> damagedKeys) {
    this.source = source;
    this.restoredContents = new RestoredContents(source);
    this.target = target;
    this.copier = copier;
    this.baseId = baseId;
    this.baseCopies = Multimaps.index(baseCopies, ImportedFiles::getFooter);
    this.missingKeys =
        MissingKeys.findMissingKeys(target, Lists.transform(baseCopies, ImportedFile::getCopyKey));
    this.damagedKeys = damagedKeys;
    for (String mark : damagedKeys) {
      int index = mark.indexOf(CONTENT_SEPARATOR);
      if (index >= 0) {
        damagedKeysByContent.put(mark.substring(index + 1), mark.substring(0, index));
      }
    }
  }

  /** Returns the damage mark that asks for the content of {@code identity} at {@code copyKey}. */
  static String formatContentMark(String copyKey, ImportedFile identity) {
    return copyKey + CONTENT_SEPARATOR + ImportedFiles.computeContentName(identity);
  }

  /** Keeps the order of {@code files}. */
  List<ImportedFile> copyImports(List<FileLocation> files) {
    Map<FileLocation, ImportedFile> copies = new ConcurrentHashMap<>();
    copyNewFiles(files.stream().filter(this::isNew).toList(), copies);
    copier.runAll(
        files.stream().filter(file -> !copies.containsKey(file)).toList(),
        file -> copies.put(file, createCopy(file)));
    return files.stream().map(file -> requireNonNull(copies.get(file))).distinct().toList();
  }

  /**
   * Returns whether no earlier backup or repair has a say in the key of the copy of {@code file}.
   */
  private boolean isNew(FileLocation file) {
    if (file.lacksBlockChecksums()) {
      return false;
    }
    ImportedFile identity = ImportedFiles.createRecord(file);
    return !baseCopies.containsKey(ImportedFiles.getFooter(identity))
        && !damagedKeysByContent.containsKey(ImportedFiles.computeContentName(identity));
  }

  private void copyNewFiles(List<FileLocation> files, Map<FileLocation, ImportedFile> copies) {
    for (FileLocation file : files) {
      ImportedFile identity = ImportedFiles.createRecord(file);
      copies.put(file, identity.toBuilder().setCopyKey(formatNewKey(identity)).build());
    }
    Function<FileLocation, String> keys = file -> requireNonNull(copies.get(file)).getCopyKey();
    Set<String> absentKeys =
        MissingKeys.findMissingKeys(target, Lists.transform(files, keys::apply));
    copier.runShared(
        FileTask.Kind.COPY_IMPORTS,
        files,
        file ->
            FileBatches.createItem(List.of(file))
                .setKey(keys.apply(file))
                .setIsMissing(absentKeys.contains(keys.apply(file)))
                .build(),
        file -> ensureIntactCopy(file, restoredContents.resolveKey(file), keys.apply(file)));
  }

  /** Copies one item of another node's {@code COPY_IMPORTS} task. */
  void copyItem(FileTask.Item item) {
    FileLocation file = FileBatches.listFiles(item).getFirst();
    ensureIntactCopy(file, restoredContents.resolveKey(file), item.getKey(), item.getIsMissing());
  }

  private String formatNewKey(ImportedFile identity) {
    return BackupRepository.formatAttachmentKey(
        baseId, ImportedFiles.computeContentName(identity) + ".parquet");
  }

  private ImportedFile createCopy(FileLocation file) {
    FileLocation checked = FileVerifier.addBlockChecksums(source, file);
    ImportedFile identity = ImportedFiles.createRecord(checked);
    String key = provideCopy(checked, restoredContents.resolveKey(file), identity);
    for (String damagedKey : damagedKeysByContent.get(ImportedFiles.computeContentName(identity))) {
      repairOldCopy(checked, key, damagedKey);
    }
    ImportedFile.Builder copy = identity.toBuilder().setCopyKey(key);
    if (file.lacksBlockChecksums()) {
      copy.setSeparateChecksums(requireNonNull(checked.tail()).blockChecksums());
    }
    return copy.build();
  }

  /** Copies within the location, because the imported file may have changed since. */
  private void repairOldCopy(FileLocation file, String key, String damagedKey) {
    if (findDamage(file, damagedKey).isPresent()
        && findDamage(file, key).isEmpty()
        && rewrittenKeys.add(damagedKey)) {
      copier.replaceObject(target, key, target, damagedKey);
    }
  }

  /** Returns the key of the copy. */
  private String provideCopy(FileLocation file, String sourceKey, ImportedFile identity) {
    Collection<ImportedFile> candidates = baseCopies.get(ImportedFiles.getFooter(identity));
    for (ImportedFile candidate : candidates) {
      String key = candidate.getCopyKey();
      if (candidate.getContentHash().equals(identity.getContentHash())) {
        if (missingKeys.contains(key) || damagedKeys.contains(key)) {
          ensureIntactCopy(file, sourceKey, key);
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
        ensureIntactCopy(file, sourceKey, key);
        return key;
      }
      if (findDamage(file, key).isEmpty()) {
        return key;
      }
    }
    String key = formatNewKey(identity);
    ensureIntactCopy(file, sourceKey, key);
    return key;
  }

  /** Leaves an intact copy alone: an interrupted or concurrent backup may have stored it. */
  private void ensureIntactCopy(FileLocation file, String sourceKey, String key) {
    ensureIntactCopy(file, sourceKey, key, /* isMissing= */ target.findSize(key).isEmpty());
  }

  private void ensureIntactCopy(
      FileLocation file, String sourceKey, String key, boolean isMissing) {
    if (isMissing) {
      if (file.length() <= ObjectCopier.MAX_SMALL_BYTES) {
        ObjectSuffix content = source.getSuffix(sourceKey, (int) file.length());
        FileVerifier.verifyImportedContent(file, content);
        target.putIfAbsent(key, content.bytes());
        copier.recordCopy(file.length());
        return;
      }
      copier.copyObject(source, sourceKey, target, key);
    } else if (findDamage(file, key).isPresent()) {
      copier.replaceObject(source, sourceKey, target, key);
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
      Runnable check = () -> FileVerifier.verifyImported(target, file, key);
      if (file.length() <= ObjectCopier.MAX_SMALL_BYTES) {
        check.run();
      } else {
        copier.runLargeTransfer(check);
      }
      return Optional.empty();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      return Optional.of(e);
    }
  }
}
