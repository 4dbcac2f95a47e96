package dev.lockstep.storeserver;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.peer.HttpPeerNetwork;
import dev.lockstep.storeserver.placement.MemberChange;
import dev.lockstep.storeserver.placement.PlacementPlanner;
import dev.lockstep.storeserver.placement.ReplicaRole;
import dev.lockstep.storeserver.placement.Topology;
import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.PlacedMember;
import dev.lockstep.storeserver.proto.Placement;
import java.io.IOException;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Lists and changes the members of a running store. */
public final class StoreAdmin implements AutoCloseable {
  /**
   * One member.
   *
   * @param readyShardCount how many of its shards it has caught up in or copied
   */
  public record MemberSummary(
      URI url, String zone, boolean isUp, boolean isLeaving, int shardCount, int readyShardCount) {}

  /** The members, and whether no shard has to move. */
  public record Summary(List<MemberSummary> members, boolean isSettled) {}

  private final HttpPeerNetwork network;
  private final List<URI> configuredUrls;
  private Placement placement = Placement.getDefaultInstance();

  /** Takes the configuration of any member. */
  public StoreAdmin(StoreServerConfig config) {
    network = config.createPeerNetwork();
    configuredUrls = config.memberUrls();
  }

  public Summary fetchSummary() {
    Topology topology = fetchTopology();
    return new Summary(
        Futures.mapConcurrently(
            topology.placement().getMembersList(), this::summarizeMember, Futures.VIRTUAL_THREADS),
        PlacementPlanner.isSettled(topology.placement()));
  }

  /** Durably records a change. The members then move the shards by themselves. */
  public void changeMembers(List<URI> addedUrls, List<URI> removedUrls) {
    MemberChange change = new MemberChange(addedUrls, removedUrls);
    Topology topology = fetchTopology();
    for (URI url : removedUrls) {
      checkArgument(
          topology.findMember(url).isPresent(),
          "%s is not among the members %s",
          url,
          topology.listUrls());
    }
    while (true) {
      Placement next = change.applyTo(topology.placement());
      if (next.equals(topology.placement())) {
        return;
      }
      for (URI url : addedUrls) {
        if (topology.findMember(url).isEmpty()) {
          checkCandidate(url);
        }
      }
      proposePlacement(topology, next.toBuilder().setEpoch(next.getEpoch() + 1).build());
      topology = fetchTopology();
    }
  }

  @Override
  public void close() {
    network.close();
  }

  private Topology fetchTopology() {
    List<URI> urls =
        Stream.concat(configuredUrls.stream(), new Topology(placement).listUrls().stream())
            .distinct()
            .toList();
    placement =
        Futures.mapConcurrently(urls, this::fetchStatus, Futures.VIRTUAL_THREADS).stream()
            .flatMap(Optional::stream)
            .filter(MemberStatus::hasPlacement)
            .map(MemberStatus::getPlacement)
            .max(Comparator.comparingLong(Placement::getEpoch))
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.UNAVAILABLE,
                        "none of %s answers as a store member with these credentials"
                            .formatted(urls)));
    return new Topology(placement);
  }

  private Optional<MemberStatus> fetchStatus(URI url) {
    try {
      return Optional.of(network.exchangeStatus(url, placement));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private MemberSummary summarizeMember(PlacedMember member) {
    URI url = URI.create(member.getUrl());
    Optional<MemberStatus> status = fetchStatus(url);
    long shardCount =
        placement.getShardsList().stream()
            .flatMap(shard -> ReplicaRole.findRole(shard, member.getId()).stream())
            .filter(role -> role != ReplicaRole.SOURCE)
            .count();
    return new MemberSummary(
        url,
        member.getZone(),
        status.isPresent(),
        member.getIsLeaving(),
        (int) shardCount,
        status.map(MemberStatus::getReadyShardIndexesCount).orElse(0));
  }

  /** The request gives a process without a store this placement, which does not have it. */
  private void checkCandidate(URI url) {
    Optional<MemberStatus> status = fetchStatus(url);
    checkArgument(
        status.isPresent(),
        "%s does not answer as a store process with these credentials; start it first",
        url);
    checkArgument(
        URI.create(status.get().getUrl()).equals(url),
        "the process at %s has advertised-url=%s",
        url,
        status.get().getUrl());
    Placement ownPlacement = status.get().getPlacement();
    checkArgument(
        ownPlacement.getStoreIdsList().equals(placement.getStoreIdsList())
            && new Topology(ownPlacement).findMember(url).isEmpty(),
        "%s is a member of another store; start it with an empty data directory, and with this store's members and its own URL as members",
        url);
  }

  /** Returns once the store has an epoch after that of {@code current}, which may be another. */
  private void proposePlacement(Topology current, Placement next) {
    IOException failure = null;
    for (URI url : current.listUrls()) {
      try {
        var _ = network.proposePlacement(url, next);
        return;
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "no member could confirm the change, which may still take effect; repeat it once a majority of each shard is ready",
        failure);
  }
}
