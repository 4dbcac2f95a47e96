package dev.lockstep.scan.table;

import com.google.common.collect.Comparators;
import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unread splits of one scan. It expands subtrees and files only when they are reached, and
 * reads ahead into the disk cache, by a window that grows as the scan proceeds. So a scan that ends
 * early fetches little, whatever the size of its table. Thread-safe.
 */
final class SplitQueue {
  private static final int INITIAL_WINDOW = 16;
  private static final int MAX_WINDOW = 128;
  private static final long BYTES_PER_WINDOW_SLOT = 256 << 10;
  private static final int MAX_NODES_PER_READ = 64;

  /** A scan that has started this many loads yields to shorter ones. */
  private static final int MIN_BULK_LOAD_COUNT = 256;

  private record Load(Split split, long byteCount, CompletableFuture<Boolean> completion) {}

  private final ScanContext context;
  private final TableView view;
  private final DeletionVectors deletions;
  private final List<ColumnRef> outputColumns;
  private final boolean isOrdered;
  private volatile CompiledFilter filter;

  // Guarded by this.
  private final Queue<Split> pending;
  private final Deque<Load> loads = new ArrayDeque<>(0);
  private final List<ColumnRef> usedColumns;
  private Predicate<Split> interceptor = _ -> false;
  private int window;
  private long loadingBytes;
  private int loadCount;
  private long fileCount;
  private long hitCount;

  SplitQueue(ScanContext context, TableView view, DeletionVectors deletions, ScanRequest request) {
    ScanRequest.OrderHint hint = request.orderHint();
    this.context = context;
    this.view = view;
    this.deletions = deletions;
    this.outputColumns = ColumnRef.of(request.columns());
    this.usedColumns = new ArrayList<>(outputColumns);
    this.filter = view.compileFilter(request.filter());
    this.isOrdered = hint != null;
    this.window = isOrdered ? 1 : INITIAL_WINDOW;
    this.pending =
        hint == null
            ? Collections.asLifoQueue(new ArrayDeque<>())
            : new PriorityQueue<>(createOrder(hint));
    filter.collectColumns(_ -> null, usedColumns);
  }

  private static Comparator<Split> createOrder(ScanRequest.OrderHint hint) {
    Comparator<Value> order =
        hint.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    Function<Split, Optional<Value>> findBound =
        split ->
            Optional.ofNullable(split.findBounds(hint.columnId()))
                .map(bounds -> hint.descending() ? bounds.max() : bounds.min());
    // Among equal bounds, a segment yields rows without a further footer or node.
    return Comparator.comparing(findBound, Comparators.emptiesFirst(order))
        .thenComparingInt(
            split -> split instanceof SegmentSplit ? 0 : split instanceof ScanEntry ? 1 : 2);
  }

  /**
   * Returns how much one reader may add to the memory cache. Beyond that, a large scan's columns
   * would only be copied by the garbage collector and then evicted.
   */
  long getCacheableBytes() {
    return view.getStore().getMemoryBudget().getCapacityBytes() / 8;
  }

  CompiledFilter getFilter() {
    return filter;
  }

  synchronized void narrowFilter(CompiledFilter other) {
    filter = filter.intersect(other);
    other.collectColumns(_ -> null, usedColumns);
  }

  /** Returns the output columns and those of the filter. */
  synchronized List<ColumnRef> listUsedColumns() {
    return List.copyOf(usedColumns);
  }

  /**
   * Offers each split to {@code newInterceptor} first, and drops those for which it returns true.
   */
  synchronized void setInterceptor(Predicate<Split> newInterceptor) {
    interceptor = newInterceptor;
  }

  /** Adds the members of {@code node}. Without an order hint, they are read next, oldest first. */
  synchronized void addNode(IndexNode node) {
    for (int i = node.entries().size() - 1; i >= 0; i--) {
      ScanEntry entry = node.entries().get(i);
      if (entry.hasFile()) {
        pending.add(entry);
      }
    }
    for (int i = node.subtrees().size() - 1; i >= 0; i--) {
      pending.add(node.subtrees().get(i));
    }
  }

  /** Takes back segments that {@link #pollSegment} returned. */
  synchronized void returnSegments(List<SegmentSplit> splits) {
    pending.addAll(splits.reversed());
    hitCount -= splits.size();
  }

  /**
   * Returns the next segment, or null at the end. Unless {@code mayBlock}, also if none is on the
   * node.
   */
  @Nullable SegmentSplit pollSegment(boolean mayBlock) {
    while (true) {
      CompletableFuture<Boolean> completion;
      synchronized (this) {
        SegmentSplit split = findLocalSegment(mayBlock);
        if (split != null || !mayBlock || loads.isEmpty()) {
          return split;
        }
        completion = loads.getFirst().completion();
      }
      var _ = context.await(completion);
    }
  }

  private @Nullable SegmentSplit findLocalSegment(boolean mayBlock) {
    for (Split split = pollLocalSplit(mayBlock); split != null; split = pollLocalSplit(mayBlock)) {
      switch (split) {
        case SegmentSplit segment -> {
          return segment;
        }
        case ScanEntry entry -> {
          List<Segment> segments =
              entry.getHandle().loadSegments(context, view.getSchema().columns());
          for (int i = segments.size() - 1; i >= 0; i--) {
            pending.add(new SegmentSplit(entry, segments.get(i)));
          }
        }
        case Subtree subtree -> addNode(loadNode(subtree));
      }
    }
    return null;
  }

  /** Fills the read-ahead window, and returns a split that is on the node. */
  private @Nullable Split pollLocalSplit(boolean mayBlock) {
    while (true) {
      if (!pending.isEmpty() && loads.size() < window && loadingBytes < getWindowBytes()) {
        Split split = pending.remove();
        if (!isSelected(split)) {
          continue;
        }
        List<FileRange> ranges =
            view.getStore().selectRemoteRanges(context, listRequiredRanges(split));
        if (!mayBlock && loads.isEmpty() && (!ranges.isEmpty() || isUnreadNode(split))) {
          pending.add(split);
          return null;
        }
        fileCount += split instanceof ScanEntry ? 1 : 0;
        hitCount += split instanceof SegmentSplit && ranges.isEmpty() ? 1 : 0;
        if (ranges.isEmpty() && (!isOrdered || loads.isEmpty())) {
          return split;
        }
        startLoad(split, ranges);
      } else if (!loads.isEmpty() && loads.getFirst().completion().isDone()) {
        Split split = finishLoad();
        if (filter.mayMatch(split)) {
          return split;
        }
      } else {
        return null;
      }
    }
  }

  private long getWindowBytes() {
    return Math.min(window * BYTES_PER_WINDOW_SLOT, view.getStore().getMaxReadAheadBytes());
  }

  private boolean isSelected(Split split) {
    if (!filter.mayMatch(split)) {
      return false;
    }
    boolean isDelete = split instanceof ScanEntry entry && entry.getEntry().isDelete();
    if (isDelete || split.getRowCount() == 0 || interceptor.test(split)) {
      fileCount +=
          split instanceof Subtree subtree
              ? subtree.summary().entryCount() - subtree.summary().deleteCount()
              : split instanceof ScanEntry ? 1 : 0;
      return false;
    }
    return true;
  }

  private List<FileRange> listRequiredRanges(Split split) {
    if (split instanceof SegmentSplit(_, Segment segment) && !segment.touchColumns(usedColumns)) {
      List<ColumnRef> columns = new ArrayList<>(outputColumns);
      filter.collectColumns(segment, columns);
      return segment.listRequiredRanges(columns);
    }
    return split instanceof ScanEntry entry ? entry.getHandle().listRequiredRanges() : List.of();
  }

  private void startLoad(Split split, List<FileRange> ranges) {
    if (ranges.isEmpty()) {
      loads.add(new Load(split, 0, CompletableFuture.completedFuture(true)));
      return;
    }
    ScanEntry entry = split instanceof SegmentSplit segment ? segment.entry() : (ScanEntry) split;
    if (!deletions.areAllDeleted(entry, split)) {
      long byteCount = ranges.stream().mapToLong(FileRange::getLength).sum();
      loadingBytes += byteCount;
      // The segment of a small file that was fetched is no hit.
      hitCount -= split instanceof ScanEntry && ranges.getFirst().isWholeFile() ? 1 : 0;
      loads.add(
          new Load(
              split,
              byteCount,
              view.getStore().prefetchRanges(context, ranges, ++loadCount > MIN_BULK_LOAD_COUNT)));
    }
  }

  /** A load that failed is repeated, and fails the scan, only if its split is still read. */
  private Split finishLoad() {
    Load load = loads.removeFirst();
    loadingBytes -= load.byteCount();
    if (load.byteCount() > 0 && (load.split() instanceof SegmentSplit || !isOrdered)) {
      window =
          Math.min(MAX_WINDOW, window + (isOrdered || load.split() instanceof ScanEntry ? 1 : 4));
    }
    return load.split();
  }

  private static boolean isUnreadNode(Split split) {
    return split instanceof Subtree subtree && subtree.slot().peek() == null;
  }

  /** Reads the other pending nodes in the same round, because most scans need them next. */
  private IndexNode loadNode(Subtree subtree) {
    IndexNode cached = subtree.slot().get();
    if (cached != null) {
      return cached;
    }
    List<Subtree> subtrees = new ArrayList<>(List.of(subtree));
    pending.stream()
        .filter(split -> isUnreadNode(split) && filter.mayMatch(split))
        .limit(Math.min(window, MAX_NODES_PER_READ) - 1L)
        .forEach(split -> subtrees.add((Subtree) split));
    return view.loadNodes(subtrees).getFirst();
  }

  /** Returns whether any split had not been reached. */
  synchronized boolean discardSplits() {
    boolean hasPendingSplits = !pending.isEmpty();
    pending.clear();
    loads.clear();
    return hasPendingSplits;
  }

  synchronized void reportHits() {
    view.getStore().addCount(context, Counter.CACHE_HITS, Math.max(0, hitCount));
    hitCount = 0;
  }

  /** Returns the number of files that the scan has reached and not pruned. */
  synchronized long getFileCount() {
    return fileCount;
  }

  synchronized boolean hasFetched() {
    return loadCount > 0;
  }
}
