package dev.lockstep.server.query;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.server.proto.WorkingSet;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies this node's working sets to the store, and expires old ones.
 *
 * <p>A literal may be a value that was deleted since. So a query stays in memory for half of the
 * retention period after a client sent it, and an object stays in the store for the other half.
 */
public final class WorkingSetSaver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkingSetSaver.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MAX_WRITE_INTERVAL = Duration.ofMinutes(5);

  /** A new set grows quickly, so the interval between its writes starts small. */
  private static final int WRITE_INTERVAL_FACTOR = 3;

  private record Write(String key, int contentHash, long nanos, Duration nextInterval) {}

  private final WorkingSets workingSets;
  private final WorkingSetStore store;
  private final Supplier<RetentionPolicy> policy;
  private final MonotonicClock clock;
  private final InstantSource wallClock;
  private final Map<String, Write> writesByDataset = new HashMap<>();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private long lastCleanupNanos;

  public WorkingSetSaver(
      LocalExecutor executor, WorkingSetStore store, Supplier<RetentionPolicy> policy) {
    this(executor.getWorkingSets(), store, policy, MonotonicClock.SYSTEM, InstantSource.system());
  }

  WorkingSetSaver(
      WorkingSets workingSets,
      WorkingSetStore store,
      Supplier<RetentionPolicy> policy,
      MonotonicClock clock,
      InstantSource wallClock) {
    this.workingSets = workingSets;
    this.store = store;
    this.policy = () -> policy.get().limitToDefault();
    this.clock = clock;
    this.wallClock = wallClock;
    this.lastCleanupNanos = clock.getNanos();
  }

  /** Only the node for which {@code isCollector} holds deletes the sets of other processes. */
  public void start(boolean writesSets, BooleanSupplier isCollector) {
    Thread.ofVirtual()
        .name("working-set-saver")
        .start(
            () -> {
              while (!Uninterruptibles.awaitUninterruptibly(
                  stopSignal, Comparators.min(ROUND_INTERVAL, getCleanupInterval()))) {
                try {
                  expireQueries(isCollector.getAsBoolean());
                  if (writesSets) {
                    writeChangedSets();
                  }
                } catch (RuntimeException e) {
                  LOG.warn("saving the working sets failed, and will be retried: {}", e.toString());
                }
              }
            });
  }

  private Duration getCleanupInterval() {
    return policy.get().period().dividedBy(6);
  }

  void expireQueries(boolean isCollector) {
    Duration maxAge = policy.get().period().dividedBy(2);
    workingSets.removeQueriesBefore(wallClock.instant().minus(maxAge));
    // After a long outage, the first interval lets starting nodes read the expired sets.
    if (isCollector && clock.hasElapsed(lastCleanupNanos, getCleanupInterval())) {
      lastCleanupNanos = clock.getNanos();
      store.deleteExpiredSets(wallClock.instant(), maxAge);
    }
  }

  void writeChangedSets() {
    Map<String, WorkingSet> setsByDataset = workingSets.getWorkingSets();
    writesByDataset.keySet().retainAll(setsByDataset.keySet());
    List<String> replacedKeys = new ArrayList<>();
    setsByDataset.forEach(
        (dataset, workingSet) -> {
          Write previous = writesByDataset.get(dataset);
          if (workingSet.getQueriesCount() == 0
              || dataset.length() > WorkingSetStore.MAX_DATASET_LENGTH
              || stopSignal.getCount() == 0) {
            return;
          }
          if (previous == null) {
            writeSet(dataset, workingSet, ROUND_INTERVAL);
          } else if (clock.hasElapsed(previous.nanos, previous.nextInterval)
              && previous.contentHash != workingSet.hashCode()) {
            writeSet(dataset, workingSet, previous.nextInterval);
            replacedKeys.add(previous.key);
          }
        });
    store.deleteSets(replacedKeys);
  }

  private void writeSet(String dataset, WorkingSet workingSet, Duration previousInterval) {
    // A set in use is replaced before it expires.
    Duration maxInterval = Comparators.min(MAX_WRITE_INTERVAL, policy.get().period().dividedBy(3));
    writesByDataset.put(
        dataset,
        new Write(
            store.writeSet(dataset, workingSet, wallClock.instant()),
            workingSet.hashCode(),
            clock.getNanos(),
            Comparators.min(previousInterval.multipliedBy(WRITE_INTERVAL_FACTOR), maxInterval)));
  }

  @Override
  public void close() {
    stopSignal.countDown();
  }
}
