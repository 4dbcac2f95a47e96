package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.staging.Stager;
import dev.lockstep.staging.StoredTail;
import dev.lockstep.storage.ObjectStore;
import java.util.List;
import java.util.function.Predicate;

/**
 * Moves a delete file from its pack to its own object. A delete can wait for days, and would keep
 * the deleted rows of the pack's other files in the store.
 *
 * <p>The copy has the last sequence of the delete's version, so it is equivalent only if it affects
 * no row that the same commit wrote after the delete.
 */
final class PackedDeletes {
  /** Each takes a GET and a PUT, for which the round's other rewrites wait. */
  private static final int MAX_MOVED_COUNT = 32;

  private PackedDeletes() {}

  /** Returns the deletes that are due to move, in a commit that removes {@code removed}. */
  static List<FileEntry> listMovableDeletes(
      PendingDeletes deletes,
      List<FileEntry> removed,
      long agedVersion,
      Predicate<FileEntry> isAvailable) {
    // A copy leaves the backlog, by which writers are throttled. Urgent deletes soon retire.
    if (deletes.isUrgent()) {
      return List.of();
    }
    var remains = PendingDeletes.excludeEntries(removed);
    return deletes.getDeletes().stream()
        .filter(delete -> isAgedInPack(delete.entry(), agedVersion) && remains.test(delete.entry()))
        .filter(delete -> isAvailable.test(delete.entry()))
        .filter(delete -> !deletes.mayMatchLaterRowsOfVersion(delete, remains))
        .map(PendingDeletes.Delete::entry)
        .limit(MAX_MOVED_COUNT)
        .toList();
  }

  private static boolean isAgedInPack(FileEntry delete, long agedVersion) {
    return delete.content() instanceof EntryContent.EqualityDelete(DataFile file)
        && file.location().isPacked()
        && delete.objectVersion() <= agedVersion;
  }

  /** Returns whether a limit may have cut {@code movedDeletes} short. */
  static boolean isFull(List<FileEntry> movedDeletes) {
    return movedDeletes.size() == MAX_MOVED_COUNT;
  }

  static Change.Compact stageCopy(Table table, FileEntry delete, ObjectStore store, Stager stager) {
    DataFile file = FileWeights.getFile(delete);
    DataFile copy = file.withLocation(StoredTail.read(store, file.location()).stageCopy(stager));
    return new Change.Compact(
        TableTarget.of(table),
        Sequences.getVersion(delete.sequence()),
        List.of(delete.getKey()),
        List.of(new EntryContent.EqualityDelete(copy)));
  }
}
