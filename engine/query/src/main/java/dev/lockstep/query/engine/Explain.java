package dev.lockstep.query.engine;

import com.google.common.collect.Lists;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.executor.operator.group.RollupDecision;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.ColumnarResult;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.QueryStats;
import dev.lockstep.scan.ScanRequest;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * EXPLAIN: what pruning keeps, and which executor runs the statement.
 *
 * @param analyze whether to run the statement and report its cost
 */
record Explain(String statement, boolean analyze) {
  static final List<ResultColumn> COLUMNS = List.of(new ResultColumn("plan", "VARCHAR"));
  private static final Pattern KEYWORD = Pattern.compile("EXPLAIN", Pattern.CASE_INSENSITIVE);

  /** What the Java executor would read. */
  record Scans(List<ScanRequest> requests, List<RollupDecision> rollups) {}

  static Optional<Explain> parse(String sql) {
    // The search spares most statements a second tokenization.
    List<Token> tokens = KEYWORD.matcher(sql).find() ? Lexer.tokenize(sql) : List.of();
    if (tokens.size() < 2 || !tokens.getFirst().matches("EXPLAIN")) {
      return Optional.empty();
    }
    boolean analyze = tokens.get(1).matches("ANALYZE") || tokens.get(1).matches("ANALYSE");
    return Optional.of(
        new Explain(sql.substring(tokens.get(analyze ? 1 : 0).getEndOffset()), analyze));
  }

  QueryResult run(JavaRun javaRun) {
    Optional<Scans> scans = javaRun.planScans();
    StatementRun run = javaRun.createFallback();
    run.validate();
    List<String> lines =
        new ArrayList<>(
            Lists.transform(
                scans.map(Scans::requests).orElse(run.listScans()), Explain::describeScan));
    lines.addAll(
        Lists.transform(
            scans.isPresent() ? scans.get().rollups() : run.listRollupDecisions(),
            Explain::describeRollup));
    if (analyze) {
      long rowCount = 0;
      javaRun.enableProfiling();
      Optional<ColumnarResult> computed = javaRun.openResult();
      try (QueryResult result = computed.isPresent() ? computed.get() : run.openResult()) {
        while (result.readRow() != null) {
          rowCount++;
        }
        javaRun.getOperatorLines().forEach(line -> lines.add("operator " + line));
        lines.addAll(describeCost(rowCount, result.getStats()));
      }
    }
    String reason = javaRun.getFallbackReason();
    lines.add(reason == null ? "executor java" : "executor duckdb fallback_reason=" + reason);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    lines.forEach(line -> rows.add(Collections.singletonList(line)));
    return run.wrapRows(new RowBatch(COLUMNS, rows, true));
  }

  private static String describeScan(ScanRequest scan) {
    List<FileEntry> entries = scan.table().listEntries(scan.filter());
    List<DataFile> files =
        entries.stream().flatMap(entry -> entry.content().findFile().stream()).toList();
    return "scan %s columns=%s file_count=%d pruned_file_count=%d predicate_deletes=%d file_bytes=%d"
        .formatted(
            scan.table().getName(),
            Lists.transform(scan.columns(), Column::name),
            files.size(),
            scan.table().countFiles() - files.size(),
            entries.size() - files.size(),
            files.stream().mapToLong(file -> file.location().length()).sum());
  }

  private static String describeRollup(RollupDecision decision) {
    return switch (decision) {
      case RollupDecision.Used(var view, int aggregatedFileCount, int rawFileCount) ->
          "materialized_view %s aggregated_file_count=%d raw_file_count=%d"
              .formatted(view, aggregatedFileCount, rawFileCount);
      case RollupDecision.Unused(var view, String reason) ->
          "materialized_view %s unused_reason=%s".formatted(view, reason);
    };
  }

  private static List<String> describeCost(long rowCount, QueryStats stats) {
    QueryStats.Timings timings = stats.timings();
    return List.of(
        "result rows=%d".formatted(rowCount),
        "cache hits=%d misses=%d fetched_bytes=%d"
            .formatted(stats.cacheHitCount(), stats.cacheMissCount(), stats.fetchedBytes()),
        "time parse=%s plan=%s fetch=%s queue=%s execute=%s"
            .formatted(
                Stream.of(
                        timings.parse(),
                        timings.plan(),
                        timings.fetch(),
                        timings.queue(),
                        timings.execute())
                    .map(Explain::formatMillis)
                    .toArray()));
  }

  private static String formatMillis(Duration duration) {
    return String.format(Locale.ROOT, "%.2fms", duration.toNanos() / 1e6);
  }
}
