package dev.lockstep.storage.s3;

import static dev.lockstep.storage.s3.ScriptedServer.respondWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpHandler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two endpoints, of which one fails or is slow while they are compared. */
class EndpointVerificationTest {
  private static final HttpHandler HAS_PROBE =
      exchange -> {
        exchange.getResponseHeaders().add("Content-Length", "0");
        exchange.sendResponseHeaders(200, -1);
      };
  private static final HttpHandler LACKS_PROBE = respondWith(404, "");
  private static final HttpHandler UNAVAILABLE = respondWith(503, "");

  private ScriptedServer first;
  private ScriptedServer second;
  private S3ObjectStore store;

  @AfterEach
  void stopServers() {
    store.close();
    first.close();
    second.close();
  }

  @Test
  void refusesOtherStoreThatFailedOnce() throws IOException {
    openStore(new ScriptedServer(UNAVAILABLE, LACKS_PROBE), new ScriptedServer(HAS_PROBE));

    assertThatThrownBy(store::verifyEndpoints).hasMessageContaining("one store only");
  }

  @Test
  void refusesOtherStoreThatIsSlowerThanAHedge() throws IOException {
    HttpHandler slowResponse =
        exchange -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
          LACKS_PROBE.handle(exchange);
        };
    openStore(new ScriptedServer(HAS_PROBE), new ScriptedServer(slowResponse));

    assertThatThrownBy(store::verifyAllEndpoints).hasMessageContaining("one store only");
  }

  @Test
  void leavesUnavailableEndpointUnverified() throws IOException {
    openStore(new ScriptedServer(UNAVAILABLE), new ScriptedServer(HAS_PROBE));

    store.verifyEndpoints();

    assertThat(store.listUnverifiedEndpoints()).containsExactly(first.getUrl());
  }

  @Test
  void refusesUnavailableEndpointIfAllAreRequired() throws IOException {
    openStore(new ScriptedServer(UNAVAILABLE), new ScriptedServer(HAS_PROBE));

    assertThatThrownBy(store::verifyAllEndpoints)
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining(first.getUrl().toString());
    assertThat(second.getMethods()).containsExactly("PUT", "DELETE");
  }

  @Test
  void verifiesReadOnlyEndpointsWithoutDeletingTheComparedObject() throws IOException {
    openStore(createReadOnlyServer(HAS_PROBE), createReadOnlyServer(HAS_PROBE));

    store.verifyEndpointsForReading("index/");

    assertThat(first.getMethods()).doesNotContain("DELETE");
    assertThat(second.getMethods()).doesNotContain("DELETE");
    assertThat(store.listUnverifiedEndpoints()).isEmpty();
  }

  @Test
  void refusesReadOnlyEndpointThatLacksTheLastObject() throws IOException {
    openStore(createReadOnlyServer(HAS_PROBE), createReadOnlyServer(LACKS_PROBE));

    assertThatThrownBy(() -> store.verifyEndpointsForReading("index/"))
        .hasMessageContaining("one store only");
    assertThat(first.getMethods()).doesNotContain("DELETE");
  }

  private static ScriptedServer createReadOnlyServer(HttpHandler headResponse) throws IOException {
    HttpHandler listing =
        respondWith(
            200,
            """
            <ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>index/1</Key>\
            <Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>\
            </ListBucketResult>\
            """);
    return new ScriptedServer(
        exchange -> {
          switch (exchange.getRequestMethod()) {
            case "HEAD" -> headResponse.handle(exchange);
            case "GET" -> listing.handle(exchange);
            default -> ScriptedServer.failWith(403, "AccessDenied").handle(exchange);
          }
        });
  }

  private void openStore(ScriptedServer firstServer, ScriptedServer secondServer) {
    first = firstServer;
    second = secondServer;
    store =
        S3ObjectStore.open(
            S3Config.forEndpoints(
                "s3://bucket",
                List.of(first.getUrl(), second.getUrl()),
                new S3Credentials("key", "secret")),
            Duration.ZERO);
  }
}
