package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.process.ChildProcess;
import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.process.ProcessGroup;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What one statement's use of a DuckDB process does to the statements of other clients. */
final class NeighborIsolationTest {
  private static final String STREAM = "FROM range(2000000)";
  private static final String RANDOM_STREAM = "SELECT random() FROM range(2000000)";
  private static final String ENDLESS_RANDOM_STREAM =
      "SELECT repeat(uuid()::TEXT, 1000) FROM range(1000000000000)";

  private final ProcessGroup processes = Supervisor.getInstance().getGroup(Workload.QUERIES);
  private Database database;

  @BeforeEach
  void openDatabase(@TempDir Path directory) {
    database = new Database(directory, 1, 112 << 20);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void repeatsAloneAStatementThatLacksTheMemoryOfOthers() {
    Execution holder = openExecution("holder");
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    String source =
        registerSource(
            holder,
            () -> {
              pause.complete(null);
              resumption.join();
            });
    // The second input of the aggregate is read while it holds the state of the first.
    CompletableFuture<Object> held =
        CompletableFuture.supplyAsync(
            () ->
                holder
                    .startQuery(
                        "SELECT median(range) FROM (FROM range(4000000) UNION ALL FROM %s)"
                            .formatted(source))
                    .getScalar(),
            Futures.VIRTUAL_THREADS);
    CompletableFuture.anyOf(pause, held).join();

    try {
      assertThat(query("neighbor", "SELECT median(range) FROM range(4000001)"))
          .isEqualTo(2000000.0);
    } finally {
      resumption.complete(null);
    }
    assertThat(held.join()).isEqualTo(1999999.0);
  }

  /** A cancelled write keeps its memory for 5 s of CPU time if it is inside a function. */
  @Test
  void repeatsAloneAStatementThatLacksTheMemoryOfACancelledOne() {
    Execution holder = openExecution("holder");
    holder.setWorkload(Workload.WRITES);
    CompletableFuture<Void> start = new CompletableFuture<>();
    String sql =
        "SELECT median(range) FROM (FROM range(4000000) UNION ALL SELECT (repeat('a', n * 1000000) LIKE chr(37) || repeat('a', n * 100000) || '_b')::BIGINT FROM %s)"
            .formatted(registerSource(holder, () -> start.complete(null)));
    CompletableFuture.anyOf(
            start,
            CompletableFuture.supplyAsync(() -> holder.startQuery(sql), Futures.VIRTUAL_THREADS))
        .join();
    double initialCpuSeconds = Supervisor.getInstance().readCpuSeconds();
    waitUntil(() -> Supervisor.getInstance().readCpuSeconds() > initialCpuSeconds + 2);
    holder.expire();

    try (Execution neighbor = openExecution("neighbor")) {
      neighbor.setWorkload(Workload.WRITES);
      assertThat(neighbor.startQuery("SELECT median(range) FROM range(4000001)").getScalar())
          .isEqualTo(2000000.0);
    } finally {
      killProcesses();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAStatementThatLacksMemoryAlone(boolean isStreamRepeatable) {
    (isStreamRepeatable ? openRepeatable("stream") : openExecution("stream")).startQuery(STREAM);

    assertThatThrownBy(() -> query("large", "SELECT median(range) FROM range(100000000)"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void isolatesAShapeWhoseCancellationEndedTheProcess() {
    expireUnstoppableStatement();
    Execution stream = openExecution("stream");
    stream.startQuery(RANDOM_STREAM);

    expireUnstoppableStatement();

    assertThat(countRemainingRows(stream)).isPositive();
  }

  @Test
  void keepsAnUnrepeatableStreamWhileAnotherStatementEndsTheProcess() {
    Execution stream = openExecution("stream");
    stream.startQuery(RANDOM_STREAM);

    expireUnstoppableStatement();

    assertThat(countRemainingRows(stream)).isPositive();
  }

  @Test
  void keepsAnEndlessUnrepeatableStreamWhileAnotherStatementEndsTheProcess() {
    ChildProcess original = processes.getSharedProcess();
    Execution stream = openExecution("stream");
    stream.startQuery(ENDLESS_RANDOM_STREAM);
    waitUntil(() -> !processes.getSharedProcess().equals(original));

    expireUnstoppableStatement();

    readBeyondSpool(stream);
    assertThat(original.isRunning()).isTrue();
    stream.close();
    waitUntil(() -> !original.isRunning());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/duckdb-restart-breaks-long-streams.md",
      withExceptions = LockstepException.class)
  void keepsAnEndlessUnrepeatableStreamWhoseOwnProcessEnds() {
    ChildProcess original = processes.getSharedProcess();
    Execution stream = openExecution("stream");
    stream.startQuery(ENDLESS_RANDOM_STREAM);

    original.kill(ExitCause.STOPPED);

    readBeyondSpool(stream);
  }

  @Test
  void keepsAStreamWhileAnotherStatementEndsTheProcess() {
    Execution stream = openRepeatable("stream");
    RowBatch firstBatch = stream.startQuery(STREAM);

    expireUnstoppableStatement();

    assertThat(firstBatch.rows().size() + countRemainingRows(stream)).isEqualTo(2_000_000);
  }

  @Test
  void continuesRowsWithoutAGapAfterEachCrash() {
    Execution stream = openRepeatable("stream");
    long expectedValue = 0;

    for (RowBatch batch = stream.startQuery(STREAM); ; batch = stream.readBatch()) {
      long firstValue = expectedValue;
      for (var row : batch.rows()) {
        assertThat(row.getFirst()).isEqualTo(expectedValue++);
      }
      if (firstValue / 700_000 < expectedValue / 700_000) {
        processes.getSharedProcess().kill(ExitCause.CRASH);
      }
      if (batch.last()) {
        break;
      }
    }

    assertThat(expectedValue).isEqualTo(2_000_000);
  }

  @Test
  void continuesAnArrowStreamAfterACrash() throws IOException {
    String sql = "SELECT range, md5(range::TEXT), nullif(range % 3, 0) FROM range(1000000)";
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    openExecution("export").startArrowQuery(sql).writeTo(expected);
    ByteArrayOutputStream actual =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (size() <= 5_000_000 && size() + length > 5_000_000) {
              killProcesses();
            }
            super.write(bytes, offset, length);
          }
        };

    openRepeatable("export").startArrowQuery(sql).writeTo(actual);

    assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray())).isEqualTo(-1);
  }

  @Test
  void finishesAStatementWhileTheSharedProcessKeepsStopping() {
    Execution execution = openExecution("report");
    String source =
        registerSource(
            execution,
            () -> {
              if (processes.getIsolationPermit().availablePermits() > 0) {
                processes.getSharedProcess().kill(ExitCause.STOPPED);
                killProcesses();
              }
            });

    assertThat(execution.startQuery("SELECT n FROM " + source).getScalar()).isEqualTo(7);
  }

  @Test
  void repeatsAnIsolatedStatementAfterOneSigkill() {
    Execution execution = openExecution("page");
    AtomicInteger scanCount = new AtomicInteger();
    String source =
        registerSource(
            execution,
            () -> {
              // The first signal hits the shared process, and the second the isolated one.
              if (scanCount.incrementAndGet() <= 2) {
                killProcesses();
              }
            });

    assertThat(execution.startQuery("SELECT n FROM " + source).getScalar()).isEqualTo(7);
  }

  @Test
  void runsAShapeWhileItsInterruptedReaderStreamsAgain() {
    Execution interrupted = openRepeatable("export");
    interrupted.startQuery(RANDOM_STREAM);
    killProcesses();
    assertThatThrownBy(() -> countRemainingRows(interrupted))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);

    openExecution("export").startQuery(STREAM);

    assertThat(query("export", "FROM range(1)")).isEqualTo(0L);
  }

  @Test
  void logsNoValueOfAFailure() {
    assertThat(ErrorTranslator.redactValues("INTERNAL Error: Failed to fold 'secret' or 4711"))
        .isEqualTo("INTERNAL Error: Failed to fold ...");
    assertThat(
            ErrorTranslator.redactValues(
                "IO Error: Could not write file \"a\": No space left on device"))
        .isEqualTo("IO Error: Could not write file ... No space left on device");
  }

  /** Returns once the process of the statement has ended. */
  private void expireUnstoppableStatement() {
    Execution execution = openExecution("unstoppable");
    CompletableFuture<ChildProcess> start = new CompletableFuture<>();
    String source =
        registerSource(
            execution,
            () ->
                start.complete(
                    processes.getIsolationPermit().availablePermits() > 0
                        ? processes.getSharedProcess()
                        : processes.getIsolatedProcess()));
    var _ =
        CompletableFuture.supplyAsync(
            () ->
                execution.startQuery(
                    "SELECT (repeat('a', n * 1000000) LIKE chr(37) || repeat('a', n * 100000) || '_b')::BIGINT FROM "
                        + source),
            Futures.VIRTUAL_THREADS);
    ChildProcess process = start.join();
    double initialCpuSeconds = Supervisor.getInstance().readCpuSeconds();
    waitUntil(() -> Supervisor.getInstance().readCpuSeconds() > initialCpuSeconds + 2);
    execution.expire();
    waitUntil(() -> !process.isRunning());
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  private static void killProcesses() {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      child.destroyForcibly();
      child.onExit().join();
    }
  }

  private Execution openExecution(String shape) {
    Execution execution = database.openExecution(Duration.ofMinutes(2));
    execution.setShape(shape);
    return execution;
  }

  private Execution openRepeatable(String shape) {
    Execution execution = openExecution(shape);
    execution.markRepeatable();
    return execution;
  }

  private Object query(String shape, String sql) {
    try (Execution execution = openExecution(shape)) {
      return execution.startQuery(sql).getScalar();
    }
  }

  /** Returns a FROM item with one row, in which n is 7. */
  private static String registerSource(Execution execution, Runnable onScan) {
    return execution.registerRowSource(
        RowSource.ofRows(
            List.of(new Column(1, "n", ColumnType.of(TypeKind.INTEGER), true)),
            1,
            () -> {
              onScan.run();
              return List.of(List.<Object>of(7)).iterator();
            }));
  }

  /** The spool holds at most 6,600 rows of {@link #ENDLESS_RANDOM_STREAM}. */
  private static void readBeyondSpool(Execution stream) {
    for (int rowCount = 0; rowCount < 8_000; ) {
      rowCount += stream.readBatch().rows().size();
    }
  }

  private static int countRemainingRows(Execution execution) {
    int rowCount = 0;
    RowBatch batch;
    do {
      batch = execution.readBatch();
      rowCount += batch.rows().size();
    } while (!batch.last());
    return rowCount;
  }
}
