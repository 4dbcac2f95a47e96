package dev.lockstep.benchmark.targets;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.benchmark.data.Commit;
import dev.lockstep.benchmark.data.Dataset;
import dev.lockstep.benchmark.data.ResultTable;
import dev.lockstep.benchmark.data.Statement;
import dev.lockstep.benchmark.targets.Attempt.Response;
import dev.lockstep.benchmark.targets.Attempt.SqlResponse;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.query.QueryResult;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.hc.core5.http.io.entity.EntityUtils;

/**
 * A Lockstep cluster, reached through its public interfaces alone. A request that fails in transit,
 * or with status 429 or 503, is sent again to another node; a commit keeps its key, and the key is
 * looked up if no response is final.
 */
public final class LockstepTarget implements Target {

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(1);
  private static final int PEER_CHECK_COUNT = 4;
  private static final String NODE_IMPAIRED_HEADER = "Lockstep-Node-Impaired";
  private static final Duration QUERY_RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** Several times the 30 s in which the cluster promises to resolve an intent. */
  private static final Duration COMMIT_RETRY_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration SHARD_TIMEOUT = Duration.ofHours(1);
  private static final Duration SHARD_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(500));
  private static final String QUERY_PATH = "/v1/query";
  private static final String COMMITS_PATH = "/v1/commits";

  private static final Map<String, String> ACCEPT_ARROW =
      Map.of("Accept", "application/vnd.apache.arrow.stream");
  private static final int MAX_SESSIONS_PER_NODE = 64;

  /** {@code nodeChooser} maps the node that has just failed to the next one. */
  private record RetryPolicy(
      Duration timeout, boolean retriesRefusal, IntUnaryOperator nodeChooser) {}

  private final List<HttpEndpoint> httpEndpoints;
  private final Map<String, List<PostgresEndpoint>> postgresEndpointsByToken =
      new ConcurrentHashMap<>();
  private final List<URI> urls;
  private final TenantTokens tenantTokens;
  private final QueryProtocol protocol;
  private final CommitFormat commitFormat;
  private final BufferAllocator allocator = new RootAllocator();
  private final String token;
  private final boolean followsPreferredNodes;
  private final Duration commitRetryTimeout;
  private final NodePool nodes;
  private final List<Integer> queryNodes;
  private final List<Integer> commitNodes;
  private final Map<String, List<Integer>> preferredNodesByDataset = new ConcurrentHashMap<>();
  private final Map<String, Double> commitRefusalCounts = new ConcurrentHashMap<>();
  private final LongAdder retryCount = new LongAdder();

  /**
   * Creates a target that spreads requests over the given nodes.
   *
   * @param followsPreferredNodes whether a query goes to a node that an earlier response
   *     recommended for its dataset
   */
  public LockstepTarget(
      List<URI> queryUrls,
      List<URI> commitUrls,
      String token,
      boolean followsPreferredNodes,
      QueryProtocol protocol) {
    this(queryUrls, commitUrls, token, followsPreferredNodes, protocol, CommitFormat.JSON);
  }

  public LockstepTarget(
      List<URI> queryUrls,
      List<URI> commitUrls,
      String token,
      boolean followsPreferredNodes,
      QueryProtocol protocol,
      CommitFormat commitFormat) {
    this(
        queryUrls,
        commitUrls,
        token,
        followsPreferredNodes,
        protocol,
        commitFormat,
        COMMIT_RETRY_TIMEOUT);
  }

  LockstepTarget(
      List<URI> queryUrls,
      List<URI> commitUrls,
      String token,
      boolean followsPreferredNodes,
      QueryProtocol protocol,
      CommitFormat commitFormat,
      Duration commitRetryTimeout) {
    checkArgument(!queryUrls.isEmpty() && !commitUrls.isEmpty(), "no node URL was given");
    this.token = token;
    this.commitRetryTimeout = commitRetryTimeout;
    this.followsPreferredNodes = followsPreferredNodes;
    this.protocol = protocol;
    this.commitFormat = commitFormat;
    this.urls = Stream.concat(queryUrls.stream(), commitUrls.stream()).distinct().toList();
    this.httpEndpoints = urls.stream().map(HttpEndpoint::new).toList();

    this.nodes =
        new NodePool(urls, this::isReady, this::abortIfUnresponsive, MonotonicClock.SYSTEM);
    this.queryNodes = nodes.findNodes(queryUrls);
    this.commitNodes = nodes.findNodes(commitUrls);
    this.tenantTokens = new TenantTokens(() -> urls.get(chooseNode(queryNodes, ANY_NODE)), token);
  }

  @Override
  public String getName() {
    return "lockstep (%s%s, %s)"
        .formatted(
            commitFormat == CommitFormat.JSON
                ? ""
                : commitFormat.name().toLowerCase(Locale.ROOT) + " commits, ",
            protocol.name().toLowerCase(Locale.ROOT),
            followsPreferredNodes ? "affinity" : "random nodes");
  }

  @Override
  public boolean usesTimedSockets() {
    return true;
  }

  @Override
  public void createDataset(Dataset dataset) {
    sendCommit(
            UUID.randomUUID().toString(),
            RequestBody.ofJson(ApiJson.encodeDataset(dataset)),
            _ -> {})
        .getSuccessBody();
    switch (dataset.tenantAccess()) {
      case SHARED_TOKEN -> {}
      case TENANT_TOKEN -> tenantTokens.createTokens(dataset.tenantCount());
      case TENANT_JWT -> tenantTokens.createIssuer();
    }
  }

  @Override
  public boolean hasRowPolicies() {
    return true;
  }

  @Override
  public CommitOutcome commit(Commit commit) {
    AtomicBoolean isAnswered = new AtomicBoolean(true);
    Response response =
        sendCommit(
            commit.key(),
            RequestBody.encodeCommit(commit, commitFormat),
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
    return sendPage(dataset, statements, excludedNode, /* retriesRefusal= */ true);
  }

  @Override
  public QueryResult queryUnlessOverloaded(Dataset dataset, List<Statement> statements) {
    return sendPage(dataset, statements, ANY_NODE, /* retriesRefusal= */ false);
  }

  private QueryResult sendPage(
      Dataset dataset, List<Statement> statements, int excludedNode, boolean retriesRefusal) {
    List<Integer> preferredNodes = preferredNodesByDataset.getOrDefault(dataset.name(), List.of());
    RetryPolicy retries =
        new RetryPolicy(
            QUERY_RETRY_TIMEOUT,
            retriesRefusal,
            failedNode ->
                nodes.chooseNode(
                    preferredNodes,
                    queryNodes,
                    node -> node == excludedNode || node == failedNode));
    Integer tenant = statements.isEmpty() ? null : statements.getFirst().tokenTenant();
    String pageToken = tenant == null ? token : tenantTokens.getSecret(dataset, tenant);
    return switch (protocol) {
      case JSON ->
          ApiJson.decodeQueryResult(
              sendQuery(
                      dataset,
                      addAuthorization(Map.of(), pageToken),
                      ApiJson.encodeQuery(statements, Map.of()),
                      retries)
                  .getSuccessBody());
      case ARROW -> queryArrow(dataset, statements, pageToken, retries);
      case POSTGRESQL -> queryPostgresPort(statements, pageToken, retries);
    };
  }

  /** Returns the name of the node that orders commits. */
  public String fetchSequencerName() {
    return ApiJson.decodeObject(sendRead("/v1/status", new byte[0])).required("sequencer").asText();
  }

  /** Returns the nodes that have neither the query nor the ingest duty. */
  public List<URI> fetchBackgroundNodeUrls() {
    return ApiJson.decodeObject(sendRead("/v1/nodes", new byte[0]))
        .required("nodes")
        .valueStream()
        .filter(
            node ->
                node.required("duties")
                    .valueStream()
                    .map(JsonNode::asText)
                    .noneMatch(List.of("query", "ingest")::contains))
        .map(node -> URI.create(node.required("url").asText()))
        .toList();
  }

  /** Waits until all shards have called this. Each one announces itself with an empty dataset. */
  public void awaitShards(String datasetPrefix, int shardIndex, int shardCount) {
    String keyPrefix = datasetPrefix + "_shard_";
    sendCommit(
            keyPrefix + shardIndex,
            RequestBody.ofJson(
                ApiJson.encodeSqlCommit(Stream.of("CREATE SCHEMA " + keyPrefix + shardIndex))),
            _ -> {})
        .getSuccessBody();
    long startNanos = System.nanoTime();
    for (int index = 0; index < shardCount; index++) {
      while (!fetchOutcome(keyPrefix + index).required("state").asText().equals("committed")) {
        if (System.nanoTime() - startNanos > SHARD_TIMEOUT.toNanos()) {
          throw new LockstepException(
              ErrorCode.UNAVAILABLE,
              "shard %d did not finish its preload within %s".formatted(index, SHARD_TIMEOUT));
        }
        Uninterruptibles.sleepUninterruptibly(SHARD_POLL_INTERVAL);
      }
    }
  }

  /** A pin and the version that it holds. */
  public record Pin(String id, long version) {}

  /** Pins the latest version. */
  public Pin createPin() {
    JsonNode pin = ApiJson.decodeObject(sendRead("/v1/pins", ApiJson.encodeObject(Map.of())));
    return new Pin(pin.required("pin").asText(), pin.required("version").asLong());
  }

  public QueryResult queryAtPin(List<Statement> statements, Pin pin) {
    return ApiJson.decodeQueryResult(
        sendRead(QUERY_PATH, ApiJson.encodeQuery(statements, Map.of("pin", pin.id()))));
  }

  /** Returns a target for the same cluster that uses only {@code nodeUrl}. */
  public LockstepTarget restrictToNode(URI nodeUrl) {
    return new LockstepTarget(List.of(nodeUrl), List.of(nodeUrl), token, false, QueryProtocol.JSON);
  }

  /** Streams the result of {@code sql} at {@code version} as Arrow batches, without retries. */
  public void streamQuery(
      String sql, long version, Duration timeout, Consumer<VectorSchemaRoot> batchConsumer)
      throws IOException {
    httpEndpoints
        .get(chooseNode(queryNodes, ANY_NODE))
        .sendRequest(
            QUERY_PATH,
            addAuthorization(ACCEPT_ARROW, token),
            RequestBody.ofJson(
                ApiJson.encodeObject(
                    Map.of("sql", sql, "version", version, "timeout_ms", timeout.toMillis()))),
            timeout,
            response -> {
              if (response.getCode() != 200) {
                throw new IOException(
                    "status %d: %s"
                        .formatted(response.getCode(), EntityUtils.toString(response.getEntity())));
              }
              try (ArrowStreamReader reader =
                  new ArrowStreamReader(response.getEntity().getContent(), allocator)) {
                while (reader.loadNextBatch()) {
                  batchConsumer.accept(reader.getVectorSchemaRoot());
                }
                return reader.bytesRead();
              }
            });
  }

  @Override
  public List<Probe> listProbes() {
    return List.of(
        () -> Map.of(Probe.CLIENT_RETRIES, retryCount.doubleValue()),
        () -> Map.copyOf(commitRefusalCounts));
  }

  @Override
  public void close() {
    httpEndpoints.forEach(HttpEndpoint::close);
    postgresEndpointsByToken
        .values()
        .forEach(endpoints -> endpoints.forEach(PostgresEndpoint::close));
    tenantTokens.revokeTokens();
  }

  static PostgresEndpoint createPostgresEndpoint(URI url, String token) {
    return new PostgresEndpoint(
        "jdbc:postgresql://%s:%d/lockstep".formatted(url.getHost(), url.getPort() + 1),
        Map.of(
            "user",
            // Every JWT starts with the encoding of {".
            token.startsWith("eyJ") ? "jwt" : "lockstep",
            "password",
            token,
            "socketTimeout",
            Long.toString(ATTEMPT_TIMEOUT.toSeconds())),
        MAX_SESSIONS_PER_NODE);
  }

  private QueryResult queryArrow(
      Dataset dataset, List<Statement> statements, String pageToken, RetryPolicy retries) {
    List<ResultTable> results = new ArrayList<>();
    long version = 0;
    for (Statement statement : statements) {
      byte[] body =
          ApiJson.encodeQuery(
              List.of(statement), results.isEmpty() ? Map.of() : Map.of("version", version));
      Response response =
          sendQuery(dataset, addAuthorization(ACCEPT_ARROW, pageToken), body, retries);
      results.add(ResultTables.readArrowStream(response.getSuccessBody(), allocator));
      version = Long.parseLong(response.versionHeader());
    }
    return new QueryResult(version, results);
  }

  private QueryResult queryPostgresPort(
      List<Statement> statements, String pageToken, RetryPolicy retries) {
    List<Statement> pipeline = new ArrayList<>(statements);
    if (statements.size() > 1) {
      pipeline.addFirst(Statement.of("BEGIN READ ONLY"));
      pipeline.add(Statement.of("COMMIT"));
    }
    pipeline.add(Statement.of("SHOW lockstep.read_version"));
    SqlResponse response =
        sendWithRetries(retries, node -> sendPipeline(node, pageToken, pipeline));
    if (response.error() != null) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, response.error().toString(), response.error());
    }
    return new QueryResult(
        response.results().getLast().getLong(), response.results().subList(0, statements.size()));
  }

  private SqlResponse sendPipeline(int node, String pageToken, List<Statement> pipeline) {
    nodes.recordRequestStart(node);
    try {
      return new SqlResponse(
          postgresEndpointsByToken
              .computeIfAbsent(
                  pageToken,
                  _ -> urls.stream().map(url -> createPostgresEndpoint(url, pageToken)).toList())
              .get(node)
              .runTask(connection -> PostgresEndpoint.executePipeline(connection, pipeline)),
          null);
    } catch (SQLException e) {
      if (e.getCause() instanceof IOException) {
        nodes.suspendNode(node);
      }
      return new SqlResponse(List.of(), e);
    } finally {
      nodes.recordRequestEnd(node);
    }
  }

  private Response sendQuery(
      Dataset dataset, Map<String, String> headers, byte[] body, RetryPolicy retries) {
    Response response =
        sendWithRetries(
            retries, node -> sendOnce(node, QUERY_PATH, headers, RequestBody.ofJson(body)));
    if (followsPreferredNodes && !response.preferredNodesHeader().isEmpty()) {
      List<URI> preferredUrls =
          Splitter.on(',')
              .trimResults()
              .splitToStream(response.preferredNodesHeader())
              .map(URI::create)
              .toList();
      preferredNodesByDataset.put(
          dataset.name(),
          nodes.findNodes(preferredUrls).stream().filter(queryNodes::contains).toList());
    }
    return response;
  }

  /**
   * Looks up {@code key}. Its absence is final only if {@code isAnswered}, which means that every
   * attempt got a response, because a paused node may still execute one that did not.
   */
  private CommitOutcome resolveOutcome(String key, Response lastResponse, boolean isAnswered) {
    JsonNode outcome = fetchOutcome(key);
    String state = outcome.required("state").asText();
    String reason = "state %s after %s".formatted(state, lastResponse.describe());
    if (state.equals("committed")) {
      return new CommitOutcome.Committed(outcome.required("version").asLong(), ANY_NODE);
    }
    return state.equals("refused") || (state.equals("absent") && isAnswered)
        ? new CommitOutcome.Failed(reason)
        : new CommitOutcome.Unknown(reason);
  }

  private JsonNode fetchOutcome(String key) {
    return ApiJson.decodeObject(sendRead(COMMITS_PATH + "/" + key, new byte[0]));
  }

  private Response sendCommit(String key, RequestBody body, Consumer<Response> attemptListener) {
    return sendWithRetries(
        new RetryPolicy(
            commitRetryTimeout, true, failedNode -> chooseNode(commitNodes, failedNode)),
        node -> {
          Response response =
              sendOnce(
                  node,
                  COMMITS_PATH,
                  addAuthorization(Map.of("Idempotency-Key", key), token),
                  body);
          attemptListener.accept(response);
          if (response.isRefusal()) {
            countCommitRefusal(response);
          }
          return response;
        });
  }

  /** Counts by the message without its numbers, which tells the limit that a run has reached. */
  private void countCommitRefusal(Response response) {
    String message = ApiJson.decodeObject(response.body()).findPath("message").asText();
    commitRefusalCounts.merge(
        Probe.formatSeries("commit_refusals_total", message.replaceAll("\\S*\\d\\S*", "N")),
        1.0,
        Double::sum);
  }

  private byte[] sendRead(String path, byte[] body) {
    return sendWithRetries(
            new RetryPolicy(
                QUERY_RETRY_TIMEOUT, true, failedNode -> chooseNode(queryNodes, failedNode)),
            node ->
                sendOnce(node, path, addAuthorization(Map.of(), token), RequestBody.ofJson(body)))
        .getSuccessBody();
  }

  private int chooseNode(List<Integer> candidates, int excludedNode) {
    return nodes.chooseNode(List.of(), candidates, node -> node == excludedNode);
  }

  /** Returns the last attempt. */
  private <T extends Attempt> T sendWithRetries(RetryPolicy retries, IntFunction<T> sender) {
    long startNanos = System.nanoTime();
    int node = ANY_NODE;
    for (int attemptIndex = 0; ; attemptIndex++) {
      node = retries.nodeChooser().applyAsInt(node);
      T attempt = sender.apply(node);
      if (attempt.isRefusal() && !retries.retriesRefusal()) {
        throw new LockstepException(
            ErrorCode.OVERLOADED, "node %d refused the query".formatted(node));
      }
      if (!attempt.isRetryable() || System.nanoTime() - startNanos > retries.timeout().toNanos()) {
        return attempt;
      }
      retryCount.increment();
      try {
        Thread.sleep(
            BACKOFF.getDelay(attemptIndex, ThreadLocalRandom.current()).plus(attempt.retryAfter()));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new LockstepException(ErrorCode.UNAVAILABLE, "the request was interrupted", e);
      }
    }
  }

  private Response sendOnce(int node, String path, Map<String, String> headers, RequestBody body) {
    nodes.recordRequestStart(node);
    try {
      return httpEndpoints
          .get(node)
          .sendRequest(
              path,
              headers,
              body,
              ATTEMPT_TIMEOUT,
              response -> {
                // The shipped clients leave such a node too.
                if (response.containsHeader(NODE_IMPAIRED_HEADER)) {
                  nodes.suspendNode(node);
                }
                return Response.readResponse(response, node);
              });
    } catch (IOException e) {
      nodes.suspendNode(node);
      return new Response(
          0, e.toString().getBytes(StandardCharsets.UTF_8), node, "", "", Duration.ZERO);
    } finally {
      nodes.recordRequestEnd(node);
    }
  }

  /**
   * Like the shipped clients, gives up on a node that answers no health check while another does.
   */
  private void abortIfUnresponsive(int node) {
    if (!httpEndpoints.get(node).isResponsive()
        && ThreadLocalRandom.current()
            .ints(PEER_CHECK_COUNT, 0, urls.size())
            .anyMatch(other -> other != node && httpEndpoints.get(other).isResponsive())) {
      httpEndpoints.get(node).abortRequests();
    }
  }

  private boolean isReady(int node) {
    try {
      return httpEndpoints
          .get(node)
          .sendRequest(
              "/ready",
              Map.of(),
              RequestBody.EMPTY,
              READINESS_TIMEOUT,
              response ->
                  response.getCode() == 200 && !response.containsHeader(NODE_IMPAIRED_HEADER));
    } catch (IOException _) {
      return false;
    }
  }

  private static Map<String, String> addAuthorization(Map<String, String> headers, String token) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.put("Authorization", "Bearer " + token);
    return allHeaders;
  }
}
