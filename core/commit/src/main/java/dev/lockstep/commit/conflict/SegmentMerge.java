package dev.lockstep.commit.conflict;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import dev.lockstep.commit.conflict.IndexSegment.Link;
import dev.lockstep.commit.proto.CommitProtos.IndexSegmentRecord;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import dev.lockstep.format.pack.NodeWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Merges segments in the background, and then writes the result over as many packs as it needs. Not
 * thread-safe.
 */
final class SegmentMerge {
  private static final int TARGET_BLOCK_BYTES = 48 << 10;

  /** The links of the root that the result replaces. */
  final List<Link> replacedLinks;

  final int resultLevel;

  /** A later copy of the hashes and bounds would delay the erasure of deleted rows. */
  private final Deadline deadline;

  private final CompletableFuture<List<IndexBlock>> blocks;
  private final IndexSegmentRecord.Builder result;

  SegmentMerge(
      List<Link> children,
      List<Link> replacedLinks,
      int resultLevel,
      Deadline deadline,
      NodeReader reader,
      Scheduler scheduler) {
    this.replacedLinks = replacedLinks;
    this.resultLevel = resultLevel;
    this.deadline = deadline;
    this.result = IndexSegment.createParent(children);
    this.blocks = scheduler.startTask(() -> mergeEntries(reader, children));
  }

  /**
   * Returns whether the merge has timed out or could not read. The index is complete without it.
   */
  boolean hasFailed() {
    return deadline.hasPassed() || blocks.isCompletedExceptionally();
  }

  /** Writes about {@code maxBytes} of the blocks, and returns the segment once it has them all. */
  Optional<IndexSegment> writeBlocks(NodeWriter writer, int maxBytes) {
    if (blocks.state() != Future.State.SUCCESS) {
      return Optional.empty();
    }
    List<IndexBlock> merged = blocks.resultNow();
    if (merged.size() == 1) {
      return Optional.of(new IndexSegment(result.setOnlyBlock(merged.getFirst().proto()).build()));
    }
    for (int writtenBytes = 0; result.getBlockFirstTableIdsCount() < merged.size(); ) {
      if (writtenBytes >= maxBytes) {
        return Optional.empty();
      }
      IndexBlock block = merged.get(result.getBlockFirstTableIdsCount());
      NodeRef ref = writer.writeUnreferenced(IndexBlock.CODEC, block);
      result.addAllBlockRefs(NodeRef.encode(ref)).addBlockFirstTableIds(block.getFirstTableId());
      writtenBytes += ref.length();
    }
    return Optional.of(new IndexSegment(result.build()));
  }

  private static List<IndexBlock> mergeEntries(NodeReader reader, List<Link> children) {
    List<Iterator<IndexEntry>> inputs = new ArrayList<>();
    for (IndexSegment child :
        reader.readAll(Lists.transform(children, Link::ref), IndexSegment.CODEC)) {
      inputs.add(child.readBlocks(reader).stream().flatMap(IndexBlock::streamEntries).iterator());
    }
    PeekingIterator<IndexEntry> entries =
        Iterators.peekingIterator(
            Iterators.mergeSorted(
                inputs,
                Comparator.comparingLong(IndexEntry::tableId)
                    .thenComparingLong(IndexEntry::lastVersion)));
    List<IndexBlock> blocks = new ArrayList<>();
    while (entries.hasNext()) {
      List<IndexEntry> blockEntries = new ArrayList<>();
      for (int blockBytes = 0; entries.hasNext() && blockBytes < TARGET_BLOCK_BYTES; ) {
        List<IndexEntry> tableEntries = new ArrayList<>(List.of(entries.next()));
        while (entries.hasNext() && entries.peek().tableId() == tableEntries.getFirst().tableId()) {
          tableEntries.add(entries.next());
        }
        blockEntries.add(IndexEntry.mergeAll(tableEntries));
        blockBytes += blockEntries.getLast().digest().size();
      }
      blocks.add(IndexBlock.of(blockEntries));
    }
    return blocks;
  }
}
