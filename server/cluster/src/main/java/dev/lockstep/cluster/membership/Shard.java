package dev.lockstep.cluster.membership;

import dev.lockstep.format.shard.KeyRange;
import java.util.List;

/** A range of a dataset's keys, and the nodes that cache it. It has none after they have failed. */
public record Shard(KeyRange range, List<Member> owners) {
  public Shard {
    owners = List.copyOf(owners);
  }
}
