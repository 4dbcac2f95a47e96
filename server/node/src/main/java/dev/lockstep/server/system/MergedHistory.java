package dev.lockstep.server.system;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.metrics.LatencyHistogram;
import dev.lockstep.server.metrics.RequestHistory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the nodes' intervals into the rows of {@link LiveTable#REQUEST_HISTORY}. */
final class MergedHistory {
  private record Key(Instant startTime, String kind) {}

  private static final class Totals {
    final LatencyHistogram latencies = new LatencyHistogram();
    long refusalCount;
    long failureCount;
  }

  private final Map<Key, Totals> totalsByKey =
      new TreeMap<>(Comparator.comparing(Key::startTime).thenComparing(Key::kind));

  /** Returns one node's input for {@link #addNodeRow}. */
  static List<List<@Nullable Object>> listNodeRows(RequestHistory history, Instant startTime) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (RequestHistory.Interval interval : history.listIntervals()) {
      if (interval.startTime().isBefore(startTime)) {
        continue;
      }
      for (var kind : List.of(RequestHistory.Kind.QUERY, RequestHistory.Kind.COMMIT)) {
        RequestHistory.Outcomes outcomes = requireNonNull(interval.outcomes().get(kind));
        rows.add(
            Arrays.asList(
                interval.startTime(),
                Ascii.toLowerCase(kind.name()),
                outcomes.latencies(),
                outcomes.refusalCount(),
                outcomes.failureCount()));
      }
    }
    return rows;
  }

  void addNodeRow(List<@Nullable Object> row) {
    Totals totals =
        totalsByKey.computeIfAbsent(
            new Key((Instant) requireNonNull(row.get(0)), (String) requireNonNull(row.get(1))),
            _ -> new Totals());
    totals.latencies.addCounts((byte[]) requireNonNull(row.get(2)));
    totals.refusalCount += (Long) requireNonNull(row.get(3));
    totals.failureCount += (Long) requireNonNull(row.get(4));
  }

  List<List<@Nullable Object>> listRows() {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    totalsByKey.forEach(
        (key, totals) ->
            rows.add(
                Arrays.asList(
                    key.startTime,
                    key.kind,
                    totals.latencies.getCount(),
                    totals.refusalCount,
                    totals.failureCount,
                    totals.latencies.computeQuantileMillis(0.5),
                    totals.latencies.computeQuantileMillis(0.99),
                    totals.latencies.computeQuantileMillis(1))));
    return rows;
  }
}
