package dev.lockstep.scan.table;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.format.table.FileEntry;
import java.util.LinkedHashMap;
import java.util.Map;

/** The segments that one pass has read, in its order. It retains no rows. Thread-safe. */
final class ReadOrder {
  record SegmentKey(long entryId, int rowGroupIndex, long baseRow) {
    static SegmentKey of(SegmentSplit split) {
      return new SegmentKey(
          split.entry().getEntry().id(),
          split.segment().getRowGroupIndex(),
          split.segment().getBaseRow());
    }
  }

  private final Map<SegmentKey, FileEntry> entriesBySegment = new LinkedHashMap<>();

  synchronized void addSegment(SegmentSplit split) {
    entriesBySegment.put(SegmentKey.of(split), split.entry().getEntry());
  }

  /** Returns the segments so far, in their order. */
  synchronized ImmutableMap<SegmentKey, FileEntry> getEntriesBySegment() {
    return ImmutableMap.copyOf(entriesBySegment);
  }

  ReadOrder copyOrder() {
    ReadOrder copy = new ReadOrder();
    copy.entriesBySegment.putAll(getEntriesBySegment());
    return copy;
  }
}
