package dev.lockstep.cluster.membership;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Pings every query node in turn, in random order. Behind a load balancer most links are idle, and
 * a query must not wait for a new connection, or for a network path that has expired. Not
 * thread-safe.
 */
final class LinkKeeper {
  /** 15 s, half of the shortest idle timeout of common networks. */
  static final int TICKS_PER_ROUND = 150;

  private final Consumer<String> pingSender;
  private final Deque<Member> remainingMembers = new ArrayDeque<>();
  private int remainingTickCount;

  LinkKeeper(Consumer<String> pingSender) {
    this.pingSender = pingSender;
  }

  void runTick(ClusterView view, Member self) {
    if (remainingTickCount == 0) {
      List<Member> members = new ArrayList<>(ClusterView.filterQueryMembers(view.getMembers()));
      members.remove(self);
      Collections.shuffle(members);
      remainingMembers.addAll(members);
      remainingTickCount = members.isEmpty() ? 1 : TICKS_PER_ROUND;
    }
    int pingCount = Math.ceilDiv(remainingMembers.size(), remainingTickCount--);
    for (int i = 0; i < pingCount; i++) {
      pingSender.accept(remainingMembers.remove().rpcAddress());
    }
  }
}
