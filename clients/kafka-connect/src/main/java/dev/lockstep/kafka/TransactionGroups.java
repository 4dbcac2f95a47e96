package dev.lockstep.kafka;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;

/**
 * Divides a buffer into the smallest groups of entries that can commit. A position is one offset,
 * so a group has the earlier entries of its partitions, and all records of their transactions. See
 * journal/kafka-transactions.md.
 */
final class TransactionGroups {
  /** Indexes are those of {@link #entries}. */
  private static final class Transaction {
    final List<Integer> indexes = new ArrayList<>();
    int expectedCount;
  }

  private final List<BufferEntry> entries;
  private final Map<String, Transaction> transactionsById = new HashMap<>();

  /** For each entry, the index of the one before it in its partition, or -1. */
  private final int[] previousIndexes;

  private final BitSet groupedIndexes = new BitSet();
  private final BitSet groupEnds = new BitSet();
  private final List<String> incompleteIds = new ArrayList<>();

  /** Moves the groups to the start of {@code buffer}, and keeps the order of each partition. */
  TransactionGroups(List<BufferEntry> buffer) {
    entries = List.copyOf(buffer);
    previousIndexes = new int[entries.size()];
    Map<TopicPartition, Integer> lastIndexes = new HashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      previousIndexes[index] = lastIndexes.getOrDefault(entries.get(index).partition(), -1);
      lastIndexes.put(entries.get(index).partition(), index);
      addMember(index);
    }
    buffer.clear();
    Set<TopicPartition> blockedPartitions = new HashSet<>();
    for (int index = 0; index < entries.size(); index = groupedIndexes.nextClearBit(index + 1)) {
      TopicPartition partition = entries.get(index).partition();
      if (!blockedPartitions.contains(partition) && !tryAddGroup(index, buffer)) {
        blockedPartitions.add(partition);
      }
    }
    for (int index = 0; index < entries.size(); index++) {
      if (!groupedIndexes.get(index)) {
        buffer.add(entries.get(index));
      }
    }
  }

  /**
   * Returns the end of the group that starts at {@code index} of the buffer, or -1 if none does.
   */
  int findGroupEnd(int index) {
    return groupEnds.nextSetBit(index + 1);
  }

  /** Returns a transaction whose missing records keep the oldest waiting entry from committing. */
  Optional<String> findIncompleteId() {
    return incompleteIds.stream().findFirst();
  }

  String describeTransaction(String id) {
    Transaction transaction = requireNonNull(transactionsById.get(id));
    BufferEntry first = entries.get(transaction.indexes.get(0));
    return "transaction '%s', at offset=%d of %s, has %d of %s records"
        .formatted(
            id,
            first.nextOffset() - 1,
            first.partition(),
            transaction.indexes.size(),
            transaction.expectedCount > 0 ? transaction.expectedCount : "an unstated number of");
  }

  private void addMember(int index) {
    TransactionMember member = entries.get(index).transaction();
    if (member == null) {
      return;
    }
    Transaction transaction =
        transactionsById.computeIfAbsent(member.id(), absentKey -> new Transaction());
    transaction.indexes.add(index);
    boolean isContradicted =
        transaction.expectedCount > 0
            && member.recordCount() > 0
            && member.recordCount() != transaction.expectedCount;
    transaction.expectedCount = Math.max(transaction.expectedCount, member.recordCount());
    if (isContradicted
        || (transaction.expectedCount > 0
            && transaction.indexes.size() > transaction.expectedCount)) {
      throw new DataException(
          "%s; each transaction needs its own %s, and one value of %s"
              .formatted(
                  describeTransaction(member.id()),
                  TransactionMember.ID_HEADER,
                  TransactionMember.COUNT_HEADER));
    }
  }

  private boolean tryAddGroup(int firstIndex, List<BufferEntry> buffer) {
    List<Integer> group = new ArrayList<>();
    Set<String> addedIds = new HashSet<>();
    Queue<Integer> pending = new ArrayDeque<>(List.of(firstIndex));
    while (!pending.isEmpty()) {
      int index = pending.remove();
      if (index < 0 || groupedIndexes.get(index)) {
        continue;
      }
      groupedIndexes.set(index);
      group.add(index);
      pending.add(previousIndexes[index]);
      TransactionMember member = entries.get(index).transaction();
      if (member != null && addedIds.add(member.id())) {
        Transaction transaction = requireNonNull(transactionsById.get(member.id()));
        if (transaction.indexes.size() != transaction.expectedCount) {
          incompleteIds.add(member.id());
          group.forEach(groupedIndexes::clear);
          return false;
        }
        pending.addAll(transaction.indexes);
      }
    }
    Collections.sort(group);
    group.forEach(index -> buffer.add(entries.get(index)));
    groupEnds.set(buffer.size());
    return true;
  }
}
