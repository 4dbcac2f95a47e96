package dev.lockstep.benchmark.volume;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.benchmark.targets.NodeClient;
import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Commits an {@link EventHistory} with {@code lockstep commit}, as Parquet uploads in time order.
 */
record HistoryLoader(
    Path clusterDirectory, EventHistory history, NodeClient node, PrintWriter output) {
  private static final int CONCURRENT_COMMIT_COUNT = 12;

  /** The load waits for compaction above this backlog, which bounds the disk that it needs. */
  private static final int MAX_BACKLOG = 64;

  private static final int COMMITS_PER_PROGRESS_LINE = 100;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final List<Column> COLUMNS =
      Stream.of(EventColumn.values()).map(EventColumn::toColumn).toList();

  /** The commits have fixed idempotency keys, so this completes an interrupted load. */
  void loadHistory() {
    createTables();
    try (ExecutorService pool = Executors.newFixedThreadPool(CONCURRENT_COMMIT_COUNT)) {
      List<CompletableFuture<Void>> commits =
          IntStream.range(0, history.getDayCount() * EventHistory.COMMITS_PER_DAY)
              .mapToObj(index -> CompletableFuture.runAsync(() -> commitEvents(index), pool))
              .toList();
      try {
        commits.forEach(CompletableFuture::join);
      } finally {
        pool.shutdownNow();
      }
    }
  }

  private void createTables() {
    runCommit(
        "history-tables",
        "--sql",
        "CREATE SCHEMA history",
        "--sql",
        COLUMNS.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(
                joining(
                    ", ", "CREATE TABLE history.events (", ") CLUSTER BY (tenant_id, event_time)")),
        "--sql",
        IntStream.range(0, history.getVehicleCount())
            .mapToObj(vehicle -> Integer.toString(history.getTenant(vehicle)))
            .collect(
                joining(
                    ",",
                    "CREATE TABLE history.vehicles AS SELECT unnest(range(%d))::INT AS vehicle_id, unnest(string_split('"
                        .formatted(history.getVehicleCount()),
                    "', ','))::INT AS owner_id")),
        "--sql",
        "CREATE TABLE history.tenants (tenant_id INTEGER PRIMARY KEY, name VARCHAR)",
        "--sql",
        "INSERT INTO history.tenants SELECT range, 'tenant-' || range FROM range(%d)"
            .formatted(history.getTenantCount()));
  }

  private void commitEvents(int commitIndex) {
    String key = "history-" + commitIndex;
    if (node.fetchJson("/v1/commits/" + key).required("state").asText().equals("committed")) {
      return;
    }
    while (node.fetchMetric("lockstep_compaction_backlog") > MAX_BACKLOG) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    long rowCount = history.getRowsPerDay() / EventHistory.COMMITS_PER_DAY;
    Path file = clusterDirectory.resolve(key + ".parquet");
    try {
      Files.write(file, encodeRows(commitIndex * rowCount, (commitIndex + 1) * rowCount));
      runCommit(key, "--append", "history.events", file.toString());
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if ((commitIndex + 1) % COMMITS_PER_PROGRESS_LINE == 0) {
      output.printf("Committed %,d rows%n", (commitIndex + 1) * rowCount);
    }
  }

  private byte[] encodeRows(long firstRow, long endRow) throws IOException {
    ParquetEncoder encoder = new ParquetEncoder(COLUMNS);
    for (long next = firstRow; next < endRow; next += ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT) {
      long start = next;
      long end = Math.min(endRow, start + ParquetEncoder.MAX_ROW_GROUP_ROW_COUNT);
      encoder.writeRowGroup(
          (int) (end - start),
          (values, columnIndex) -> {
            EventColumn column = List.of(EventColumn.values()).get(columnIndex);
            for (long row = start; row < end; row++) {
              column.appendValue(column.computeCode(history, row), values);
            }
          });
    }
    return renameColumns(encoder.finish());
  }

  /** The encoder writes the physical names of a table's own files. */
  @SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
  private static byte[] renameColumns(byte[] file) throws IOException {
    int bodyLength = file.length - ParquetFooter.getTailLength(file, file.length);
    FileMetaData footer =
        Util.readFileMetaData(new ByteArrayInputStream(file, bodyLength, file.length - bodyLength));
    for (int index = 0; index < COLUMNS.size(); index++) {
      String name = COLUMNS.get(index).name();
      footer.getSchema().get(index + 1).setName(name);
      for (RowGroup rowGroup : footer.getRow_groups()) {
        rowGroup.getColumns().get(index).getMeta_data().setPath_in_schema(List.of(name));
      }
    }
    ByteArrayOutputStream renamed = new ByteArrayOutputStream();
    renamed.write(file, 0, bodyLength);
    Util.writeFileMetaData(footer, renamed);
    renamed.write(Ints.toByteArray(Integer.reverseBytes(renamed.size() - bodyLength)));
    renamed.write("PAR1".getBytes(UTF_8));
    return renamed.toByteArray();
  }

  private void runCommit(String key, String... operations) {
    String[] options = {"commit", "--dir", clusterDirectory.toString(), "--key", key};
    StringWriter messages = new StringWriter();
    int exitCode =
        LockstepCommand.createCommandLine()
            .setOut(new PrintWriter(messages))
            .setErr(new PrintWriter(messages))
            .execute(ObjectArrays.concat(options, operations, String.class));
    checkState(exitCode == 0, "the commit with key=%s failed: %s", key, messages);
  }
}
