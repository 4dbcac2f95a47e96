package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Workload;
import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.query.QueryCancelledException;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamingResultTest extends EngineTestBase {
  private static final String ENDLESS = "SELECT sum(range) FROM range(1000000000000)";
  private static final String FAILS_LATE =
      "SELECT (CASE WHEN range = 9000000 THEN 'x' ELSE '1' END)::BIGINT FROM range(10000000)";

  @Test
  void reportsAnErrorInTheMiddleOfAResult() {
    try (QueryResult result = execute(FAILS_LATE)) {
      assertThat(result.readRow()).containsExactly(1L);
      Runnable drain =
          () -> Stream.generate(result::readRow).takeWhile(Objects::nonNull).forEach(_ -> {});
      assertThat(assertFails(ErrorCode.INVALID_SQL, drain)).hasMessageContaining("'x'");
      assertFails(ErrorCode.INVALID_SQL, result::readRow);
    }
  }

  @Test
  void writesNoArrowEndMarkerAfterAnError() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    assertThatThrownBy(() -> engine.writeArrow(createContext(), FAILS_LATE, List.of(), output))
        .isInstanceOf(LockstepException.class)
        .hasMessageContaining("'x'");
    byte[] bytes = output.toByteArray();
    assertThat(HexFormat.of().formatHex(bytes, bytes.length - 8, bytes.length))
        .isNotEqualTo("ffffffff00000000");
  }

  /** The first scan reads the cached sixth file early, and a second, warm scan would not. */
  @Test
  void continuesAnUnorderedScanAfterARestart() {
    int fileRowCount = 20_000;
    int rowCount = 20 * fileRowCount;
    warehouse.createTable("f.t", "id INTEGER");
    for (int first = 0; first < rowCount; first += fileRowCount) {
      warehouse.write(
          "f.t",
          warehouse.stagePaddedRows(
              "f.t",
              IntStream.range(first, first + fileRowCount).mapToObj(id -> row(id)).toList(),
              fileRowCount));
    }
    engine = openEngine(UnaryOperator.identity());
    query("SELECT sum(id) FROM f.t WHERE id BETWEEN 100000 AND 119999");
    List<Object> ids = new ArrayList<>();

    try (QueryResult result = execute("SELECT [id][1] FROM f.t")) {
      for (List<Object> row = result.readRow(); row != null; row = result.readRow()) {
        ids.add(row.getFirst());
        if (ids.size() == 10 * fileRowCount) {
          Supervisor.getInstance()
              .getGroup(Workload.QUERIES)
              .getSharedProcess()
              .kill(ExitCause.STOPPED);
        }
      }
    }

    assertThat(ids.stream().mapToInt(Integer.class::cast).sorted().toArray())
        .isEqualTo(IntStream.range(0, rowCount).toArray());
  }

  @Test
  void writesArrowBatches() throws IOException {
    warehouse.createTable("f.t", "v VARCHAR");
    warehouse.insert("f.t", row("a"));

    assertThat(countArrowRows("SELECT v, range FROM f.t, range(100000)")).isEqualTo(100_000);
    assertThat(countArrowRows("FROM f.t WHERE v = 'b'")).isZero();
    assertThat(countArrowRows("EXPLAIN FROM f.t")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"VARCHAR", "ENUM('even', 'odd')"})
  void writesArrowValuesInOrder(String type) throws IOException {
    int rowCount = 700_000;
    String sql =
        "SELECT range, if(range %% 2 = 0, 'even', 'odd')::%s FROM range(%d)"
            .formatted(type, rowCount);
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    engine.writeArrow(createContext(), sql, List.of(), output);

    List<String> rows = new ArrayList<>();
    try (BufferAllocator allocator = new RootAllocator();
        ArrowReader reader =
            new ArrowStreamReader(new ByteArrayInputStream(output.toByteArray()), allocator)) {
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      while (reader.loadNextBatch()) {
        for (int index = 0; index < batch.getRowCount(); index++) {
          Object label = batch.getVector(1).getObject(index);
          if (label instanceof Number entry) {
            label =
                Iterables.getOnlyElement(reader.getDictionaryVectors().values())
                    .getVector()
                    .getObject(entry.intValue());
          }
          rows.add(batch.getVector(0).getObject(index) + " " + label);
        }
      }
    }
    assertThat(rows)
        .isEqualTo(
            IntStream.range(0, rowCount)
                .mapToObj(index -> index + (index % 2 == 0 ? " even" : " odd"))
                .toList());
  }

  private long countArrowRows(String sql) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    engine.writeArrow(createContext(), sql, List.of(), output);
    long rowCount = 0;
    try (BufferAllocator allocator = new RootAllocator();
        ArrowReader reader =
            new ArrowStreamReader(new ByteArrayInputStream(output.toByteArray()), allocator)) {
      while (reader.loadNextBatch()) {
        rowCount += reader.getVectorSchemaRoot().getRowCount();
      }
    }
    return rowCount;
  }

  @Test
  void stopsAStatementAtItsTimeout() {
    QueryContext context = createContext().toBuilder().setTimeout(Duration.ofMillis(300)).build();
    assertThat(assertFails(ErrorCode.LIMIT_EXCEEDED, () -> query(context, ENDLESS)))
        .hasMessageContaining("300 ms");
    assertThatThrownBy(
            () ->
                engine.writeArrow(
                    context,
                    "FROM range(1000000000000)",
                    List.of(),
                    OutputStream.nullOutputStream()))
        .hasMessageContaining("300 ms");
    assertThat(query("SELECT 1")).isEqualTo("1");
  }

  @Test
  void cancelsAStatementThatWaitsForTheStore() throws InterruptedException {
    warehouse.createTable("f.t", "v VARCHAR");
    warehouse.insert("f.t", row("a"));
    Semaphore requests = new Semaphore(0);
    CompletableFuture<Boolean> response = new CompletableFuture<>();
    ObjectStore stalled =
        new ForwardingObjectStore(warehouse.store) {
          @Override
          public byte[] getRange(String key, long offset, int length) {
            requests.release();
            response.join();
            return super.getRange(key, offset, length);
          }
        };
    engine = openEngine(config -> config, stalled);
    QueryContext context = createContext();
    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(() -> query(context, "FROM f.t"), Futures.VIRTUAL_THREADS);

    requests.acquire();
    context.cancellation().cancel();

    assertThatThrownBy(() -> Futures.await(result)).isInstanceOf(QueryCancelledException.class);
    response.complete(true);
    assertThat(query("FROM f.t")).isEqualTo("a");
  }

  @Test
  void answersPanelsWhileLongStatementsOutnumberTheThreads() {
    engine = openEngine(config -> config.setThreadCount(1));
    QueryContext context = createContext();
    List<CompletableFuture<String>> scans =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> query(context, ENDLESS), Futures.VIRTUAL_THREADS))
            .limit(3)
            .toList();

    for (int i = 0; i < 50; i++) {
      assertThat(query("SELECT " + i)).isEqualTo(Integer.toString(i));
    }

    context.cancellation().cancel();
    scans.forEach(
        scan ->
            assertThatThrownBy(() -> Futures.await(scan))
                .isInstanceOf(QueryCancelledException.class));
  }

  @Test
  void spillsOrRefusesAtTheMemoryLimit() {
    engine = openEngine(config -> config.setMemoryLimitBytes(100 << 20));
    assertThat(query("SELECT count(*) FROM (SELECT DISTINCT range FROM range(8000000))"))
        .isEqualTo("8000000");
    assertThat(
            assertFails(
                ErrorCode.LIMIT_EXCEEDED,
                () -> query("SELECT len(list(range)) FROM range(100000000)")))
        .hasMessageContaining("100 MiB");
  }
}
