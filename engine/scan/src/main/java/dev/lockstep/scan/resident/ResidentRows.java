package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.shard.TableShard;
import dev.lockstep.scan.filter.CompiledFilter;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table from a time floor on, at several versions, which are small integers here.
 * One thread at a time changes it, and any thread may call {@link #visitRuns}.
 *
 * <p>A reader does not block the writer. Instead it checks {@link #canRead} after it has retained
 * its runs: the floor and the oldest version rise, and the shard shrinks, before any row is dropped
 * for them.
 */
final class ResidentRows {
  /** The floor of a table that has all rows, those without a time included. */
  static final long NO_FLOOR = Long.MIN_VALUE;

  private static final int PAGE_BITS = 7;

  /**
   * Rows with unusual times have partitions of their own. A late row would make scans filter each
   * row of its run, and one far in the future would keep its run in every later scan.
   */
  private static final int LANE_COUNT = 4;

  private static final int LATE_LANE = 1;
  private static final int FUTURE_LANE = 2;

  /** Late rows are separated only if they are at most this fraction of a large buffer. */
  private static final int MIN_ROWS_PER_LATE_ROW = 8;

  private static final int MIN_SEPARATED_ROW_COUNT = 1_024;

  /** A multiple of a partition's heap, so that the native budget bounds the heap too. */
  private static final int CHARGED_BYTES_PER_PARTITION = 512;

  private static final int CHARGED_BYTES_PER_PAGE = 16 << PAGE_BITS;

  private final RowLayout layout;
  private final NativeMemory memory;
  private final @Nullable PrimaryKeyIndex sharedKeyIndex;

  /**
   * {@link #LANE_COUNT} partitions for each of the layout's. A page is allocated on first use. The
   * last has one partition with all rows of {@link WholeCommits} that arrived below the floor, or
   * in a keyed table those outside {@link #partitionedRows}.
   */
  private final @Nullable Partition[] @Nullable [] pages;

  /**
   * An upsert can move a row between shards unless the primary key has the shard key, so each then
   * holds all rows. Those of other shards share large runs, which cost far less to write and free.
   */
  private final TableShard partitionedRows;

  private long chargedBytes;
  private volatile long floor;
  private volatile TableShard shard;
  private volatile int oldestVersion;
  private volatile int firstWholeVersion;

  ResidentRows(
      RowLayout layout,
      NativeMemory memory,
      long floor,
      TableShard shard,
      TableShard partitionedRows) {
    this.shard = shard;
    this.partitionedRows = partitionedRows;
    this.layout = layout;
    this.memory = memory;
    this.floor = floor;
    this.sharedKeyIndex =
        layout.hasPrimaryKey() && !layout.hasLocalKeys() ? new PrimaryKeyIndex(memory) : null;
    this.pages =
        new Partition[Math.ceilDiv(LANE_COUNT * layout.getPartitionCount(), 1 << PAGE_BITS) + 1][];
    boolean hasViews = !layout.getSchema().rollups().isEmpty();
    this.firstWholeVersion = hasViews && !layout.hasPrimaryKey() ? 1 : Runs.LIVE;
  }

  RowLayout getLayout() {
    return layout;
  }

  NativeMemory getMemory() {
    return memory;
  }

  long getFloor() {
    return floor;
  }

  TableShard getShard() {
    return shard;
  }

  TableShard getPartitionedRows() {
    return partitionedRows;
  }

  /** Gives up the keys outside {@code newShard}. Their rows end at {@code nextVersion}. */
  void restrictShard(TableShard newShard, int nextVersion) {
    checkArgument(shard.enclosesShard(newShard), "newShard=%s exceeds shard=%s", newShard, shard);
    shard = newShard;
    deleteMatches(newShard.keys().computeComplement().toFilter(newShard.columnId()), nextVersion);
  }

  synchronized void raiseFloor(long newFloor) {
    floor = Math.max(floor, newFloor);
  }

  synchronized void raiseOldestVersion(int version) {
    oldestVersion = Math.max(oldestVersion, version);
  }

  /** Returns the first version whose rows keep their exact version, and ignore the floor. */
  int getFirstWholeVersion() {
    return firstWholeVersion;
  }

  /** Call it as the writer of a table that has kept no whole version so far. */
  synchronized void keepWholeVersionsFrom(int nextVersion) {
    firstWholeVersion = nextVersion;
  }

  synchronized void raiseFirstWholeVersion(int version) {
    firstWholeVersion = Math.max(firstWholeVersion, version);
  }

  /** Returns whether no row of {@code range}, whose version is applied, has been dropped. */
  boolean canRead(RunRange range) {
    CommitSet commits = range.commits();
    return retainsVersion(range.version())
        && shard.coversFilter(range.filter())
        && (commits == null
            ? range.times().min() >= floor
            : commits.firstVersion() >= firstWholeVersion);
  }

  boolean retainsVersion(int version) {
    return version >= oldestVersion;
  }

  /** {@code visitor} must retain a run to use it later. */
  void visitRuns(RunRange range, LongConsumer visitor) {
    Consumer<Partition> runVisitor = partition -> partition.visitRuns(layout, range, visitor);
    if (range.commits() == null && partitionedRows.coversFilter(range.filter())) {
      visitPartitions(range.partitions(), runVisitor);
    } else {
      visitWithSharedPartition(range.partitions(), runVisitor);
    }
  }

  private void visitWithSharedPartition(int @Nullable [] numbers, Consumer<Partition> visitor) {
    visitPartitions(numbers, visitor);
    if (numbers != null) {
      visitPage(pages.length - 1, visitor);
    }
  }

  private void visitPartitions(int @Nullable [] numbers, Consumer<Partition> visitor) {
    if (numbers == null) {
      for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
        visitPage(pageIndex, visitor);
      }
      return;
    }
    for (int number : numbers) {
      @Nullable Partition[] page = pages[(LANE_COUNT * number) >>> PAGE_BITS];
      for (int index = LANE_COUNT * number;
          page != null && index < LANE_COUNT * (number + 1);
          index++) {
        Partition partition = page[index & (page.length - 1)];
        if (partition != null) {
          visitor.accept(partition);
        }
      }
    }
  }

  private void visitPage(int pageIndex, Consumer<Partition> visitor) {
    @Nullable Partition[] page = pages[pageIndex];
    for (int index = 0; page != null && index < page.length; index++) {
      Partition partition = page[index];
      if (partition != null) {
        visitor.accept(partition);
      }
    }
  }

  private void chargeHeap(long byteCount) {
    chargedBytes += byteCount;
    memory.addUsedBytes(byteCount);
  }

  private Partition getOrCreatePartition(int index) {
    @Nullable Partition[] page = pages[index >>> PAGE_BITS];
    if (page == null) {
      page = new Partition[Math.min(1 << PAGE_BITS, LANE_COUNT * layout.getPartitionCount())];
      pages[index >>> PAGE_BITS] = page;
      chargeHeap(CHARGED_BYTES_PER_PAGE);
    }
    Partition partition = page[index & (page.length - 1)];
    if (partition == null) {
      boolean needsIndex = layout.hasPrimaryKey() && sharedKeyIndex == null;
      partition = new Partition(needsIndex ? new PrimaryKeyIndex(memory) : sharedKeyIndex);
      page[index & (page.length - 1)] = partition;
      chargeHeap(CHARGED_BYTES_PER_PARTITION);
    }
    return partition;
  }

  /**
   * Adds the workspace's input rows. On a keyed table they have distinct keys, and replace others.
   *
   * @param isConditional whether a row is skipped if its key has a greater {@code LATEST BY} value
   * @param usualTimes the times of nearly all rows that are neither late nor in the future
   * @return true only if it has stored every row
   */
  @CanIgnoreReturnValue
  boolean appendRows(
      Workspace workspace, int version, boolean isConditional, TimeRange usualTimes) {
    RowBuffer buffer = workspace.input;
    RowGrouper grouper = workspace.grouper;
    int[] numbers = numberPartitions(workspace);
    boolean keepsAllRows =
        !layout.hasPrimaryKey()
            && (layout.getTimeColumn() == RowLayout.NONE
                || separateByTime(buffer, numbers, version, usualTimes));
    renumberOtherKeys(buffer, numbers, partitionedRows, getSharedNumber());
    omitOtherKeys(buffer, numbers);
    grouper.groupRows(buffer.getRowCount(), this::getOrCreatePartition);
    RunCompactor compactor = createCompactor(workspace);
    if (sharedKeyIndex != null) {
      sharedKeyIndex.prefetchSlots(
          buffer.getCodes(layout.getKeyHashColumn()), buffer.getRowCount());
    }
    for (int group = 0; group < grouper.getPartitions().size(); group++) {
      Partition partition = grouper.getPartitions().get(group);
      int start = grouper.getStart(group);
      int end =
          partition.keyIndex == null
              ? grouper.getEnd(group)
              : endPredecessors(workspace, group, version, isConditional);
      appendRuns(workspace, partition, start, end);
      compactor.mergeLastRuns(partition);
      if (partition.hasEndedRows && partition.isSweepDue()) {
        compactor.sweepPartition(partition);
      }
    }
    return keepsAllRows;
  }

  private int[] numberPartitions(Workspace workspace) {
    RowBuffer buffer = workspace.input;
    int[] numbers = workspace.grouper.prepareNumbers(buffer.getRowCount());
    int column = layout.getLookupColumn();
    if (column == RowLayout.NONE) {
      Arrays.fill(numbers, 0, buffer.getRowCount(), 0);
      return numbers;
    }
    long[] codes = buffer.getCodes(column);
    boolean[] nulls = buffer.findNulls(column);
    boolean hasEntries = layout.getKind(column) == CodeKind.BYTES;
    for (int row = 0; row < buffer.getRowCount(); row++) {
      boolean isNull = nulls != null && nulls[row];
      long key =
          isNull ? 0 : hasEntries ? buffer.getEntries().getHash((int) codes[row]) : codes[row];
      numbers[row] = LANE_COUNT * layout.computePartition(key);
    }
    return numbers;
  }

  /** A small write, or one that was divided at other keys, has rows of other shards too. */
  private void omitOtherKeys(RowBuffer buffer, int[] numbers) {
    renumberOtherKeys(buffer, numbers, shard, RowGrouper.OMITTED);
  }

  private int getSharedNumber() {
    return (pages.length - 1) << PAGE_BITS;
  }

  /** Assigns the rows outside {@code held} to partition {@code number}. */
  private void renumberOtherKeys(RowBuffer buffer, int[] numbers, TableShard held, int number) {
    if (held.isWhole()) {
      return;
    }
    int column = layout.findColumn(held.columnId());
    long[] codes = buffer.getCodes(column);
    boolean[] nulls = buffer.findNulls(column);
    boolean holdsNull = held.keys().containsKey(null);
    int testedRow = -1;
    boolean holdsKey = false;
    for (int row = 0; row < buffer.getRowCount(); row++) {
      boolean isNull = nulls != null && nulls[row];
      if (!isNull && (testedRow < 0 || codes[row] != codes[testedRow])) {
        testedRow = row;
        holdsKey =
            held.keys()
                .containsKey(
                    layout.getKind(column) == CodeKind.BYTES
                        ? Value.ofBytes(buffer.getEntries().copyEntry((int) codes[row]))
                        : Value.ofLong(codes[row]));
      }
      if (!(isNull ? holdsNull : holdsKey)) {
        numbers[row] = number;
      }
    }
  }

  /** Moves rows to their lanes, and returns whether it omits none. */
  private boolean separateByTime(
      RowBuffer buffer, int[] numbers, int version, TimeRange usualTimes) {
    long[] times = buffer.getCodes(layout.getTimeColumn());
    boolean[] nulls = buffer.findNulls(layout.getTimeColumn());
    int rowCount = buffer.getRowCount();
    long minTime = floor;
    int lateCount = 0;
    int pastCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long time = nulls != null && nulls[row] ? NO_FLOOR : times[row];
      lateCount += time < usualTimes.min() ? 1 : 0;
      pastCount += time < minTime ? 1 : 0;
    }
    int lateLane =
        rowCount >= Math.max(MIN_SEPARATED_ROW_COUNT, MIN_ROWS_PER_LATE_ROW * lateCount)
            ? LATE_LANE
            : 0;
    boolean keepsPastRows =
        version >= firstWholeVersion
            && pastCount <= Math.max(MIN_SEPARATED_ROW_COUNT, rowCount / MIN_ROWS_PER_LATE_ROW);
    int pastNumber = keepsPastRows ? getSharedNumber() : RowGrouper.OMITTED;
    for (int row = 0; row < rowCount; row++) {
      long time = nulls != null && nulls[row] ? NO_FLOOR : times[row];
      int lane = time < usualTimes.min() ? lateLane : time > usualTimes.max() ? FUTURE_LANE : 0;
      numbers[row] = time < minTime ? pastNumber : numbers[row] + lane;
    }
    return keepsPastRows || pastCount == 0;
  }

  private boolean isBelowFloor(RowBuffer buffer, int row) {
    if (floor == NO_FLOOR) {
      return false;
    }
    boolean[] nulls = buffer.findNulls(layout.getTimeColumn());
    return (nulls != null && nulls[row]) || buffer.getCodes(layout.getTimeColumn())[row] < floor;
  }

  /**
   * Ends the rows that those of {@code group} replace. It moves the rows that are to be stored to
   * the start of the group, and returns their end.
   */
  private int endPredecessors(Workspace workspace, int group, int version, boolean isConditional) {
    RowGrouper grouper = workspace.grouper;
    Partition partition = grouper.getPartitions().get(group);
    int[] rows = grouper.getRows();
    int end = grouper.getStart(group);
    for (int index = end; index < grouper.getEnd(group); index++) {
      if (tryEndPredecessor(partition, workspace.input, rows[index], version, isConditional)
          && !isBelowFloor(workspace.input, rows[index])) {
        rows[end++] = rows[index];
      }
    }
    return end;
  }

  /** Returns false if the live row of the key rejects {@code row}. */
  private boolean tryEndPredecessor(
      Partition partition, RowBuffer buffer, int row, int version, boolean isConditional) {
    PrimaryKeyIndex index = requireNonNull(partition.keyIndex);
    int slot = index.findKey(layout, buffer, row);
    if (slot == PrimaryKeyIndex.NO_SLOT) {
      return true;
    }
    long run = index.getRun(slot);
    int runRow = index.getRow(slot);
    if (isConditional
        && buffer.compareValue(layout, layout.getLatestByColumn(), row, run, runRow) < 0) {
      return false;
    }
    index.removeSlot(slot);
    Runs.endRow(memory, run, runRow, version);
    partition.hasEndedRows = true;
    return true;
  }

  private void appendRuns(Workspace workspace, Partition partition, int groupStart, int groupEnd) {
    RowBuffer buffer = workspace.input;
    int[] rows = workspace.grouper.getRows();
    workspace.newRuns.clearRuns();
    for (int start = groupStart; start < groupEnd; start += Runs.MAX_ROW_COUNT) {
      int count = Math.min(Runs.MAX_ROW_COUNT, groupEnd - start);
      long run = workspace.writer.writeRun(memory, layout, buffer, rows, start, count);
      workspace.newRuns.addRun(run);
      for (int row = 0; partition.keyIndex != null && row < count; row++) {
        partition.keyIndex.addRow(
            (int) buffer.getCodes(layout.getKeyHashColumn())[rows[start + row]],
            PrimaryKeyIndex.encodeLocation(run, row));
      }
    }
    int runCount = partition.getRunCount();
    partition.replaceRuns(runCount, runCount, workspace.newRuns, layout);
  }

  /** Ends the rows with the primary keys of the workspace's input rows. */
  void deleteKeys(Workspace workspace, int version) {
    RowBuffer buffer = workspace.input;
    int[] numbers = sharedKeyIndex == null ? numberPartitions(workspace) : null;
    if (numbers != null) {
      omitOtherKeys(buffer, numbers);
    }
    for (int row = 0; row < buffer.getRowCount(); row++) {
      int number = numbers == null ? 0 : numbers[row];
      if (number != RowGrouper.OMITTED) {
        var _ =
            tryEndPredecessor(
                getOrCreatePartition(number), buffer, row, version, /* isConditional= */ false);
      }
    }
  }

  /** Ends the rows that match {@code filter}, all of whose columns the layout has. */
  void deleteMatches(Filter filter, int version) {
    CompiledFilter compiled = layout.compileFilter(filter);
    TimeRange times = TimeRange.of(filter, layout.getColumnId(layout.getTimeColumn()));
    RunSelector selector = new RunSelector(layout);
    visitWithSharedPartition(
        layout.findPartitions(filter),
        partition -> {
          // The partition's lock is not held, so that a long delete delays no scan.
          for (int index = 0; index < partition.getRunCount(); index++) {
            if (partition.getMaxTime(index) >= times.min()
                && partition.getEndVersion(index) == Runs.LIVE) {
              long run = partition.getRun(index);
              endRows(
                  partition,
                  run,
                  selector,
                  selector.selectRows(run, version, null, compiled),
                  version);
              if (Runs.getLiveCount(run) == 0) {
                partition.recordEnd(index);
              }
            }
          }
        });
  }

  private void endRows(
      Partition partition, long run, RunSelector selector, int count, int version) {
    if (count == 0) {
      return;
    }
    partition.hasEndedRows = true;
    if (partition.keyIndex == null && count == Runs.getLiveCount(run)) {
      Runs.endRun(run, version);
      return;
    }
    int[] rows = selector.listRows();
    for (int i = 0; i < count; i++) {
      if (partition.keyIndex != null) {
        partition.keyIndex.removeRow(layout, run, rows[i]);
      }
      Runs.endRow(memory, run, rows[i], version);
    }
  }

  private RunCompactor createCompactor(Workspace workspace) {
    return new RunCompactor(layout, memory, workspace, oldestVersion, floor, firstWholeVersion);
  }

  int getPageCount() {
    return pages.length;
  }

  boolean hasPage(int pageIndex) {
    return pages[pageIndex] != null;
  }

  /** Frees most rows that are below the floor or have ended, in one page of partitions. */
  void sweepPage(int pageIndex) {
    try (Workspace workspace = Workspace.open()) {
      visitPage(pageIndex, createCompactor(workspace)::sweepPartition);
    }
  }

  /** Returns a floor below which about {@code fraction} of the runs would be. */
  long findTimeQuantile(double fraction) {
    LongStream.Builder maxTimes = LongStream.builder();
    visitPartitions(
        null,
        partition -> {
          for (int index = 0; index < partition.getRunCount(); index++) {
            maxTimes.add(partition.getMaxTime(index));
          }
        });
    long[] sorted = maxTimes.build().filter(time -> time >= floor).sorted().toArray();
    return sorted.length == 0 ? floor : sorted[(int) (fraction * sorted.length)];
  }

  /** Frees all rows, except those that scans have retained. Nothing can be read afterwards. */
  void freeRows() {
    raiseOldestVersion(Runs.LIVE);
    RunList runs = new RunList();
    visitPartitions(
        null,
        partition -> {
          partition.removeRuns(_ -> true, runs);
          runs.releaseRuns(memory, 0);
          if (partition.keyIndex != null) {
            partition.keyIndex.freeSlots();
          }
        });
    chargeHeap(-chargedBytes);
  }
}
