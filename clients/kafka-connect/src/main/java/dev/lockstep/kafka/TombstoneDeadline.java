package dev.lockstep.kafka;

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
 * epoch milliseconds, and the stream with the suffix {@code offset} stores the lowest position for
 * which it holds. See journal/bugs/kafka-expired-tombstone-is-skipped.md.
 */
final class TombstoneDeadline {
  /** The retention of a topic that is not compacted. */
  static final long UNLIMITED_RETENTION = Long.MAX_VALUE;

  /** The read time is sampled, and stored, about this often in each retention period. */
  private static final int UPDATES_PER_PERIOD = 20;

  /** The read time after the position was moved back. */
  private static final long UNKNOWN_TIME = 0;

  private final InstantSource wallClock;
  private final String dataset;
  private final String prefix;
  private final long topicRetentionMillis;

  /** The times at which the log had end offsets that the position has not reached yet. */
  private final NavigableMap<Long, Long> timesByEndOffset = new TreeMap<>();

  private Map<String, Long> storedValues;
  private long readMillis;

  /** The lowest position for which the read time holds. */
  private long readOffset;

  /** The topic's retention, or a shorter one that it had at the read time. */
  private long retentionMillis;

  /**
   * @param positions the streams that start with {@code prefix}
   * @param isFirstLoad whether the partition has no position, so that no stored time applies
   * @param startOffset the start of the log. After a move back to it, the read time still holds,
   *     because compaction removes a record before the retention of its tombstone begins
   */
  TombstoneDeadline(
      TaskServices services,
      String prefix,
      long topicRetentionMillis,
      Map<String, Long> positions,
      boolean isFirstLoad,
      long position,
      long startOffset) {
    this.wallClock = services.wallClock();
    this.dataset = services.config().getDataset();
    this.prefix = prefix;
    this.topicRetentionMillis = topicRetentionMillis;
    Map<String, Long> storedTimes =
        Maps.filterKeys(positions, name -> Longs.tryParse(name.substring(prefix.length())) != null);
    this.storedValues =
        Map.copyOf(
            Maps.filterKeys(
                positions,
                name -> storedTimes.containsKey(name) || name.equals(formatOffsetStream())));
    this.readMillis = wallClock.millis();
    this.readOffset = position;
    this.retentionMillis = topicRetentionMillis;
    long storedOffset = storedValues.getOrDefault(formatOffsetStream(), position);
    boolean isMovedBack = position < storedOffset && position != startOffset;
    if (!isFirstLoad && services.config().checksTombstones()) {
      for (var stored : storedTimes.entrySet()) {
        readOffset = Math.min(position, storedOffset);
        readMillis = isMovedBack ? UNKNOWN_TIME : Math.min(readMillis, stored.getValue());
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
            "%s has no records from offset=%d to offset=%d, and was not read to its end since %s, so compaction with delete.retention.ms=%d may have removed unread tombstones. To load again, stop the connector, empty its tables, and delete the positions of all partitions of all topics that load into them, also those of other connectors. To keep rows that may be deleted, run 'lockstep position delete %s %s', and restart the task. If this recurs, raise delete.retention.ms, or accept all gaps with %s=false"
                .formatted(
                    partition,
                    gap.lowerEndpoint(),
                    gap.upperEndpoint(),
                    readMillis == UNKNOWN_TIME
                        ? "its position was moved back"
                        : Instant.ofEpochMilli(readMillis),
                    retentionMillis,
                    dataset,
                    formatStream(),
                    SinkConfig.CHECK_TOMBSTONES)));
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
      readOffset = Collections.max(passed.keySet());
      retentionMillis = topicRetentionMillis;
      passed.clear();
    }
  }

  boolean needsCommit() {
    return !selectValuesToStore().equals(storedValues);
  }

  private Map<String, Long> selectValuesToStore() {
    if (!isLimited()) {
      return Map.of();
    }
    Long storedMillis = storedValues.get(formatStream());
    Long storedOffset = storedValues.get(formatOffsetStream());
    if (storedMillis != null
        && storedOffset != null
        && storedOffset <= readOffset
        && Math.abs(readMillis - storedMillis) <= retentionMillis / UPDATES_PER_PERIOD) {
      return Map.of(formatStream(), storedMillis, formatOffsetStream(), storedOffset);
    }
    return Map.of(formatStream(), readMillis, formatOffsetStream(), readOffset);
  }

  private String formatOffsetStream() {
    return prefix + "offset";
  }

  private String formatStream() {
    return prefix + retentionMillis;
  }

  void addAdvance(Changes changes) {
    var difference = Maps.difference(storedValues, selectValuesToStore());
    difference
        .entriesOnlyOnLeft()
        .forEach((name, value) -> changes.deletePosition(dataset, name, value));
    difference
        .entriesOnlyOnRight()
        .forEach((name, value) -> changes.advancePosition(dataset, name, null, value));
    difference
        .entriesDiffering()
        .forEach(
            (name, values) ->
                changes.advancePosition(dataset, name, values.leftValue(), values.rightValue()));
  }

  /** No other call may change this object between {@link #addAdvance} and this one. */
  void recordCommit(long position) {
    storedValues = selectValuesToStore();
    passOffset(position);
  }
}
