package dev.lockstep.scan.file;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.table.StoredKeyIndex;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;

/** Finds the segments of a file that may have some keys, through its {@link StoredKeyIndex}. */
public final class KeyIndexReader {
  /**
   * The unit of fetching and caching. A request fetches about this much for its checksums anyway.
   */
  private static final int PAGES_PER_RANGE = 4;

  private KeyIndexReader() {}

  /**
   * Returns those of {@code segments} that may have one of {@code values} in the indexed column. It
   * may block.
   *
   * @param segments one or more of a file that has an index
   */
  public static List<Segment> selectSegments(
      ScanContext context, List<Segment> segments, List<Value> values) {
    Segment.Source source = segments.getFirst().getSource();
    StoredKeyIndex index = requireNonNull(source.file().keyIndex());
    ListMultimap<Integer, Long> hashesByRange =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (Value value : values) {
      long hash = StoredKeyIndex.hashValue(value);
      hashesByRange.put(index.findPage(hash) / PAGES_PER_RANGE, hash);
    }
    List<FileRange> ranges =
        hashesByRange.keySet().stream()
            .map(
                range ->
                    source.createRange(
                        index.getPageOffset(range * PAGES_PER_RANGE),
                        index.getPageOffset(
                            Math.min(index.pageCount(), (range + 1) * PAGES_PER_RANGE))))
            .toList();
    Iterator<byte[]> contents = source.store().readRanges(context, ranges).iterator();
    source.store().addCount(context, ScanCounters.Counter.KEY_INDEX_LOOKUPS, 1);
    BitSet rowGroups = new BitSet();
    for (Collection<Long> hashes : hashesByRange.asMap().values()) {
      ByteBuffer pages = ByteBuffer.wrap(contents.next());
      for (long hash : hashes) {
        int offset = index.findPage(hash) % PAGES_PER_RANGE * StoredKeyIndex.PAGE_BYTES;
        index.addRowGroups(pages.slice(offset, StoredKeyIndex.PAGE_BYTES), hash, rowGroups);
      }
    }
    return segments.stream().filter(segment -> rowGroups.get(segment.getRowGroupIndex())).toList();
  }
}
