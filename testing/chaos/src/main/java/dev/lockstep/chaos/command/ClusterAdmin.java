package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The requests that inject faults and observe the cluster. They are not part of the history. */
final class ClusterAdmin implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  static final Duration QUERY_TIMEOUT = Duration.ofMinutes(2);
  private static final JsonMapper MAPPER = new JsonMapper();

  private final HttpClient http = createHttpClient();
  private final ClusterFile cluster;

  ClusterAdmin(ClusterFile cluster) {
    this.cluster = cluster;
  }

  static HttpClient createHttpClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  /** Returns a request whose body, if there is one, is {@code fields} as JSON. */
  static HttpRequest.Builder createRequest(
      String method, URI url, String token, Map<String, ?> fields) {
    return HttpRequest.newBuilder(url)
        .header("Authorization", "Bearer " + token)
        .header("Content-Type", "application/json")
        .method(
            method,
            fields.isEmpty()
                ? HttpRequest.BodyPublishers.noBody()
                : HttpRequest.BodyPublishers.ofString(MAPPER.valueToTree(fields).toString()));
  }

  static Connection connectPostgres(ProcessInfo node, String token) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/lockstep"
            .formatted(requireNonNull(node.url()).getHost(), node.pgPort()),
        "lockstep",
        token);
  }

  ClusterFile getCluster() {
    return cluster;
  }

  ProcessInfo pickNode(RandomGenerator random) {
    List<ProcessInfo> nodes = cluster.getProcesses(Role.NODE);
    return nodes.get(random.nextInt(nodes.size()));
  }

  URI getNodeUrl(String name) {
    return requireNonNull(
        cluster.processes().stream()
            .filter(process -> process.name().equals(name))
            .findFirst()
            .orElseThrow()
            .url());
  }

  URI pickNodeUrl(RandomGenerator random) {
    return requireNonNull(pickNode(random).url());
  }

  LockstepClient createClient() {
    return LockstepClient.create(ClientConfig.of(cluster.getNodeUrls(), cluster.token()));
  }

  /** Returns the response of {@code GET /v1/status}, which may be an error. */
  JsonNode readStatus() throws IOException, InterruptedException {
    return sendRequest("GET", cluster.getNodeUrls().getFirst().resolve("/v1/status"), Map.of());
  }

  /** Returns the status code of a GET, or 0 if the port is closed. */
  int probeUrl(URI url) throws IOException, InterruptedException {
    try {
      return sendRequest(createRequest("GET", url, cluster.token(), Map.of()), TIMEOUT)
          .statusCode();
    } catch (ConnectException _) {
      return 0;
    }
  }

  /** Returns the response of {@code POST /v1/query}, which may be an error. */
  JsonNode sendQuery(URI node, String sql) throws IOException, InterruptedException {
    return sendQuery(node, sql, QUERY_TIMEOUT);
  }

  /** Returns the first response other than {@code OVERLOADED}. */
  JsonNode sendUntilAdmitted(URI node, String sql, Duration timeout)
      throws IOException, InterruptedException {
    return sendUntilAdmitted(node, sql, timeout, Polling.ADMISSION_TIMEOUT).getLast();
  }

  /**
   * Also returns the refusals before that response, which must end within {@code admissionTimeout}.
   */
  List<JsonNode> sendUntilAdmitted(
      URI node, String sql, Duration timeout, Duration admissionTimeout)
      throws IOException, InterruptedException {
    List<JsonNode> responses = new ArrayList<>();
    Polling.waitUntil(
        node + " admits the statement",
        admissionTimeout,
        () -> {
          responses.add(sendQuery(node, sql, timeout));
          return !responses
              .getLast()
              .at("/error/code")
              .asText()
              .equals(ErrorCode.OVERLOADED.name());
        });
    return responses;
  }

  JsonNode sendQuery(URI node, String sql, Duration timeout)
      throws IOException, InterruptedException {
    return MAPPER.readTree(
        sendRequest(
                createRequest(
                    "POST", node.resolve("/v1/query"), cluster.token(), Map.of("sql", sql)),
                timeout)
            .body());
  }

  /** Returns the response to a request of the administrator, which may be an error. */
  JsonNode sendRequest(String method, URI url, Map<String, ?> fields)
      throws IOException, InterruptedException {
    return MAPPER.readTree(
        sendRequest(createRequest(method, url, cluster.token(), fields), TIMEOUT).body());
  }

  /** Returns the response to {@code request}, which may be an error. */
  JsonNode fetchJson(HttpRequest.Builder request, Duration timeout)
      throws IOException, InterruptedException {
    return MAPPER.readTree(sendRequest(request, timeout).body());
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request, Duration timeout)
      throws IOException, InterruptedException {
    return http.send(request.timeout(timeout).build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Returns a token that may write {@code dataset}, or an error. */
  JsonNode createToken(URI node, String dataset) throws IOException, InterruptedException {
    return sendRequest(
        "POST", node.resolve("/v1/tokens"), Map.of("name", "chaos", "write", List.of(dataset)));
  }

  void revokeToken(URI node, JsonNode token) throws IOException, InterruptedException {
    JsonNode response =
        sendRequest(
            "DELETE", node.resolve("/v1/tokens/" + token.required("id").asText()), Map.of());
    checkState(!response.has("error"), "cannot revoke a token: %s", response);
  }

  /** Returns the number of tables whose compaction fails, summed over all nodes. */
  long countFailingTables() throws IOException, InterruptedException {
    long count = 0;
    for (URI node : cluster.getNodeUrls()) {
      count += readMetric(node, "lockstep_compaction_failing_tables");
    }
    return count;
  }

  List<URI> listNodeUrls() {
    return cluster.getNodeUrls();
  }

  long readMetric(URI node, String name) throws IOException, InterruptedException {
    return parseMetric(readMetrics(node), name);
  }

  String readMetrics(URI node) throws IOException, InterruptedException {
    return sendRequest(
            createRequest("GET", node.resolve("/metrics"), cluster.token(), Map.of()), TIMEOUT)
        .body();
  }

  static long parseMetric(String metrics, String name) {
    String prefix = name + " ";
    String sample =
        metrics.lines().filter(line -> line.startsWith(prefix)).findFirst().orElseThrow();
    return (long) Double.parseDouble(sample.substring(prefix.length()));
  }

  /** Makes every store member fail a share of its requests. {@code fault} names the error. */
  void startStoreFault(String fault, Duration duration, double probability)
      throws IOException, InterruptedException {
    String path =
        "/-/faults/%s?duration_ms=%s&probability=%s"
            .formatted(fault, duration.toMillis(), probability);
    String secret = requireNonNull(cluster.storeCredentials()).secretAccessKey();
    for (URI member : cluster.getUrls(Role.STORE)) {
      HttpResponse<String> response =
          sendRequest(createRequest("POST", member.resolve(path), secret, Map.of()), TIMEOUT);
      if (response.statusCode() / 100 != 2) {
        throw new IOException(member + " refused the fault: " + response.body());
      }
    }
  }

  /** Returns how to reach {@code location} in the bundled store of {@code cluster}. */
  static S3Config createStoreConfig(ClusterFile cluster, String location) {
    S3Credentials credentials = cluster.storeCredentials();
    checkArgument(
        credentials != null, "cannot open %s: the cluster has an external store", location);
    return S3Config.forEndpoints(location, cluster.getUrls(Role.STORE), credentials);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
