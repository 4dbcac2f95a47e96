package dev.lockstep.scan.table;

import java.util.List;

/** A node of a file index, a group, or a manifest together with the root of its index. */
record IndexNode(List<Subtree> subtrees, List<ScanEntry> entries) {
  boolean isEmpty() {
    return subtrees.isEmpty() && entries.isEmpty();
  }

  long countDeletes() {
    long count = 0;
    for (Subtree subtree : subtrees) {
      count += subtree.summary().deleteCount();
    }
    for (ScanEntry entry : entries) {
      count += entry.getEntry().isDelete() ? 1 : 0;
    }
    return count;
  }
}
