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

  /** A result is kept if it has at most one byte for this many rows of a fragment. */
  private static final int ROWS_PER_RESULT_BYTE = 4;

  /** Cached results take at most this part of the statement's memory, since they are decoded. */
  private static final int MEMORY_BYTES_PER_RESULT_BYTE = 32;

  /** Even of a tiny slice, a result of this size is kept. */
  private static final int MIN_RESULT_BYTES = 4 << 10;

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

  /** Returns the encoded result, in which a group may occur several times. */
  byte[] computeResult(FragmentRows.Files files) {
    Map<FileSlice, Object> keys = files.reusesResults() ? createKeys(files.slices()) : Map.of();
    long maxBytes = context.getMemoryLimitBytes() / MEMORY_BYTES_PER_RESULT_BYTE;
    ByteArrayOutputStream results = new ByteArrayOutputStream();
    List<FileSlice> remaining = new ArrayList<>();
    for (FileSlice slice : files.slices()) {
      Object key = keys.get(slice);
      byte[] result = key == null || results.size() > maxBytes ? null : findResult(slice, key);
      if (result == null) {
        remaining.add(slice);
      } else {
        results.writeBytes(result);
      }
    }
    if (!remaining.isEmpty()) {
      results.writeBytes(scanSlices(remaining));
    }
    // Otherwise the coordinator would merge the groups of every slice of every node.
    return remaining.size() < files.slices().size() && files.slices().size() > 1
        ? stage.combineResults(context, results.toByteArray())
        : results.toByteArray();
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
    long maxBytes = Math.max(MIN_RESULT_BYTES, rowsPerFragment / ROWS_PER_RESULT_BYTE);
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
