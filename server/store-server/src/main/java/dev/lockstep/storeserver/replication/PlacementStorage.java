package dev.lockstep.storeserver.replication;

import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.placement.Topology;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.StoredPlacement;
import java.net.URI;
import java.util.Optional;

/** Reads the placement of a data directory, and refuses one that is another member's. */
final class PlacementStorage {
  private PlacementStorage() {}

  /** Returns empty if the directory is new, and the process must first ask its peers. */
  static Optional<StoredPlacement> loadPlacement(Disk disk, MemberConfig config) {
    Optional<StoredPlacement> stored = disk.findPlacement();
    if (stored.isPresent()) {
      checkOwner(stored.get(), config);
      return stored;
    }
    Optional<String> layout = disk.findLayoutWithoutPlacement();
    if (layout.isEmpty() && config.memberUrls().size() > 1) {
      return Optional.empty();
    }
    Topology ring = Topology.createRing(config.memberUrls());
    int selfId = config.memberUrls().indexOf(config.ownUrl());
    String configuredLayout = "format 1, " + ring.describeMember(selfId);
    if (layout.isPresent() && !layout.get().equals(configuredLayout)) {
      throw new IllegalArgumentException(
          "the data directory belongs to '%s', not '%s'; start with the original member list"
              .formatted(layout.get(), configuredLayout));
    }
    return Optional.of(
        StoredPlacement.newBuilder().setPlacement(ring.placement()).setMemberId(selfId).build());
  }

  /** Returns whether {@code placement} is of another store than the rows of {@code disk}. */
  static boolean isForeign(Placement placement, Placement ownPlacement, Disk disk) {
    if (placement.getFoundingMemberCount() != ownPlacement.getFoundingMemberCount()
        || (ownPlacement.getStoreIdsCount() > 0
            && !placement.getStoreIdsList().equals(ownPlacement.getStoreIdsList()))) {
      return true;
    }
    for (int index = 0; index < placement.getStoreIdsCount(); index++) {
      String storeId = disk.getStoreId(index);
      if (!storeId.isEmpty() && !storeId.equals(placement.getStoreIds(index))) {
        return true;
      }
    }
    return false;
  }

  private static void checkOwner(StoredPlacement stored, MemberConfig config) {
    int selfId = stored.getMemberId();
    Topology topology =
        new Topology(stored.getPlacement())
            .withConfiguredUrls(config.memberUrls(), config.ownUrl(), selfId);
    if (stored.getPlacement().getMembersCount() == 1 && config.memberUrls().size() > 1) {
      throw new IllegalArgumentException(
          "the data directory belongs to a store of one member, which cannot be replicated; start it without members");
    }
    topology
        .findMember(selfId)
        .filter(member -> !URI.create(member.getUrl()).equals(config.ownUrl()))
        .ifPresent(
            member -> {
              throw new IllegalArgumentException(
                  "the data directory belongs to %s at %s; start it with that advertised-url, or with an empty directory"
                      .formatted(topology.describeMember(selfId), member.getUrl()));
            });
  }
}
