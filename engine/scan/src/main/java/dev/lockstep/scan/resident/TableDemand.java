package dev.lockstep.scan.resident;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.table.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The recent scans of one table, and when the node may next plan or load it. Thread-safe. */
final class TableDemand {
  static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  private static final int MAX_SAMPLE_COUNT = 128;

  /** Files serve a table well unless it is scanned often, and changes between the scans. */
  private static final int MIN_SCAN_COUNT = 8;

  private static final int MIN_VERSION_COUNT = 3;

  /** A view scan reads few of the rows for which its column would take memory. */
  private static final int MAX_VIEW_SCANS_PER_COLUMN_USE = 4;

  private static final Duration MIN_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_PLAN_DELAY = Duration.ofSeconds(10);
  private static final Duration MAX_LOAD_DELAY = Duration.ofMinutes(5);

  /** Loads take at most about the inverse of this as their share of the time. */
  private static final int MIN_DELAY_PER_LOAD_TIME = 2;

  /** The scan rate is a moving average over about this many ticks. */
  private static final int RATE_TICK_COUNT = 60;

  /** Three scans within about 10 s, which are rarely one statement. */
  private static final double MIN_AWAITING_SCAN_COUNT = 2.7;

  /** See {@link #isScannedOften}. */
  private static final int MIN_FREQUENT_SCAN_COUNT = 5;

  private final MonotonicClock clock;
  private final boolean isEager;
  private final Deque<ScanSample> samples = new ArrayDeque<>();
  private final Deque<ScanSample> viewSamples = new ArrayDeque<>();
  private final Set<Integer> deleteColumnIds = new HashSet<>();
  private final Set<Integer> wideColumnIds = new HashSet<>();
  private Table newestTable;
  private int versionCount = 1;
  private double recentScanCount;
  private long lastScanNanos;
  private boolean isPlanning;
  private boolean hasPlanned;
  private boolean isExpected;
  private long nextPlanNanos;
  private long planDelayNanos;
  private long nextLoadNanos;
  private long loadDelayNanos;

  TableDemand(MonotonicClock clock, boolean isEager, Table table) {
    this.clock = clock;
    this.isEager = isEager;
    this.newestTable = table;
    this.lastScanNanos = clock.getNanos();
    this.nextPlanNanos = lastScanNanos;
    this.nextLoadNanos = lastScanNanos;
  }

  synchronized void recordScan(Table table, ScanSample sample) {
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.remove();
    }
    samples.add(sample);
    recentScanCount++;
    lastScanNanos = clock.getNanos();
    recordVersion(table);
  }

  private void recordVersion(Table table) {
    if (table.getContentVersion() > newestTable.getContentVersion()) {
      versionCount = Math.min(MIN_VERSION_COUNT, versionCount + 1);
    }
    recordTable(table);
  }

  /** A lookup that a materialized view answers affects only the columns. */
  synchronized void recordViewScan(Table table, ScanSample sample) {
    recordVersion(table);
    if (viewSamples.size() == MAX_SAMPLE_COUNT) {
      viewSamples.remove();
    }
    viewSamples.add(sample);
    recentScanCount++;
    lastScanNanos = clock.getNanos();
  }

  /** A later manifest of the same content is retained for longer. */
  synchronized void recordTable(Table table) {
    if (table.getContentVersion() > newestTable.getContentVersion()
        || table.getManifestRef().pack().sequence()
            > newestTable.getManifestRef().pack().sequence()) {
      newestTable = table;
    }
  }

  synchronized Table getNewestTable() {
    return newestTable;
  }

  synchronized List<ScanSample> listSamples() {
    return List.copyOf(samples);
  }

  synchronized void recordTick() {
    recentScanCount -= recentScanCount / RATE_TICK_COUNT;
  }

  synchronized double getRecentScanCount() {
    return recentScanCount;
  }

  /** Returns whether the table has several scans a minute. */
  synchronized boolean isScannedOften() {
    return isEager || recentScanCount >= MIN_FREQUENT_SCAN_COUNT;
  }

  synchronized boolean isIdle() {
    return clock.hasElapsed(lastScanNanos, MAX_IDLE_TIME);
  }

  synchronized void recordFailure(RuntimeException failure) {
    if (failure instanceof UnsuitableLayoutException unsuitable) {
      deleteColumnIds.addAll(unsuitable.getMissingColumnIds());
      wideColumnIds.addAll(unsuitable.getWideColumnIds());
    }
    planDelayNanos = 0;
    nextPlanNanos = clock.getNanos();
  }

  /** Other keys are worth a load at once, whatever became of the last one. */
  synchronized void recordReassignment() {
    nextPlanNanos = clock.getNanos();
    nextLoadNanos = nextPlanNanos;
    hasPlanned = false;
    planDelayNanos = 0;
    loadDelayNanos = 0;
  }

  synchronized boolean isPlanning() {
    return isPlanning;
  }

  /** Returns the columns that deletes have compared, and those that many view scans read. */
  synchronized Set<Integer> listAddedColumnIds() {
    Multiset<Integer> viewColumnIds = HashMultiset.create();
    viewSamples.forEach(sample -> sample.columnIds().stream().forEach(viewColumnIds::add));
    Set<Integer> columnIds = new HashSet<>(viewColumnIds.elementSet());
    columnIds.removeIf(
        id ->
            !isEager
                && viewColumnIds.count(id) * MAX_VIEW_SCANS_PER_COLUMN_USE < viewSamples.size());
    columnIds.addAll(deleteColumnIds);
    return columnIds;
  }

  synchronized Set<Integer> getWideColumnIds() {
    return Set.copyOf(wideColumnIds);
  }

  /** Returns whether the table has begun to be scanned often, and has had no plan for its keys. */
  synchronized boolean needsFirstPlan() {
    return !hasPlanned && recentScanCount >= MIN_AWAITING_SCAN_COUNT;
  }

  /** Like {@link #tryStartPlan}, but it needs no samples yet. */
  synchronized boolean tryStartFirstPlan() {
    boolean isDue = !hasPlanned && !isPlanning;
    hasPlanned = true;
    isPlanning |= isDue;
    return isDue;
  }

  /** Makes the table resident for scans like {@code sample}, before there is any. */
  synchronized void expectScans(Table table, ScanSample sample) {
    while (samples.size() < MIN_SCAN_COUNT) {
      samples.add(sample);
    }
    isExpected = true;
    versionCount = MIN_VERSION_COUNT;
    lastScanNanos = clock.getNanos();
    recordTable(table);
  }

  synchronized boolean isExpected() {
    return isExpected;
  }

  synchronized boolean hasEnoughSamples() {
    return samples.size() >= 2 * MIN_SCAN_COUNT;
  }

  synchronized boolean hasChangedBetweenScans() {
    return isEager || versionCount > 1;
  }

  /** Returns whether the caller is to plan the table, and then to call {@link #finishPlan}. */
  synchronized boolean tryStartPlan() {
    boolean isDue =
        isEager
            || (samples.size() >= MIN_SCAN_COUNT
                && versionCount >= MIN_VERSION_COUNT
                && clock.getNanos() - nextPlanNanos >= 0);
    if (isPlanning || !isDue) {
      return false;
    }
    isPlanning = true;
    return true;
  }

  synchronized void finishPlan() {
    isPlanning = false;
    planDelayNanos = doubleDelay(planDelayNanos, MAX_PLAN_DELAY);
    nextPlanNanos = clock.getNanos() + planDelayNanos;
  }

  synchronized boolean mayLoad() {
    return isEager || clock.getNanos() - nextLoadNanos >= 0;
  }

  /** Delays the next load, for longer with each one that follows the last soon. */
  synchronized void recordLoad(long startNanos) {
    boolean wasStable = startNanos - nextLoadNanos > MAX_LOAD_DELAY.toNanos();
    loadDelayNanos = doubleDelay(wasStable ? 0 : loadDelayNanos, MAX_LOAD_DELAY);
    long now = clock.getNanos();
    delayLoads(Math.max(loadDelayNanos, MIN_DELAY_PER_LOAD_TIME * (now - startNanos)));
    planDelayNanos = 0;
  }

  /** Keeps the table from taking back the memory that it has just had to give up. */
  synchronized void recordEviction() {
    delayLoads(MAX_LOAD_DELAY.toNanos());
  }

  private void delayLoads(long delayNanos) {
    long endNanos = clock.getNanos() + delayNanos;
    nextLoadNanos = endNanos - nextLoadNanos > 0 ? endNanos : nextLoadNanos;
  }

  private static long doubleDelay(long delayNanos, Duration maxDelay) {
    return Math.clamp(2 * delayNanos, MIN_DELAY.toNanos(), maxDelay.toNanos());
  }
}
