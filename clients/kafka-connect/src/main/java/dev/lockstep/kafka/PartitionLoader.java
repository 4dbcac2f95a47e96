package dev.lockstep.kafka;

import com.google.common.collect.Sets;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the partitions of one task. It recovers from a rebalance, a conflict, an outage and a
 * schema change in one way: it discards its session, and seeks to the stored positions. A commit of
 * a discarded session may still take effect, in which case the next commit conflicts.
 *
 * <p>Only the worker's thread calls this class.
 */
final class PartitionLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionLoader.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(2));

  private final TaskServices services;
  private final SinkTaskContext context;
  private final BatchPolicy policy = new BatchPolicy();
  private final Random random = new Random();
  private @Nullable LoadSession session;
  private int failureCount;
  private boolean mayBePaused;

  /** The worker seeks before its next poll. Until then it reports the offsets before the seek. */
  private boolean isSeekPending;

  /**
   * If a pause or resume has interrupted a rebalance, the worker discards the next poll's records
   * without a seek. So the first delivery after a rebalance seeks again.
   */
  private boolean mayHaveLostPoll;

  PartitionLoader(TaskServices services) {
    this.services = services;
    this.context = services.context();
    // Without a timeout, the worker does not call a task whose partitions have no new record.
    context.timeout(BACKOFF.initialDelay().toMillis());
  }

  /**
   * Seeks, or else pauses, before the worker fetches. It would otherwise convert the records at the
   * group's offset, and fail on one that the stored position has passed.
   */
  void openPartitions() {
    runStep(this::startSession);
    mayHaveLostPoll = true;
  }

  /** Commits the buffer, so that the position is near a record on which a converter has failed. */
  void closePartitions() {
    try {
      if (session != null) {
        session.flushBuffer();
      }
    } catch (RuntimeException e) {
      LOG.warn("the next task continues from the stored positions: {}", e.getMessage());
    } finally {
      discardSession();
    }
  }

  /**
   * Never throws {@link RetriableException}: the worker would deliver {@code records} again, even
   * after a seek, and the records before them would look like a gap in the offsets.
   */
  void loadRecords(Collection<SinkRecord> records) {
    isSeekPending = false;
    runStep(
        () -> {
          if (session != null
              && !mayHaveLostPoll
              && session.getPartitions().equals(context.assignment())) {
            session.loadRecords(records);
          } else {
            // The records precede the seek, so they are dropped.
            startSession();
          }
        });
  }

  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (RetriableException | org.apache.kafka.common.errors.RetriableException e) {
      recordFailure(e);
    } catch (LockstepException e) {
      if (!LoadSession.isRecoverable(e)) {
        discardSession();
        throw new ConnectException(e.getCode() + ": " + e.getMessage(), e);
      }
      recordFailure(e);
    } catch (RuntimeException | Error e) {
      discardSession();
      throw e;
    }
    pauseOnly(session == null ? context.assignment() : session.selectPausedPartitions());
    context.timeout(
        (session == null ? BACKOFF.getDelay(failureCount, random) : session.getPollTimeout())
            .toMillis());
  }

  private void startSession() {
    mayHaveLostPoll = false;
    discardSession();
    // After the seek, the worker rejects and sends these records again.
    services.deadLetters().drainSends();
    StreamPositions positions = new StreamPositions(services, context.assignment());
    context.offset(positions.getOffsets());
    isSeekPending = true;
    session = new LoadSession(services, positions, policy);
  }

  private void recordFailure(RuntimeException failure) {
    LOG.warn("continuing from the stored positions: {}", failure.getMessage());
    discardSession();
    failureCount++;
  }

  void discardSession() {
    if (session != null) {
      failureCount = session.hasCommitted() ? 0 : failureCount;
      session.close();
      session = null;
    }
    // The worker pauses a partition again if it was paused before a rebalance.
    mayBePaused = true;
  }

  private void pauseOnly(Set<TopicPartition> partitions) {
    Set<TopicPartition> assignment = context.assignment();
    Set<TopicPartition> resumed = Sets.difference(assignment, partitions);
    if (mayBePaused && !resumed.isEmpty()) {
      context.resume(resumed.toArray(TopicPartition[]::new));
    }
    mayBePaused = !partitions.isEmpty();
    if (mayBePaused) {
      context.pause(Sets.intersection(assignment, partitions).toArray(TopicPartition[]::new));
    }
  }

  /**
   * Moves the positions past records that the worker has filtered out. Returns the stored
   * positions, which the consumer group keeps only for lag monitoring.
   */
  Map<TopicPartition, OffsetAndMetadata> exchangeOffsets(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    Map<TopicPartition, OffsetAndMetadata> storedOffsets = new HashMap<>();
    if (session != null && !isSeekPending) {
      for (var stored : session.getStoredOffsets().entrySet()) {
        OffsetAndMetadata consumed = consumedOffsets.get(stored.getKey());
        if (consumed != null) {
          session.skipToOffset(stored.getKey(), consumed.offset());
          storedOffsets.put(stored.getKey(), new OffsetAndMetadata(stored.getValue()));
        }
      }
    }
    return storedOffsets;
  }

  @Override
  public void close() {
    discardSession();
    services.client().close();
    services.logs().close();
  }
}
