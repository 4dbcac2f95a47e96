package dev.lockstep.query.engine;

import com.google.common.collect.Maps;
import dev.lockstep.executor.operator.fragment.FirstStage;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.query.bind.AuthorizedTable;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.query.fragment.FragmentRows;
import dev.lockstep.scan.FileSlice;
import dev.lockstep.scan.service.FragmentScans;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes a fragment of files, and reuses the results of slices that have not changed. A slice is
 * aggregated by itself only from its second use on, since a cold scan must fetch all files at once.
 */
final class SliceResults {
  /** Marks a slice that has been read once. Real results are compared with it by identity. */
  private static final byte[] SEEN = new byte[0];

  /** Marks a slice whose groups are too many to gain anything. */
  private static final byte[] TOO_LARGE = new byte[0];

  /** Merging a byte of groups takes about as long as aggregating this many rows. */
  private static final int ROWS_PER_RESULT_BYTE = 4;

  /** Even of a tiny slice, a result of this size is kept. */
  private static final int MIN_RESULT_BYTES = 1 << 10;

  /** A file with less than this part of a fragment's rows is soon compacted. */
  private static final int SMALL_FILES_PER_FRAGMENT = 8;

  private final FragmentScans scans;
  private final FragmentMetrics metrics;
  private final long rowsPerFragment;
  private final JavaRunContext context;
  private final AuthorizedTable source;
  private final FirstStage stage;

  SliceResults(
      Components components, JavaRunContext context, AuthorizedTable source, FirstStage stage) {
    this.scans = components.scanner().getFragmentScans();
    this.metrics = components.executorResources().fragmentMetrics;
    this.rowsPerFragment = components.config().rowsPerFragment();
    this.context = context;
    this.source = source;
    this.stage = stage;
  }

  /** Returns the concatenated results of disjoint parts of {@code files}. */
  byte[] computeResult(FragmentRows.Files files, long maxResultBytes) {
    Map<FileSlice, Object> keys = files.reusesResults() ? createKeys(files.slices()) : Map.of();
    ByteArrayOutputStream results = new ByteArrayOutputStream();
    List<FileSlice> remaining = new ArrayList<>();
    for (FileSlice slice : files.slices()) {
      Object key = keys.get(slice);
      byte[] result =
          key == null || results.size() > maxResultBytes / 2 ? null : findResult(slice, key);
      if (result == null) {
        remaining.add(slice);
      } else {
        results.writeBytes(result);
      }
    }
    if (!remaining.isEmpty()) {
      results.writeBytes(scanSlices(remaining));
    }
    return results.toByteArray();
  }

  private Map<FileSlice, Object> createKeys(List<FileSlice> slices) {
    FirstStage.OfOneTable aggregation = stage.describeAggregation().orElse(null);
    if (aggregation == null) {
      return Map.of();
    }
    return Maps.transformValues(
        scans
            .selectFiles(context, source.restrictRequest(aggregation.request()))
            .identifyRows(slices, rowsPerFragment / SMALL_FILES_PER_FRAGMENT),
        rows -> List.of(aggregation.computation(), rows));
  }

  /** Returns null if the slice should be read together with the others. */
  @SuppressWarnings("ReferenceEquality")
  private byte @Nullable [] findResult(FileSlice slice, Object key) {
    byte[] cached = scans.findResult(key);
    if (cached == null) {
      scans.cacheResult(key, SEEN);
      return null;
    }
    if (cached == TOO_LARGE) {
      return null;
    }
    if (cached != SEEN) {
      metrics.recordReuse();
      return cached;
    }
    byte[] result = scanSlices(List.of(slice));
    long maxBytes = Math.max(MIN_RESULT_BYTES, rowsPerFragment / 2 / ROWS_PER_RESULT_BYTE);
    scans.cacheResult(key, result.length <= maxBytes ? result : TOO_LARGE);
    return result;
  }

  private byte[] scanSlices(List<FileSlice> slices) {
    return stage.computeResult(
        context,
        Filter.all(),
        request -> source.openScan(request, allowed -> scans.openScan(context, allowed, slices)));
  }
}
