package dev.lockstep.server.query;

import com.google.common.annotations.VisibleForTesting;
import dev.lockstep.server.auth.Principal;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last statements that this node has executed. See journal/query-log.md. Thread-safe. */
public final class QueryLog implements AutoCloseable {
  private static final Duration REDACTION_INTERVAL = Duration.ofSeconds(1);

  static final int RING_CAPACITY = 2048;

  /** Slower statements have their own ring, so that fast ones do not displace them. */
  static final Duration MIN_SLOW_TIME = Duration.ofMillis(100);

  /** Redaction costs a tenth of a short query, and a busy node overwrites an entry sooner. */
  static final Duration REDACTION_AGE = Duration.ofSeconds(10);

  /** The entries of each ring that one call of {@link #redactOldEntries} visits. */
  static final int REDACTION_BATCH_SIZE = 64;

  /** Longer SQL is redacted and truncated at once, which bounds the log's memory. */
  private static final int MAX_UNREDACTED_LENGTH = 4096;

  private static final class Entry {
    final FinishedStatement statement;
    final long endMillis;
    private String sql;
    private boolean isRedacted;

    Entry(FinishedStatement statement, long endMillis, String sql) {
      this.statement = statement;
      this.endMillis = endMillis;
      this.sql = sql;
    }

    synchronized String redactSql() {
      if (!isRedacted) {
        sql = SlowQueryLog.truncateSql(SlowQueryLog.redactLiterals(sql));
        isRedacted = true;
      }
      return sql;
    }
  }

  private static final class Ring {
    final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(RING_CAPACITY);
    final AtomicLong addedCount = new AtomicLong();

    void addEntry(Entry entry) {
      entries.setRelease((int) (addedCount.getAndIncrement() % RING_CAPACITY), entry);
    }

    Stream<Entry> streamVisible(Principal reader) {
      return streamNewestFirst()
          .filter(
              entry ->
                  reader.grants().admin() || entry.statement.tokenId().equals(reader.tokenId()));
    }

    Stream<Entry> streamNewestFirst() {
      long count = addedCount.get();
      return LongStream.rangeClosed(1, Math.min(count, RING_CAPACITY))
          .boxed()
          .flatMap(age -> Stream.ofNullable(entries.get((int) ((count - age) % RING_CAPACITY))));
    }
  }

  private final String nodeName;
  private final InstantSource wallClock;
  private final Ring fastRing = new Ring();
  private final Ring slowRing = new Ring();
  private final ScheduledExecutorService redactor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("query-log").daemon().factory());
  private int redactionIndex;

  public QueryLog(String nodeName, InstantSource wallClock) {
    this.nodeName = nodeName;
    this.wallClock = wallClock;
  }

  /** Returns a log that redacts its entries in the background. */
  public static QueryLog start(String nodeName) {
    QueryLog log = new QueryLog(nodeName, InstantSource.system());
    var _ =
        log.redactor.scheduleWithFixedDelay(
            log::redactOldEntries, 0, REDACTION_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    return log;
  }

  void addStatement(FinishedStatement statement, String sql) {
    Entry entry = new Entry(statement, wallClock.millis(), sql);
    if (sql.length() > MAX_UNREDACTED_LENGTH) {
      entry.redactSql();
    }
    (statement.elapsedNanos() < MIN_SLOW_TIME.toNanos() ? fastRing : slowRing).addEntry(entry);
  }

  /** Returns the newest entries of each ring. Only an admin gets those of other tokens. */
  public List<List<@Nullable Object>> listRows(Principal reader, int maxRowCount) {
    return Stream.of(fastRing, slowRing)
        .flatMap(ring -> ring.streamVisible(reader).limit(maxRowCount / 2))
        .map(this::toRow)
        .toList();
  }

  public List<List<@Nullable Object>> listSlowestRows(
      Principal reader, Instant startTime, int maxRowCount) {
    return Stream.of(fastRing, slowRing)
        .flatMap(ring -> ring.streamVisible(reader))
        .filter(entry -> entry.endMillis >= startTime.toEpochMilli())
        .sorted(Comparator.comparingLong(entry -> -entry.statement.elapsedNanos()))
        .limit(maxRowCount)
        .map(this::toRow)
        .toList();
  }

  private List<@Nullable Object> toRow(Entry entry) {
    return entry.statement.toRow(
        Instant.ofEpochMilli(entry.endMillis), nodeName, entry.redactSql());
  }

  /** Returns the row that stands for the log of a node that does not answer. */
  public static List<@Nullable Object> describeUnreachableNode(String nodeName) {
    return FinishedStatement.UNREACHABLE_NODE.toRow(
        Instant.ofEpochMilli(InstantSource.system().millis()), nodeName, "");
  }

  /** Removes literals from memory, a batch at a time, so that no query waits for all of it. */
  synchronized void redactOldEntries() {
    long cutoffMillis = wallClock.millis() - REDACTION_AGE.toMillis();
    for (Ring ring : List.of(fastRing, slowRing)) {
      for (int offset = 0; offset < REDACTION_BATCH_SIZE; offset++) {
        Entry entry = ring.entries.get(redactionIndex + offset);
        if (entry != null && entry.endMillis <= cutoffMillis) {
          entry.redactSql();
        }
      }
    }
    redactionIndex = (redactionIndex + REDACTION_BATCH_SIZE) % RING_CAPACITY;
  }

  @VisibleForTesting
  long countUnredactedEntries() {
    return Stream.of(fastRing, slowRing)
        .flatMap(Ring::streamNewestFirst)
        .filter(entry -> !entry.isRedacted)
        .count();
  }

  @Override
  public void close() {
    redactor.shutdownNow();
  }
}
