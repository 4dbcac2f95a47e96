package dev.lockstep.server.auth;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The SCRAM verifiers of all tokens, in memory. A proof does not name its token, so they are tried
 * in turn, the most recently used first. It can hold revoked tokens. Thread-safe.
 */
final class ScramIndex {
  /** Bounds the catalog reads that wrong passwords cause. */
  private static final Duration MIN_UNPROMPTED_RELOAD_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_SINGLE_READS = 16;

  private final Catalog catalog;
  private final String directory;
  private final MonotonicClock clock;
  private final AtomicBoolean isStale = new AtomicBoolean(true);
  private final LinkedHashMap<String, ScramVerifier> verifiersById = new LinkedHashMap<>();
  private long lastReloadNanos;

  ScramIndex(Catalog catalog, String directory, MonotonicClock clock) {
    this.catalog = catalog;
    this.directory = directory;
    this.clock = clock;
    this.lastReloadNanos = clock.getNanos();
  }

  void markStale() {
    isStale.set(true);
  }

  synchronized Optional<String> findTokenId(Predicate<ScramVerifier> acceptsProof) {
    Optional<String> id = searchVerifiers(acceptsProof);
    if (id.isEmpty()
        && (isStale.getAndSet(false)
            || clock.hasElapsed(lastReloadNanos, MIN_UNPROMPTED_RELOAD_INTERVAL))) {
      reloadVerifiers();
      return searchVerifiers(acceptsProof);
    }
    return id;
  }

  private Optional<String> searchVerifiers(Predicate<ScramVerifier> acceptsProof) {
    Optional<Map.Entry<String, ScramVerifier>> match =
        verifiersById.entrySet().stream()
            .filter(entry -> acceptsProof.test(entry.getValue()))
            .findFirst();
    match.ifPresent(entry -> verifiersById.putFirst(entry.getKey(), entry.getValue()));
    return match.map(Map.Entry::getKey);
  }

  /** A token never changes, so only new ones are read. */
  private void reloadVerifiers() {
    Set<String> newIds = new HashSet<>(catalog.list(directory));
    verifiersById.keySet().retainAll(newIds);
    newIds.removeAll(verifiersById.keySet());
    (newIds.size() > MAX_SINGLE_READS
            ? catalog.listEntries(directory).stream()
            : newIds.stream().flatMap(id -> catalog.read(directory + "/" + id).stream()))
        .map(StoredToken::parse)
        .forEach(token -> verifiersById.putIfAbsent(token.info().id(), token.scramVerifier()));
    lastReloadNanos = clock.getNanos();
  }
}
