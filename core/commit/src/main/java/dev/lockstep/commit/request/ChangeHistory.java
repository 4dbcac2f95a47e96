package dev.lockstep.commit.request;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.commit.conflict.ConflictIndex.Candidates;
import dev.lockstep.commit.runtime.ConcurrencyLimiter;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.root.Head;
import dev.lockstep.format.root.RootPointer;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.table.Table;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The published changes of tables, which a node loads once for all its conflict checks. Concurrent
 * checks of a table wait for one load, and use its result even if the cache cannot hold it. So the
 * work does not grow with the number of writers whose base is old. Thread-safe.
 */
public final class ChangeHistory {
  /** Bounds the metadata of one table that a load holds in memory. */
  public static final int MAX_CHANGE_COUNT = 100_000;

  /** In versions, which bound the number of changes. */
  private static final int MAX_SHORT_SPAN = 4096;

  /**
   * Bounds the sum of the spans of concurrent long loads, by the size of the cache: about a fifth
   * of the heap if each version is a small change. Tables that load together share their requests.
   */
  private static final int CACHE_BYTES_PER_LOADING_VERSION = 160;

  /** The end of the range that checks need advances with every commit. */
  private static final int READ_AHEAD_VERSION_COUNT = 512;

  private static final int MIN_SEGMENT_BYTES = 200;

  private static final int MIN_WINDOW_BYTES = 1 << 20;
  private static final int MAX_WINDOW_BYTES = 256 << 20;

  /** Checks of short spans neither wait for a long load nor replace its result. */
  private record Key(long tableId, boolean isLong) {}

  /** The versions in (start, end]. */
  private record Span(long start, long end) {
    boolean encloses(Span other) {
      return start <= other.start && other.end <= end;
    }

    boolean isConnected(Span other) {
      return start <= other.end && other.start <= end;
    }

    boolean isLong() {
      return end - start > MAX_SHORT_SPAN;
    }
  }

  /** All changes of one table in {@code span}, oldest first. */
  private record Segment(Span span, List<RecordedChange> changes, long heapBytes) {
    Segment append(Segment next) {
      return new Segment(
          new Span(span.start, next.span.end),
          ImmutableList.<RecordedChange>builder().addAll(changes).addAll(next.changes).build(),
          heapBytes + next.heapBytes);
    }

    List<RecordedChange> listChanges(Span part) {
      return changes.subList(countChangesUpTo(part.start), countChangesUpTo(part.end));
    }

    private int countChangesUpTo(long version) {
      int index =
          Collections.binarySearch(Lists.transform(changes, RecordedChange::getVersion), version);
      return Math.abs(index + 1);
    }
  }

  /** {@code result} is empty if {@code span} has too many changes or bytes. */
  private record Load(Span span, CompletableFuture<Optional<Segment>> result) {}

  private record WindowResult<T>(boolean fits, Optional<T> match) {}

  private final HistoryReader reader;
  private final Scheduler scheduler;
  private final ConcurrencyLimiter longLoads;
  private final Cache<Key, Segment> segments;

  /** The encoded bytes of one window of {@link #findInWindows}. */
  private final int maxWindowBytes;

  /** The pool of all other loads. Decoding multiplies the bytes, by up to ten for a list. */
  private final Semaphore freeBytes;

  /** One window is in memory at a time. */
  private final ConcurrencyLimiter windows;

  /** By table id. The searches of one table take at most one position in the queue of windows. */
  private final LoadingCache<Long, ConcurrencyLimiter> windowedSearches;

  private final Map<Key, Load> runningLoads = new ConcurrentHashMap<>();

  public ChangeHistory(
      NodeCache nodeCache, ObjectStore store, long maxHeapBytes, Scheduler scheduler) {
    this.reader = new HistoryReader(nodeCache, store, maxHeapBytes / 3, scheduler);
    this.scheduler = scheduler;
    this.maxWindowBytes = Math.clamp(maxHeapBytes / 8, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    this.freeBytes = new Semaphore(4 * maxWindowBytes);
    this.windows = new ConcurrencyLimiter(1, scheduler);
    this.windowedSearches =
        CacheBuilder.newBuilder()
            .weakValues()
            .build(CacheLoader.from(() -> new ConcurrencyLimiter(1, scheduler)));
    this.longLoads =
        new ConcurrencyLimiter(
            Math.clamp(maxHeapBytes / CACHE_BYTES_PER_LOADING_VERSION, 1, Integer.MAX_VALUE),
            scheduler);
    this.segments =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(maxHeapBytes / 3 * 2)
            .<Key, Segment>weigher((_, segment) -> Ints.saturatedCast(segment.heapBytes))
            .build();
  }

  /**
   * Returns the user commits in (version, maxVersion], oldest first, or empty if they are more than
   * {@link #MAX_CHANGE_COUNT}, or too large to load beside the other loads.
   *
   * @param table at {@code published} or an earlier version; later changes are omitted
   * @param cancellationCheck runs before each read, and throws to end the load
   * @throws LockstepException with {@code OVERLOADED} if other loads last beyond {@code deadline}
   */
  public Optional<List<RecordedChange>> listChanges(
      RootPointer published,
      Table table,
      long version,
      long maxVersion,
      Deadline deadline,
      Runnable cancellationCheck) {
    Span span = new Span(version, Math.min(maxVersion, table.getContentVersion()));
    if (span.end <= span.start) {
      return Optional.of(List.of());
    }
    Key key = new Key(table.getId(), span.isLong());
    Segment known = segments.getIfPresent(key);
    while (known == null || !known.span.encloses(span)) {
      Load own = new Load(span, new CompletableFuture<>());
      Load load = Objects.requireNonNullElse(runningLoads.putIfAbsent(key, own), own);
      boolean isOwnLoad = load.equals(own);
      if (isOwnLoad) {
        runLoad(
            key, own, known, () -> new TableLoader(published, table, deadline, cancellationCheck));
      } else if (!scheduler.waitFor(load.result, deadline.getRemaining())) {
        throw createTimeoutError(table);
      }
      // Another caller's failure, such as the end of its term, says nothing about this one.
      if (isOwnLoad || !load.result.isCompletedExceptionally()) {
        known = scheduler.getResult(load.result).orElse(null);
        if (known == null && span.encloses(load.span)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(known.listChanges(span));
  }

  /**
   * Like {@link #listChanges} for disjoint, ascending ranges. Neither shares nor caches the load.
   */
  public Optional<List<RecordedChange>> readChanges(
      RootPointer published, Table table, List<Candidates> ranges, Runnable cancellationCheck) {
    return readRanges(published, table, ranges, freeBytes, cancellationCheck);
  }

  /**
   * Passes the changes in {@code ranges} to {@code finder}, oldest first, in windows of bounded
   * size, and returns its first result. One search of a table runs at a time, and those of
   * different tables alternate by window.
   *
   * @throws LockstepException with {@code OVERLOADED} if one wait for others exceeds {@code
   *     timeout}
   */
  <T> Optional<T> findInWindows(
      RootPointer published,
      Table table,
      List<Candidates> ranges,
      Duration timeout,
      Function<List<RecordedChange>, Optional<T>> finder) {
    return windowedSearches
        .getUnchecked(table.getId())
        .tryCall(
            1,
            Deadline.createAfter(scheduler, timeout),
            () -> bisectRanges(published, table, ranges, timeout, finder))
        .orElseThrow(() -> createTimeoutError(table));
  }

  private <T> Optional<T> bisectRanges(
      RootPointer published,
      Table table,
      List<Candidates> ranges,
      Duration timeout,
      Function<List<RecordedChange>, Optional<T>> finder) {
    if (ranges.isEmpty()) {
      return Optional.empty();
    }
    long start = ranges.getFirst().startVersion();
    long end = ranges.getLast().endVersion();
    // The limit on a commit's metadata bounds a single version.
    Semaphore windowBytes = new Semaphore(end - start > 1 ? maxWindowBytes : Integer.MAX_VALUE);
    WindowResult<T> window =
        windows
            .tryCall(
                1,
                Deadline.createAfter(scheduler, timeout),
                () -> {
                  var changes = readRanges(published, table, ranges, windowBytes, () -> {});
                  return changes.isPresent() || end - start <= 1
                      ? new WindowResult<>(/* fits= */ true, finder.apply(changes.orElseThrow()))
                      : new WindowResult<T>(/* fits= */ false, Optional.empty());
                })
            .orElseThrow(() -> createTimeoutError(table));
    if (window.fits) {
      return window.match;
    }
    long middle = start + (end - start) / 2;
    return bisectRanges(published, table, clipRanges(ranges, start, middle), timeout, finder)
        .or(() -> bisectRanges(published, table, clipRanges(ranges, middle, end), timeout, finder));
  }

  /** Returns the parts of {@code ranges} in (start, end]. Their change counts are upper bounds. */
  static List<Candidates> clipRanges(List<Candidates> ranges, long start, long end) {
    return ranges.stream()
        .filter(range -> range.startVersion() < end && range.endVersion() > start)
        .map(
            range ->
                new Candidates(
                    Math.max(range.startVersion(), start),
                    Math.min(range.endVersion(), end),
                    range.changeCount()))
        .toList();
  }

  private Optional<List<RecordedChange>> readRanges(
      RootPointer published,
      Table table,
      List<Candidates> ranges,
      Semaphore pool,
      Runnable cancellationCheck) {
    List<RecordedChange> changes = new ArrayList<>();
    try (HistoryLease lease = new HistoryLease(pool)) {
      for (var part :
          scheduler.mapConcurrently(
              ranges,
              range ->
                  readSpan(
                      published,
                      table,
                      new Span(range.startVersion(), range.endVersion()),
                      lease,
                      cancellationCheck))) {
        if (part.isEmpty()) {
          return part;
        }
        changes.addAll(part.get());
      }
    }
    return Optional.of(changes);
  }

  private Optional<List<RecordedChange>> readSpan(
      RootPointer published,
      Table table,
      Span span,
      HistoryLease lease,
      Runnable cancellationCheck) {
    NodeReader nodes =
        reader.createReader(
            Math.min(span.end - span.start, ChangeLoader.estimateChangeCount(table, span.start)));
    NodeReader checkedNodes =
        refs -> {
          cancellationCheck.run();
          return nodes.readNodes(refs);
        };
    ChangeLoader loader =
        new ChangeLoader(
            () -> new VersionIndex(checkedNodes, Head.read(checkedNodes, published)),
            span.end,
            lease::tryReserveChanges,
            scheduler);
    Table latest = new Table(checkedNodes, table.getName(), table.getManifestRef());
    return loader
        .loadChanges(loader.rewindTable(latest, span.end), span.start, MAX_CHANGE_COUNT)
        .map(changes -> changes.stream().map(RecordedChange::create).toList());
  }

  private void runLoad(Key key, Load load, @Nullable Segment known, Supplier<TableLoader> loader) {
    var _ =
        load.result.completeAsync(
            () -> {
              try {
                Segment cached = segments.getIfPresent(key);
                Optional<Segment> segment =
                    loader.get().extendSegment(cached == null ? known : cached, load.span);
                segment.ifPresent(loaded -> segments.put(key, loaded));
                return segment;
              } finally {
                runningLoads.remove(key);
              }
            },
            Runnable::run);
  }

  private static LockstepException createTimeoutError(Table table) {
    return new LockstepException(
        ErrorCode.OVERLOADED,
        "the conflict check of table %s timed out behind those of other commits; retry later"
            .formatted(table.getName()));
  }

  /** Reads the manifests for one caller. Each method returns empty if a load does not fit. */
  private final class TableLoader {
    private final RootPointer published;
    private final Table table;
    private final Deadline deadline;
    private final Runnable cancellationCheck;

    TableLoader(RootPointer published, Table table, Deadline deadline, Runnable cancellationCheck) {
      this.published = published;
      this.table = table;
      this.deadline = deadline;
      this.cancellationCheck = cancellationCheck;
    }

    Optional<Segment> extendSegment(@Nullable Segment known, Span span) {
      long end = Math.min(table.getContentVersion(), span.end + READ_AHEAD_VERSION_COUNT);
      if (known == null || !known.span.isConnected(span)) {
        return loadSegment(new Span(span.start, end));
      }
      Optional<Segment> extended =
          span.start < known.span.start
              ? loadSegment(new Span(span.start, known.span.start))
                  .map(older -> older.append(known))
              : Optional.of(known);
      return span.end > known.span.end
          ? extended.flatMap(older -> loadSegment(new Span(known.span.end, end)).map(older::append))
          : extended;
    }

    private Optional<Segment> loadSegment(Span span) {
      return span.isLong()
          ? longLoads
              .tryCall(
                  Math.clamp(span.end - span.start, 1, MAX_CHANGE_COUNT),
                  deadline,
                  () -> readSegment(span))
              .orElseThrow(() -> createTimeoutError(table))
          : readSegment(span);
    }

    private Optional<Segment> readSegment(Span span) {
      try (HistoryLease lease = new HistoryLease(freeBytes)) {
        return readSpan(published, table, span, lease, cancellationCheck)
            .map(
                changes ->
                    new Segment(
                        span,
                        changes,
                        Math.max(
                            MIN_SEGMENT_BYTES,
                            changes.stream().mapToLong(RecordedChange::getHeapBytes).sum())));
      }
    }
  }
}
