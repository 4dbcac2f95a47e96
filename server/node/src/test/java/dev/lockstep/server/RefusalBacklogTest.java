package dev.lockstep.server;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.http.RouteGroup;
import dev.lockstep.server.service.Admission;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node whose event loops get too little CPU time to refuse the requests of all its clients. */
class RefusalBacklogTest {
  private static final int CONNECTION_COUNT = 300;
  private static final Duration TIME_PER_REFUSAL = Duration.ofMillis(20);
  private static final int READ_TIMEOUT_MILLIS = 120_000;

  private final CompletableFuture<Boolean> requestsSent = new CompletableFuture<>();

  @Test
  @ExpectedToFail(
      value = "journal/bugs/flooded-node-refuses-late.md",
      withExceptions = AssertionError.class)
  void refusesRequestsThatWaitInTheirSocketsWithinFiveSeconds(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = new TestCluster(directory);
        Closer closer = Closer.create()) {
      closer.register(() -> requestsSent.complete(true));
      // The node caches the encoded refusal of a formatter, so each request has its own.
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        Route route = new Route("GET", formatPath(index), _ -> {});
        cluster.addRoutes(
            new RouteGroup(route.template(), List.of(route), this::formatErrorSlowly));
      }
      TestClient client = cluster.startNode();
      Admission admission = cluster.getNode(0).getServices().admission();
      while (admission.getActiveRequestCount() < Admission.MAX_CONCURRENT_REQUESTS) {
        closer.register(admission.admitRequest()::close);
      }
      List<Socket> sockets = new ArrayList<>();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        sockets.add(closer.register(new Socket(client.url().getHost(), client.url().getPort())));
      }
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        String request =
            "GET %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(formatPath(index), client.token());
        sockets.get(index).getOutputStream().write(request.getBytes(US_ASCII));
      }

      long startNanos = System.nanoTime();
      requestsSent.complete(true);
      for (Socket socket : sockets) {
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        String status = RawHttpTest.readStatus(socket);
        // An AssertionError would count as the expected failure.
        checkState(status.equals("HTTP/1.1 429"), "expected a refusal: status=%s", status);
      }

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(5));
    }
  }

  private static String formatPath(int index) {
    return "/flood/%d/request".formatted(index);
  }

  /** Runs on an event loop. The monitor makes all loops take turns, as they do on one core. */
  private synchronized JsonNode formatErrorSlowly(ApiException error) {
    requestsSent.join();
    Uninterruptibles.sleepUninterruptibly(TIME_PER_REFUSAL);
    return error.toJson();
  }
}
