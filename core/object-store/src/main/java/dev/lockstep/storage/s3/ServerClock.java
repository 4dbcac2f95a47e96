package dev.lockstep.storage.s3;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.RemoteClock;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.utils.DateUtils;

/** Follows the server's clock through the {@code Date} header of responses. Thread-safe. */
final class ServerClock {
  /** The header is truncated to seconds. */
  private static final Duration MEAN_TRUNCATION = Duration.ofMillis(500);

  private final MonotonicClock clock;
  private final RemoteClock remoteClock;

  ServerClock(MonotonicClock clock) {
    this.clock = clock;
    this.remoteClock = new RemoteClock(clock);
  }

  <R extends SdkResponse> R sendRequest(Supplier<R> request) {
    long startNanos = clock.getNanos();
    R response = request.get();
    response
        .sdkHttpResponse()
        .firstMatchingHeader("Date")
        .flatMap(ServerClock::parseDate)
        .ifPresent(date -> remoteClock.recordResponse(date.plus(MEAN_TRUNCATION), startNanos));
    return response;
  }

  Optional<Instant> estimateTime() {
    return remoteClock.estimateTime();
  }

  private static Optional<Instant> parseDate(String header) {
    try {
      return Optional.of(DateUtils.parseRfc1123Date(header));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }
}
