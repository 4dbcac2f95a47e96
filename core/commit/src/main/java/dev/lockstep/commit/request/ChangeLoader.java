package dev.lockstep.commit.request;

import com.google.common.math.LongMath;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.Table;
import dev.lockstep.format.table.TableChange;
import dev.lockstep.format.table.TableManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads the changes of a table from uncached metadata. They form a chain, with one request for each
 * link, so a busy table gains links faster than one reader follows them. A long chain is therefore
 * split at versions from the version index, and its parts are read concurrently. Thread-safe.
 *
 * <p>Tables that commit together are split at the same versions, so concurrent loads of them need
 * each pack at the same time, and a small cache serves them all.
 *
 * @param maxVersion later changes are skipped, and their entries are not read
 * @param reserver is asked before entries are read, and makes the load return empty by refusing
 */
public record ChangeLoader(
    Supplier<VersionIndex> versions,
    long maxVersion,
    Predicate<List<TableManifest.LastChange>> reserver,
    Scheduler scheduler) {
  private static final int MAX_UNSPLIT_LENGTH = 8;
  private static final int MIN_PART_LENGTH = 2;
  private static final int MIN_PART_COUNT = 4;

  /** Bounds the concurrent requests for one table. */
  private static final int MAX_PART_COUNT = 128;

  /** Returns the same as {@link Table#listChangesSince}. */
  public Optional<List<TableChange>> loadChanges(Table table, long version, int limit) {
    return loadChanges(table, version, limit, MAX_PART_COUNT);
  }

  /** Extrapolates the number of changes after {@code version} from the last one, without I/O. */
  public static long estimateChangeCount(Table table, long version) {
    long span = table.getContentVersion() - version;
    long parentVersion = table.getManifest().lastChange().parentVersion();
    return span <= 0 ? 0 : Math.ceilDiv(span, table.getContentVersion() - parentVersion);
  }

  private Optional<List<TableChange>> loadChanges(
      Table table, long version, int limit, int maxPartCount) {
    Optional<List<TableChange>> shortChain =
        estimateChangeCount(table, version) <= MAX_UNSPLIT_LENGTH
            ? table
                .listChangeLinks(version, Math.min(limit, MAX_UNSPLIT_LENGTH))
                .flatMap(links -> tryReadChanges(table, links))
            : Optional.empty();
    return shortChain.or(() -> followChain(table, version, limit, maxPartCount));
  }

  private Optional<List<TableChange>> tryReadChanges(
      Table table, List<TableManifest.LastChange> links) {
    return Optional.of(links.stream().filter(link -> link.version() <= maxVersion).toList())
        .filter(reserver)
        .map(table::readChanges);
  }

  /** Reads each change with its manifest, while their pack is cached, until the rest looks long. */
  private Optional<List<TableChange>> followChain(
      Table table, long version, int limit, int maxPartCount) {
    List<TableChange> newerChanges = new ArrayList<>();
    Table current = table;
    while (newerChanges.size() < limit) {
      long changeCount = estimateChangeCount(current, version);
      if (changeCount > MAX_UNSPLIT_LENGTH && maxPartCount >= MIN_PART_COUNT) {
        return loadParts(current, version, limit - newerChanges.size(), maxPartCount, changeCount)
            .map(older -> Stream.concat(older.stream(), newerChanges.reversed().stream()).toList());
      }
      TableManifest.LastChange change = current.getManifest().lastChange();
      Optional<List<TableChange>> content = tryReadChanges(current, List.of(change));
      if (content.isEmpty()) {
        return content;
      }
      newerChanges.addAll(content.get());
      NodeRef parent = change.parent();
      if (parent == null || change.parentVersion() <= version) {
        return Optional.of(newerChanges.reversed());
      }
      current = new Table(current.getReader(), current.getName(), parent);
    }
    return Optional.empty();
  }

  private Optional<List<TableChange>> loadParts(
      Table table, long version, int limit, int maxPartCount, long changeCount) {
    List<Long> boundaries =
        listBoundaries(
            version,
            table.getContentVersion(),
            Math.clamp(changeCount / MIN_PART_LENGTH, MIN_PART_COUNT, maxPartCount));
    NavigableMap<Long, Table> partEnds = new TreeMap<>(Map.of(table.getContentVersion(), table));
    scheduler.mapConcurrently(boundaries, boundary -> findTableAt(table, boundary)).stream()
        .flatMap(Optional::stream)
        .filter(end -> end.getContentVersion() > version)
        .forEach(end -> partEnds.put(end.getContentVersion(), end));
    // Halved at least, so that the recursion ends even if no boundary was found.
    int maxSubpartCount = maxPartCount / Math.max(2, partEnds.size());
    List<TableChange> changes = new ArrayList<>();
    for (Optional<List<TableChange>> part :
        scheduler.mapConcurrently(
            partEnds.values(),
            end ->
                loadChanges(
                    end,
                    Objects.requireNonNullElse(partEnds.lowerKey(end.getContentVersion()), version),
                    limit,
                    maxSubpartCount))) {
      if (part.isEmpty() || changes.size() + part.get().size() > limit) {
        return Optional.empty();
      }
      changes.addAll(part.get());
    }
    return Optional.of(changes);
  }

  /** Returns at most {@code maxCount} versions in (start, end): the multiples of a power of two. */
  private static List<Long> listBoundaries(long start, long end, int maxCount) {
    long step = LongMath.ceilingPowerOfTwo(Math.ceilDiv(end - start, maxCount));
    return LongStream.iterate(
            (start / step + 1) * step, boundary -> boundary < end, boundary -> boundary + step)
        .boxed()
        .toList();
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
