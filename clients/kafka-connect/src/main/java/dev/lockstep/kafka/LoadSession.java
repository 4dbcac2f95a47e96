package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.client.Changes;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Buffers and commits the records that follow one seek. A second thread commits one batch while the
 * worker's thread encodes the next. After any exception the session must be discarded.
 */
final class LoadSession implements AutoCloseable {
  static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** One commits, and one checks the logs meanwhile. */
  private static final int THREAD_COUNT = 2;

  private static final int MAX_REPORT_ATTEMPTS = 16;

  /** Separates the attempts, so that one busy period of the machine cannot affect them all. */
  private static final Duration REPORT_RETRY_DELAY = Duration.ofMillis(50);

  private static final Duration BUSY_POLL_TIMEOUT = Duration.ofMillis(10);
  private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration FULL_BUFFER_TIMEOUT = Duration.ofMillis(500);

  /** Below the 5 s that Connect gives a task to stop. */
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);

  /** The errors that one record, or the size of a batch, can cause. */
  private static final Set<ErrorCode> RECORD_ERROR_CODES =
      Set.of(ErrorCode.INVALID_DATA, ErrorCode.INVALID_SQL, ErrorCode.LIMIT_EXCEEDED);

  /**
   * A restore disables every token until an admin enables it. That error has no code of its own.
   */
  private static final String DISABLED_TOKEN_TEXT = "is disabled until an admin";

  private record RunningCommit(Batch batch, Future<Long> version) {}

  private final TaskServices services;
  private final MonotonicClock clock;
  private final StreamPositions positions;
  private final BatchPolicy policy;
  private final TableCache tables;
  private final RecordEncoder encoder;
  private final @Nullable ErrantRecordReporter reporter;
  private final ExecutorService executor =
      Executors.newFixedThreadPool(
          THREAD_COUNT,
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("lockstep-commit").build());
  private final List<BufferEntry> buffer = new ArrayList<>();

  /** For each partition, the offset after its last entry. */
  private final Map<TopicPartition, Long> nextOffsets = new HashMap<>();

  /** For each partition, the last offsets that an idle check has skipped. */
  private final Map<TopicPartition, Range<Long>> skippedGaps = new HashMap<>();

  private Map<TopicPartition, Long> offsetsAtIdleCheck;
  private @Nullable RunningCommit runningCommit;
  private long bufferedBytes;
  private long commitStartNanos;
  private long idleCheckNanos;
  private boolean hasCommitted;

  /** The first entries of the buffer, up to the last one that keeps its consumed record. */
  private int sourceEntryCount;

  LoadSession(TaskServices services, StreamPositions positions, BatchPolicy policy) {
    this.policy = policy;
    this.services = services;
    this.clock = services.clock();
    this.positions = positions;
    this.tables = new TableCache(services.client());
    this.reporter =
        services.config().toleratesErrors() ? services.context().errantRecordReporter() : null;
    this.encoder = new RecordEncoder(services.config(), tables);
    this.idleCheckNanos = clock.getNanos();
    this.commitStartNanos = idleCheckNanos;
    this.offsetsAtIdleCheck = Map.copyOf(positions.getOffsets());
    nextOffsets.putAll(offsetsAtIdleCheck);
    // Without a position and its epoch, deleted or replaced records could not be detected.
    positions
        .getUnstoredOffsets()
        .forEach((partition, offset) -> addEntry(partition, offset, new BufferEntry.Skipped()));
  }

  /** Returns whether a new session can continue after {@code error}. */
  static boolean isRecoverable(LockstepException error) {
    return error.getCode().isRetryable()
        || error.getCode() == ErrorCode.CONFLICT
        || (error.getCode() == ErrorCode.UNAUTHENTICATED
            && error.getMessage().contains(DISABLED_TOKEN_TEXT));
  }

  void loadRecords(Collection<SinkRecord> records) {
    tables.expireChecks();
    records.forEach(this::addRecord);
    RunningCommit commit = runningCommit;
    if (commit != null) {
      if (!(isFull()
          ? FutureResults.awaitCompletion(commit.version, FULL_BUFFER_TIMEOUT)
          : commit.version.isDone())) {
        return;
      }
      finishCommit(commit);
    }
    if (clock.hasElapsed(idleCheckNanos, IDLE_CHECK_INTERVAL)) {
      checkIdlePartitions();
    }
    if (buffer.size() >= policy.getMaxRecordCount()
        || sourceEntryCount > 0
        || bufferedBytes >= Batch.MAX_BYTES
        || (!buffer.isEmpty()
            && clock.hasElapsed(commitStartNanos, services.config().getCommitInterval()))) {
      runningCommit = startCommit();
    }
  }

  /** Commits the buffer until it is empty or {@link #FLUSH_TIMEOUT} has passed. */
  void flushBuffer() {
    long startNanos = clock.getNanos();
    while (!buffer.isEmpty() && !clock.hasElapsed(startNanos, FLUSH_TIMEOUT)) {
      RunningCommit commit = runningCommit != null ? runningCommit : startCommit();
      Duration remaining = FLUSH_TIMEOUT.minusNanos(clock.getNanos() - startNanos);
      if (!FutureResults.awaitCompletion(commit.version, remaining)) {
        return;
      }
      finishCommit(commit);
    }
  }

  private RunningCommit startCommit() {
    Batch batch = new Batch(buffer, policy.getMaxRecordCount());
    commitStartNanos = clock.getNanos();
    return new RunningCommit(batch, executor.submit(() -> commitBatch(batch)));
  }

  private void addRecord(SinkRecord record) {
    // A transformation can change the topic and the partition.
    TopicPartition partition =
        new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    long offset = record.originalKafkaOffset();
    long expectedOffset = requireNonNull(nextOffsets.get(partition));
    if (offset < expectedOffset) {
      if (skippedGaps.containsKey(partition) && skippedGaps.get(partition).contains(offset)) {
        throw new RetriableException(
            "a record of %s was compacted after it was fetched".formatted(partition));
      }
      throw new ConnectException(
          "%s delivered offset=%d before expectedOffset=%d, so it was truncated or recreated; check 'lockstep position list %s' and restart the task"
              .formatted(partition, offset, expectedOffset, services.config().getDataset()));
    }
    BufferEntry.Content content;
    try {
      boolean keepsSource = reporter != null && policy.claimSource(partition, offset);
      content = encoder.encodeRecord(record, keepsSource);
      sourceEntryCount = keepsSource ? buffer.size() + 1 : sourceEntryCount;
    } catch (DataException e) {
      content = rejectRecord(record, partition, offset, e);
    }
    addEntry(partition, offset + 1, content);
  }

  private BufferEntry.Content rejectRecord(
      @Nullable SinkRecord record, TopicPartition partition, long offset, RuntimeException cause) {
    DataException error =
        new DataException(
            "the record at offset=%d of %s is invalid: %s"
                .formatted(offset, partition, cause.getMessage()),
            cause);
    if (reporter == null) {
      return new BufferEntry.Fatal(error);
    }
    // Connect reports success at once for a send that has failed at once. A send that succeeds is
    // still pending, unless this thread was paused.
    for (int attempt = 0; attempt < MAX_REPORT_ATTEMPTS; attempt++) {
      Future<?> acknowledgement = reporter.report(requireNonNull(record), error);
      if (!acknowledgement.isDone() || !services.config().hasDeadLetterQueue()) {
        return new BufferEntry.Reported(acknowledgement);
      }
      Uninterruptibles.sleepUninterruptibly(REPORT_RETRY_DELAY);
    }
    return new BufferEntry.Fatal(
        new DataException(
            error.getMessage() + "; the dead-letter queue has refused it, see the worker's log",
            cause));
  }

  /** Declares that {@code partition} has no further record to load before {@code offset}. */
  void skipToOffset(TopicPartition partition, long offset) {
    if (offset > requireNonNull(nextOffsets.get(partition))) {
      addEntry(partition, offset, new BufferEntry.Skipped());
    }
  }

  private void addEntry(TopicPartition partition, long nextOffset, BufferEntry.Content content) {
    BufferEntry entry = new BufferEntry(partition, nextOffset, content);
    buffer.add(entry);
    bufferedBytes += entry.estimateBytes();
    nextOffsets.put(partition, nextOffset);
  }

  /** Runs on the second thread, while the worker's thread leaves the positions unchanged. */
  private long commitBatch(Batch batch) {
    Future<?> logCheck =
        executor.submit(() -> positions.checkLogs(batch.getNextOffsets().keySet()));
    batch.awaitDeadLetters();
    Changes changes =
        batch.createChanges().setMessage("Kafka connector " + services.config().getConnectorName());
    FutureResults.awaitResult(logCheck);
    positions.addAdvances(batch.getNextOffsets(), changes);
    return services.client().commitChanges("kafka-" + UUID.randomUUID(), changes);
  }

  private void finishCommit(RunningCommit commit) {
    runningCommit = null;
    Batch batch = commit.batch;
    try {
      FutureResults.awaitResult(commit.version);
    } catch (LockstepException e) {
      handleRefusal(batch, e);
      return;
    }
    hasCommitted = true;
    positions.recordCommit(batch.getNextOffsets());
    buffer.subList(0, batch.getEntryCount()).clear();
    bufferedBytes -= batch.getByteCount();
    sourceEntryCount = Math.max(0, sourceEntryCount - batch.getEntryCount());
    policy.recordCommit();
    if (batch.addsColumns()) {
      throw new RetriableException("a record has added columns");
    }
  }

  private void handleRefusal(Batch batch, LockstepException error) {
    if (isRecoverable(error)) {
      if (error.getCode() != ErrorCode.CONFLICT) {
        policy.recordFailure(batch);
      }
      throw error;
    }
    boolean isRecordError =
        RECORD_ERROR_CODES.contains(error.getCode()) && batch.getRecordCount() > 0;
    if (isRecordError && batch.getRecordCount() > 1) {
      policy.recordFailure(batch);
      return;
    }
    tables.expireChecks();
    tables.checkUnchanged(batch.getTables());
    if (!isRecordError) {
      throw error;
    }
    for (int index = 0; index < batch.getEntryCount(); index++) {
      BufferEntry entry = buffer.get(index);
      if (entry.content() instanceof BufferEntry.Encoded encoded) {
        long offset = entry.nextOffset() - 1;
        policy.recordRefusal(entry.partition(), offset);
        if (reporter != null && encoded.source() == null) {
          throw new RetriableException(
              "the invalid record at offset=%d of %s is consumed again for its dead letter"
                  .formatted(offset, entry.partition()));
        }
        var content = rejectRecord(encoded.source(), entry.partition(), offset, error);
        buffer.set(index, new BufferEntry(entry.partition(), entry.nextOffset(), content));
        bufferedBytes += buffer.get(index).estimateBytes() - entry.estimateBytes();
      }
    }
  }

  /** Does for partitions without new records what commits do for the others. */
  private void checkIdlePartitions() {
    Map<TopicPartition, Long> idleOffsets = new HashMap<>(offsetsAtIdleCheck);
    idleOffsets.entrySet().retainAll(nextOffsets.entrySet());
    if (!idleOffsets.isEmpty()) {
      positions.checkUnchanged();
      positions
          .checkLogs(idleOffsets.keySet())
          .forEach((partition, range) -> idleOffsets.remove(partition, range.endOffset()));
    }
    if (!idleOffsets.isEmpty()) {
      // Once retention has deleted a final transaction marker, it would look like a lost record.
      services.logs().skipGaps(idleOffsets).forEach(this::skipGap);
    }
    offsetsAtIdleCheck = Map.copyOf(nextOffsets);
    idleCheckNanos = clock.getNanos();
    services.context().requestCommit();
  }

  private void skipGap(TopicPartition partition, long endOffset) {
    Range<Long> gap = Range.closedOpen(requireNonNull(nextOffsets.get(partition)), endOffset);
    skippedGaps.merge(
        partition, gap, (last, next) -> last.isConnected(next) ? last.span(next) : next);
    skipToOffset(partition, endOffset);
  }

  boolean isFull() {
    return sourceEntryCount > 0
        || buffer.size() >= 2 * Batch.MAX_RECORD_COUNT
        || bufferedBytes >= 2L * Batch.MAX_BYTES;
  }

  Duration getPollTimeout() {
    return buffer.isEmpty() ? IDLE_POLL_TIMEOUT : BUSY_POLL_TIMEOUT;
  }

  Set<TopicPartition> getPartitions() {
    return nextOffsets.keySet();
  }

  Map<TopicPartition, Long> getStoredOffsets() {
    return positions.getStoredPositions();
  }

  boolean hasCommitted() {
    return hasCommitted;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
