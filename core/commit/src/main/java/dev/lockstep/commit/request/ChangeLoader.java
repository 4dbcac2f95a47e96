package dev.lockstep.commit.request;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Reads the changes of a table from uncached metadata. They form a chain, with one request for each
 * link, so a busy table gains links faster than one reader follows them. A long chain is therefore
 * split at versions from the version index, and its parts are read concurrently. Thread-safe.
 */
public record ChangeLoader(Supplier<VersionIndex> versions, Scheduler scheduler) {
  private static final int MAX_UNSPLIT_LENGTH = 8;
  private static final int PART_COUNT = 4;

  /** At most 64 concurrent requests for one table. */
  private static final int MAX_SPLIT_DEPTH = 3;

  /** Returns the same as {@link Table#listChangesSince}. */
  public Optional<List<TableChange>> loadChanges(Table table, long version, int limit) {
    return loadChanges(table, version, limit, 0);
  }

  private Optional<List<TableChange>> loadChanges(Table table, long version, int limit, int depth) {
    if (depth == MAX_SPLIT_DEPTH || limit <= MAX_UNSPLIT_LENGTH) {
      return table.listChangesSince(version, limit);
    }
    return table
        .listChangesSince(version, MAX_UNSPLIT_LENGTH)
        .or(() -> loadParts(table, version, limit, depth));
  }

  private Optional<List<TableChange>> loadParts(Table table, long version, int limit, int depth) {
    long span = table.getContentVersion() - version;
    NavigableMap<Long, Table> partEnds = new TreeMap<>(Map.of(table.getContentVersion(), table));
    scheduler
        .mapConcurrently(
            LongStream.range(1, PART_COUNT).boxed().toList(),
            index -> findTableAt(table, version + span * index / PART_COUNT))
        .stream()
        .flatMap(Optional::stream)
        .filter(end -> end.getContentVersion() > version)
        .forEach(end -> partEnds.put(end.getContentVersion(), end));
    List<TableChange> changes = new ArrayList<>();
    for (Optional<List<TableChange>> part :
        scheduler.mapConcurrently(
            partEnds.values(),
            end ->
                loadChanges(
                    end,
                    Objects.requireNonNullElse(partEnds.lowerKey(end.getContentVersion()), version),
                    limit,
                    depth + 1))) {
      if (part.isEmpty() || changes.size() + part.get().size() > limit) {
        return Optional.empty();
      }
      changes.addAll(part.get());
    }
    return Optional.of(changes);
  }

  /** Returns {@code table} as of {@code version} if that can be found, and otherwise unchanged. */
  Table rewindTable(Table table, long version) {
    return table.getContentVersion() <= version ? table : findTableAt(table, version).orElse(table);
  }

  /** Returns empty if {@code table} had another name at {@code version}. */
  private Optional<Table> findTableAt(Table table, long version) {
    return versions
        .get()
        .findSnapshot(version)
        .flatMap(snapshot -> snapshot.findTable(table.getName()))
        .filter(earlier -> earlier.getId() == table.getId());
  }
}
