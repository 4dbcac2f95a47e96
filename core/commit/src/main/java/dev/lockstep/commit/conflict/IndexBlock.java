package dev.lockstep.commit.conflict;

import dev.lockstep.commit.proto.CommitProtos.IndexBlockRecord;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.pack.NodeCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Entries, sorted by table id and version. They stay encoded, so a cached block is a few arrays.
 */
record IndexBlock(IndexBlockRecord proto) {
  private static final int TYPICAL_ENTRY_BYTES = 100;

  static final NodeCodec<IndexBlock> CODEC =
      NodeCodec.ofLeaf(
          block -> block.proto.toByteString(),
          bytes -> new IndexBlock(Messages.parseWithoutCopying(IndexBlockRecord.parser(), bytes)));

  static IndexBlock of(List<IndexEntry> sortedEntries) {
    IndexBlockRecord.Builder proto = IndexBlockRecord.newBuilder();
    MessageWriter content = new MessageWriter(TYPICAL_ENTRY_BYTES * sortedEntries.size());
    for (IndexEntry entry : sortedEntries) {
      entry.writeFields(content);
      proto.addTableIds(entry.tableId()).addEndOffsets(content.getSize());
    }
    return new IndexBlock(proto.setEntries(content.toByteString()).build());
  }

  long getFirstTableId() {
    return proto.getTableIds(0);
  }

  Stream<IndexEntry> streamEntries() {
    return IntStream.range(0, proto.getTableIdsCount()).mapToObj(this::getEntry);
  }

  /** Returns the entries of {@code tableId}, oldest first. */
  List<IndexEntry> listEntries(long tableId) {
    int index = countIdsBelow(proto::getTableIds, proto.getTableIdsCount(), tableId);
    List<IndexEntry> entries = new ArrayList<>(1);
    for (; index < proto.getTableIdsCount() && proto.getTableIds(index) == tableId; index++) {
      entries.add(getEntry(index));
    }
    return entries;
  }

  /** Searches {@code idCount} sorted ids without boxing them. */
  static int countIdsBelow(IntToLongFunction ids, int idCount, long tableId) {
    int low = 0;
    int high = idCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ids.applyAsLong(middle) < tableId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private IndexEntry getEntry(int index) {
    int startOffset = index == 0 ? 0 : proto.getEndOffsets(index - 1);
    return IndexEntry.fromBytes(
        proto.getTableIds(index),
        proto.getEntries().substring(startOffset, proto.getEndOffsets(index)));
  }
}
