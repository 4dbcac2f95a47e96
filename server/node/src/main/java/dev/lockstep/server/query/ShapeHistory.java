package dev.lockstep.server.query;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A duration for each shape or identity of a page that was recorded. Only a page that has succeeded
 * may run on a second node, so that a statement that kills its node kills only one. Thread-safe.
 */
final class ShapeHistory {

  private static final int INDEX_BITS = 14;
  private static final long LATENCY_MASK = (1L << 24) - 1;

  private static final long MAX_MEAN_SAMPLE_MICROS = 100_000;

  /** A direct-mapped cache. An entry holds the high bits of a shape, and microseconds. */
  private final AtomicLongArray latencies = new AtomicLongArray(1 << INDEX_BITS);

  private volatile long meanMicros;

  /**
   * Hashes the statements without digits, string literals and the separators of lists, in which a
   * panel's requests differ.
   */
  static long computeShape(List<String> sqlTexts) {
    long hash = 1;
    for (String sql : sqlTexts) {
      boolean isInString = false;
      for (int index = 0; index < sql.length(); index++) {
        char character = sql.charAt(index);
        isInString ^= character == '\'';
        if (!isInString && !isIgnored(character)) {
          hash = (hash + character) * 0x9E3779B97F4A7C15L;
        }
      }
    }
    return hash & ~LATENCY_MASK;
  }

  /**
   * Hashes the statements with their literals and parameters, any of which can be the fatal one.
   */
  static long computeIdentity(QueryRequest request) {
    return (request.statements().hashCode() * 0x9E3779B97F4A7C15L + Long.MIN_VALUE) & ~LATENCY_MASK;
  }

  /** Returns the moving average, or empty if {@code shape} is unknown. */
  Optional<Duration> findLatency(long shape) {
    long entry = latencies.get(getIndex(shape));
    return (entry & ~LATENCY_MASK) == shape
        ? Optional.of(Duration.of(entry & LATENCY_MASK, ChronoUnit.MICROS))
        : Optional.empty();
  }

  /** Returns the moving average over all shapes, in which no page counts more than 100 ms. */
  Duration getMeanLatency() {
    return Duration.of(meanMicros, ChronoUnit.MICROS);
  }

  /** Concurrent calls may lose a sample. */
  void recordLatency(long shape, Duration latency) {
    long micros = Math.min(TimeUnit.MICROSECONDS.convert(latency), LATENCY_MASK);
    long entry = latencies.get(getIndex(shape));
    long average =
        (entry & ~LATENCY_MASK) == shape ? (3 * (entry & LATENCY_MASK) + micros) / 4 : micros;
    latencies.set(getIndex(shape), shape | average);
    long previousMeanMicros = meanMicros;
    long sampleMicros = Math.min(micros, MAX_MEAN_SAMPLE_MICROS);
    meanMicros =
        previousMeanMicros == 0 ? sampleMicros : (15 * previousMeanMicros + sampleMicros) / 16;
  }

  void removeShape(long shape) {
    latencies.set(getIndex(shape), 0);
  }

  private static boolean isIgnored(char character) {
    return character <= '9'
        && (character >= '0'
            || character == ' '
            || character == ','
            || character == '"'
            || character == '\'');
  }

  private static int getIndex(long shape) {
    return (int) (shape >>> (Long.SIZE - INDEX_BITS));
  }
}
