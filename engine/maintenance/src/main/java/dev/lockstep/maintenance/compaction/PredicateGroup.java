package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import java.util.ArrayList;
import java.util.List;

/**
 * Tables that a minor round compacts together. Their plans hold all their delete conditions until
 * the commit, and the limit on those is per table.
 *
 * @param heapBytes what the round must reserve for the conditions
 */
record PredicateGroup(List<Table> tables, long heapBytes) {
  /** About 3,000 integers. Tables with less never wait for those with more. */
  private static final long MIN_RESERVED_BYTES = 64 << 10;

  /** A condition is held in its stored, decoded and compiled forms. */
  private static final long COPY_COUNT = 3;

  /** Returns the tables with short conditions first, and then the others in bounded groups. */
  static List<PredicateGroup> partitionTables(List<Table> tables) {
    List<Table> ordinaryTables = new ArrayList<>();
    List<PredicateGroup> groups = new ArrayList<>();
    List<Table> members = new ArrayList<>();
    long memberBytes = 0;
    for (Table table : tables) {
      long byteCount = table.getBacklog() == 0 ? 0 : table.estimatePredicateBytes();
      if (byteCount < MIN_RESERVED_BYTES) {
        ordinaryTables.add(table);
        continue;
      }
      if (!members.isEmpty() && memberBytes + byteCount > BacklogThrottle.MAX_PREDICATE_BYTES) {
        groups.add(new PredicateGroup(members, COPY_COUNT * memberBytes));
        members = new ArrayList<>();
        memberBytes = 0;
      }
      members.add(table);
      memberBytes += byteCount;
    }
    if (!members.isEmpty()) {
      groups.add(new PredicateGroup(members, COPY_COUNT * memberBytes));
    }
    groups.addFirst(new PredicateGroup(ordinaryTables, 0));
    return groups;
  }
}
