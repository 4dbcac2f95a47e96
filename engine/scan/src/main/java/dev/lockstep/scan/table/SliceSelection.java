package dev.lockstep.scan.table;

import com.google.common.math.LongMath;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.scan.FileSlice;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.file.Segment;
import dev.lockstep.scan.filter.CompiledFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The files that a scan may read, as slices that several nodes can share. Used once. */
public final class SliceSelection {
  /** A file with rows this long after the lower time limit of a scan is history for that scan. */
  private static final Duration MAX_RECENT_WINDOW = Duration.ofMinutes(15);

  private static final int MAX_SLICE_COUNT = 64;

  /** A smaller file with several keys hardly has a row group of only one. */
  private static final long MIN_SEARCHED_ROW_COUNT = 250_000;

  /**
   * A slice, and the work that it takes.
   *
   * @param rowCount its rows, or its groups if partial aggregates stand for them. Row groups that
   *     also have keys that the scan does not select count as 0: it reads little of them.
   */
  public record Item(FileSlice slice, FileLocation location, long rowCount) {}

  private final ScanContext context;
  private final TableView view;
  private final Filter filter;
  private final List<ScanEntry> entries;

  public SliceSelection(ScanContext context, TableView view, Filter filter) {
    this.context = context;
    this.view = view;
    this.filter = filter;
    this.entries = view.listMatchingEntries(filter);
  }

  /** Returns an upper bound of the selected rows. */
  public long countRows() {
    return entries.stream().mapToLong(ScanEntry::getRowCount).sum();
  }

  /**
   * Returns the rows of the sealed files that show the scan to be more than a short time window.
   * Other files prove nothing, since one wrong clock extends their bounds by years.
   */
  public long countHistoryRows() {
    Map<Integer, Value> limitsByColumnId = new HashMap<>();
    for (int columnId : filter.getColumnIds()) {
      ColumnBounds envelope = filter.findEnvelope(columnId);
      Value lower = envelope == null ? null : envelope.min();
      TypeKind kind = view.getSchema().getColumn(columnId).type().kind();
      if (lower != null && (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)) {
        long windowMicros = TimeUnit.MICROSECONDS.convert(MAX_RECENT_WINDOW);
        limitsByColumnId.put(
            columnId, Value.ofLong(LongMath.saturatedAdd(lower.toLong(), windowMicros)));
      }
    }
    List<Filter> ranges = new ArrayList<>();
    limitsByColumnId.forEach(
        (columnId, limit) -> ranges.add(new Filter.Range(columnId, limit, false, null, false)));
    CompiledFilter laterTimes = view.compileFilter(Filter.and(ranges));
    return entries.stream()
        .filter(entry -> entry.getFile().level() > 0 && laterTimes.mayMatch(entry))
        .mapToLong(ScanEntry::getRowCount)
        .sum();
  }

  /**
   * Returns slices that cover each selected file exactly once. Their bounds depend only on the file
   * and {@code rowsPerSlice}, so all statements give a slice to the same node.
   *
   * @param keyColumnIds the columns of which a lookup selects few values
   * @param rollupId the view whose partial aggregates the scan prefers, if any
   */
  public List<Item> listSlices(
      Set<Integer> keyColumnIds, long rowsPerSlice, OptionalLong rollupId) {
    CompiledFilter keys = view.compileFilter(filter.restrictTo(keyColumnIds));
    Set<ScanEntry> mixed =
        rollupId.isPresent()
            ? Set.of()
            : loadFooters(
                entry ->
                    entry.getRowCount() >= Math.min(rowsPerSlice, MIN_SEARCHED_ROW_COUNT)
                        && !keys.mustMatch(entry)
                        && ReadAhead.isInLargeFile(entry));
    CompiledFilter rows = view.compileFilter(filter);
    List<Item> items = new ArrayList<>();
    for (ScanEntry entry : entries) {
      ScanEntry groups = rollupId.isPresent() ? entry.findPartial(rollupId.getAsLong()) : null;
      int sliceCount = Math.clamp(entry.getRowCount() / rowsPerSlice, 1, MAX_SLICE_COUNT);
      long[] rowCounts;
      if (mixed.contains(entry)) {
        rowCounts = countLookupRows(entry, sliceCount, keys, rows);
      } else if (!keys.mustMatch(entry)) {
        rowCounts = new long[1];
      } else if (groups != null || !ReadAhead.isInLargeFile(entry)) {
        rowCounts = new long[] {(groups == null ? entry : groups).getRowCount()};
      } else {
        rowCounts = new long[sliceCount];
        Arrays.fill(rowCounts, entry.getRowCount() / sliceCount);
      }
      for (int index = 0; index < rowCounts.length; index++) {
        FileSlice slice = new FileSlice(entry.getEntry().id(), index, rowCounts.length);
        items.add(new Item(slice, entry.getFile().location(), rowCounts[index]));
      }
    }
    return items;
  }

  /** Fetches in one round what a scan on this node would need first, and returns those files. */
  private Set<ScanEntry> loadFooters(Predicate<ScanEntry> isSelected) {
    List<ScanEntry> files = entries.stream().filter(isSelected).toList();
    view.getStore()
        .loadRanges(
            context,
            files.stream()
                .flatMap(file -> file.getHandle().listRequiredRanges().stream())
                .toList());
    return Set.copyOf(files);
  }

  private long[] countLookupRows(
      ScanEntry entry, int sliceCount, CompiledFilter keys, CompiledFilter rows) {
    List<Segment> segments = entry.getHandle().loadSegments(context, view.getSchema().columns());
    long[] rowCounts = new long[sliceCount];
    boolean hasRows = false;
    for (Segment segment : segments) {
      if (keys.mustMatch(segment) && rows.mayMatch(segment)) {
        rowCounts[SliceFilter.findIndex(entry, segment, sliceCount)] += segment.getRowCount();
        hasRows = true;
      }
    }
    return hasRows ? rowCounts : new long[1];
  }

  List<ScanEntry> selectEntries(SliceFilter slices) {
    return entries.stream().filter(entry -> !slices.listSlices(entry).isEmpty()).toList();
  }

  /**
   * Returns, for each of {@code slices} that has at least {@code minRowCount} rows and no pending
   * delete, a value that is equal in two scans only if they select the same rows of that slice.
   */
  public Map<FileSlice, Object> identifyRows(Collection<FileSlice> slices, long minRowCount) {
    SliceFilter selected = new SliceFilter(slices);
    DeletionVectors deletions = new DeletionVectors(context, view);
    List<Filter> conjuncts = listConjuncts(filter);
    Map<FileSlice, Object> identities = new HashMap<>();
    for (ScanEntry entry : selectEntries(selected)) {
      if (entry.getRowCount() >= minRowCount && deletions.hasNoPendingChanges(entry)) {
        // Without the conjuncts that the bounds prove, the window of a dashboard may move.
        List<Filter> undecided = new ArrayList<>(conjuncts);
        undecided.removeIf(conjunct -> view.compileFilter(conjunct).mustMatch(entry));
        for (FileSlice slice : selected.listSlices(entry)) {
          identities.put(
              slice,
              new SliceRows(
                  view.getTable().getId(),
                  view.getSchema().id(),
                  entry.getFile(),
                  slice,
                  undecided));
        }
      }
    }
    deletions.releaseMemory();
    return identities;
  }

  private static List<Filter> listConjuncts(Filter conjunction) {
    return conjunction instanceof Filter.And(var operands)
        ? operands.stream().flatMap(operand -> listConjuncts(operand).stream()).toList()
        : List.of(conjunction);
  }

  /** {@code file} names its deletion vector. */
  @SuppressWarnings("UnusedVariable") // It is only compared.
  private record SliceRows(
      long tableId, int schemaId, DataFile file, FileSlice slice, List<Filter> conjuncts) {}
}
