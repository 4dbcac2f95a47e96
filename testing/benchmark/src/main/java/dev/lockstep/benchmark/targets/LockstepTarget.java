package dev.lockstep.benchmark.targets;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/**
 * A Lockstep cluster, reached through the public HTTP API alone. A request that fails in transit,
 * or with status 429 or 503, is sent again to another node; a commit keeps its key, and the key is
 * looked up if no response is final.
 */
public final class LockstepTarget implements Target {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration QUERY_RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** Several times the 30 s in which the cluster promises to resolve an intent. */
  private static final Duration COMMIT_RETRY_TIMEOUT = Duration.ofMinutes(3);

  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(500));
  private static final String QUERY_PATH = "/v1/query";
  private static final String COMMITS_PATH = "/v1/commits";

  /** The last response to a request; status zero stands for a failure in transit. */
  private record Response(
      int status, String body, int node, List<URI> preferredUrls, Duration retryAfter) {
    boolean isRetryable() {
      return status == 0 || status == 429 || status == 503;
    }

    String describe() {
      return "status %d from node %d: %s".formatted(status, node, body);
    }

    String getSuccessBody() {
      if (status != 200 && status != 201) {
        throw new LockstepException(ErrorCode.UNAVAILABLE, describe());
      }
      return body;
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(CONNECT_TIMEOUT)
          .executor(Futures.VIRTUAL_THREADS)
          .build();
  private final String token;
  private final boolean followsPreferredNodes;
  private final Duration commitRetryTimeout;
  private final NodePool nodes;
  private final List<Integer> queryNodes;
  private final List<Integer> commitNodes;
  private final Map<String, List<Integer>> preferredNodesByDataset = new ConcurrentHashMap<>();
  private final LongAdder retryCount = new LongAdder();

  /**
   * Creates a target that spreads requests over the given nodes.
   *
   * @param followsPreferredNodes whether a query goes to a node that an earlier response
   *     recommended for its dataset
   */
  public LockstepTarget(
      List<URI> queryUrls, List<URI> commitUrls, String token, boolean followsPreferredNodes) {
    this(queryUrls, commitUrls, token, followsPreferredNodes, COMMIT_RETRY_TIMEOUT);
  }

  LockstepTarget(
      List<URI> queryUrls,
      List<URI> commitUrls,
      String token,
      boolean followsPreferredNodes,
      Duration commitRetryTimeout) {
    checkArgument(!queryUrls.isEmpty() && !commitUrls.isEmpty(), "no node URL was given");
    this.token = token;
    this.commitRetryTimeout = commitRetryTimeout;
    this.followsPreferredNodes = followsPreferredNodes;
    this.nodes =
        new NodePool(Stream.concat(queryUrls.stream(), commitUrls.stream()).distinct().toList());
    this.queryNodes = nodes.findNodes(queryUrls);
    this.commitNodes = nodes.findNodes(commitUrls);
  }

  @Override
  public String getName() {
    return "lockstep";
  }

  @Override
  public void createDataset(Dataset dataset) {
    sendCommit(UUID.randomUUID().toString(), ApiJson.encodeDataset(dataset), _ -> {})
        .getSuccessBody();
  }

  @Override
  public CommitOutcome commit(Commit commit) {
    AtomicBoolean isAnswered = new AtomicBoolean(true);
    Response response =
        sendCommit(
            commit.key(),
            ApiJson.encodeCommit(commit),
            attempt -> isAnswered.compareAndSet(true, attempt.status() != 0));
    return switch (response.status()) {
      case 200 ->
          new CommitOutcome.Committed(
              ApiJson.decodeObject(response.body()).required("version").asLong(), response.node());
      case 409 -> new CommitOutcome.Conflict();
      case 400, 401, 403, 404, 410, 413 -> new CommitOutcome.Failed(response.describe());
      default -> resolveOutcome(commit.key(), response, isAnswered.get());
    };
  }

  @Override
  public QueryResult query(Dataset dataset, List<Statement> statements, int excludedNode) {
    List<Integer> preferredNodes = preferredNodesByDataset.getOrDefault(dataset.name(), List.of());
    Response response =
        sendWithRetries(
            createRequest(ApiJson.encodeQuery(statements, Map.of())),
            QUERY_PATH,
            QUERY_RETRY_TIMEOUT,
            () -> nodes.chooseNode(preferredNodes, queryNodes, excludedNode),
            _ -> {});
    if (followsPreferredNodes && !response.preferredUrls().isEmpty()) {
      preferredNodesByDataset.put(
          dataset.name(),
          nodes.findNodes(response.preferredUrls()).stream().filter(queryNodes::contains).toList());
    }
    return ApiJson.decodeQueryResult(response.getSuccessBody());
  }

  /** Returns the name of the node that orders commits. */
  public String fetchSequencerName() {
    return ApiJson.decodeObject(sendRead("/v1/status", createRequest(new byte[0]).GET()))
        .required("sequencer")
        .asText();
  }

  /** A pin and the version that it holds. */
  public record Pin(String id, long version) {}

  /** Pins the latest version. */
  public Pin createPin() {
    JsonNode pin =
        ApiJson.decodeObject(sendRead("/v1/pins", createRequest(ApiJson.encodeObject(Map.of()))));
    return new Pin(pin.required("pin").asText(), pin.required("version").asLong());
  }

  public QueryResult queryAtPin(List<Statement> statements, Pin pin) {
    return ApiJson.decodeQueryResult(
        sendRead(
            QUERY_PATH, createRequest(ApiJson.encodeQuery(statements, Map.of("pin", pin.id())))));
  }

  /** Returns a target for the same cluster that uses only {@code nodeUrl}. */
  public LockstepTarget restrictToNode(URI nodeUrl) {
    return new LockstepTarget(List.of(nodeUrl), List.of(nodeUrl), token, false);
  }

  /** Streams the result of {@code sql} at {@code version} as Arrow batches, without retries. */
  public void streamQuery(
      String sql, long version, Duration timeout, Consumer<VectorSchemaRoot> batchConsumer)
      throws IOException, InterruptedException {
    HttpRequest request =
        createRequest(
                ApiJson.encodeObject(
                    Map.of("sql", sql, "version", version, "timeout_ms", timeout.toMillis())))
            .uri(
                nodes.getUrl(nodes.chooseNode(List.of(), queryNodes, ANY_NODE)).resolve(QUERY_PATH))
            .header("Accept", "application/vnd.apache.arrow.stream")
            .timeout(timeout)
            .build();
    HttpResponse<InputStream> response =
        http.send(request, HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream body = response.body();
        BufferAllocator allocator = new RootAllocator();
        ArrowStreamReader reader = new ArrowStreamReader(body, allocator)) {
      if (response.statusCode() != 200) {
        throw new IOException(
            "status %d: %s"
                .formatted(
                    response.statusCode(),
                    new String(body.readAllBytes(), StandardCharsets.UTF_8)));
      }
      while (reader.loadNextBatch()) {
        batchConsumer.accept(reader.getVectorSchemaRoot());
      }
    }
  }

  @Override
  public List<Probe> listProbes() {
    return List.of(() -> Map.of(Probe.CLIENT_RETRIES, retryCount.doubleValue()));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  /**
   * Looks up {@code key}. Its absence is final only if {@code isAnswered}, which means that every
   * attempt got a response, because a paused node may still execute one that did not.
   */
  private CommitOutcome resolveOutcome(String key, Response lastResponse, boolean isAnswered) {
    JsonNode outcome =
        ApiJson.decodeObject(sendRead(COMMITS_PATH + "/" + key, createRequest(new byte[0]).GET()));
    String state = outcome.required("state").asText();
    String reason = "state %s after %s".formatted(state, lastResponse.describe());
    if (state.equals("committed")) {
      return new CommitOutcome.Committed(outcome.required("version").asLong(), ANY_NODE);
    }
    return state.equals("refused") || (state.equals("absent") && isAnswered)
        ? new CommitOutcome.Failed(reason)
        : new CommitOutcome.Unknown(reason);
  }

  private Response sendCommit(String key, byte[] body, Consumer<Response> attemptListener) {
    return sendWithRetries(
        createRequest(body).header("Idempotency-Key", key),
        COMMITS_PATH,
        commitRetryTimeout,
        () -> nodes.chooseNode(List.of(), commitNodes, ANY_NODE),
        attemptListener);
  }

  private String sendRead(String path, HttpRequest.Builder request) {
    return sendWithRetries(
            request,
            path,
            QUERY_RETRY_TIMEOUT,
            () -> nodes.chooseNode(List.of(), queryNodes, ANY_NODE),
            _ -> {})
        .getSuccessBody();
  }

  private HttpRequest.Builder createRequest(byte[] body) {
    return HttpRequest.newBuilder()
        .header("Authorization", "Bearer " + token)
        .header("Content-Type", "application/json")
        .timeout(ATTEMPT_TIMEOUT)
        .POST(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  private Response sendWithRetries(
      HttpRequest.Builder request,
      String path,
      Duration retryTimeout,
      Supplier<Integer> nodeChooser,
      Consumer<Response> attemptListener) {
    long startNanos = System.nanoTime();
    for (int attempt = 0; ; attempt++) {
      int node = nodeChooser.get();
      Response response = sendOnce(request.uri(nodes.getUrl(node).resolve(path)).build(), node);
      attemptListener.accept(response);
      if (!response.isRetryable() || System.nanoTime() - startNanos > retryTimeout.toNanos()) {
        return response;
      }
      retryCount.increment();
      Uninterruptibles.sleepUninterruptibly(
          BACKOFF.getDelay(attempt, ThreadLocalRandom.current()).plus(response.retryAfter()));
    }
  }

  private Response sendOnce(HttpRequest request, int node) {
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      List<URI> preferredUrls =
          Splitter.on(',')
              .trimResults()
              .omitEmptyStrings()
              .splitToStream(response.headers().firstValue("Lockstep-Preferred-Nodes").orElse(""))
              .map(URI::create)
              .toList();
      long retryAfterSeconds =
          response.statusCode() == 429
              ? response.headers().firstValueAsLong("Retry-After").orElse(0)
              : 0;
      return new Response(
          response.statusCode(),
          response.body(),
          node,
          preferredUrls,
          Duration.ofSeconds(retryAfterSeconds));
    } catch (IOException e) {
      nodes.suspendNode(node);
      return new Response(0, e.toString(), node, List.of(), Duration.ZERO);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the request was interrupted", e);
    }
  }
}
