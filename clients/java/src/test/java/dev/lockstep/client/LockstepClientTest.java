package dev.lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs against a scripted node. The cli module has the tests against a real cluster. */
class LockstepClientTest {
  private static final String OPENED =
      """
      {"state": "open", "attempt": "01234567", "version": 3, "renew_interval_ms": 600000,
       "store": {"location": "s3://bucket/", "region": "us-east-1"}}
      """;
  private static final TableSchema SCHEMA =
      TableSchema.create(
          List.of(new Column(1, "id", ColumnType.of(TypeKind.BIGINT), true)), List.of(), List.of());
  private static final String TABLE =
      "{\"table_id\": 9, \"schema\": \"%s\"}"
          .formatted(Base64.getEncoder().encodeToString(SCHEMA.toProto().toByteArray()));
  private static final String COMMITTED = "{\"version\": 4, \"replayed\": false}";
  private static final RowSource ROWS = MemoryRows.of(List.of(Map.of("id", 1)));

  private record Response(int status, ByteString body) {}

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final AtomicLong clockShiftNanos = new AtomicLong();
  private ObjectStore store = new InMemoryObjectStore();
  private HttpServer node;
  private LockstepClient client;

  @BeforeEach
  void startNode() throws IOException {
    node =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::answerRequest);
    node.start();
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    client =
        new LockstepClient(
            ClientConfig.of(List.of(url), "token"),
            () -> MonotonicClock.SYSTEM.getNanos() + clockShiftNanos.get(),
            new Random(1),
            _ -> store);
  }

  @AfterEach
  void stopNode() {
    client.close();
    node.stop(0);
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      requests.add(
          "%s %s %s"
              .formatted(
                  exchange.getRequestMethod(),
                  exchange.getRequestURI(),
                  exchange.getRequestHeaders().getFirst("Idempotency-Key")));
      Response response =
          responses.isEmpty()
              ? new Response(500, ByteString.copyFromUtf8("{}"))
              : responses.remove();
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.getResponseHeaders().add("Lockstep-Version", "3");
      exchange.sendResponseHeaders(response.status(), response.body().size());
      response.body().writeTo(exchange.getResponseBody());
    }
  }

  private void addResponses(String... bodies) {
    Arrays.stream(bodies)
        .forEach(body -> responses.add(new Response(200, ByteString.copyFromUtf8(body))));
  }

  private void addError(ErrorCode code) {
    String body = "{\"error\": {\"code\": \"%s\", \"message\": \"details\"}}".formatted(code);
    responses.add(new Response(code.getHttpStatus(), ByteString.copyFromUtf8(body)));
  }

  @Test
  void uploadsRowsOfAllTablesAsOneObject() {
    addResponses(OPENED, TABLE, TABLE, COMMITTED);

    client.runTransaction(
        "k",
        transaction ->
            Stream.of("d.a", "d.\"b./c\"", "D.A")
                .forEach(table -> transaction.append(table, ROWS)));

    assertThat(store.streamObjects("")).hasSize(1);
    assertThat(requests)
        .containsExactly(
            "POST /v1/intents k#0",
            "GET /v1/tables/d/a?version=3 null",
            "GET /v1/tables/d/b%2E%2Fc?version=3 null",
            "POST /v1/commits k#0");
  }

  @Test
  void movesToTheNextKeyOnlyAfterARefusal() {
    addResponses(OPENED);
    addError(ErrorCode.OUTCOME_UNKNOWN);
    addError(ErrorCode.ATTEMPT_DISCARDED);
    addResponses("{}", OPENED);
    addError(ErrorCode.CONFLICT);
    addResponses(
        "{\"state\": \"refused\", \"error\": {\"code\": \"CONFLICT\"}}", OPENED, COMMITTED);

    assertThat(
            client.runRepeatableTransaction("k", transaction -> transaction.delete("d.a", "true")))
        .isEqualTo(new Committed(4, false));

    assertThat(requests)
        .filteredOn(request -> request.contains("commits"))
        .containsExactly(
            "POST /v1/commits k#0",
            "POST /v1/commits k#0",
            "POST /v1/commits k#0",
            "POST /v1/commits k#1");
  }

  @Test
  void commitsLongRunOnlyWhileEarlierRunIsRefused() {
    String refused = "{\"state\": \"refused\", \"error\": {\"code\": \"CONFLICT\"}}";
    Consumer<Transaction> longBody =
        transaction -> {
          transaction.delete("d.a", "true");
          clockShiftNanos.addAndGet(Duration.ofHours(26).toNanos());
        };
    addResponses(refused, OPENED, refused, COMMITTED);
    client.runTransaction("kept", longBody);
    addResponses(refused, OPENED, "{\"state\": \"absent\"}", "{}", OPENED, COMMITTED);
    client.runRepeatableTransaction("expired", longBody);

    assertThat(requests)
        .filteredOn(request -> request.startsWith("POST /v1/commits"))
        .containsExactly("POST /v1/commits kept#1", "POST /v1/commits expired#0");
  }

  @Test
  void neverCommitsAfterAFailedUpload() {
    store =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "the store is down");
          }
        };
    addResponses(OPENED, TABLE, "{}");
    Transaction transaction = (Transaction) client.beginTransaction("k");
    transaction.append("d.a", ROWS);

    assertThatThrownBy(transaction::commit).hasMessage("the store is down");
    assertThatThrownBy(transaction::commit).hasMessageContaining("has ended");
    assertThat(requests).last().isEqualTo("DELETE /v1/intents/01234567 k");
  }

  @Test
  void arrowStreamThatEndsEarlyIsAnError() throws IOException {
    try (BufferAllocator allocator = new RootAllocator();
        VectorSchemaRoot batch = VectorSchemaRoot.of(new IntVector("id", allocator))) {
      ByteString.Output truncated = ByteString.newOutput();
      batch.setRowCount(1);
      new ArrowStreamWriter(batch, null, truncated).writeBatch();
      responses.add(new Response(200, truncated.toByteString()));

      try (ArrowResult result = client.queryArrow(Query.of("FROM d.a"), allocator)) {
        assertThat(result.reader().loadNextBatch()).isTrue();
        assertThatThrownBy(result.reader()::loadNextBatch)
            .hasMessageContaining("ended before its last batch");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE, UNAUTHENTICATED, OUTCOME_UNKNOWN",
    "OVERLOADED, INTERNAL, OUTCOME_UNKNOWN",
    "UNAVAILABLE, CONFLICT, CONFLICT",
    "OVERLOADED, INVALID_SQL, INVALID_SQL"
  })
  void reportsFailureOnlyIfNoAttemptCanHaveCommitted(
      ErrorCode firstCode, ErrorCode secondCode, ErrorCode expectedCode) {
    addResponses(OPENED);
    addError(firstCode);
    addError(secondCode);
    Transaction transaction = (Transaction) client.beginTransaction("k");

    assertThatThrownBy(transaction::commit)
        .isInstanceOfSatisfying(
            LockstepException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void readsStringAboveJacksonsDefaultLimit() {
    String text = "x".repeat(StreamReadConstraints.DEFAULT_MAX_STRING_LEN + 1);
    addResponses(
        """
        {"version": 3, "results": [{"columns": [{"name": "a", "type": "VARCHAR"}], "rows": [["%s"]]}]}
        """
            .formatted(text));

    Object value = client.query(Query.of("FROM d.a")).getRows().getFirst().getFirst();

    assertThat((String) value).hasSameSizeAs(text);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void arrowStreamOfSilentNodeTimesOut() throws IOException {
    node.removeContext("/");
    node.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Lockstep-Version", "3");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().flush();
        });
    URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
    ClientConfig config =
        ClientConfig.of(List.of(url), "token")
            .withTimeouts(Duration.ofSeconds(1), Duration.ofSeconds(30));

    try (LockstepClient shortTimeoutClient = LockstepClient.create(config);
        BufferAllocator allocator = new RootAllocator();
        ArrowResult result = shortTimeoutClient.queryArrow(Query.of("FROM d.a"), allocator)) {
      assertThatThrownBy(result.reader()::loadNextBatch)
          .hasMessageContaining("no data within requestTimeout=PT1S");
    }
  }
}
