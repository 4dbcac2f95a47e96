package dev.lockstep.differential.engine;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Sends HTTP requests to the nodes of a local cluster in turn. */
public final class ClusterClient implements AutoCloseable {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_ATTEMPTS = 20;

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final AtomicLong requestCount = new AtomicLong();
  private final List<URI> nodeUrls = new ArrayList<>();
  private final String token;

  public ClusterClient(Path clusterDirectory) throws IOException {
    JsonNode cluster = MAPPER.readTree(clusterDirectory.resolve("cluster.json").toFile());
    token = cluster.required("token").asText();
    for (JsonNode process : cluster.required("processes")) {
      if (process.path("role").asText().equals("node")) {
        nodeUrls.add(URI.create(process.required("url").asText()));
      }
    }
  }

  /** Returns the response body, after retries of the statuses 429 and 503 with the same key. */
  public JsonNode postJson(String path, String body) throws IOException, InterruptedException {
    URI nodeUrl = nodeUrls.get(Math.floorMod(requestCount.getAndIncrement(), nodeUrls.size()));
    HttpRequest request =
        HttpRequest.newBuilder(nodeUrl.resolve(path))
            .timeout(REQUEST_TIMEOUT)
            .headers(
                "Authorization",
                "Bearer " + token,
                "Content-Type",
                "application/json",
                "Idempotency-Key",
                UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    for (int attempt = 1; ; attempt++) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      if ((response.statusCode() != 429 && response.statusCode() != 503)
          || attempt == MAX_ATTEMPTS) {
        return MAPPER.readTree(response.body());
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Returns the sum of a counter over all nodes. */
  public long sumMetric(String name) throws IOException, InterruptedException {
    long sum = 0;
    for (URI nodeUrl : nodeUrls) {
      HttpRequest request =
          HttpRequest.newBuilder(nodeUrl.resolve("/metrics"))
              .timeout(REQUEST_TIMEOUT)
              .header("Authorization", "Bearer " + token)
              .build();
      sum +=
          http.send(request, HttpResponse.BodyHandlers.ofLines())
              .body()
              .filter(line -> line.startsWith(name + " "))
              .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
              .sum();
    }
    return sum;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
