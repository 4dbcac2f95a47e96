package dev.lockstep.storeserver.replication;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.HeldShards;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.placement.ReplicaRole;
import dev.lockstep.storeserver.placement.Topology;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import dev.lockstep.storeserver.proto.StoredPlacement;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This process's part of the store: its replicas, their background work, and a coordinator. */
public final class LocalMember implements Member, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalMember.class);
  private static final Duration NOTIFICATION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final MemberConfig config;
  private final Disk disk;
  private final PeerNetwork network;
  private final MonotonicClock clock;
  private final ShardTables tables;
  private final ReplicatedRegisters registers;
  private final boolean isReplicated;
  private final Keyspace keyspace;
  private final Scrubber scrubber;
  private final List<Thread> backgroundThreads = new ArrayList<>();
  private volatile @Nullable String storeId;

  /**
   * Starts catch-up, background repair, the scrub and the purge of tombstones.
   *
   * @param random must be thread-safe, and must not repeat after a restart
   */
  public LocalMember(
      MemberConfig config,
      Disk disk,
      PeerNetwork network,
      MonotonicClock clock,
      InstantSource wallClock,
      RandomGenerator random) {
    this.config = config;
    this.disk = disk;
    this.network = network;
    this.clock = clock;
    Optional<StoredPlacement> stored = PlacementStorage.loadPlacement(disk, config);
    isReplicated = stored.map(it -> it.getPlacement().getMembersCount() > 1).orElse(true);
    tables = new ShardTables(config, disk, this, this::createPeer, this::startThreads, random);
    registers = new ReplicatedRegisters(tables::getTable, clock, wallClock, random);
    keyspace =
        new Keyspace(tables::getTable, isReplicated ? registers : new UnreplicatedRegisters(disk));
    scrubber =
        new Scrubber(
            disk,
            () -> findTopology().map(Topology::getDiskShardCount).orElse(0),
            this::repairContent,
            RateLimiter.create(Scrubber.BYTES_PER_SECOND)::acquire,
            wallClock);
    stored.ifPresent(tables::restorePlacement);
    backgroundThreads.add(Thread.startVirtualThread(this::runNotifier));
    // A read of a file would block the carrier of a virtual thread.
    backgroundThreads.add(Thread.ofPlatform().name("store-scrubber").daemon().start(scrubber));
  }

  public MemberConfig getConfig() {
    return config;
  }

  public Keyspace getKeyspace() {
    return keyspace;
  }

  /** Returns whether this store has several members, and so has ballots and an id. */
  public boolean isReplicated() {
    return isReplicated;
  }

  /** Returns empty until a new data directory has got a placement. */
  public Optional<Topology> findTopology() {
    return tables.findTable().map(ShardTable::topology);
  }

  /** Throws {@code UNAVAILABLE} unless this process is a member. */
  public Topology getTopology() {
    return tables.getTable().topology();
  }

  /** Returns how the signatures of peers must describe this member, or an empty string. */
  public String describeSelf() {
    return tables.findTable().map(it -> it.topology().describeMember(it.selfId())).orElse("");
  }

  /** Returns how often the scrub has found a damaged copy that it could not replace. */
  public long getUnrepairedCount() {
    return scrubber.getUnrepairedCount();
  }

  /** Returns the id of a replicated store: that of its first shard, which is asked once. */
  public Optional<String> fetchStoreId() {
    if (storeId == null) {
      storeId = registers.fetchStoreId(0).orElse(null);
    }
    return Optional.ofNullable(storeId);
  }

  /** Returns the id of each shard of the first placement. */
  public List<String> fetchStoreIds() {
    return getTopology().listShards().stream()
        .filter(shard -> shard.index() == shard.diskIndex())
        .map(shard -> registers.fetchStoreId(shard.index()).orElseThrow())
        .toList();
  }

  /** Returns whether this process is a member, and votes in all its shards. */
  public boolean isCaughtUp() {
    return tables
        .findTable()
        .filter(ShardTable::isMember)
        .map(table -> listShards(table, it -> it.getRole().isVoter() && !it.isCaughtUp()).isEmpty())
        .orElse(false);
  }

  /** Returns empty if every member has every shard. */
  public Optional<HeldShards> findHeldShards() {
    ShardTable table = tables.getTable();
    return table.quorums().size() == 1
        ? Optional.empty()
        : Optional.of(
            new HeldShards(
                table.getEpoch(), table.quorums().size(), listShards(table, Replica::isCaughtUp)));
  }

  /** Adopts a placement that a peer has, or that the store has chosen, and describes the result. */
  public MemberStatus exchangeStatus(Placement placement) {
    if (isReplicated) {
      tables.adoptPlacement(placement);
    }
    MemberStatus.Builder status =
        MemberStatus.newBuilder().setUrl(config.ownUrl().toString()).setZone(config.zone());
    tables
        .findTable()
        .ifPresent(
            table ->
                status
                    .setPlacement(table.topology().placement())
                    .setMemberId(table.selfId())
                    .addAllReadyShardIndexes(
                        listShards(table, replica -> replica.isCaughtUp() || replica.isCopied())));
    return status.build();
  }

  /** Gives both processes the newer of their placements. Returns empty if the peer is down. */
  public Optional<MemberStatus> syncWithPeer(URI url) {
    Placement placement =
        findTopology().map(Topology::placement).orElse(Placement.getDefaultInstance());
    if (url.equals(config.ownUrl())) {
      return Optional.of(exchangeStatus(placement));
    }
    try {
      MemberStatus status = network.exchangeStatus(url, placement);
      // A process without the member list reports a store of its own.
      if (status.getPlacement().getMembersCount() == 1) {
        return Optional.empty();
      }
      tables.adoptPlacement(status.getPlacement());
      return Optional.of(status);
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot exchange the placement with {}", url, e);
      return Optional.empty();
    }
  }

  @Override
  public ReplicaResponse sendRequest(ReplicaRequest request) throws IOException {
    Optional<Replica> replica =
        tables
            .findTable()
            .map(table -> table.replicas().get(request.getShardIndex()))
            .filter(it -> it.getShard().epoch() == request.getShardEpoch());
    return replica.isPresent()
        ? replica.get().handleRequest(request)
        : ReplicaResponse.newBuilder().setStatus(ReplicaResponse.Status.OTHER_PLACEMENT).build();
  }

  @Override
  public Optional<InputStream> openContent(ContentRequest request) throws IOException {
    return disk.openContent(request.getVersion(), request.getOffset(), request.getLength());
  }

  @Override
  public int estimateCost() {
    return -1;
  }

  @Override
  public void close() {
    backgroundThreads.forEach(Thread::interrupt);
    tables.close();
    backgroundThreads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT));
  }

  @Override
  public String toString() {
    return "this member";
  }

  @VisibleForTesting
  void purgeTombstones() throws IOException {
    for (Replica replica : tables.getTable().replicas().values()) {
      if (replica.getRole().isVoter()) {
        createPurger(replica).purgeTombstones();
      }
    }
  }

  private Member createPeer(URI url, String description) {
    return new SyncingPeer(network.getMember(url, description), () -> syncWithPeer(url));
  }

  private List<Thread> startThreads(Replica replica) {
    Stream<Runnable> tasks =
        replica.getRole().isVoter()
            ? Stream.of(new ReplicaSynchronizer(replica, clock), createPurger(replica))
            : replica.getRole() == ReplicaRole.LEARNER
                ? Stream.of(new ReplicaSynchronizer(replica, clock))
                : Stream.empty();
    return tasks.map(Thread::startVirtualThread).toList();
  }

  private TombstonePurger createPurger(Replica replica) {
    Quorum quorum = tables.getTable().quorums().get(replica.getShard().index());
    boolean isFirstReplica = quorum.getMembers().getFirst().equals(this);
    return new TombstonePurger(replica, quorum.getMembers(), registers, isFirstReplica, clock);
  }

  private static Set<Integer> listShards(ShardTable table, Predicate<Replica> condition) {
    return table.replicas().values().stream()
        .filter(condition)
        .map(replica -> replica.getShard().index())
        .collect(Collectors.toSet());
  }

  private void repairContent(Entry entry) throws IOException {
    ShardTable table = tables.getTable();
    Replica replica = table.replicas().get(table.topology().getShardIndex(entry.getKey()));
    // A single member has no replicas.
    if (replica != null) {
      replica.repairContent(entry.getKey(), entry.getRegister().getVersion());
    }
  }

  private void runNotifier() {
    try {
      while (true) {
        Thread.sleep(NOTIFICATION_INTERVAL);
        tables.findTable().ifPresent(it -> it.quorums().forEach(Quorum::notifyLaggingMembers));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
