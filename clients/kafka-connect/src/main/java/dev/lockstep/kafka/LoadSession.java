package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.lockstep.client.Changes;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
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

  private record RunningCommit(Batch batch, Future<Boolean> isApplied) {}

  private final TaskServices services;
  private final MonotonicClock clock;
  private final StreamPositions positions;
  private final BatchPolicy policy;
  private final TransactionGate gate;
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

  /** Whether the partition limit ended the last batch, so that the buffer's rest is due. */
  private boolean hasBacklog;

  /** Whether an entry of the buffer keeps its consumed record. */
  private boolean hasSource;

  LoadSession(TaskServices services, StreamPositions positions, BatchPolicy policy) {
    this.policy = policy;
    this.services = services;
    this.clock = services.clock();
    this.positions = positions;
    this.gate = new TransactionGate(services.config(), clock);
    this.tables = new TableCache(services.client());
    this.reporter =
        services.config().toleratesErrors() ? services.context().errantRecordReporter() : null;
    this.encoder = new RecordEncoder(services.config(), tables);
    this.idleCheckNanos = clock.getNanos();
    this.commitStartNanos = idleCheckNanos;
    this.offsetsAtIdleCheck = Map.copyOf(positions.getOffsets());
    nextOffsets.putAll(offsetsAtIdleCheck);
    addUnstoredPositions();
  }

  /** Without a position, its epoch and its read time, missing records could not be detected. */
  private void addUnstoredPositions() {
    for (TopicPartition partition : positions.listUnstoredPartitions()) {
      addEntry(partition, requireNonNull(nextOffsets.get(partition)), new BufferEntry.Skipped());
    }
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
    addPoll(records);
    RunningCommit commit = runningCommit;
    if (commit != null) {
      if (!(isFull()
          ? FutureResults.awaitCompletion(commit.isApplied, FULL_BUFFER_TIMEOUT)
          : commit.isApplied.isDone())) {
        return;
      }
      finishCommit(commit);
    }
    if (clock.hasElapsed(idleCheckNanos, IDLE_CHECK_INTERVAL)) {
      checkIdlePartitions();
    }
    if (buffer.size() >= policy.getMaxRecordCount()
        || hasSource
        || hasBacklog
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
      if (commit == null || !FutureResults.awaitCompletion(commit.isApplied, remaining)) {
        return;
      }
      finishCommit(commit);
    }
  }

  /** Returns null if all entries wait for the rest of a transaction. */
  private @Nullable RunningCommit startCommit() {
    Batch batch =
        new Batch(buffer, gate.arrangeGroups(buffer, bufferedBytes), policy.getMaxRecordCount());
    commitStartNanos = clock.getNanos();
    return batch.isEmpty()
        ? null
        : new RunningCommit(batch, executor.submit(() -> commitBatch(batch)));
  }

  /** Adds {@code records}, and between them those of the same poll that the worker has rejected. */
  private void addPoll(Collection<SinkRecord> records) {
    Map<TopicPartition, Queue<DeadLetterQueue.Send>> sends = new HashMap<>();
    for (DeadLetterQueue.Send send : services.deadLetters().drainSends()) {
      sends.computeIfAbsent(send.partition(), absentKey -> new ArrayDeque<>()).add(send);
    }
    for (SinkRecord record : records) {
      // A transformation can change the topic and the partition.
      TopicPartition partition =
          new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
      Queue<DeadLetterQueue.Send> earlier = sends.get(partition);
      while (earlier != null
          && !earlier.isEmpty()
          && earlier.element().offset() < record.originalKafkaOffset()) {
        addDeadLetter(earlier.remove());
      }
      addRecord(partition, record);
    }
    sends.values().forEach(remaining -> remaining.forEach(this::addDeadLetter));
  }

  private void addDeadLetter(DeadLetterQueue.Send send) {
    checkOffset(send.partition(), send.offset());
    addEntry(send.partition(), send.offset() + 1, new BufferEntry.Reported(send.acknowledgement()));
  }

  private void checkOffset(TopicPartition partition, long offset) {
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
    checkGap(partition, offset);
  }

  /** Fails the task before the offsets up to {@code endOffset}, if they may hide a tombstone. */
  private void checkGap(TopicPartition partition, long endOffset) {
    long startOffset = requireNonNull(nextOffsets.get(partition));
    if (endOffset > startOffset) {
      positions
          .checkGap(partition, Range.closedOpen(startOffset, endOffset))
          .ifPresent(error -> addEntry(partition, endOffset, new BufferEntry.Fatal(error)));
    }
  }

  private void addRecord(TopicPartition partition, SinkRecord record) {
    long offset = record.originalKafkaOffset();
    checkOffset(partition, offset);
    BufferEntry.Content content;
    TransactionMember transaction = null;
    try {
      transaction = gate.admitRecord(record);
      boolean keepsSource = reporter != null && policy.claimSource(partition, offset);
      content = encoder.encodeRecord(record, keepsSource);
      hasSource |= keepsSource;
    } catch (DataException e) {
      content = rejectRecord(record, partition, offset, e);
    }
    addEntry(new BufferEntry(partition, offset + 1, content, transaction));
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
    // The result of report hides a send that has failed at once.
    Future<?> unused = reporter.report(requireNonNull(record), error);
    return new BufferEntry.Reported(
        Iterables.getOnlyElement(services.deadLetters().drainSends()).acknowledgement());
  }

  /** Declares that {@code partition} has no further record to load before {@code offset}. */
  void skipToOffset(TopicPartition partition, long offset) {
    checkGap(partition, offset);
    if (offset > requireNonNull(nextOffsets.get(partition))) {
      addEntry(partition, offset, new BufferEntry.Skipped());
    }
  }

  private void addEntry(TopicPartition partition, long nextOffset, BufferEntry.Content content) {
    addEntry(new BufferEntry(partition, nextOffset, content, null));
  }

  private void addEntry(BufferEntry entry) {
    buffer.add(entry);
    bufferedBytes += entry.estimateBytes();
    nextOffsets.put(entry.partition(), entry.nextOffset());
  }

  /** Runs on the second thread, while the worker's thread leaves the positions unchanged. */
  private boolean commitBatch(Batch batch) {
    Future<?> logCheck =
        executor.submit(() -> positions.checkLogs(batch.getNextOffsets().keySet()));
    if (!batch.awaitDeadLetters()) {
      // The next batch ends before the refused record.
      FutureResults.awaitResult(logCheck);
      return false;
    }
    Changes changes =
        batch.createChanges().setMessage("Kafka connector " + services.config().getConnectorName());
    FutureResults.awaitResult(logCheck);
    positions.addAdvances(batch.getNextOffsets(), changes);
    services.client().commitChanges("kafka-" + UUID.randomUUID(), changes);
    return true;
  }

  private void finishCommit(RunningCommit commit) {
    runningCommit = null;
    Batch batch = commit.batch;
    try {
      if (!FutureResults.awaitResult(commit.isApplied)) {
        return;
      }
    } catch (LockstepException e) {
      handleRefusal(batch, e);
      return;
    }
    hasCommitted = true;
    positions.recordCommit(batch.getNextOffsets());
    buffer.subList(0, batch.getEntryCount()).clear();
    hasBacklog = batch.getNextOffsets().size() >= Batch.MAX_PARTITION_COUNT && !buffer.isEmpty();
    bufferedBytes -= batch.getByteCount();
    hasSource =
        hasSource
            && buffer.stream()
                .anyMatch(
                    entry ->
                        entry.content() instanceof BufferEntry.Encoded encoded
                            && encoded.source() != null);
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
    if (isRecordError && batch.isDivisible()) {
      policy.recordFailure(batch);
      return;
    }
    tables.expireChecks();
    tables.checkUnchanged(batch.getTables());
    if (!isRecordError) {
      throw error;
    }
    if (batch.getRecordCount() > 1) {
      throw TransactionGate.createError(
          "the transaction that ends at the offsets %s is invalid: %s"
              .formatted(batch.getNextOffsets(), error.getMessage()),
          error);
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
        buffer.set(
            index,
            new BufferEntry(entry.partition(), entry.nextOffset(), content, entry.transaction()));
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
    positions.updateTombstoneDeadlines();
    addUnstoredPositions();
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

  Set<TopicPartition> selectPausedPartitions() {
    return gate.selectPausedPartitions(getPartitions(), isFull());
  }

  private boolean isFull() {
    return hasSource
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
