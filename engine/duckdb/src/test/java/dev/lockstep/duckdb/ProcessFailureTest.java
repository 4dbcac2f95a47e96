package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.process.ProcessGroup;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.duckdb.protocol.ProcessControl;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that end their DuckDB process, and the statements beside them. */
final class ProcessFailureTest {
  private static final String EXPONENTIAL_PARSE =
      "SELECT json_serialize_sql('%sDELETE FROM t%s')"
          .formatted("WITH a AS (".repeat(12), ") DELETE FROM t".repeat(12));

  /** A block, its nonce and its tag. */
  private static final int SPILL_SLOT_BYTES = (256 << 10) + 32;

  @TempDir Path directory;
  private Database database;

  @BeforeEach
  void openDatabase() {
    database = new Database(directory, 1, 64 << 20);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void refusesAnExecutionAfterItsCloseWithARetryableError() {
    database.close();
    assertFails(ErrorCode.UNAVAILABLE, "shutting down", () -> openExecution("late"));
    openDatabase();
  }

  @Test
  void repeatsOtherQueriesAfterACrashAndQuarantinesItsShape() {
    Execution session = openExecution("session");
    session.setWorkload(Workload.WRITES);
    session.execute("CREATE TEMP TABLE t AS SELECT random() AS r");
    Object stored = session.startQuery("FROM t").getScalar();
    Execution streaming = openExecution("streaming");
    streaming.markRepeatable(); // Without a spool, the stream shows which process has crashed.
    streaming.startQuery("SELECT random() FROM range(200000)");
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Object> paused = startPausedQuery(openExecution("paused"), "", resumption);

    crashProcess();

    resumption.complete(null);
    assertThat(paused.join()).isEqualTo(7);
    assertThat(session.startQuery("FROM t").getScalar()).isEqualTo(stored);
    assertFails(ErrorCode.UNAVAILABLE, "retry the statement", () -> readRemainingRows(streaming));

    Execution later = openExecution("later");
    later.markRepeatable();
    later.startQuery("SELECT random() FROM range(200000)");
    crashProcess();
    readRemainingRows(later);
  }

  @Test
  void recreatesTemporaryTablesOnlyIfTheirRowsWereNotSeen() {
    Execution observed = openExecution("observed");
    observed.execute("CREATE TEMP TABLE t AS SELECT random()");
    observed.startQuery("FROM t");
    Execution unobserved = openExecution("unobserved");
    unobserved.execute("CREATE TEMP TABLE t AS SELECT random()");
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Object> paused = startPausedQuery(unobserved, ", t", resumption);

    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      child.destroyForcibly();
      child.onExit().join();
    }
    resumption.complete(null);

    assertThat(paused.join()).isEqualTo(7);
    assertFails(ErrorCode.UNAVAILABLE, "retry the statement", () -> observed.startQuery("FROM t"));
  }

  @Test
  void reportsTheNestingLimitOfSerializedStatements() {
    String sql =
        "SELECT json_deserialize_sql(json_serialize_sql('SELECT a" + " + a".repeat(200) + "'))";
    assertFails(
        ErrorCode.LIMIT_EXCEEDED, "nested too deeply", () -> openExecution("deep").queryAll(sql));
  }

  @Test
  void limitsMemoryThatDuckDbDoesNotCount() {
    assertFails(
        ErrorCode.LIMIT_EXCEEDED,
        "memory limit",
        () -> openExecution("parse").queryAll(EXPONENTIAL_PARSE));
    assertThat(openExecution("next").queryAll("SELECT 1").getScalar()).isEqualTo(1);
  }

  @Test
  void limitsSpillFiles() {
    database.close();
    database = new Database(directory, 1, 8 << 20);
    assertFails(
        ErrorCode.LIMIT_EXCEEDED,
        "spill limit of 128 MiB",
        () ->
            query(
                "WITH t AS MATERIALIZED (SELECT hash(range) h FROM range(100000000)) SELECT max(h) FROM t WHERE h > (SELECT min(h) FROM t)"));
  }

  /** Only a neighbor, which may hold a part of the spill space, justifies a second run. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 2"})
  void refusesAStatementBeyondTheSpillLimitAfterTheFewestRuns(
      boolean hasNeighbor, int expectedRunCount) {
    database.close();
    // A statement of an earlier test that is still being cancelled would be a neighbor.
    Supervisor.getInstance().getGroup(Workload.QUERIES).getSharedProcess().kill(ExitCause.STOPPED);
    database = new Database(directory, 1, 8 << 20);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    CompletableFuture<Object> neighbor = startPausedQuery(openExecution("page"), "", resumption);
    if (!hasNeighbor) {
      resumption.complete(null);
      neighbor.join();
    }
    Execution execution = openExecution("spill");
    AtomicInteger runCount = new AtomicInteger();
    String sql =
        "WITH t AS MATERIALIZED (SELECT hash(range + (SELECT n FROM %s)) h FROM range(100000000)) SELECT max(h) FROM t WHERE h > (SELECT min(h) FROM t)"
            .formatted(registerSource(execution, runCount::incrementAndGet));

    try {
      assertFails(ErrorCode.LIMIT_EXCEEDED, "spill limit", () -> execution.startQuery(sql));
    } finally {
      resumption.complete(null);
    }

    assertThat(runCount).hasValue(expectedRunCount);
    assertThat(neighbor.join()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAnErrorBeforeTheFirstRowAfterOneRun(boolean isArrow) {
    Execution execution = openExecution("cast");
    AtomicInteger runCount = new AtomicInteger();
    String sql =
        "SELECT ('é' || n)::INT FROM " + registerSource(execution, runCount::incrementAndGet);

    assertFails(
        ErrorCode.INVALID_SQL,
        "Could not convert string 'é7'",
        isArrow ? () -> execution.startArrowQuery(sql) : () -> execution.startQuery(sql));

    assertThat(runCount).hasValue(1);
  }

  /** The values are spilled in plain blocks, in compressed blocks and in files of their own. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "hash(range); 2000000",
        "repeat('a', 200) || range; 200000",
        "repeat(md5(range::TEXT), 20000 * (range % 2048 = 0)::INT); 150000"
      })
  void failsAStatementWhoseSpillFileIsDamaged(String value, int rowCount) throws IOException {
    database.close();
    database = new Database(directory, 1, 16 << 20);
    Execution execution = openExecution("spill");
    execution.startQuery(
        "WITH t AS MATERIALIZED (SELECT range i, %s v FROM range(%d)) SELECT v, repeat('b', 200) FROM t, (SELECT min(i) m FROM t) WHERE i >= m"
            .formatted(value, rowCount));

    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        damageFile(file);
      }
    }

    assertFails(ErrorCode.UNAVAILABLE, "local disk", () -> readRemainingRows(execution));
  }

  /** A lost write leaves another authentic block in a slot, as this copy does. */
  @Test
  void failsAStatementWhoseSpillFileHasAnOlderBlock() throws IOException {
    database.close();
    database = new Database(directory, 1, 16 << 20);
    Execution execution = openExecution("spill");
    execution.execute("CREATE TEMP TABLE t AS SELECT hash(range) AS h FROM range(4000000)");
    Path file;
    try (Stream<Path> paths = Files.walk(directory)) {
      file = paths.filter(path -> path.toString().contains("DEFAULT-0")).findAny().orElseThrow();
    }
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      byte[] slot = new byte[SPILL_SLOT_BYTES];
      content.readFully(slot);
      content.write(slot);
    }

    assertFails(
        ErrorCode.UNAVAILABLE, "local disk", () -> execution.startQuery("SELECT sum(h) FROM t"));
  }

  /** Each pass evicts the blocks of the previous one into the slots that it has just read. */
  @Test
  void readsBlocksFromReusedSpillSlots() {
    database.close();
    database = new Database(directory, 1, 16 << 20);
    Object expectedSum = query("SELECT sum(hash(range)) FROM range(4000000)");
    Execution execution = openExecution("spill");
    execution.execute("CREATE TEMP TABLE t AS SELECT hash(range) AS h FROM range(4000000)");
    assertThat(directory).isDirectoryRecursivelyContaining("glob:**DEFAULT-0*");

    for (int pass = 0; pass < 2; pass++) {
      assertThat(execution.startQuery("SELECT sum(h) FROM t").getScalar()).isEqualTo(expectedSum);
    }
  }

  private static void damageFile(Path file) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      for (long offset = 100; offset < content.length(); offset += 1 << 20) {
        content.seek(offset);
        content.writeLong(1);
      }
    }
  }

  @Test
  void refusesAHugeValue() {
    database.close();
    database = new Database(directory, 1, 2L << 30);
    assertFails(
        ErrorCode.LIMIT_EXCEEDED, "a row of the result", () -> query("SELECT range(10000000)"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(range + n) FROM %s, range(1000000000000)",
        "SELECT (repeat('a', n * 1000000) LIKE chr(37) || repeat('a', n * 100000) || '_b')::BIGINT FROM %s"
      })
  void stopsTheWorkOfACancelledStatement(String sql) throws Exception {
    Execution execution = openExecution(sql);
    CompletableFuture<Void> start = new CompletableFuture<>();
    String source = registerSource(execution, () -> start.complete(null));
    CompletableFuture<RowBatch> result =
        CompletableFuture.supplyAsync(
            () -> execution.startQuery(sql.formatted(source)), Futures.VIRTUAL_THREADS);
    start.join();
    Duration initialCpuTime = getChildCpuTime();
    while (getChildCpuTime().minus(initialCpuTime).toMillis() < 200) {
      Thread.sleep(10);
    }

    execution.expire();

    assertFails(ErrorCode.LIMIT_EXCEEDED, "timeout", () -> Futures.await(result));
    // Either statement would otherwise use a core for hours.
    for (Duration previous = null; !getChildCpuTime().equals(previous); Thread.sleep(300)) {
      previous = getChildCpuTime();
    }
    assertThat(query("SELECT 1")).isEqualTo(1);
  }

  @Test
  void childGetsNoCredentialsAndEndsWithItsParent() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            ParentProcess.class.getName());
    builder.environment().put("LOCKSTEP_STORE_SECRET_ACCESS_KEY", "test-secret");
    Process parent = builder.start();
    assertThat(parent.inputReader().readLine()).isEqualTo("1");
    ProcessHandle child = parent.children().findFirst().orElseThrow();
    assertThat(Files.readString(Path.of("/proc/" + child.pid() + "/environ")))
        .contains("CLASSPATH")
        .doesNotContain("test-secret");

    parent.destroyForcibly();

    while (ProcessControl.readResidentBytes(child.pid()) > 0) {
      Thread.sleep(10);
    }
    assertThat(directory).isEmptyDirectory();
  }

  /** Runs one statement, and then waits to be killed. */
  static final class ParentProcess {
    private ParentProcess() {}

    public static void main(String[] arguments) throws InterruptedException {
      Database database = new Database(Path.of(System.getProperty("java.io.tmpdir")), 1, 64 << 20);
      IO.println(database.openExecution(Duration.ofMinutes(1)).queryAll("SELECT 1").getScalar());
      Thread.sleep(Duration.ofMinutes(1));
    }
  }

  /** Runs a statement that gets SIGSEGV in each process that runs it. */
  private void crashProcess() {
    try (Execution execution = openExecution("crash")) {
      String source = registerSource(execution, ProcessFailureTest::sendSegmentationFault);
      assertFails(
          ErrorCode.INTERNAL,
          "crashed the SQL engine",
          () -> execution.startQuery("SELECT n FROM " + source));
    }
  }

  private static void sendSegmentationFault() {
    ProcessGroup processes = Supervisor.getInstance().getGroup(Workload.QUERIES);
    long pid =
        processes.getIsolationPermit().availablePermits() > 0
            ? processes.getSharedProcess().getPid()
            : processes.getIsolatedProcess().getPid();
    CompletableFuture<ProcessHandle> exit = ProcessHandle.of(pid).orElseThrow().onExit();
    try {
      new ProcessBuilder("sh", "-c", "kill -s SEGV " + pid).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    exit.join();
  }

  private static Duration getChildCpuTime() {
    return ProcessHandle.current()
        .children()
        .map(ProcessHandle::info)
        .filter(info -> info.commandLine().orElse("").endsWith(Workload.QUERIES.name()))
        .flatMap(info -> info.totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  private Execution openExecution(String shape) {
    Execution execution = database.openExecution(Duration.ofMinutes(2));
    execution.setShape(shape);
    return execution;
  }

  private Object query(String sql) {
    try (Execution execution = openExecution(sql)) {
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

  /** Returns once the query runs. It continues after {@code resumption}. */
  private static CompletableFuture<Object> startPausedQuery(
      Execution execution, String otherTables, CompletableFuture<Void> resumption) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    String source =
        registerSource(
            execution,
            () -> {
              start.complete(null);
              resumption.join();
            });
    CompletableFuture<Object> result =
        CompletableFuture.supplyAsync(
            () -> {
              try (execution) {
                return execution.startQuery("SELECT n FROM " + source + otherTables).getScalar();
              }
            },
            Futures.VIRTUAL_THREADS);
    CompletableFuture.anyOf(start, result).join();
    return result;
  }

  private static void readRemainingRows(Execution execution) {
    RowBatch batch;
    do {
      batch = execution.readBatch();
    } while (!batch.last());
  }

  private static void assertFails(ErrorCode code, String message, Runnable action) {
    LockstepException error = assertThrows(LockstepException.class, action::run);
    assertThat(error).hasMessageContaining(message);
    assertThat(error.getCode()).isEqualTo(code);
  }
}
