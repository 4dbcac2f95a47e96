package dev.lockstep.kafka;

import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Holds back the buffered records of incomplete transactions, within limits of size and time. */
final class TransactionGate {
  /** Above the 15 minutes for which brokers let another open transaction hide a record. */
  static final Duration MAX_WAIT = Duration.ofMinutes(20);

  static final int MAX_RECORD_COUNT = 4 * Batch.MAX_RECORD_COUNT;
  private static final long MAX_BYTES = 4L * Batch.MAX_BYTES;
  private static final Duration LAGGING_PARTITION_TIMEOUT = Duration.ofSeconds(2);

  private final SinkConfig config;
  private final MonotonicClock clock;
  private final Set<TopicPartition> waitingPartitions = new HashSet<>();
  private boolean hasTransactions;
  private boolean isReadingAll;
  private Optional<String> awaitedId = Optional.empty();
  private long waitStartNanos;
  private long lastRecordNanos;

  TransactionGate(SinkConfig config, MonotonicClock clock) {
    this.config = config;
    this.clock = clock;
  }

  /** Returns the transaction that {@code record} must commit with, or null. */
  @Nullable TransactionMember admitRecord(SinkRecord record) {
    TransactionMember member =
        config.splitsTransactions() ? null : TransactionMember.findMember(record);
    if (member != null && config.getMaxTaskCount() > 1) {
      throw new ConnectException(
          "a record has the header %s, and only a single task can commit a transaction whole; set tasks.max=1"
              .formatted(TransactionMember.ID_HEADER));
    }
    hasTransactions |= member != null;
    lastRecordNanos = hasTransactions ? clock.getNanos() : 0;
    return member;
  }

  /**
   * Moves the entries that can commit to the start of {@code buffer}.
   *
   * @return {@link TransactionGroups#findGroupEnd}
   */
  IntUnaryOperator arrangeGroups(List<BufferEntry> buffer, long byteCount) {
    waitingPartitions.clear();
    if (!hasTransactions) {
      return index -> index < buffer.size() ? index + 1 : -1;
    }
    TransactionGroups groups = new TransactionGroups(buffer);
    boolean canCommit = groups.findGroupEnd(0) > 0;
    if (!groups.findIncompleteId().equals(awaitedId)) {
      awaitedId = groups.findIncompleteId();
      waitStartNanos = clock.getNanos();
    }
    boolean isTooLarge = !canCommit && (buffer.size() > MAX_RECORD_COUNT || byteCount > MAX_BYTES);
    if (awaitedId.isPresent() && (isTooLarge || clock.hasElapsed(waitStartNanos, MAX_WAIT))) {
      throw createError(
          "%s after %s"
              .formatted(
                  groups.describeTransaction(awaitedId.get()),
                  isTooLarge
                      ? "%d records of %d bytes".formatted(buffer.size(), byteCount)
                      : MAX_WAIT.toMinutes() + " minutes"),
          null);
    }
    if (!canCommit) {
      buffer.forEach(entry -> waitingPartitions.add(entry.partition()));
    }
    return groups::findGroupEnd;
  }

  /**
   * Returns which of {@code partitions} to pause while the buffer is full. If nothing in it can
   * commit, the missing records are probably in a partition that lags, and otherwise in any.
   */
  Set<TopicPartition> selectPausedPartitions(Set<TopicPartition> partitions, boolean isFull) {
    if (!isFull || waitingPartitions.isEmpty()) {
      isReadingAll = false;
      return isFull ? partitions : Set.of();
    }
    isReadingAll |= clock.hasElapsed(lastRecordNanos, LAGGING_PARTITION_TIMEOUT);
    return isReadingAll ? Set.of() : Set.copyOf(waitingPartitions);
  }

  static DataException createError(String problem, @Nullable Exception cause) {
    return new DataException(
        "%s; to load it in parts, restart the connector with %s=true until its positions have passed it"
            .formatted(problem, SinkConfig.SPLIT_TRANSACTIONS),
        cause);
  }
}
