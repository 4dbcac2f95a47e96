package dev.lockstep.commit.conflict;

import com.google.common.collect.Lists;
import dev.lockstep.commit.proto.CommitProtos.IndexSegmentRecord;
import dev.lockstep.format.Messages;
import dev.lockstep.format.pack.NodeCodec;
import dev.lockstep.format.pack.NodeReader;
import dev.lockstep.format.pack.NodeRef;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A node of the index, for a range of versions. The segment of a pack has one entry for each write,
 * a merged one has one for each table that its children have, and a directory has only children.
 * Immutable.
 */
final class IndexSegment {
  /**
   * A weak reference to a segment, which is stored as long as a version before {@code endVersion}
   * can be a base.
   *
   * @param level 1 for the segment of a pack, more for a merged one, 0 for a closed generation, and
   *     less for a directory of those
   */
  record Link(NodeRef ref, long endVersion, int level) {}

  static final NodeCodec<IndexSegment> CODEC =
      NodeCodec.ofLeaf(
          segment -> segment.proto.toByteString(),
          bytes ->
              new IndexSegment(Messages.parseWithoutCopying(IndexSegmentRecord.parser(), bytes)));

  private final IndexSegmentRecord proto;
  private final List<Link> children;
  private final List<NodeRef> blockRefs;

  IndexSegment(IndexSegmentRecord proto) {
    this.proto = proto;
    this.blockRefs = NodeRef.decodeAll(proto.getBlockRefsList());
    List<NodeRef> childRefs = NodeRef.decodeAll(proto.getChildRefsList());
    this.children =
        IntStream.range(0, childRefs.size())
            .mapToObj(
                index ->
                    new Link(
                        childRefs.get(index),
                        proto.getChildEndVersions(index),
                        proto.getChildLevels(index)))
            .toList();
  }

  /** Starts a segment above {@code children}. It is a directory unless the caller adds blocks. */
  static IndexSegmentRecord.Builder createParent(List<Link> children) {
    IndexSegmentRecord.Builder proto =
        IndexSegmentRecord.newBuilder()
            .addAllChildRefs(NodeRef.encodeAll(Lists.transform(children, Link::ref)));
    children.forEach(
        child -> proto.addChildEndVersions(child.endVersion).addChildLevels(child.level));
    return proto;
  }

  /** Of a root: the index covers all later versions. */
  long getStartVersion() {
    return proto.getStartVersion();
  }

  /** Of a root: the time of the first write of the open generation. */
  Instant getOpeningTime() {
    return Instant.ofEpochMilli(proto.getOpenedAtMillis());
  }

  boolean isDirectory() {
    return !proto.hasOnlyBlock() && blockRefs.isEmpty();
  }

  /** Oldest first. */
  List<Link> getChildren() {
    return children;
  }

  /**
   * Returns the children with a version after {@code baseVersion}. Only they are certain to exist.
   */
  List<NodeRef> listChildrenAfter(long baseVersion) {
    return listChildrenBetween(baseVersion, Long.MAX_VALUE);
  }

  /**
   * Like {@link #listChildrenAfter}, without those that follow the child with {@code endVersion}.
   */
  List<NodeRef> listChildrenBetween(long baseVersion, long endVersion) {
    List<NodeRef> refs = new ArrayList<>();
    for (Link child : children) {
      if (child.endVersion > baseVersion) {
        refs.add(child.ref);
      }
      if (child.endVersion >= endVersion) {
        break;
      }
    }
    return refs;
  }

  List<NodeRef> getBlockRefs() {
    return blockRefs;
  }

  List<IndexBlock> readBlocks(NodeReader reader) {
    return proto.hasOnlyBlock()
        ? List.of(new IndexBlock(proto.getOnlyBlock()))
        : reader.readAll(blockRefs, IndexBlock.CODEC);
  }

  /** Returns the entries of {@code tableId}, oldest first. It reads at most one block. */
  List<IndexEntry> readEntries(NodeReader reader, long tableId) {
    if (proto.hasOnlyBlock()) {
      return new IndexBlock(proto.getOnlyBlock()).listEntries(tableId);
    }
    int index = IndexBlock.countIdsBelow(proto::getBlockFirstTableIds, blockRefs.size(), tableId);
    int blockIndex =
        index < blockRefs.size() && proto.getBlockFirstTableIds(index) == tableId
            ? index
            : index - 1;
    return blockIndex < 0
        ? List.of()
        : reader.read(blockRefs.get(blockIndex), IndexBlock.CODEC).listEntries(tableId);
  }
}
