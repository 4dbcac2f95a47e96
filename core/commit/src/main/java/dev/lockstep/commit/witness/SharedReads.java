package dev.lockstep.commit.witness;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.commit.witness.QuorumRound.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/**
 * Answers concurrent reads with one round, so that a backlog of queries costs fewer messages per
 * query. A round answers only the reads that were queued before it sent its first request: an
 * earlier round could miss a commit that was acknowledged before the read. Lock-free.
 */
final class SharedReads {
  /** With one, most reads on a slow network would first wait for the rest of another round. */
  static final int MAX_ROUNDS_IN_FLIGHT = 2;

  /** A round takes no further read once its datasets add this much to a response. */
  private static final int MAX_DATASET_BYTES = 8 << 10;

  private static final int REFERENCE_BYTES = 64;

  private record Read(
      WitnessSet witnesses,
      List<String> datasetKeys,
      CompletableFuture<Result> result,
      AtomicBoolean isQueued) {}

  private final BiFunction<WitnessSet, List<String>, CompletableFuture<Result>> roundStarter;
  private final Scheduler scheduler;
  private final Queue<Read> queuedReads = new ConcurrentLinkedQueue<>();
  private final Semaphore roundPermits = new Semaphore(MAX_ROUNDS_IN_FLIGHT);
  private final Map<Object, Long> startNanosByRound = new ConcurrentHashMap<>();
  private volatile boolean isRoundDue;

  /** {@code roundStarter} must not block: it also runs on the threads that deliver responses. */
  SharedReads(
      BiFunction<WitnessSet, List<String>, CompletableFuture<Result>> roundStarter,
      Scheduler scheduler) {
    this.roundStarter = roundStarter;
    this.scheduler = scheduler;
  }

  /** A round may never end, so a caller whose wait times out must call {@link #abandonRounds}. */
  CompletableFuture<Result> startRead(WitnessSet witnesses, List<String> datasetKeys) {
    Read read =
        new Read(witnesses, datasetKeys, new CompletableFuture<>(), new AtomicBoolean(true));
    queuedReads.add(read);
    // A round on a fast network would end before a busy node has parsed its next query.
    scheduler.yieldToQueuedTasks();
    if (read.isQueued().get()) {
      isRoundDue = true;
      startRounds();
    }
    return read.result();
  }

  /** Replaces the rounds that are older than {@code timeout}. Their callers may not be waiting. */
  void abandonRounds(Duration timeout) {
    startNanosByRound.forEach(
        (round, startNanos) -> {
          if (scheduler.hasElapsed(startNanos, timeout)) {
            endRound(round);
          }
        });
  }

  private void endRound(Object round) {
    if (startNanosByRound.remove(round) != null) {
      roundPermits.release();
      startRounds();
    }
  }

  private void startRounds() {
    while (isRoundDue && roundPermits.tryAcquire()) {
      isRoundDue = false;
      Set<String> datasetKeys = new LinkedHashSet<>();
      List<Read> reads = pollReads(datasetKeys);
      if (reads.isEmpty()) {
        roundPermits.release();
      } else {
        startRound(reads, List.copyOf(datasetKeys));
      }
    }
  }

  /** Removes the reads of one round from the queue, and adds their keys to {@code datasetKeys}. */
  private List<Read> pollReads(Set<String> datasetKeys) {
    List<Read> reads = new ArrayList<>();
    int datasetBytes = 0;
    while (datasetBytes < MAX_DATASET_BYTES) {
      Read read = queuedReads.poll();
      if (read == null) {
        return reads;
      }
      if (!reads.isEmpty() && !read.witnesses().equals(reads.getFirst().witnesses())) {
        queuedReads.add(read);
        break;
      }
      read.isQueued().set(false);
      if (!read.result().isDone()) {
        reads.add(read);
        for (String key : read.datasetKeys()) {
          datasetBytes += datasetKeys.add(key) ? REFERENCE_BYTES + 2 * key.length() : 0;
        }
      }
    }
    isRoundDue = true; // For the reads that did not fit.
    return reads;
  }

  private void startRound(List<Read> reads, List<String> datasetKeys) {
    Object round = new Object();
    startNanosByRound.put(round, scheduler.getNanos());
    var _ =
        roundStarter
            .apply(reads.getFirst().witnesses(), datasetKeys)
            .thenAccept(
                result -> {
                  reads.forEach(read -> read.result().complete(result));
                  endRound(round);
                });
  }
}
