package dev.lockstep.query.engine;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.lockstep.executor.operator.fragment.FirstStage;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.query.fragment.FragmentMetrics;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.scan.resident.CommitRange;
import dev.lockstep.scan.resident.ResidentPeriods;
import dev.lockstep.scan.service.FragmentScans;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregation of resident rows by periods of time. It caches the result of each with
 * its version, and later adds only the rows that were committed since. See
 * journal/resident-views.md.
 */
final class PeriodResults {
  /** Marks an aggregation that has run once. Only a repeated one is divided. */
  private static final byte[] SEEN = new byte[0];

  /** Marks an aggregation whose groups are too many to gain anything. */
  private static final byte[] TOO_LARGE = new byte[0];

  private static final int MAX_RESULT_BYTES = 256 << 10;

  /** Fewer resident rows than this part of a fragment's are aggregated faster in one pass. */
  private static final int SMALL_TABLES_PER_FRAGMENT = 4;

  private final FragmentScans scans;
  private final FragmentMetrics metrics;
  private final long minRowCount;
  private final JavaRunContext context;
  private final FirstStage stage;

  /** No policy may hide rows of the table that {@code stage} divides. */
  PeriodResults(Components components, JavaRunContext context, FirstStage stage) {
    this.scans = components.scanner().getFragmentScans();
    this.metrics = components.executorResources().fragmentMetrics;
    this.minRowCount = computeMinRowCount(components);
    this.context = context;
    this.stage = stage;
  }

  static long computeMinRowCount(Components components) {
    return components.config().rowsPerFragment() / SMALL_TABLES_PER_FRAGMENT;
  }

  /** Returns the encoded result for {@code keyRange}, or empty if it needs an ordinary scan. */
  @SuppressWarnings("ReferenceEquality")
  Optional<byte[]> tryComputeResult(Filter keyRange) {
    FirstStage.OfOneTable aggregation = stage.describeAggregation().orElse(null);
    if (aggregation == null) {
      return Optional.empty();
    }
    ScanRequest request = aggregation.request().withAddedFilter(keyRange);
    ResidentPeriods resident = scans.findPeriods(context, request, minRowCount).orElse(null);
    if (resident == null) {
      return Optional.empty();
    }
    Object shape =
        List.of(
            aggregation.computation(), request.table().getId(), request.table().getSchema().id());
    byte[] mark = scans.findResult(shape);
    if (mark == null) {
      scans.cacheResult(shape, SEEN);
    }
    List<ResidentPeriods.Period> periods = mark == SEEN ? resident.listPeriods() : List.of();
    if (periods.isEmpty()) {
      return Optional.empty();
    }
    ByteArrayOutputStream results = new ByteArrayOutputStream();
    for (ResidentPeriods.Period period : periods) {
      Filter range = Filter.and(List.of(keyRange, period.times()));
      Filter rows = period.rows();
      byte[] result =
          rows == null
              ? stage.computeResult(context, range, context::openScan)
              : computePeriod(resident, List.of(shape, rows), rows, range);
      if (result.length > MAX_RESULT_BYTES) {
        scans.cacheResult(shape, TOO_LARGE);
        return Optional.empty();
      }
      results.writeBytes(result);
    }
    return Optional.of(stage.combineResults(context, results.toByteArray()));
  }

  /** A cached result starts with its content version. */
  private byte[] computePeriod(ResidentPeriods resident, Object key, Filter rows, Filter range) {
    byte[] cached = scans.findResult(key);
    long cachedVersion = cached == null ? -1 : Longs.fromByteArray(cached);
    CommitRange commits = cached == null ? null : resident.findCommits(cachedVersion);
    byte[] added =
        commits != null && commits.listDeletes(rows).isEmpty()
            ? tryComputeAddedRows(commits, range)
            : null;
    byte[] result;
    if (cached != null && added != null) {
      metrics.recordReuse();
      byte[] old = Arrays.copyOfRange(cached, Long.BYTES, cached.length);
      result = stage.combineResults(context, Bytes.concat(old, added));
    } else {
      result = stage.computeResult(context, range, context::openScan);
    }
    // A statement that began earlier must not replace a later result.
    if (resident.getVersion() > cachedVersion && result.length <= MAX_RESULT_BYTES) {
      scans.cacheResult(key, Bytes.concat(Longs.toByteArray(resident.getVersion()), result));
    }
    return result;
  }

  /** Returns null if the rows of {@code commits} cannot be told from the others any more. */
  private byte @Nullable [] tryComputeAddedRows(CommitRange commits, Filter range) {
    AtomicBoolean isComplete = new AtomicBoolean(true);
    byte[] result =
        stage.computeResult(
            context,
            range,
            request -> {
              Scan scan = commits.tryOpenScan(context, request);
              if (scan != null) {
                return scan;
              }
              isComplete.set(false);
              return context.openScan(request.withEntries(List.of()));
            });
    return isComplete.get() ? result : null;
  }
}
