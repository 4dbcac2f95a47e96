package dev.lockstep.query.heap;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.RateLimiter;
import dev.lockstep.duckdb.Database;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Column;
import dev.lockstep.query.cache.FileCache;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.cache.Split;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes the splits that scans read repeatedly, while those scans still run in DuckDB. Decoding a
 * row group costs as much as several such scans, so its rate is limited: a working set that exceeds
 * the cache must not take the processor from the statements. Thread-safe.
 */
public final class BackgroundDecoder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundDecoder.class);

  /** About a tenth of a core. */
  private static final double VALUES_PER_CORE_SECOND = 1_500_000;

  private static final int CORES_PER_THREAD = 8;
  private static final int MAX_PENDING_SPLITS = 64;
  private static final int MAX_CANDIDATES = 20_000;
  private static final Duration MAX_REUSE_INTERVAL = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final DecodedFiles decodedFiles;
  private final Database database;
  private final FileCache files;
  private final RateLimiter valueLimiter;
  private final ExecutorService threads;
  private final Set<Split.Key> pendingKeys = ConcurrentHashMap.newKeySet();

  /** The value tells whether the split can be decoded, as far as is known. */
  private final Cache<Split.Key, Boolean> candidates =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CANDIDATES)
          .expireAfterWrite(MAX_REUSE_INTERVAL)
          .build();

  public BackgroundDecoder(
      DecodedFiles decodedFiles, Database database, FileCache files, int coreCount) {
    this.decodedFiles = decodedFiles;
    this.database = database;
    this.files = files;
    this.valueLimiter = RateLimiter.create(VALUES_PER_CORE_SECOND * coreCount);
    this.threads =
        Executors.newFixedThreadPool(
            Math.ceilDiv(coreCount, CORES_PER_THREAD),
            Thread.ofPlatform().name("query-decoder-", 0).daemon().factory());
  }

  public boolean isBusy() {
    return !pendingKeys.isEmpty();
  }

  /** Starts to decode {@code columns} of {@code split}, unless this is its first recent request. */
  void requestSplit(Split split, List<Column> columns) {
    Split.Key key = split.getKey();
    if (!Boolean.TRUE.equals(candidates.asMap().putIfAbsent(key, true))
        || pendingKeys.size() >= MAX_PENDING_SPLITS
        || !pendingKeys.add(key)) {
      return;
    }
    threads.execute(
        () -> {
          try {
            decodeSplit(split, columns);
          } catch (RuntimeException e) {
            LOG.debug("Decoding {} failed; DuckDB keeps reading it", key, e);
            candidates.put(key, false);
          } finally {
            pendingKeys.remove(key);
          }
        });
  }

  private void decodeSplit(Split split, List<Column> columns) {
    valueLimiter.acquire(Math.clamp(split.rowCount() * columns.size(), 1, Integer.MAX_VALUE));
    try (Execution execution = database.openExecution(TIMEOUT)) {
      FileLoader loader = files.createLoader(execution, _ -> Optional.empty());
      columns.forEach(new DecodedSplit(split, decodedFiles, loader)::getVector);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
