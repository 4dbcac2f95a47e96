package dev.lockstep.scan.table;

import com.google.common.collect.Lists;
import dev.lockstep.common.Futures;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.ReadAheadBudget;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The splits of one scan that are being fetched or decoded. Guarded by the lock of its {@link
 * SplitQueue}. See journal/cold-scans.md.
 */
final class ReadAhead {
  /** How much of a scan its consumer needs. */
  enum Demand {
    /** It may end early or stall. The window grows as the scan proceeds, and is only on disk. */
    INCREMENTAL,
    /** It narrows the filter after each segment, which arrive in the order of their bounds. */
    ORDERED,
    /** It takes all rows, as fast as they arrive. */
    FULL
  }

  static final int INITIAL_WINDOW = 16;
  private static final int MAX_INCREMENTAL_WINDOW = 128;
  private static final long BYTES_PER_WINDOW_SLOT = 256 << 10;
  private static final long MAX_DISK_WINDOW_BYTES = 32 << 20;

  /** A smaller table returns its rows in the same order whether it is cached or not. */
  private static final long MIN_REORDERED_ROW_COUNT = 1_000_000;

  /** A scan that has started this many loads yields to shorter ones. */
  private static final int MIN_BULK_LOAD_COUNT = 128;

  /** A larger burst of requests would occupy all carrier threads. */
  private static final int WINDOW_BESIDE_SHORT_SCANS =
      Math.max(INITIAL_WINDOW, ReadAheadBudget.MAX_REQUEST_COUNT / 16);

  /**
   * What a load yields: the unread segments of its file if {@code isExpansion}, and else at most
   * one split that is on the node.
   */
  record Result(List<Split> splits, boolean isExpansion) {}

  private static final class Load {
    final Split split;
    long diskBytes;
    long heapBytes;
    long fetchedBytes;
    @Nullable List<Split> result;

    Load(Split split) {
      this.split = split;
    }
  }

  private final Object lock;
  private final ScanContext context;
  private final TableView view;
  private final FileStore store;
  private final SegmentPreparer preparer;
  private final Demand demand;

  /** See {@link Scan#restrictToRange}. */
  private final double share;

  private final boolean reordersLoads;
  private final SequencedSet<Load> loads = new LinkedHashSet<>();

  /** Finished loads that need not wait for older ones. */
  private final Queue<Load> unorderedLoads = new ArrayDeque<>();

  private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int window;
  private long diskBytes;
  private long heapBytes;
  private long fetchedBytes;
  private long unreadFetchedBytes;
  private int loadCount;
  private boolean isHeapExhausted;
  private boolean hasReadSegment;
  private boolean mayStall;

  ReadAhead(
      Object lock,
      ScanContext context,
      TableView view,
      SegmentPreparer preparer,
      Demand demand,
      double share) {
    this.share = share;
    this.lock = lock;
    this.context = context;
    this.view = view;
    this.store = view.getStore();
    this.preparer = preparer;
    this.demand = demand;
    this.reordersLoads = demand == Demand.FULL && view.getRowCount() >= MIN_REORDERED_ROW_COUNT;
    this.window =
        switch (demand) {
          case INCREMENTAL -> INITIAL_WINDOW;
          case ORDERED -> 1;
          case FULL -> Math.max(INITIAL_WINDOW, ReadAheadBudget.MAX_REQUEST_COUNT / 4);
        };
  }

  SegmentSplit findSlice(SegmentSplit split) {
    return preparer.findSlice(split);
  }

  boolean isEmpty() {
    return loads.isEmpty();
  }

  /** Returns whether the newest load is a large file, whose segments are not queued yet. */
  boolean isLoadingFooter() {
    return !loads.isEmpty()
        && loads.getLast().split instanceof ScanEntry entry
        && isInLargeFile(entry);
  }

  boolean hasFetched() {
    return fetchedBytes > 0;
  }

  int getWindow() {
    return window;
  }

  boolean isFull(CompiledFilter filter) {
    // Any more would evict from the disk cache what has not been read yet.
    long maxDiskBytes =
        Math.min(
            demand == Demand.INCREMENTAL ? window * BYTES_PER_WINDOW_SLOT : MAX_DISK_WINDOW_BYTES,
            store.getDiskCapacityBytes() / 16);
    // A row group in which all rows match satisfies most limits.
    if (demand == Demand.INCREMENTAL
        && !hasReadSegment
        && !loads.isEmpty()
        && isInLargeFile(loads.getLast().split)
        && filter.mustMatch(loads.getLast().split)) {
      return true;
    }
    if (isBulk()
        && loads.size() >= WINDOW_BESIDE_SHORT_SCANS
        && store.getReadAheadBudget().hasRecentShortScan(context)) {
      return true;
    }
    return loads.size() >= (isHeapExhausted ? Math.min(window, INITIAL_WINDOW) : window)
        || diskBytes > maxDiskBytes
        || exceedsStalledWindow();
  }

  /** Returns whether another load like the last would fetch too far ahead for a stream. */
  boolean isAtFetchLimit() {
    return !loads.isEmpty()
        && unreadFetchedBytes + loads.getLast().fetchedBytes > MAX_DISK_WINDOW_BYTES;
  }

  private void recordFetch(Load load, List<FileRange> ranges) {
    load.fetchedBytes = sumLengths(ranges);
    fetchedBytes += load.fetchedBytes;
    unreadFetchedBytes += load.fetchedBytes;
  }

  private boolean exceedsStalledWindow() {
    return mayStall && diskBytes + heapBytes > MAX_DISK_WINDOW_BYTES;
  }

  /** Prepares for a consumer that may stall. Returns the splits that it drops, newest first. */
  List<Split> limitWindow() {
    mayStall = true;
    List<Split> dropped = new ArrayList<>();
    for (Load load : List.copyOf(loads.reversed())) {
      if (load.heapBytes > 0 && exceedsStalledWindow()) {
        loads.remove(load);
        unorderedLoads.remove(load);
        unreadFetchedBytes -= load.fetchedBytes;
        heapBytes -= load.heapBytes;
        if (load.result != null) {
          store.getReadAheadBudget().releaseBytes(load.heapBytes);
        }
        dropped.add(load.split);
      }
    }
    return dropped;
  }

  /** The splits that pass the first threshold of an ordered scan are likely to be needed. */
  void recordThreshold() {
    window = Math.max(window, INITIAL_WINDOW);
  }

  /** Queues a split that is on the node behind the running loads. */
  void addLocalSplit(Split split) {
    addLoad(new Load(split), CompletableFuture.completedFuture(List.of(split)));
  }

  /**
   * Brings {@code ranges} into the caches, and parses the footer of a large file.
   *
   * @param columns those for which a segment needs {@code ranges}
   */
  void startFetch(Split split, List<ColumnRef> columns, List<FileRange> ranges) {
    Load load = new Load(split);
    load.diskBytes = sumLengths(ranges);
    diskBytes += load.diskBytes;
    recordFetch(load, ranges);
    boolean isBulk = isBulk();
    if (split instanceof SegmentSplit segment) {
      addLoad(
          load,
          loadSegment(
              segment,
              columns,
              ranges,
              (rows, remote) ->
                  store.prefetchRanges(context, remote, isBulk).thenApply(_ -> List.of(rows))));
      return;
    }
    CompletableFuture<Boolean> fetched = store.prefetchRanges(context, ranges, isBulk);
    addLoad(
        load,
        split instanceof ScanEntry entry && isInLargeFile(split)
            ? fetched.thenApplyAsync(
                _ -> entry.loadSplits(context, view.getSchema()), Futures.VIRTUAL_THREADS)
            : fetched.thenApply(_ -> List.of(split)));
  }

  /** Reads the footer and the key index of a file, and queues the segments that these select. */
  void startLookup(KeyLookup lookup) {
    ScanEntry entry = lookup.file();
    addLoad(
        new Load(entry),
        CompletableFuture.supplyAsync(
            () -> {
              store.loadRanges(context, view.getStoredVectors().listRequiredRanges(entry));
              return Lists.<Segment, Split>transform(
                  lookup.loadSegments(context, view), segment -> new SegmentSplit(entry, segment));
            },
            Futures.VIRTUAL_THREADS));
  }

  /**
   * Fetches {@code ranges} and decodes {@code columns} on another thread, unless the heap for that
   * is exhausted.
   */
  boolean tryStartDecoding(
      SegmentSplit split, List<ColumnRef> columns, List<FileRange> ranges, CompiledFilter filter) {
    boolean isBulk = isBulk();
    Load load = new Load(split);
    load.heapBytes =
        sumLengths(ranges)
            + split.segment().estimateDecodingBytes(columns)
            + split.getRowCount() * columns.size();
    isHeapExhausted = !store.getReadAheadBudget().tryReserveBytes(load.heapBytes, isBulk);
    if (isHeapExhausted) {
      return false;
    }
    heapBytes += load.heapBytes;
    recordFetch(load, ranges);
    // The rest of a larger scan would only evict its start.
    boolean writesToDisk =
        preparer.mayFitIn(store.getDiskCapacityBytes())
            && fetchedBytes <= share * store.getDiskCapacityBytes() / 2;
    addLoad(
        load,
        loadSegment(
            split,
            columns,
            ranges,
            (rows, remote) ->
                store
                    .fetchContents(context, remote, isBulk, writesToDisk)
                    .thenApplyAsync(
                        chunks -> preparer.prepareSegment(rows, filter, chunks, isBulk),
                        Futures.VIRTUAL_THREADS)));
    return true;
  }

  /**
   * Passes {@code split} and its remote {@code ranges}, or only its matching pages, to {@code
   * loader}.
   */
  private CompletableFuture<List<Split>> loadSegment(
      SegmentSplit split,
      List<ColumnRef> columns,
      List<FileRange> ranges,
      BiFunction<SegmentSplit, List<FileRange>, CompletableFuture<List<Split>>> loader) {
    if (!preparer.canSelectPages(split, ranges)) {
      return loader.apply(split, ranges);
    }
    return CompletableFuture.supplyAsync(() -> preparer.selectPages(split), Futures.VIRTUAL_THREADS)
        .thenCompose(
            pages ->
                pages.getRowCount() == 0
                    ? CompletableFuture.completedFuture(List.of())
                    : loader.apply(
                        pages,
                        store.selectRemoteRanges(
                            context, pages.segment().listRequiredRanges(columns))));
  }

  private boolean isBulk() {
    return mayStall || loadCount >= MIN_BULK_LOAD_COUNT * share;
  }

  private static long sumLengths(List<FileRange> ranges) {
    return ranges.stream().mapToLong(FileRange::getLength).sum();
  }

  static boolean isInLargeFile(Split split) {
    return switch (split) {
      case SegmentSplit(_, Segment segment) -> segment.isInLargeFile();
      case ScanEntry entry -> entry.getHandle().getFile().location().tail() != null;
      case Subtree _ -> false;
    };
  }

  /**
   * A load that failed yields its split, and so is repeated, and fails the scan, only if that is
   * read.
   */
  private void addLoad(Load load, CompletableFuture<List<Split>> result) {
    loadCount++;
    loads.add(load);
    var _ =
        result
            .exceptionally(_ -> List.of(load.split))
            .thenAccept(splits -> finishLoad(load, splits));
  }

  private void finishLoad(Load load, List<Split> splits) {
    synchronized (lock) {
      load.result = splits;
      if (!loads.contains(load)) {
        store.getReadAheadBudget().releaseBytes(load.heapBytes);
      } else if (reordersLoads && isInLargeFile(load.split)) {
        unorderedLoads.add(load);
      }
      notifyWaiter();
    }
  }

  /** Removes a finished load, or returns null. */
  @Nullable Result pollResult() {
    Load load =
        unorderedLoads.isEmpty() && !loads.isEmpty() ? loads.getFirst() : unorderedLoads.poll();
    if (load == null || load.result == null) {
      return null;
    }
    loads.remove(load);
    diskBytes -= load.diskBytes;
    unreadFetchedBytes -= load.fetchedBytes;
    heapBytes -= load.heapBytes;
    store.getReadAheadBudget().releaseBytes(load.heapBytes);
    isHeapExhausted &= load.heapBytes == 0;
    boolean isSegment = load.split instanceof SegmentSplit;
    // A file that came whole with its footer has no load of a segment.
    hasReadSegment |=
        isSegment
            || (loadCount > 1
                && load.split instanceof ScanEntry entry
                && entry.getHandle().getFile().location().isImported()
                && store.isInMemory(entry.getHandle().getFile().location()));
    window =
        switch (demand) {
          case INCREMENTAL -> Math.min(MAX_INCREMENTAL_WINDOW, window + (isSegment ? 4 : 1));
          case ORDERED -> Math.min(MAX_INCREMENTAL_WINDOW, window + (isSegment ? 1 : 0));
          case FULL ->
              Math.min(MAX_INCREMENTAL_WINDOW + ReadAheadBudget.MAX_REQUEST_COUNT / 2, window + 4);
        };
    return new Result(load.result, !isSegment && !load.result.contains(load.split));
  }

  /** Returns a future that completes once the caller should poll again. */
  CompletableFuture<Boolean> addWaiter() {
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    return waiter;
  }

  void notifyWaiter() {
    CompletableFuture<Boolean> waiter = waiters.poll();
    if (waiter != null) {
      waiter.complete(true);
    }
  }

  void notifyAllWaiters() {
    while (!waiters.isEmpty()) {
      notifyWaiter();
    }
  }

  /** A running load keeps its reservation until it finishes. */
  void discardLoads() {
    preparer.close();
    loads.stream()
        .filter(load -> load.result != null)
        .forEach(load -> store.getReadAheadBudget().releaseBytes(load.heapBytes));
    loads.clear();
    unorderedLoads.clear();
    notifyWaiter();
  }
}
