package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.common.Futures;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Runs a check that reads a file once for each entry in this process. Thread-safe. */
final class EntryCursor {
  private static final int MAX_CONCURRENT_SCREENINGS = 64;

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
    return findFile(table, isAvailable, _ -> true, check);
  }

  /** Runs {@code check} only if {@code screen} passes, which runs for many files at once. */
  Optional<FileEntry> findFile(
      Table table,
      Predicate<FileEntry> isAvailable,
      Predicate<FileEntry> screen,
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
    Iterator<Boolean> screenings =
        Iterables.concat(
                Lists.transform(
                    Lists.partition(candidates, MAX_CONCURRENT_SCREENINGS),
                    batch ->
                        Futures.mapConcurrently(
                            batch,
                            entry -> !isAvailable.test(entry) || screen.test(entry),
                            Futures.VIRTUAL_THREADS)))
            .iterator();
    for (FileEntry candidate : candidates) {
      boolean needsCheck = screenings.next();
      if (!isAvailable.test(candidate)) {
        hasSkippedFile = true;
        continue;
      }
      Optional<FileEntry> found = needsCheck ? check.apply(candidate) : Optional.empty();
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
