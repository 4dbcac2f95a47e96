package dev.lockstep.format.change;

import static java.util.stream.Collectors.toSet;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.TableChange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rules out row conflicts from metadata alone. What it leaves undecided needs a {@link
 * ConflictProof} or the exact check, which reads data files.
 */
public final class ConflictScreen {

  private ConflictScreen() {}

  /** Returns false only if {@code change} cannot have touched a row that {@code read} covers. */
  public static boolean mayConflict(
      TableRead read, List<Change.WriteRows> writes, List<Integer> primaryKey, TableChange change) {
    return mayConflict(read, null, writes, primaryKey, change, WriteHashes.UNKNOWN);
  }

  /**
   * Like the other overload, but assumes that no earlier change conflicts.
   *
   * @param readKeys covers the keys of the rows that matched the predicates before {@code change}
   */
  public static boolean mayConflict(
      TableRead read,
      @Nullable KeyHashes readKeys,
      List<Change.WriteRows> writes,
      List<Integer> primaryKey,
      TableChange change,
      WriteHashes changeHashes) {
    boolean mayRemoveReadKey = !primaryKey.isEmpty() && mayIntersect(readKeys, change.keyHashes());
    if (primaryKey.isEmpty() && findRepeatedImport(read, writes, change).isPresent()) {
      return true;
    }
    for (FileEntry entry : change.entries()) {
      if (read.predicates().stream()
          .anyMatch(
              predicate ->
                  mayChangeMatchingRow(
                      predicate.filter(),
                      primaryKey,
                      entry.content(),
                      changeHashes.values(),
                      mayRemoveReadKey))) {
        return true;
      }
      if (read.readsWrittenKeys()
          && !primaryKey.isEmpty()
          && writes.stream()
              .anyMatch(
                  write ->
                      mayChangeWrittenKey(
                          write,
                          primaryKey,
                          entry.content(),
                          entry.content().findFile().isPresent()
                              ? change.keyHashes()
                              : changeHashes.deletedKeys()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns a URI that both {@code writes} and {@code change} import, which is a conflict. */
  public static Optional<String> findRepeatedImport(
      TableRead read, List<Change.WriteRows> writes, TableChange change) {
    if (!read.readsWrittenKeys()) {
      return Optional.empty();
    }
    Set<String> laterUris =
        streamImportUris(change.entries().stream().map(FileEntry::content)).collect(toSet());
    return laterUris.isEmpty()
        ? Optional.empty()
        : streamImportUris(writes.stream().flatMap(write -> write.contents().stream()))
            .filter(laterUris::contains)
            .findFirst();
  }

  private static Stream<String> streamImportUris(Stream<EntryContent> contents) {
    return contents.flatMap(
        content -> content.findFile().flatMap(DataFile::findImportUri).stream());
  }

  private static boolean mayChangeMatchingRow(
      Filter filter,
      List<Integer> primaryKey,
      EntryContent other,
      @Nullable ColumnHashes otherValues,
      boolean mayRemoveReadKey) {
    if (other.isDelete()) {
      return other.mayMatch(filter);
    }
    // An upsert also removes the previous row of its key, whose other columns are unknown here.
    return (mayRemoveReadKey && other.mayMatch(filter.restrictTo(primaryKey)))
        || (other.mayMatch(filter) && (otherValues == null || otherValues.mayMatch(filter)));
  }

  private static boolean mayIntersect(@Nullable KeyHashes left, @Nullable KeyHashes right) {
    return left == null || right == null || left.intersects(right);
  }

  private static boolean mayChangeWrittenKey(
      Change.WriteRows write,
      List<Integer> primaryKey,
      EntryContent other,
      @Nullable KeyHashes otherHashes) {
    return mayIntersect(write.keyHashes(), otherHashes)
        && write.contents().stream()
            .flatMap(content -> content.findFile().stream())
            .anyMatch(file -> other.mayMatch(file.bounds().toFilter(primaryKey)));
  }
}
