package dev.lockstep.benchmark.command;

import com.google.common.math.Quantiles;
import dev.lockstep.client.ArrowResult;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.sql.SqlLiterals;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.duckdb.DuckDBResultSet;

/** The part of {@code bin/measure-interfaces} that times the Java client, JDBC and plain DuckDB. */
public final class InterfaceBenchmark {
  private static final String EXPORT = "SELECT * FROM bench.events";
  private static final Duration SMALL_DURATION = Duration.ofSeconds(2);
  private static final int MIN_RUN_COUNT = 3;

  private final String nameFilter;

  private InterfaceBenchmark(String nameFilter) {
    this.nameFilter = nameFilter;
  }

  /** Takes the cluster's directory, its PostgreSQL port, the panel's SQL and a filter of names. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    ClientConfig config = ClientConfig.fromClusterDirectory(directory);
    InterfaceBenchmark benchmark = new InterfaceBenchmark(arguments[3]);
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + arguments[1] + "/lockstep",
            "lockstep",
            config.token())) {
      benchmark.measureJdbc(connection, arguments[2]);
    }
    try (LockstepClient client = LockstepClient.create(config)) {
      benchmark.measureClient(client, arguments[2], directory.resolve("events.parquet"));
    }
    benchmark.measureDuckDb(directory);
  }

  private void measureJdbc(Connection connection, String panel) throws Exception {
    try (Statement statement = connection.createStatement()) {
      measureAction(
          "panel, JDBC", SMALL_DURATION, () -> countValues(statement.executeQuery(panel)));
      measureAction(
          "commit, JDBC",
          SMALL_DURATION,
          () -> statement.execute("INSERT INTO bench.totals VALUES (1, 2)"));
      connection.setAutoCommit(false);
      statement.setFetchSize(50_000);
      measureAction(
          "export, JDBC", Duration.ZERO, () -> countValues(statement.executeQuery(EXPORT)));
    }
  }

  private static long countValues(ResultSet rows) throws SQLException {
    long valueCount = 0;
    int columnCount = rows.getMetaData().getColumnCount();
    while (rows.next()) {
      for (int column = 1; column <= columnCount; column++) {
        valueCount += rows.getString(column) == null ? 0 : 1;
      }
    }
    return valueCount;
  }

  private void measureClient(LockstepClient client, String panel, Path file) throws Exception {
    measureAction("panel, Java", SMALL_DURATION, () -> client.query(Query.of(panel)));
    measureAction(
        "commit, Java",
        SMALL_DURATION,
        () ->
            client.runRepeatableTransaction(
                UUID.randomUUID().toString(),
                transaction ->
                    transaction.append(
                        "bench.totals", MemoryRows.of(List.of(Map.of("id", 1, "total", 2))))));
    try (BufferAllocator allocator = new RootAllocator()) {
      measureAction(
          "export, Java",
          Duration.ZERO,
          () -> {
            try (ArrowResult result = client.queryArrow(Query.of(EXPORT), allocator)) {
              return countBatches(result.reader());
            }
          });
    }
    AtomicInteger tableCount = new AtomicInteger();
    measureAction(
        "load, Java",
        Duration.ZERO,
        () ->
            client.runRepeatableTransaction(
                UUID.randomUUID().toString(),
                transaction ->
                    transaction.append(
                        "bench.java_" + tableCount.getAndIncrement(), InputFiles.open(file))));
  }

  private static int countBatches(ArrowReader reader) throws IOException {
    int batchCount = 0;
    while (reader.loadNextBatch()) {
      batchCount++;
    }
    return batchCount;
  }

  private void measureDuckDb(Path directory) throws Exception {
    String copy = SqlLiterals.quote(directory.resolve("copy.parquet").toString());
    try (Connection connection =
            DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
        Statement statement = connection.createStatement();
        BufferAllocator allocator = new RootAllocator()) {
      for (String format : List.of("csv", "parquet")) {
        String sql =
            "COPY (FROM %s) TO %s (COMPRESSION zstd)"
                .formatted(
                    SqlLiterals.quote(directory.resolve("events." + format).toString()), copy);
        statement.execute(sql);
        measureAction("load, plain DuckDB " + format, Duration.ZERO, () -> statement.execute(sql));
      }
      measureAction(
          "export, plain DuckDB",
          Duration.ZERO,
          () -> {
            try (var rows = (DuckDBResultSet) statement.executeQuery("FROM " + copy);
                var reader = (ArrowReader) rows.arrowExportStream(allocator, 65_536)) {
              return countBatches(reader);
            }
          });
    }
  }

  private void measureAction(String name, Duration duration, Callable<?> action) throws Exception {
    if (name.contains(nameFilter)) {
      var _ = measureMedianMillis(action, duration, 1);
      System.out.printf(
          Locale.ROOT, "%s: %.2f ms%n", name, measureMedianMillis(action, duration, MIN_RUN_COUNT));
    }
  }

  private static double measureMedianMillis(Callable<?> action, Duration duration, int minCount)
      throws Exception {
    List<Double> times = new ArrayList<>();
    long firstStartNanos = MonotonicClock.SYSTEM.getNanos();
    while (times.size() < minCount
        || !MonotonicClock.SYSTEM.hasElapsed(firstStartNanos, duration)) {
      long startNanos = MonotonicClock.SYSTEM.getNanos();
      action.call();
      times.add((MonotonicClock.SYSTEM.getNanos() - startNanos) / 1e6);
    }
    return Quantiles.median().compute(times);
  }
}
