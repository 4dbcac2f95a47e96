package dev.lockstep.duckdb;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;

/**
 * Statement shapes that run only in an isolated process. They are not refused, since other literals
 * or data may be harmless; for the same reason a hash identifies them well enough. Thread-safe.
 */
final class Quarantine {
  private static final Duration EXPIRY = Duration.ofMinutes(10);
  private static final int MAX_SHAPES = 10_000;

  record Shape(Workload workload, int hash) {}

  /** Whether the shape is known to crash. A success does not clear that: some crashes are rare. */
  private final Cache<Shape, Boolean> shapes =
      Caffeine.newBuilder().expireAfterWrite(EXPIRY).maximumSize(MAX_SHAPES).build();

  boolean containsShape(Shape shape) {
    return shapes.getIfPresent(shape) != null;
  }

  void addShape(Shape shape, boolean knownToCrash) {
    shapes.asMap().merge(shape, knownToCrash, Boolean::logicalOr);
  }

  void recordSuccess(Shape shape) {
    shapes.asMap().remove(shape, false);
  }
}
