package dev.lockstep.server.query;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.lockstep.cluster.routing.DatasetNames;
import dev.lockstep.query.QueryStats;
import dev.lockstep.query.live.LiveTable;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the {@link QueryLog}.
 *
 * @param defaultDataset that of the request, if any
 * @param outcome {@code OK}, {@code CANCELLED} or an error code; a message could quote a value
 * @param admissionNanos the wait for the first slot
 * @param stats null unless the statement succeeded
 * @param rowCount negative if unknown
 */
record FinishedStatement(
    String tenantId,
    String tokenId,
    @Nullable String defaultDataset,
    String outcome,
    long elapsedNanos,
    long snapshotNanos,
    long admissionNanos,
    @Nullable QueryStats stats,
    long rowCount) {

  static final FinishedStatement UNREACHABLE_NODE =
      new FinishedStatement("", "", null, "NODE_UNREACHABLE", 0, 0, 0, null, -1);

  /** Returns the values of {@link LiveTable#QUERY_LOG}. */
  List<@Nullable Object> toRow(Instant endTime, String nodeName, String redactedSql) {
    return Arrays.<@Nullable Object>asList(
        endTime,
        nodeName,
        tenantId,
        tokenId,
        guessDataset(redactedSql),
        outcome,
        stats == null ? null : stats.getExecutor(),
        rowCount < 0 ? null : rowCount,
        toMillis(elapsedNanos),
        toMillis(snapshotNanos),
        toMillis(admissionNanos + (stats == null ? 0 : stats.timings().queue().toNanos())),
        getStageMillis(QueryStats.Timings::parse),
        getStageMillis(QueryStats.Timings::plan),
        getStageMillis(QueryStats.Timings::fetch),
        getStageMillis(QueryStats.Timings::execute),
        getStageMillis(QueryStats.Timings::executeCpu),
        redactedSql);
  }

  /** The guess that routed the page can be part of a literal. */
  private @Nullable String guessDataset(String redactedSql) {
    String dataset =
        Iterables.getFirst(DatasetNames.guessDatasets(List.of(redactedSql)), defaultDataset);
    return dataset == null ? null : Ascii.toLowerCase(dataset);
  }

  private @Nullable Double getStageMillis(Function<QueryStats.Timings, Duration> stage) {
    return stats == null ? null : toMillis(stage.apply(stats.timings()).toNanos());
  }

  private static double toMillis(long nanos) {
    return Math.round(nanos / 1e3) / 1e3;
  }
}
