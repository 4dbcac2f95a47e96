package dev.lockstep.maintenance.throttle;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Estimates the replaced rows of a keyed table from each file's smallest key hashes. Every file
 * that holds a key samples it if its hash is small enough, so the samples show which keys repeat.
 * Thread-safe.
 */
final class KeySamples {
  private static final Logger LOG = LoggerFactory.getLogger(KeySamples.class);

  /** Estimates the replaced share of one file within about 3%. */
  private static final int HASH_COUNT = 256;

  private static final int MAX_CACHED_FILE_COUNT = 8_192;
  private static final int MAX_CONCURRENT_READS = 4;
  private static final int MAX_QUEUED_READS = 256;

  /** A hash depends on the types of {@code keyColumns}, which can be widened. */
  private record SampleKey(FileLocation file, List<Column> keyColumns) {}

  /** The {@code hashes} ascend. They are empty if the file could not be read. */
  private record Sample(DataFile file, ImmutableLongArray hashes) {
    /** Returns the hash up to which no key of the file is missing. */
    long getCompleteLimit() {
      return hashes.length() < HASH_COUNT ? Long.MAX_VALUE : hashes.get(HASH_COUNT - 1);
    }
  }

  private final QueryEngine engine;
  private final Scheduler scheduler;
  private final Duration timeout;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS, true);
  private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_READS);
  private final Cache<SampleKey, CompletableFuture<Sample>> samples =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_FILE_COUNT)
          .expireAfterAccess(Duration.ofMinutes(10))
          .build();

  KeySamples(QueryEngine engine, Scheduler scheduler, Duration timeout) {
    this.timeout = timeout;
    this.engine = engine;
    this.scheduler = scheduler;
  }

  /**
   * Returns about the bytes of the rows that a later one of {@code files} replaces. A file that is
   * not sampled within the timeout is left out, so the result errs on the low side.
   */
  long estimateReplacedBytes(Snapshot snapshot, Table table, List<FileEntry> files) {
    List<Column> keyColumns = table.getSchema().getKeyColumns();
    List<CompletableFuture<Sample>> futures =
        files.reversed().stream()
            .flatMap(file -> requestSample(snapshot, keyColumns, file).stream())
            .toList();
    var _ =
        scheduler.waitFor(
            CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new)), timeout);
    return sumReplacedBytes(
        futures.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join).toList());
  }

  private static long sumReplacedBytes(List<Sample> newestFirst) {
    long limit = newestFirst.stream().mapToLong(Sample::getCompleteLimit).min().orElse(0);
    Set<Long> newerHashes = new HashSet<>();
    long fileBytes = 0;
    double sampledBytes = 0;
    double replacedBytes = 0;
    for (Sample sample : newestFirst) {
      long length = sample.hashes.isEmpty() ? 0 : sample.file.location().length();
      double rowBytes = (double) length / sample.file.rowCount();
      fileBytes += length;
      for (long hash : sample.hashes.asList()) {
        if (hash <= limit) {
          sampledBytes += rowBytes;
          replacedBytes += newerHashes.add(hash) ? 0 : rowBytes;
        }
      }
    }
    return sampledBytes == 0 ? 0 : (long) (fileBytes * replacedBytes / sampledBytes);
  }

  private Optional<CompletableFuture<Sample>> requestSample(
      Snapshot snapshot, List<Column> keyColumns, FileEntry entry) {
    DataFile file = entry.content().findFile().orElseThrow();
    SampleKey key = new SampleKey(file.location(), keyColumns);
    CompletableFuture<Sample> known = samples.getIfPresent(key);
    boolean isUsable = known != null && !(known.isDone() && known.join().hashes.isEmpty());
    if (isUsable || !queuePermits.tryAcquire()) {
      return Optional.ofNullable(known);
    }
    CompletableFuture<Sample> started =
        scheduler.startTask(
            () -> {
              readPermits.acquireUninterruptibly();
              try {
                return new Sample(file, readHashes(snapshot, keyColumns, entry));
              } catch (RuntimeException e) {
                LOG.warn("cannot sample the keys of object={}", file.location().objectKey(), e);
                return new Sample(file, ImmutableLongArray.of());
              } finally {
                readPermits.release();
                queuePermits.release();
              }
            });
    samples.put(key, started);
    return Optional.of(started);
  }

  private ImmutableLongArray readHashes(
      Snapshot snapshot, List<Column> keyColumns, FileEntry entry) {
    try (InternalSession session =
        engine.openSession(QueryContext.of(snapshot, AccessPolicy.ALLOW_ALL))) {
      String sql =
          "SELECT (hash(hash(%s)) >> 1)::BIGINT FROM %s ORDER BY 1 LIMIT %d"
              .formatted(
                  String.join(", ", Lists.transform(keyColumns, Column::getPhysicalName)),
                  session.bindFiles(keyColumns, List.of(entry)),
                  HASH_COUNT);
      return ImmutableLongArray.copyOf(
          session.query(sql).readAllRows().stream()
              .mapToLong(row -> (Long) requireNonNull(row.getFirst())));
    }
  }
}
