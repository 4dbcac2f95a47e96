package dev.lockstep.chaos.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.chaos.history.History;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.client.ClientConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each request advances the session's clock by one minute. */
final class SessionTest {
  @TempDir Path directory;

  private final List<String> requestKeys = new CopyOnWriteArrayList<>();
  private final List<Long> reportedVersions = new ArrayList<>();

  @Test
  void acceptsCommitWithOutcomeWithinRetryTimeout() throws IOException {
    assertThat(submitCommit(/* failedRequestCount= */ 2)).isEmpty();
    assertThat(reportedVersions).containsExactly(7L);
  }

  @Test
  void failsAuditAndResolvesCommitWithoutOutcomeAfterRetryTimeout() throws IOException {
    List<Audit> audits = submitCommit(/* failedRequestCount= */ 3);

    assertThat(audits).extracting(Audit::name).containsExactly(Audit.STREAM_POSITION);
    assertThat(audits).noneMatch(Audit::passed);
    assertThat(reportedVersions).containsExactly(7L);
    assertThat(requestKeys).hasSize(4).containsOnly(requestKeys.getFirst());
  }

  private List<Audit> submitCommit(int failedRequestCount) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/commits", exchange -> sendResponse(exchange, failedRequestCount));
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    RecorderConfig config =
        new RecorderConfig(
            ClientConfig.of(List.of(url), "token"),
            "run",
            "r0",
            1,
            Duration.ofHours(1),
            1,
            1,
            null,
            null);
    Path historyFile = directory.resolve("history.jsonl");
    SplittableRandom random = new SplittableRandom(1);
    try (HistoryWriter history = new HistoryWriter(historyFile);
        Session session =
            new Session(config, history, () -> TimeUnit.MINUTES.toNanos(requestKeys.size()))) {
      session.submitCommit(
          random,
          Audit.STREAM_POSITION,
          Requests.encodeSqlCommit("CREATE SCHEMA fleet"),
          (response, _) -> reportedVersions.add(response.getVersion()));
      session.resolveCommits(random);
    } finally {
      server.stop(0);
    }
    return History.readFile(historyFile).listEvents(Audit.class);
  }

  private void sendResponse(HttpExchange exchange, int failedRequestCount) throws IOException {
    try (exchange) {
      requestKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
      boolean isFailure = requestKeys.size() <= failedRequestCount;
      String body = isFailure ? "{\"error\": {\"code\": \"UNAVAILABLE\"}}" : "{\"version\": 7}";
      exchange.sendResponseHeaders(isFailure ? 503 : 200, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
