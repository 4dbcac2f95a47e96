package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of real processes for each test class, and a client of it. */
abstract class JavaClientTestBase {
  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();

  static Path clusterDirectory;
  static LocalCluster cluster;
  static ClientConfig config;
  static LockstepClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    clusterDirectory = directory;
    cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(2, 1, 1)
                .withNodeOptions(
                    Map.of(
                        "import-prefixes",
                        "s3://archive/",
                        "cors-origins",
                        "https://App.example:443/")));
    ClientConfig local = ClientConfig.fromClusterDirectory(directory);
    config = ClientConfig.of(local.urls(), local.token());
    client = LockstepClient.create(config);
    client.runTransaction("schema", transaction -> transaction.executeSql("CREATE SCHEMA fleet"));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.stopAll();
  }

  static LockstepClient connectThrough(FaultyProxy proxy, Duration retryTimeout) {
    return LockstepClient.create(
        config
            .withUrls(List.of(proxy.getUrl()))
            .withTimeouts(config.requestTimeout(), retryTimeout));
  }

  /** Returns the configuration with a new token. {@code rights} are fields of its JSON request. */
  static ClientConfig createTokenConfig(String rights) throws Exception {
    HttpResponse<String> response =
        postJson(config, "/v1/tokens", "unused", "{\"name\": \"test\", %s}".formatted(rights));
    return ClientConfig.of(
        config.urls(), new ObjectMapper().readTree(response.body()).required("token").asText());
  }

  static HttpResponse<String> postJson(ClientConfig sender, String path, String key, String body)
      throws Exception {
    return sendRequest(
        createNodeRequest(sender, path)
            .header("Idempotency-Key", key)
            .POST(BodyPublishers.ofString(body)));
  }

  static HttpRequest.Builder createNodeRequest(ClientConfig sender, String path) {
    return HttpRequest.newBuilder(sender.urls().getFirst().resolve(path))
        .header("Authorization", "Bearer " + sender.token());
  }

  static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.build(), BodyHandlers.ofString());
    }
  }

  static String createTable(String columns) {
    String table = "fleet.t" + TABLE_COUNT.incrementAndGet();
    client.runTransaction(
        table,
        transaction -> transaction.executeSql("CREATE TABLE %s (%s)".formatted(table, columns)));
    return table;
  }

  static RowSource createRow(long id, long total) {
    return MemoryRows.of(List.of(Map.of("id", id, "total", total)));
  }

  static List<List<Object>> readRows(String table) {
    return client.query(Query.of("FROM " + table + " ORDER BY ALL")).getRows();
  }

  static Transaction beginTransaction(String key) {
    return (Transaction) client.beginTransaction(key);
  }

  static Consumer<Throwable> hasCode(ErrorCode code) {
    return error ->
        assertThat(((LockstepException) error).getCode()).as(error.getMessage()).isEqualTo(code);
  }
}
