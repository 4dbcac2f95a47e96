package dev.lockstep.storage.s3;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.utils.DateUtils;

/** Follows the server's clock through the {@code Date} header of responses. Thread-safe. */
final class ServerClock {
  /** The header is truncated to seconds. */
  private static final Duration MEAN_TRUNCATION = Duration.ofMillis(500);

  /** A slower response may have been dated long before it arrived. */
  private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(1);

  private record Sample(Instant time, long nanos) {}

  private final MonotonicClock clock;
  private volatile @Nullable Sample sample;

  ServerClock(MonotonicClock clock) {
    this.clock = clock;
  }

  <R extends SdkResponse> R sendRequest(Supplier<R> request) {
    long startNanos = clock.getNanos();
    R response = request.get();
    long endNanos = clock.getNanos();
    if (endNanos - startNanos <= MAX_ROUND_TRIP.toNanos()) {
      response
          .sdkHttpResponse()
          .firstMatchingHeader("Date")
          .flatMap(ServerClock::parseDate)
          .ifPresent(date -> sample = new Sample(date.plus(MEAN_TRUNCATION), endNanos));
    }
    return response;
  }

  Optional<Instant> estimateTime() {
    return Optional.ofNullable(sample)
        .map(last -> last.time().plus(clock.getElapsedSince(last.nanos())));
  }

  private static Optional<Instant> parseDate(String header) {
    try {
      return Optional.of(DateUtils.parseRfc1123Date(header));
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }
}
