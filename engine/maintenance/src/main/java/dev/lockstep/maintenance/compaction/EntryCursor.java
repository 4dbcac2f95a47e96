package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Runs a check that reads a file once for each entry in this process. Thread-safe. */
final class EntryCursor {
  private final Predicate<FileEntry> isCandidate;

  /** By table id, the entry id up to which no file needs a rewrite. */
  private final Map<Long, Long> checkedEntryIds = new ConcurrentHashMap<>();

  EntryCursor(Predicate<FileEntry> isCandidate) {
    this.isCandidate = isCandidate;
  }

  /** Returns the result of {@code check} for the oldest available candidate that has one. */
  Optional<FileEntry> findFile(
      Table table,
      Predicate<FileEntry> isAvailable,
      Function<FileEntry, Optional<FileEntry>> check) {
    long checkedId = checkedEntryIds.getOrDefault(table.getId(), -1L);
    List<FileEntry> candidates =
        table
            .listEntries(
                _ -> true,
                entry -> entry.id() > checkedId && isCandidate.test(entry),
                Integer.MAX_VALUE)
            .stream()
            .sorted(Comparator.comparingLong(FileEntry::id))
            .toList();
    boolean hasSkippedFile = false;
    for (FileEntry candidate : candidates) {
      if (!isAvailable.test(candidate)) {
        hasSkippedFile = true;
        continue;
      }
      Optional<FileEntry> found = check.apply(candidate);
      if (found.isPresent()) {
        return found;
      }
      if (!hasSkippedFile) {
        checkedEntryIds.merge(table.getId(), candidate.id(), Math::max);
      }
    }
    return Optional.empty();
  }
}
