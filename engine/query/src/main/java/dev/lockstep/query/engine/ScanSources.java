package dev.lockstep.query.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.BoundScan;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import dev.lockstep.query.heap.HeapScan;
import dev.lockstep.query.hot.LookupColumns;
import dev.lockstep.query.scan.FileScan;
import dev.lockstep.query.scan.ScanPlan;
import dev.lockstep.query.scan.StreamingReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Chooses where each scan of one execution reads from, and brings that data to the node. */
final class ScanSources {

  /** One thread scans this many rows in about 50 ms. */
  private static final long MAX_SERIAL_ROWS = 2_000_000;

  /**
   * Passing this many values from Java to DuckDB takes about as long as it takes to scan a file.
   */
  private static final int HEAP_VALUES_PER_FILE = 30_000;

  private static final int MAX_HEAP_VALUES = 500_000;

  private static final int SMALL_SCANS_PER_CACHE = 8;

  private final Components components;
  private final Execution execution;
  private final Snapshot snapshot;
  private final FileLoader loader;
  private final List<Split> pinnedSplits = new ArrayList<>();

  ScanSources(Components components, Execution execution, QueryContext context) {
    this.components = components;
    this.execution = execution;
    this.snapshot = context.snapshot();
    this.loader = components.files().createLoader(execution, context.localFiles());
  }

  /** Prunes each scan. */
  static Map<BoundScan, ScanPlan> planScans(List<BoundScan> scans) {
    Map<BoundScan, ScanPlan> plans = new LinkedHashMap<>();
    scans.forEach(scan -> plans.put(scan, ScanPlan.create(scan.table(), scan.filter())));
    return plans;
  }

  /**
   * Returns, for each scan, what follows FROM in a query for its live rows. If {@code
   * mayRunInParallel} and the scans are large, it also moves the execution to the parallel
   * instance.
   */
  Function<BoundScan, String> open(Map<BoundScan, ScanPlan> plans, boolean mayRunInParallel) {
    Map<BoundScan, Supplier<String>> sources = new HashMap<>();
    if (!snapshot.isProvisional()) {
      plans
          .keySet()
          .forEach(scan -> components.prefetcher().recordUse(scan.table(), scan.columns()));
    }
    if (mayRunInParallel) {
      openHeapScans(plans, sources);
    }
    List<BoundScan> remaining =
        plans.keySet().stream().filter(scan -> !sources.containsKey(scan)).toList();
    List<FileScan> fileScans = createFileScans(remaining, plans);
    if (mayRunInParallel
        && fileScans.stream().mapToLong(FileScan::getRowCount).sum() > MAX_SERIAL_ROWS) {
      execution.switchToParallel();
    }
    List<FileScan.Reader> readers = openFiles(Lists.transform(fileScans, FileScan::listSplits));
    for (int i = 0; i < remaining.size(); i++) {
      FileScan fileScan = fileScans.get(i);
      FileScan.Reader reader = readers.get(i);
      sources.put(remaining.get(i), () -> fileScan.render(reader));
    }
    return scan -> requireNonNull(sources.get(scan)).get();
  }

  private List<FileScan> createFileScans(List<BoundScan> scans, Map<BoundScan, ScanPlan> plans) {
    loader.loadFooters(
        scans.stream()
            .flatMap(scan -> requireNonNull(plans.get(scan)).listFiles().stream())
            .toList());
    return scans.stream()
        .map(scan -> new FileScan(requireNonNull(plans.get(scan)), scan.columns(), loader))
        .toList();
  }

  private void openHeapScans(
      Map<BoundScan, ScanPlan> plans, Map<BoundScan, Supplier<String>> sources) {
    Map<BoundScan, ScanPlan> accepted =
        new LinkedHashMap<>(Maps.filterValues(plans, components.decodedFiles()::accepts));
    loader.loadFooters(
        accepted.values().stream().flatMap(plan -> plan.listFiles().stream()).toList());
    Map<BoundScan, HeapScan> readyScans = new LinkedHashMap<>();
    accepted.forEach(
        (scan, plan) -> {
          HeapScan heapScan = new HeapScan(plan, scan.columns(), components.decodedFiles(), loader);
          // Without a lookup, the filter is unlikely to remove most of the rows.
          if (!heapScan.fitsCache()
              || (LookupColumns.findLookup(plan.filter()).isEmpty()
                  && heapScan.countInputValues() > MAX_HEAP_VALUES)) {
            return;
          }
          if (heapScan.prepareSplits(components.decoder())) {
            readyScans.put(scan, heapScan);
          }
        });
    // One pass for all scans fetches the files of one data pack with one request.
    loader.loadUncached(
        readyScans.values().stream().flatMap(scan -> scan.listUndecodedFiles().stream()).toList());
    readyScans.forEach(
        (scan, heapScan) ->
            heapScan
                .readRows(getMaxHeapValues(requireNonNull(plans.get(scan))))
                .ifPresent(
                    rows -> {
                      String from = rows.register(execution);
                      sources.put(scan, () -> from);
                      components.heapScanCount().increment();
                    }));
  }

  private static long getMaxHeapValues(ScanPlan plan) {
    return Math.min(MAX_HEAP_VALUES, (1L + plan.rows().size()) * HEAP_VALUES_PER_FILE);
  }

  /**
   * Returns a reader for each group of splits. The groups that do not fit the cache are streamed.
   */
  List<FileScan.Reader> openFiles(List<List<Split>> groups) {
    List<FileScan.Reader> readers = new ArrayList<>();
    List<Split> selected = new ArrayList<>();
    long byteCount = 0;
    for (List<Split> splits : groups) {
      if (shouldPin(byteCount + Split.sumBytes(splits))) {
        byteCount += Split.sumBytes(splits);
        selected.addAll(splits);
        readers.add((files, withSequence) -> files.render(loader, withSequence));
      } else {
        readers.add(new StreamingReader(execution, loader, components.files().getCapacityBytes()));
      }
    }
    loader.load(selected);
    pinnedSplits.addAll(selected);
    return readers;
  }

  /**
   * Streaming costs many times as much. If small scans did it whenever waiting statements have
   * pinned the cache, an overloaded node would become slower still, and never recover.
   */
  private boolean shouldPin(long byteCount) {
    return byteCount <= components.files().getCapacityBytes() / SMALL_SCANS_PER_CACHE
        || components.files().canPin(byteCount);
  }

  /** Fetches the files again that were damaged on disk, and returns whether there were any. */
  boolean repairFiles() {
    boolean damaged = loader.discardCorruptFiles();
    loader.load(pinnedSplits);
    return damaged;
  }

  FileLoader getLoader() {
    return loader;
  }

  /**
   * DuckDB moves no expression past an OFFSET, so none of a user's is evaluated on a deleted row.
   */
  String getBarrier(BoundScan scan, ScanPlan plan) {
    return !plan.hasDeletes() ? "" : " OFFSET 0";
  }
}
