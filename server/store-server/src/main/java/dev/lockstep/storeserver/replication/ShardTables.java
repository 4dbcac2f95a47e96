package dev.lockstep.storeserver.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.placement.ReplicaRole;
import dev.lockstep.storeserver.placement.Shard;
import dev.lockstep.storeserver.placement.Topology;
import dev.lockstep.storeserver.proto.PlacedMember;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ShardPlacement;
import dev.lockstep.storeserver.proto.StoredPlacement;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the current {@link ShardTable}, and replaces its replicas when the placement changes. */
final class ShardTables implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardTables.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final MemberConfig config;
  private final Disk disk;
  private final Member self;
  private final BiFunction<URI, String, Member> peerFactory;
  private final Function<Replica, List<Thread>> threadStarter;
  private final RandomGenerator random;
  private final Map<String, Member> peersByAddress = new HashMap<>();
  private final Map<Replica, List<Thread>> threadsByReplica = new HashMap<>();
  private volatile @Nullable ShardTable table;
  private boolean isClosed;

  /**
   * @param peerFactory takes the arguments of {@link PeerNetwork#getMember}
   * @param threadStarter starts the background work of a new replica
   */
  ShardTables(
      MemberConfig config,
      Disk disk,
      Member self,
      BiFunction<URI, String, Member> peerFactory,
      Function<Replica, List<Thread>> threadStarter,
      RandomGenerator random) {
    this.config = config;
    this.disk = disk;
    this.self = self;
    this.peerFactory = peerFactory;
    this.threadStarter = threadStarter;
    this.random = random;
  }

  Optional<ShardTable> findTable() {
    return Optional.ofNullable(table);
  }

  /** Throws {@code UNAVAILABLE} unless this process is a member. */
  ShardTable getTable() {
    ShardTable current = table;
    if (current == null || !current.isMember()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          current == null
              ? "this process waits for an answer from the other members"
              : "this process is not a member of the store; see `lockstep store-members`");
    }
    return current;
  }

  /** Uses the placement that the data directory has. */
  synchronized void restorePlacement(StoredPlacement stored) {
    installPlacement(stored.getPlacement(), stored.getMemberId());
  }

  /** Uses {@code placement} if it is newer, or makes this process a member. */
  synchronized void adoptPlacement(Placement placement) {
    ShardTable current = table;
    if (isClosed
        || placement.getMembersCount() == 0
        || (current != null && placement.getEpoch() < current.getEpoch())) {
      return;
    }
    Topology topology = new Topology(placement);
    int selfId = current == null ? ShardTable.NO_MEMBER_ID : current.selfId();
    if (topology.findMember(selfId).isEmpty()) {
      selfId = topology.findMember(config.ownUrl()).map(PlacedMember::getId).orElse(selfId);
    }
    if (current != null && placement.getEpoch() == current.getEpoch() && !isAdded(selfId)) {
      return;
    }
    if (current != null
        && PlacementStorage.isForeign(placement, current.topology().placement(), disk)) {
      LOG.error("Ignoring the placement of another store, with members {}", topology.listUrls());
      return;
    }
    installPlacement(placement, selfId);
  }

  @Override
  public void close() {
    List<Thread> threads = new ArrayList<>();
    synchronized (this) {
      isClosed = true;
      threadsByReplica.values().forEach(threads::addAll);
    }
    threads.forEach(Thread::interrupt);
    threads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT));
  }

  private boolean isAdded(int selfId) {
    return requireNonNull(table).selfId() == ShardTable.NO_MEMBER_ID
        && selfId != ShardTable.NO_MEMBER_ID;
  }

  private void installPlacement(Placement placement, int selfId) {
    Topology topology =
        new Topology(placement).withConfiguredUrls(config.memberUrls(), config.ownUrl(), selfId);
    ShardTable former = table;
    Map<Integer, Member> members = getMembers(topology, selfId);
    List<Quorum> quorums = new ArrayList<>();
    Map<Integer, Replica> replicas = new HashMap<>();
    for (Shard shard : topology.listShards()) {
      if (former != null && former.selfId() == selfId && hasShard(former, shard)) {
        quorums.add(former.quorums().get(shard.index()));
        Optional.ofNullable(former.replicas().get(shard.index()))
            .ifPresent(replica -> replicas.put(shard.index(), replica));
      } else {
        List<Integer> memberIds = placement.getShards(shard.index()).getMemberIdsList();
        quorums.add(new Quorum(shard, selectMembers(members, memberIds)));
      }
    }
    // No vote of an earlier epoch may follow one of this epoch, which in turn needs it durable.
    List<Replica> retired = new ArrayList<>(threadsByReplica.keySet());
    retired.removeAll(replicas.values());
    retired.forEach(Replica::retire);
    if (selfId != ShardTable.NO_MEMBER_ID) {
      disk.putPlacement(
          StoredPlacement.newBuilder()
              .setPlacement(topology.placement())
              .setMemberId(selfId)
              .build());
    }
    List<Replica> created = new ArrayList<>();
    for (Shard shard : topology.listShards()) {
      if (!replicas.containsKey(shard.index()) && placement.getMembersCount() > 1) {
        createReplica(topology, shard, selfId, members).ifPresent(created::add);
      }
    }
    created.forEach(replica -> replicas.put(replica.getShard().index(), replica));
    ShardTable next = new ShardTable(topology, selfId, members, quorums, replicas);
    table = next;
    retired.forEach(
        replica -> requireNonNull(threadsByReplica.remove(replica)).forEach(Thread::interrupt));
    created.forEach(replica -> threadsByReplica.put(replica, threadStarter.apply(replica)));
    if (placement.getEpoch() > 0) {
      Thread.startVirtualThread(
          new ShardCleaner(disk, next, step -> runIfCurrent(next, step))::cleanShards);
    }
    if (!next.isMember()) {
      LOG.warn("This process is not among the store's members {}", topology.listUrls());
    }
  }

  private static boolean hasShard(ShardTable table, Shard shard) {
    return shard.index() < table.quorums().size()
        && table.topology().getShard(shard.index()).equals(shard);
  }

  private Optional<Replica> createReplica(
      Topology topology, Shard shard, int selfId, Map<Integer, Member> members) {
    ShardPlacement placement = topology.placement().getShards(shard.index());
    return ReplicaRole.findRole(placement, selfId)
        .map(
            role -> {
              boolean isFirstReplica = placement.getMemberIds(0) == selfId;
              Replica replica =
                  new Replica(
                      shard,
                      role,
                      disk,
                      new StoreIdentity(disk, shard, isFirstReplica),
                      selectMembers(members, role.listPeerIds(placement, selfId)),
                      id -> findTable().map(current -> current.membersById().get(id)),
                      random);
              if (role.isVoter() && wasCaughtUp(shard, selfId)) {
                replica.markCaughtUp();
                replica.requestRepair();
              }
              return replica;
            });
  }

  /** A member becomes a voter only after it has reported as a learner, so this one stayed one. */
  private boolean wasCaughtUp(Shard shard, int selfId) {
    return findTable()
        .filter(former -> former.selfId() == selfId)
        .map(former -> former.replicas().get(shard.index() % former.quorums().size()))
        .filter(Replica::isCaughtUp)
        .isPresent();
  }

  private Map<Integer, Member> getMembers(Topology topology, int selfId) {
    Map<Integer, Member> members = new HashMap<>();
    for (PlacedMember member : topology.placement().getMembersList()) {
      String description = topology.describeMember(member.getId());
      members.put(
          member.getId(),
          member.getId() == selfId
              ? self
              : peersByAddress.computeIfAbsent(
                  description + " at " + member.getUrl(),
                  _ -> peerFactory.apply(URI.create(member.getUrl()), description)));
    }
    return members;
  }

  private static List<Member> selectMembers(Map<Integer, Member> members, List<Integer> ids) {
    return ids.stream().map(id -> requireNonNull(members.get(id))).toList();
  }

  private synchronized boolean runIfCurrent(ShardTable expectedTable, Runnable step) {
    boolean isCurrent = !isClosed && expectedTable.equals(table);
    if (isCurrent) {
      step.run();
    }
    return isCurrent;
  }
}
