package dev.lockstep.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import dev.lockstep.client.Changes;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;

/**
 * Tells whether a gap in a partition of a compacted topic may have held an unread tombstone.
 *
 * <p>The <i>read time</i> is a time at which the log ended at or before the position, or at which
 * its load began. A later tombstone stays for {@code delete.retention.ms} from then. The stream
 * {@code kafka-compaction/CONNECTOR/TOPIC/PARTITION/TOPIC_ID/RETENTION_MS} stores that time in
 * epoch milliseconds. See journal/bugs/kafka-expired-tombstone-is-skipped.md.
 */
final class TombstoneDeadline {
  /** The retention of a topic that is not compacted. */
  static final long UNLIMITED_RETENTION = Long.MAX_VALUE;

  /** The read time is sampled, and stored, about this often in each retention period. */
  private static final int UPDATES_PER_PERIOD = 20;

  private final InstantSource wallClock;
  private final String dataset;
  private final String prefix;
  private final long topicRetentionMillis;

  /** The times at which the log had end offsets that the position has not reached yet. */
  private final NavigableMap<Long, Long> timesByEndOffset = new TreeMap<>();

  private Map<String, Long> storedTimes;
  private long readMillis;

  /** The topic's retention, or a shorter one that it had at the read time. */
  private long retentionMillis;

  /**
   * @param positions the streams that start with {@code prefix}
   * @param isFirstLoad whether the partition has no position, so that no stored time applies
   */
  TombstoneDeadline(
      TaskServices services,
      String prefix,
      long topicRetentionMillis,
      Map<String, Long> positions,
      boolean isFirstLoad) {
    this.wallClock = services.wallClock();
    this.dataset = services.config().getDataset();
    this.prefix = prefix;
    this.topicRetentionMillis = topicRetentionMillis;
    this.storedTimes =
        Map.copyOf(
            Maps.filterKeys(
                positions, name -> Longs.tryParse(name.substring(prefix.length())) != null));
    this.readMillis = wallClock.millis();
    this.retentionMillis = topicRetentionMillis;
    if (!isFirstLoad) {
      for (var stored : storedTimes.entrySet()) {
        readMillis = Math.min(readMillis, stored.getValue());
        retentionMillis =
            Math.min(retentionMillis, Long.parseLong(stored.getKey().substring(prefix.length())));
      }
    }
  }

  /** Returns an error if {@code gap}, which was just fetched, may have held a tombstone. */
  Optional<DataException> checkGap(TopicPartition partition, Range<Long> gap) {
    if (wallClock.millis() - readMillis < retentionMillis) {
      return Optional.empty();
    }
    return Optional.of(
        new DataException(
            "%s has no records from offset=%d to offset=%d, and was not read to its end since %s, for longer than delete.retention.ms=%d, so compaction may have removed unread tombstones. Empty its tables and delete its position to load it again; to keep rows that may be deleted, run 'lockstep position delete %s %s'. Then restart the task, and raise delete.retention.ms if this recurs"
                .formatted(
                    partition,
                    gap.lowerEndpoint(),
                    gap.upperEndpoint(),
                    Instant.ofEpochMilli(readMillis),
                    retentionMillis,
                    dataset,
                    Iterables.getFirst(storedTimes.keySet(), formatStream()))));
  }

  boolean isLimited() {
    return retentionMillis != UNLIMITED_RETENTION;
  }

  /** Notes that the log ended at or before {@code endOffset} at {@code millis}. */
  void recordEndOffset(long endOffset, long millis, long position) {
    var last = timesByEndOffset.lastEntry();
    if (endOffset <= position
        || last == null
        || millis - last.getValue() >= retentionMillis / UPDATES_PER_PERIOD) {
      timesByEndOffset.put(endOffset, millis);
    }
    passOffset(position);
  }

  private void passOffset(long position) {
    Map<Long, Long> passed = timesByEndOffset.headMap(position, /* inclusive= */ true);
    if (!passed.isEmpty()) {
      readMillis = Collections.max(passed.values());
      retentionMillis = topicRetentionMillis;
      passed.clear();
    }
  }

  boolean needsCommit() {
    return !selectTimesToStore().equals(storedTimes);
  }

  private Map<String, Long> selectTimesToStore() {
    if (!isLimited()) {
      return Map.of();
    }
    long stored = storedTimes.getOrDefault(formatStream(), readMillis);
    boolean isRecent = Math.abs(readMillis - stored) <= retentionMillis / UPDATES_PER_PERIOD;
    return Map.of(formatStream(), isRecent ? stored : readMillis);
  }

  private String formatStream() {
    return prefix + retentionMillis;
  }

  void addAdvance(Changes changes) {
    var difference = Maps.difference(storedTimes, selectTimesToStore());
    difference
        .entriesOnlyOnLeft()
        .forEach((name, millis) -> changes.deletePosition(dataset, name, millis));
    difference
        .entriesOnlyOnRight()
        .forEach((name, millis) -> changes.advancePosition(dataset, name, null, millis));
    difference
        .entriesDiffering()
        .forEach(
            (name, times) ->
                changes.advancePosition(dataset, name, times.leftValue(), times.rightValue()));
  }

  /** No other call may change this object between {@link #addAdvance} and this one. */
  void recordCommit(long position) {
    storedTimes = selectTimesToStore();
    passOffset(position);
  }
}
