package dev.lockstep.server.system;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.maintenance.RunningJobs;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.metrics.LatencyHistogram;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.metrics.RequestHistory;
import dev.lockstep.server.metrics.RequestHistory.Interval;
import dev.lockstep.server.proto.NodeRowsRequest;
import dev.lockstep.server.query.QueryLog;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that this node contributes to the system tables. Does not block. */
public record NodeRows(
    Membership membership, NodeMetrics metrics, QueryLog queryLog, RunningJobs jobs) {
  /** The load and latencies of a node are those of this many intervals. */
  private static final int RECENT_INTERVAL_COUNT = 3;

  List<List<@Nullable Object>> readRows(NodeRowsRequest request) {
    Principal principal =
        new Principal(request.getTokenId(), Grants.fromMessage(request.getGrants()));
    Instant startTime = Instant.ofEpochMilli(request.getStartMillis());
    return switch (LiveTable.valueOf(request.getTable())) {
      case QUERY_LOG ->
          request.getSelectsSlowest()
              ? queryLog.listSlowestRows(principal, startTime, request.getMaxRowCount())
              : queryLog.listRows(principal, request.getMaxRowCount());
      case NODES -> List.of(describeNode());
      case REQUEST_HISTORY -> MergedHistory.listNodeRows(metrics.getHistory(), startTime);
      case MAINTENANCE_JOBS -> listJobs(principal.grants());
      case COMMITS, TABLE_STORAGE, SHARDS ->
          throw new IllegalArgumentException("a node has no rows of table=" + request.getTable());
    };
  }

  static List<@Nullable Object> describeUnreachableNode(Member member) {
    List<@Nullable Object> row = describeMember(member, "unreachable");
    row.addAll(listNulls(LiveTable.NODES.getColumns().size() - row.size()));
    return row;
  }

  private static List<@Nullable Object> describeMember(Member member, String state) {
    return new ArrayList<>(
        List.of(
            member.name(),
            state,
            member.url().toString(),
            member.zone(),
            member.duties().stream()
                .map(duty -> Ascii.toLowerCase(duty.name()))
                .collect(joining(",")),
            member.coreCount()));
  }

  private List<@Nullable Object> describeNode() {
    List<Interval> intervals = metrics.getHistory().listIntervals();
    List<Interval> recent =
        intervals.subList(Math.max(0, intervals.size() - RECENT_INTERVAL_COUNT), intervals.size());
    double seconds = recent.stream().mapToLong(each -> each.length().toMillis()).sum() / 1e3;
    LatencyHistogram statements = mergeLatencies(recent, RequestHistory.Kind.STATEMENT);
    LatencyHistogram commits = mergeLatencies(recent, RequestHistory.Kind.COMMIT);
    Runtime runtime = Runtime.getRuntime();

    List<@Nullable Object> row = describeMember(membership.getSelf(), getState());
    row.addAll(
        Arrays.<@Nullable Object>asList(
            metrics.readGauge("sequencer") == 1,
            metrics.readGauge("version"),
            Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime()),
            computeRate(recent.stream().mapToDouble(Interval::cpuSeconds).sum(), seconds),
            (double) recent.stream().mapToLong(each -> each.maxPause().toMillis()).max().orElse(0),
            computeRate((double) statements.getCount(), seconds),
            statements.computeQuantileMillis(0.5),
            statements.computeQuantileMillis(0.99),
            computeRate((double) commits.getCount(), seconds),
            commits.computeQuantileMillis(0.99),
            metrics.readGauge("queued_requests"),
            runtime.totalMemory() - runtime.freeMemory(),
            runtime.maxMemory(),
            metrics.readGauge("resident.bytes"),
            metrics.readGauge("file_cache.bytes"),
            metrics.readGauge("compaction.failing_tables")));
    return row;
  }

  private String getState() {
    if (membership.hasOwnFault()) {
      return "impaired";
    }
    return membership.isOnStandby() ? "warming" : "ready";
  }

  private static LatencyHistogram mergeLatencies(
      List<Interval> intervals, RequestHistory.Kind kind) {
    LatencyHistogram merged = new LatencyHistogram();
    intervals.forEach(
        interval -> merged.addCounts(requireNonNull(interval.outcomes().get(kind)).latencies()));
    return merged;
  }

  private static double computeRate(double amount, double seconds) {
    return seconds == 0 ? 0 : round(amount / seconds);
  }

  static List<@Nullable Object> listNulls(int count) {
    return Collections.<@Nullable Object>nCopies(count, null);
  }

  static double round(double value) {
    return Math.round(value * 1e3) / 1e3;
  }

  private List<List<@Nullable Object>> listJobs(Grants grants) {
    Instant now = InstantSource.system().instant();
    return jobs.listJobs().stream()
        .filter(job -> grants.canRead(job.table.dataset()))
        .map(
            job ->
                Arrays.<@Nullable Object>asList(
                    membership.getSelf().name(),
                    job.kind,
                    job.table.dataset(),
                    job.table.name(),
                    now.minus(job.getElapsedTime()).truncatedTo(ChronoUnit.MILLIS),
                    (double) job.getElapsedTime().toMillis(),
                    job.inputFileCount,
                    job.inputBytes))
        .toList();
  }
}
