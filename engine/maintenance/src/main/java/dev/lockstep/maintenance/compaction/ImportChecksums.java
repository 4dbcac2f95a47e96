package dev.lockstep.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.file.OldImportChecksums;
import dev.lockstep.scan.file.RestoredContents;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Gives block checksums to the files that were imported in format version 1. */
final class ImportChecksums {
  private ImportChecksums() {}

  static List<FileEntry> listFiles(Table table, Predicate<FileEntry> isAvailable, int limit) {
    return table.listEntries(
        summary -> summary.layout().mayLackChecksums(),
        entry ->
            !entry.isDelete()
                && FileWeights.getFile(entry).location().lacksBlockChecksums()
                && isAvailable.test(entry),
        limit);
  }

  static Optional<CompactionPlan> findPlan(
      Table table, FileWeights weights, Predicate<FileEntry> isAvailable) {
    return new MajorPlanner(table, weights, isAvailable)
        .planEntryUpdates(listFiles(table, isAvailable, CompactionPlan.MAX_INPUT_COUNT));
  }

  /** Returns {@code output}, with block checksums if it is an import that lacks them. */
  static EntryContent addChecksums(EntryContent output, ObjectStore store, Path scratchDirectory) {
    if (!(output instanceof EntryContent.Rows(DataFile file))
        || !file.location().lacksBlockChecksums()) {
      return output;
    }
    return new EntryContent.Rows(
        file.withLocation(ensureChecksums(file.location(), store, scratchDirectory)));
  }

  /** Stores the checksums of those {@code inputs} that lack them, for the earlier versions. */
  static void storeChecksums(List<FileEntry> inputs, ObjectStore store, Path scratchDirectory) {
    for (FileEntry input : inputs) {
      FileLocation file = FileWeights.getFile(input).location();
      if (file.lacksBlockChecksums()) {
        var _ = ensureChecksums(file, store, scratchDirectory);
      }
    }
  }

  private static FileLocation ensureChecksums(
      FileLocation file, ObjectStore store, Path scratchDirectory) {
    OldImportChecksums stored = new OldImportChecksums(store);
    Optional<FileLocation> found = stored.findCheckedLocation(file);
    if (found.isPresent()) {
      return found.get();
    }
    FileLocation described = describeObject(file, store, scratchDirectory);
    stored.storeChecksums(described);
    return described;
  }

  private static FileLocation describeObject(
      FileLocation file, ObjectStore store, Path scratchDirectory) {
    try {
      Path copy = Files.createTempFile(scratchDirectory, "lockstep-staging-", ".parquet");
      try {
        store.downloadRange(new RestoredContents(store).resolveKey(file), 0, file.length(), copy);
        // Throws if the object has been replaced, which new checksums would conceal.
        int tailLength = requireNonNull(file.tail()).length();
        var _ =
            ParquetTail.parse(
                file,
                MoreFiles.asByteSource(copy).slice(file.length() - tailLength, tailLength).read());
        return ParquetTail.describeImport(copy, file.objectKey());
      } finally {
        Files.deleteIfExists(copy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot compute the checksums of " + file, e);
    }
  }
}
