package dev.lockstep.scan.table;

import com.google.common.collect.Comparators;
import dev.lockstep.format.filter.Value;
import dev.lockstep.scan.FirstRowsRequest;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.file.ColumnRef;
import dev.lockstep.scan.file.FileRange;
import dev.lockstep.scan.file.FileStore;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import dev.lockstep.scan.table.ReadAhead.Demand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unread splits of one scan. It expands subtrees and files only when they are reached, so a
 * scan that ends early fetches little, whatever the size of its table. Thread-safe.
 */
final class SplitQueue {
  private static final int MAX_NODES_PER_READ = 64;

  private final ScanContext context;
  private final TableView view;
  private final DeletionVectors deletions;
  private final List<ColumnRef> outputColumns;

  private volatile CompiledFilter filter;
  private volatile @Nullable KeyThresholds thresholds;
  private volatile SliceFilter slices = SliceFilter.WHOLE_FILES;

  // Guarded by this.
  private Queue<Split> pending;

  private final List<ColumnRef> usedColumns;
  private Predicate<Split> interceptor = _ -> false;
  private @Nullable ReadOrder readOrder;
  private Demand demand;
  private double share = 1;
  private boolean limitsFetchAhead;
  private boolean keepsStoredOrder;

  /** If it {@link #keepsStoredOrder}, the segments of a fetched file, which precede all loads. */
  private final Queue<Split> fetchedSegments = new ArrayDeque<>(0);

  private final Set<Split> prefetchedFiles = new HashSet<>(0);

  /** Null while all splits have been in memory. */
  private @Nullable ReadAhead readAhead;

  private long fileCount;
  private long hitCount;
  private int polledCount;

  SplitQueue(ScanContext context, TableView view, DeletionVectors deletions, ScanRequest request) {
    ScanRequest.OrderHint hint = request.orderHint();
    this.context = context;
    this.view = view;
    this.deletions = deletions;
    this.outputColumns = ColumnRef.of(request.columns());
    this.usedColumns = new ArrayList<>(outputColumns);
    this.filter = view.compileFilter(request.filter());
    this.demand = hint == null ? Demand.INCREMENTAL : Demand.ORDERED;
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
    if (readAhead != null) {
      readAhead.recordThreshold();
    }
  }

  SliceFilter getSlices() {
    return slices;
  }

  /** Call it before the first segment is polled. */
  void setSlices(SliceFilter newSlices) {
    slices = newSlices;
  }

  /** See {@link Scan#restrictToRange}. */
  synchronized void setShare(double newShare) {
    share = newShare;
  }

  @Nullable KeyThresholds getThresholds() {
    return thresholds;
  }

  /** Returns the splits with the highest ranks first, and drops those that rank too low. */
  synchronized void setThresholds(KeyThresholds newThresholds) {
    FirstRowsRequest request = newThresholds.getRequest();
    Queue<Split> ordered =
        new PriorityQueue<>(
            createOrder(
                new ScanRequest.OrderHint(request.orderColumn().id(), request.descending())));
    ordered.addAll(pending);
    pending = ordered;
    demand = Demand.ORDERED;
    thresholds = newThresholds;
    interceptor = interceptor.or(split -> newThresholds.isSuperseded(split, filter));
  }

  synchronized void expectFullRead() {
    if (demand == Demand.INCREMENTAL && readAhead == null) {
      demand = Demand.FULL;
    }
  }

  /** See {@link Scan#keepStoredOrder}. */
  synchronized void keepStoredOrder() {
    keepsStoredOrder = true;
  }

  synchronized void limitFetchAhead() {
    limitsFetchAhead = true;
  }

  synchronized void limitReadAhead() {
    if (demand == Demand.FULL) {
      pending.addAll(getReadAhead().limitWindow());
    }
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

  /** Appends each segment that is returned from now on to {@code order}. */
  synchronized void setReadOrder(ReadOrder order) {
    readOrder = order;
  }

  /** Adds the members of {@code node}. Without an order hint, they are read next, oldest first. */
  synchronized void addNode(IndexNode node) {
    for (int i = node.entries().size() - 1; i >= 0; i--) {
      ScanEntry entry = node.entries().get(i);
      if (entry.hasFile() && view.containsEntry(entry)) {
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
    return pollSegment(mayBlock, _ -> {});
  }

  /** Also gives {@code indexConsumer} the number of segments that were returned before. */
  @Nullable SegmentSplit pollSegment(boolean mayBlock, IntConsumer indexConsumer) {
    try {
      return awaitSegment(mayBlock, indexConsumer);
    } catch (RuntimeException | Error e) {
      // A finished load wakes one reader, which wakes the next. This one would end that chain.
      notifyAllWaiters();
      throw e;
    }
  }

  private synchronized void notifyAllWaiters() {
    if (readAhead != null) {
      readAhead.notifyAllWaiters();
    }
  }

  private @Nullable SegmentSplit awaitSegment(boolean mayBlock, IntConsumer indexConsumer) {
    while (true) {
      CompletableFuture<Boolean> completion;
      synchronized (this) {
        SegmentSplit split = findLocalSegment(mayBlock);
        if (split != null) {
          indexConsumer.accept(polledCount++);
        }
        if (split != null && readOrder != null) {
          readOrder.addSegment(split);
        }
        if (readAhead == null) {
          return split;
        }
        if (split != null || !mayBlock || readAhead.isEmpty()) {
          readAhead.notifyWaiter(); // More splits may be ready, or the scan may have ended.
          return split;
        }
        completion = readAhead.addWaiter();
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
        case ScanEntry entry -> addSplits(entry.loadSplits(context, view.getSchema()));
        case Subtree subtree -> addNode(loadNode(subtree));
      }
    }
    return null;
  }

  private void addSplits(List<Split> splits) {
    for (int i = splits.size() - 1; i >= 0; i--) {
      pending.add(splits.get(i));
    }
  }

  /** Fills the read-ahead window, and returns a split that is on the node. */
  private @Nullable Split pollLocalSplit(boolean mayBlock) {
    while (true) {
      if (!fetchedSegments.isEmpty()) {
        Split segment = fetchedSegments.remove();
        if (isSelected(segment)) {
          hitCount++;
          return segment;
        }
        continue;
      }
      if (!pending.isEmpty() && !isWindowFull()) {
        Split split = pending.remove();
        if (!isSelected(split)) {
          continue;
        }
        KeyLookup lookup = split instanceof ScanEntry entry ? KeyLookup.find(entry, filter) : null;
        if (lookup != null) {
          if (!mayBlock && !hasLoads()) {
            pending.add(split);
            return null;
          }
          fileCount++;
          getReadAhead().startLookup(lookup);
          continue;
        }
        List<FileRange> required = listRequiredRanges(split);
        Split narrowed = split;
        if (!required.isEmpty()
            && split instanceof SegmentSplit whole
            && whole.segment().isInLargeFile()) {
          narrowed = getReadAhead().findSlice(whole);
          required = narrowed.equals(whole) ? required : listRequiredRanges(narrowed);
        }
        List<FileRange> remote = view.getStore().selectRemoteRanges(context, required);
        if (!mayBlock && !hasLoads() && (!remote.isEmpty() || isUnreadNode(split))) {
          pending.add(split);
          return null;
        }
        fileCount += split instanceof ScanEntry ? 1 : 0;
        hitCount += split instanceof SegmentSplit && remote.isEmpty() ? 1 : 0;
        if (narrowed.getRowCount() > 0 && !startLoad(narrowed, !required.isEmpty(), remote)) {
          return narrowed;
        }
        continue;
      }
      ReadAhead.Result result = readAhead == null ? null : readAhead.pollResult();
      if (result == null) {
        return null;
      }
      if (result.isExpansion()) {
        addSplits(result.splits());
      } else if (!result.splits().isEmpty() && filter.mayMatch(result.splits().getFirst())) {
        Split loaded = result.splits().getFirst();
        if (!keepsStoredOrder || !hasLoads() || !(loaded instanceof ScanEntry entry)) {
          return loaded;
        }
        fetchedSegments.addAll(entry.loadSplits(context, view.getSchema()));
      }
    }
  }

  private boolean isWindowFull() {
    return readAhead != null
        && (readAhead.isFull(filter)
            || (limitsFetchAhead && readAhead.isAtFetchLimit())
            || (keepsStoredOrder && readAhead.isLoadingFooter()));
  }

  private boolean hasLoads() {
    return readAhead != null && !readAhead.isEmpty();
  }

  private ReadAhead getReadAhead() {
    if (readAhead == null) {
      readAhead =
          new ReadAhead(
              this,
              context,
              view,
              new SegmentPreparer(
                  context, view, deletions, outputColumns, filter, demand == Demand.FULL, share),
              demand,
              share);

      if (thresholds != null) {
        readAhead.recordThreshold();
      }
    }
    return readAhead;
  }

  private boolean isSelected(Split split) {
    if (!filter.mayMatch(split) || view.excludesAllRows(split) || slices.excludesSplit(split)) {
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

  /** Also counts a use of the columns that are decoded. */
  private List<FileRange> listRequiredRanges(Split split) {
    return switch (split) {
      case SegmentSplit(ScanEntry entry, Segment segment)
          when segment.getRowCount() > 0
              && (!segment.touchColumns(usedColumns)
                  || !deletions.listMissingKeyColumns(entry, segment, filter).isEmpty()) ->
          segment.listRequiredRanges(listRequiredColumns(entry, segment));
      case ScanEntry entry -> view.getStoredVectors().listRequiredRanges(entry);
      case SegmentSplit _, Subtree _ -> List.of();
    };
  }

  private List<ColumnRef> listRequiredColumns(ScanEntry entry, Segment segment) {
    List<ColumnRef> columns = new ArrayList<>(outputColumns);
    filter.collectColumns(segment, columns);
    columns.addAll(deletions.listMissingKeyColumns(entry, segment, filter));
    return columns;
  }

  /** Hands {@code split} to the read-ahead, or returns false if the reader takes it at once. */
  private boolean startLoad(Split split, boolean needsDecoding, List<FileRange> remote) {
    boolean decodesAhead =
        demand != Demand.INCREMENTAL
            && ReadAhead.isInLargeFile(split)
            && (needsDecoding
                || (split instanceof SegmentSplit(ScanEntry file, Segment rows)
                    && deletions.needsPreparation(file, rows)));
    if (remote.isEmpty() && !decodesAhead) {
      boolean followsLoads =
          demand == Demand.ORDERED || (keepsStoredOrder && split instanceof SegmentSplit);
      if (!followsLoads || !hasLoads()) {
        return false;
      }
      getReadAhead().addLocalSplit(split);
      return true;
    }
    ScanEntry entry = split instanceof SegmentSplit segment ? segment.entry() : (ScanEntry) split;
    if (deletions.areAllDeleted(entry, split)
        || (decodesAhead
            && split instanceof SegmentSplit segment
            && getReadAhead()
                .tryStartDecoding(
                    segment, listRequiredColumns(entry, segment.segment()), remote, filter))) {
      return true;
    }
    // The segment of a small file that was fetched is no hit.
    hitCount -= split instanceof ScanEntry && !ReadAhead.isInLargeFile(split) ? 1 : 0;
    getReadAhead()
        .startFetch(
            split,
            split instanceof SegmentSplit segment
                ? listRequiredColumns(entry, segment.segment())
                : List.of(),
            remote);
    if (keepsStoredOrder && getReadAhead().isLoadingFooter()) {
      prefetchFooters();
    }
    return true;
  }

  /**
   * In stored order, no load starts behind that of a footer. Without this, a cold scan would wait
   * for one footer after another. See journal/page-indexes.md.
   */
  private void prefetchFooters() {
    List<FileRange> ranges =
        pending.stream()
            .filter(split -> split instanceof ScanEntry entry && !entry.getEntry().isDelete())
            .filter(split -> ReadAhead.isInLargeFile(split) && filter.mayMatch(split))
            .limit(getReadAhead().getWindow() - 1L)
            .filter(prefetchedFiles::add)
            .flatMap(split -> listRequiredRanges(split).stream())
            .toList();
    FileStore store = view.getStore();
    // A request that fails is repeated, and fails the scan, only if its file is read.
    var _ =
        store.prefetchRanges(
            context, store.selectRemoteRanges(context, ranges), /* isBulk= */ false);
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
        .limit(Math.min(getReadAhead().getWindow(), MAX_NODES_PER_READ) - 1L)
        .forEach(split -> subtrees.add((Subtree) split));
    return view.loadNodes(subtrees).getFirst();
  }

  /** Returns whether any split had not been reached. */
  synchronized boolean discardSplits() {
    boolean hasPendingSplits = !pending.isEmpty() || !fetchedSegments.isEmpty() || share < 1;
    pending.clear();
    fetchedSegments.clear();
    if (readAhead != null) {
      readAhead.discardLoads();
    } else if (share == 1) {
      view.getStore().getReadAheadBudget().recordShortScan(context);
    }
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
    return readAhead != null && readAhead.hasFetched();
  }
}
