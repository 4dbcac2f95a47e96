package dev.lockstep.differential.suite;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/measure-queries}. */
@Command(
    name = "measure-queries DIRECTORY",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
@SuppressWarnings({"FieldCanBeFinal", "NullAway.Init"}) // Picocli sets the fields.
public final class SuiteMain implements Callable<Integer> {
  @Option(names = "--dir", required = true, hidden = true)
  private Path directory;

  @Option(names = "--launcher", required = true, hidden = true)
  private String launcher;

  @Option(
      names = "--queries",
      description = "A regular expression for tpch/q1, tpcds/q14a, fleet/export, ...")
  private Pattern queryPattern = Pattern.compile(".*");

  @Option(names = "--runs", description = "Timed runs of each query, after one warm-up run.")
  private int runCount = 3;

  @Option(names = "--days", description = "The fleet's history. A day has 8.5 million readings.")
  private int dayCount = 3;

  @Option(
      names = "--in-memory",
      description = "Give DuckDB in-memory tables instead of Parquet files.")
  private boolean isInMemory;

  @Option(names = "--explain", description = "Print EXPLAIN ANALYZE of each query.")
  private boolean explains;

  private final Map<String, Double> ratiosByQuery = new LinkedHashMap<>();
  private int failureCount;

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    System.exit(new CommandLine(new SuiteMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    checkArgument(runCount > 0 && dayCount > 0, "--runs and --days must be positive");
    System.out.printf(
        "%-28s %11s %9s %6s  executor%n", "query", "lockstep_ms", "duckdb_ms", "ratio");
    runSuite("tpch", "tpch", new TpchWorkload());
    runSuite("tpcds", "tpcds", new TpcdsWorkload());
    runSuite("fleet", "fleet" + dayCount, new FleetWorkload(dayCount));
    for (String prefix : List.of("tpch/", "tpcds/", "fleet/", "")) {
      printSummary(prefix + "*", Maps.filterKeys(ratiosByQuery, name -> name.startsWith(prefix)));
    }
    System.out.printf("right=%d wrong_or_failed=%d%n", ratiosByQuery.size(), failureCount);
    return failureCount > 0 || ratiosByQuery.isEmpty() ? 1 : 0;
  }

  private static void printSummary(String label, Map<String, Double> ratios) {
    if (!ratios.isEmpty()) {
      Map.Entry<String, Double> worst =
          Collections.max(ratios.entrySet(), Map.Entry.comparingByValue());
      System.out.printf(
          "%s geometric_mean=%.2f worst=%.2f (%s)%n",
          label,
          Math.exp(ratios.values().stream().mapToDouble(Math::log).sum() / ratios.size()),
          worst.getValue(),
          worst.getKey());
    }
  }

  private void runSuite(String suite, String dataset, Workload workload)
      throws IOException, InterruptedException, SQLException {
    Map<String, String> queries =
        Maps.filterKeys(
            workload.readQueries(), name -> queryPattern.matcher(suite + "/" + name).matches());
    if (queries.isEmpty()) {
      return;
    }
    try (PlainDuckDb duckDb = new PlainDuckDb(directory.resolve("spill"));
        SuiteDataset lockstep = new SuiteDataset(launcher, directory.resolve("cluster"), dataset)) {
      List<Path> tableDirectories = generateTables(workload, duckDb, directory.resolve(dataset));
      for (Path table : tableDirectories) {
        duckDb.execute(
            "CREATE %s %s AS FROM %s"
                .formatted(
                    isInMemory ? "TABLE" : "VIEW",
                    table.getFileName(),
                    PlainDuckDb.quote(table.resolve("*.parquet"))));
      }
      lockstep.loadTables(workload, duckDb, tableDirectories);
      for (Map.Entry<String, String> query : queries.entrySet()) {
        String name = suite + "/" + query.getKey();
        try {
          measureQuery(name, query.getValue(), duckDb, lockstep);
        } catch (SQLException e) {
          failureCount++;
          System.out.println(name + " FAILED: " + e.getMessage());
        }
      }
    }
  }

  /** Returns the directory of each table. Those of an earlier run are reused. */
  private static List<Path> generateTables(
      Workload workload, PlainDuckDb duckDb, Path outputDirectory)
      throws IOException, SQLException {
    if (!Files.exists(outputDirectory)) {
      Path partialDirectory = Path.of(outputDirectory + ".partial");
      workload.generateTables(duckDb, partialDirectory);
      Files.move(partialDirectory, outputDirectory);
    }
    return MoreFiles.listFiles(outputDirectory);
  }

  /** The engines take turns, so that other load on the machine slows both. */
  private void measureQuery(String name, String sql, PlainDuckDb duckDb, SuiteDataset lockstep)
      throws IOException, InterruptedException, SQLException {
    List<JsonNode> sortKeys = duckDb.parseSortKeys(sql);
    List<Long> duckDbNanos = new ArrayList<>();
    List<Long> lockstepNanos = new ArrayList<>();
    Set<String> executors = new TreeSet<>();
    for (int run = 0; run <= runCount; run++) {
      long startNanos = System.nanoTime();
      List<List<@Nullable Object>> expected = duckDb.queryRows(sql);
      long middleNanos = System.nanoTime();
      JsonNode result = lockstep.runQuery(sql);
      lockstepNanos.add(System.nanoTime() - middleNanos);
      duckDbNanos.add(middleNanos - startNanos);
      Optional<String> difference = Answers.findDifference(expected, result, sortKeys);
      if (difference.isPresent()) {
        throw new SQLException("wrong answer: " + difference.get());
      }
      executors.add(
          (result.at("/stats/executor").asText()
                  + " "
                  + result.at("/stats/fallback_reason").asText(""))
              .strip());
    }
    double lockstepMillis =
        Quantiles.median().compute(lockstepNanos.subList(1, runCount + 1)) / 1e6;
    double duckDbMillis = Quantiles.median().compute(duckDbNanos.subList(1, runCount + 1)) / 1e6;
    ratiosByQuery.put(name, lockstepMillis / duckDbMillis);
    System.out.printf(
        "%-28s %11.1f %9.1f %6.2f  %s%n",
        name,
        lockstepMillis,
        duckDbMillis,
        lockstepMillis / duckDbMillis,
        String.join(", ", executors));
    if (explains) {
      lockstep
          .runQuery("EXPLAIN ANALYZE " + sql)
          .required("rows")
          .forEach(row -> System.out.println("  " + row.path(0).asText()));
    }
  }
}
