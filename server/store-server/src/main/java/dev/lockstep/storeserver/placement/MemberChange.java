package dev.lockstep.storeserver.placement;

import dev.lockstep.storeserver.proto.PlacedMember;
import dev.lockstep.storeserver.proto.Placement;
import java.net.URI;
import java.util.List;

/** An operator's request to add and remove members. Repeating it changes nothing. */
public record MemberChange(List<URI> addedUrls, List<URI> removedUrls) {
  public MemberChange {
    for (URI url : addedUrls) {
      if (removedUrls.contains(url)) {
        throw new IllegalArgumentException("%s is both added and removed".formatted(url));
      }
    }
  }

  /** Returns the placement with the new members, which have no shard yet, in the same epoch. */
  public Placement applyTo(Placement placement) {
    Topology topology = new Topology(placement);
    Placement.Builder next = placement.toBuilder();
    for (PlacedMember.Builder member : next.getMembersBuilderList()) {
      URI url = URI.create(member.getUrl());
      member.setIsLeaving(
          removedUrls.contains(url) || (member.getIsLeaving() && !addedUrls.contains(url)));
    }
    for (URI url : addedUrls.stream().distinct().toList()) {
      if (topology.findMember(url).isEmpty()) {
        next.addMembersBuilder().setId(next.getNextMemberId()).setUrl(url.toString());
        next.setNextMemberId(next.getNextMemberId() + 1);
      }
    }
    long remainingCount = next.getMembersList().stream().filter(it -> !it.getIsLeaving()).count();
    if (Math.min(placement.getMembersCount(), remainingCount) < Topology.MAX_REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "a store needs at least %d members before and after a change, and would go from %d to %d"
              .formatted(Topology.MAX_REPLICA_COUNT, placement.getMembersCount(), remainingCount));
    }
    return next.build();
  }
}
