package dev.lockstep.storage.s3;

import static dev.lockstep.storage.s3.ScriptedServer.failWith;
import static dev.lockstep.storage.s3.ScriptedServer.respondWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;

class ObjectDeleterTest {
  @Test
  void limitsRateAndHalvesItAfterThrottling() throws IOException {
    try (var server =
        new ScriptedServer(failWith(503, "SlowDown"), respondWith(200, "<DeleteResult/>"))) {
      S3Config config =
          S3Config.forEndpoints(
              "s3://bucket", List.of(server.getUrl()), new S3Credentials("key", "secret"));
      try (S3Client client =
          S3Clients.createClients(
                  config,
                  new ShardHints(),
                  new MemberCountInterceptor(),
                  new WritePositionInterceptor(new ObservedWrites()))
              .getFirst()) {
        MonotonicClock clock = MonotonicClock.SYSTEM;
        ObjectDeleter deleter =
            new ObjectDeleter(
                config.location(),
                new RequestRunner(
                    List.of(client),
                    new ShardHints(),
                    new EndpointVerifier(),
                    Duration.ZERO,
                    clock));
        long startNanos = clock.getNanos();

        assertThat(
                deleter.deleteObjects(
                    IntStream.range(0, 1000).mapToObj(Integer::toString).toList()))
            .isEmpty();

        assertThat(server.getMethods()).hasSize(5);
        assertThat(deleter.getKeysPerSecond()).isBetween(1_005.0, 1_100.0);
        assertThat(clock.getElapsedSince(startNanos)).isGreaterThan(Duration.ofMillis(350));
      }
    }
  }
}
