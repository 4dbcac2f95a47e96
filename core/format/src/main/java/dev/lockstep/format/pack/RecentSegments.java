package dev.lockstep.format.pack;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The young generation of a {@link NodeCache}: the newest segments, as they arrived. Most of their
 * nodes are superseded here, without ever having had an object. Only {@link #findNode} is
 * thread-safe.
 */
final class RecentSegments {
  /** The rest of the cache has, or has had, an object for the node. */
  static final int PROMOTED = 1;

  static final int SUPERSEDED = 2;

  /** The result of {@link #addFlags} for an unknown node. */
  static final int ABSENT = -1;

  private static final class Member {
    final NodeSegment segment;
    final byte[] flags;

    /** The next segment of the same pack, as a follower of several datasets receives. */
    volatile @Nullable Member next;

    Member(NodeSegment segment) {
      this.segment = segment;
      this.flags = new byte[segment.getNodeCount()];
    }
  }

  private final Map<PackId, Member> oldestByPack = new ConcurrentHashMap<>();
  private final Queue<Member> members = new ArrayDeque<>();
  private long heapBytes;

  long getHeapBytes() {
    return heapBytes;
  }

  void addSegment(NodeSegment segment) {
    Member added = new Member(segment);
    Member last = oldestByPack.putIfAbsent(segment.getPack(), added);
    if (last != null) {
      for (Member next = last.next; next != null; next = next.next) {
        last = next;
      }
      last.next = added;
    }
    members.add(added);
    heapBytes += segment.getHeapBytes() + added.flags.length;
  }

  /** Returns a verified view. */
  @Nullable Node findNode(NodeRef ref) {
    for (Member member = oldestByPack.get(ref.pack()); member != null; member = member.next) {
      Node node = member.segment.verifyNode(member.segment.findIndex(ref), ref);
      if (node != null) {
        return node;
      }
    }
    return null;
  }

  /** Sets {@code addedFlags} for every copy of the node, and returns its earlier flags. */
  int addFlags(NodeRef ref, int addedFlags) {
    int earlierFlags = ABSENT;
    for (Member member = oldestByPack.get(ref.pack()); member != null; member = member.next) {
      int index = member.segment.findIndex(ref);
      if (index >= 0) {
        earlierFlags = Math.max(earlierFlags, 0) | member.flags[index];
        member.flags[index] |= (byte) addedFlags;
      }
    }
    return earlierFlags;
  }

  /** Removes the oldest segment, after {@code promoter} has received its nodes without flags. */
  void removeOldest(BiConsumer<NodeRef, Node> promoter) {
    Member oldest = members.remove();
    NodeSegment segment = oldest.segment;
    heapBytes -= segment.getHeapBytes() + oldest.flags.length;
    for (int index = 0; index < oldest.flags.length; index++) {
      if (oldest.flags[index] == 0) {
        promoter.accept(segment.createKey(index), segment.getView(index).copyBytes());
      }
    }
    oldestByPack.compute(segment.getPack(), (_, _) -> oldest.next);
  }
}
