package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * The compaction of one table.
 *
 * @param rewrites each becomes at most one data file
 * @param retiredDeletes deletes that no file remaining after the rewrites needs
 */
record CompactionPlan(Table table, List<Rewrite> rewrites, List<FileEntry> retiredDeletes) {
  /**
   * Data files that are merged into one.
   *
   * @param standalone whether the output gets its own object, because it is expected to stay
   * @param mayExposeOlderRows whether dropping a deleted row could uncover an older row of its key
   */
  record Rewrite(List<FileEntry> inputs, boolean standalone, boolean mayExposeOlderRows) {}

  boolean isEmpty() {
    return rewrites.isEmpty() && retiredDeletes.isEmpty();
  }

  long getInputBytes() {
    return sumBytes(streamRemovedEntries().map(FileEntry::content));
  }

  static long sumBytes(Stream<EntryContent> contents) {
    return contents
        .flatMap(content -> content.findFile().stream())
        .mapToLong(file -> file.location().length())
        .sum();
  }

  Stream<FileEntry> streamRemovedEntries() {
    return Stream.concat(
        rewrites.stream().flatMap(rewrite -> rewrite.inputs.stream()), retiredDeletes.stream());
  }
}
