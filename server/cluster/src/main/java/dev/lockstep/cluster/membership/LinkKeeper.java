package dev.lockstep.cluster.membership;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Connects to every other node in turn, in random order. Behind a load balancer most links are
 * idle, and a query or a failover must not wait for a new connection. Not thread-safe.
 */
final class LinkKeeper {
  /** 15 s, so that a node that returns does not get all connections at once. */
  static final int TICKS_PER_ROUND = 150;

  private final Consumer<String> connector;
  private final Deque<Member> remainingMembers = new ArrayDeque<>();
  private int remainingTickCount;

  LinkKeeper(Consumer<String> connector) {
    this.connector = connector;
  }

  void runTick(ClusterView view, Member self) {
    if (remainingTickCount == 0) {
      List<Member> members = new ArrayList<>(view.getMembers());
      members.remove(self);
      Collections.shuffle(members);
      remainingMembers.addAll(members);
      remainingTickCount = members.isEmpty() ? 1 : TICKS_PER_ROUND;
    }
    int pingCount = Math.ceilDiv(remainingMembers.size(), remainingTickCount--);
    for (int i = 0; i < pingCount; i++) {
      connector.accept(remainingMembers.remove().rpcAddress());
    }
  }
}
