package dev.lockstep.storeserver.replication;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** This process's part of the store: its replicas, their background work, and a coordinator. */
public final class LocalMember implements Member, AutoCloseable {
  private static final Duration NOTIFICATION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  private final Disk disk;
  private final MonotonicClock clock;
  private final Keyspace keyspace;
  private final Scrubber scrubber;
  private final Map<Integer, Replica> replicasByShardIndex = new HashMap<>();
  private final List<Quorum> quorums = new ArrayList<>();
  private final List<TombstonePurger> purgers = new ArrayList<>();
  private final List<Thread> backgroundThreads = new ArrayList<>();

  /**
   * @param peerFactory returns the peer with a given member index
   * @param random must be thread-safe, and must not repeat after a restart
   */
  public LocalMember(
      Topology topology,
      Disk disk,
      IntFunction<Member> peerFactory,
      MonotonicClock clock,
      InstantSource wallClock,
      RandomGenerator random) {
    this.disk = disk;
    this.clock = clock;
    this.scrubber =
        new Scrubber(
            disk,
            topology.getShardCount(),
            this::repairContent,
            RateLimiter.create(Scrubber.BYTES_PER_SECOND)::acquire,
            wallClock);
    if (topology.memberCount() == 1) {
      keyspace = new Keyspace(topology, List.of(new UnreplicatedShard(disk, this)));
      return;
    }
    List<Member> members =
        IntStream.range(0, topology.memberCount())
            .mapToObj(index -> index == topology.selfIndex() ? this : peerFactory.apply(index))
            .toList();
    List<Shard> shards = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < topology.getShardCount(); shardIndex++) {
      List<Member> shardMembers =
          topology.getMemberIndexes(shardIndex).stream().map(members::get).toList();
      Quorum quorum = new Quorum(shardIndex, shardMembers);
      quorums.add(quorum);
      var shard = new ReplicatedShard(quorum, topology.selfIndex(), clock, wallClock, random);
      shards.add(shard);
      if (shardMembers.contains(this)) {
        List<Member> peers = shardMembers.stream().filter(member -> !member.equals(this)).toList();
        boolean isFirstReplica = shardMembers.getFirst().equals(this);
        var identity = new StoreIdentity(disk, shardIndex, isFirstReplica);
        Replica replica = new Replica(shardIndex, disk, identity, peers, members::get, random);
        replicasByShardIndex.put(shardIndex, replica);
        purgers.add(new TombstonePurger(replica, shard, isFirstReplica, clock));
      }
    }
    keyspace = new Keyspace(topology, shards);
  }

  /** Starts catch-up, background repair, the scrub and the purge of tombstones. */
  public void start() {
    for (Replica replica : replicasByShardIndex.values()) {
      backgroundThreads.add(Thread.startVirtualThread(new ReplicaSynchronizer(replica, clock)));
    }
    purgers.forEach(purger -> backgroundThreads.add(Thread.startVirtualThread(purger)));
    backgroundThreads.add(Thread.startVirtualThread(this::runNotifier));
    // A read of a file would block the carrier of a virtual thread.
    backgroundThreads.add(Thread.ofPlatform().name("store-scrubber").daemon().start(scrubber));
  }

  /** Returns how often the scrub has found a damaged copy that it could not replace. */
  public long getUnrepairedCount() {
    return scrubber.getUnrepairedCount();
  }

  private void repairContent(int shardIndex, Entry entry) throws IOException {
    Replica replica = replicasByShardIndex.get(shardIndex);
    // A single member has no replicas.
    if (replica != null) {
      replica.repairContent(entry.getKey(), entry.getRegister().getVersion());
    }
  }

  @VisibleForTesting
  void purgeTombstones() throws IOException {
    for (TombstonePurger purger : purgers) {
      purger.purgeTombstones();
    }
  }

  public Keyspace getKeyspace() {
    return keyspace;
  }

  /** Returns the id of a replicated store: that of its first shard, which is asked once. */
  public Optional<String> fetchStoreId() {
    if (quorums.getFirst().findStoreId().isEmpty()) {
      var _ = keyspace.getFirstShard().readVersion(ByteString.EMPTY);
    }
    return quorums.getFirst().findStoreId();
  }

  public boolean isCaughtUp() {
    return replicasByShardIndex.values().stream().allMatch(Replica::isCaughtUp);
  }

  @Override
  public ReplicaResponse sendRequest(ReplicaRequest request) throws IOException {
    Replica replica = replicasByShardIndex.get(request.getShardIndex());
    if (replica == null) {
      throw new IOException("this member has no replica of shard " + request.getShardIndex());
    }
    return replica.handleRequest(request);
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
    backgroundThreads.forEach(thread -> Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT));
  }

  @Override
  public String toString() {
    return "this member";
  }

  private void runNotifier() {
    try {
      while (true) {
        Thread.sleep(NOTIFICATION_INTERVAL);
        quorums.forEach(Quorum::notifyLaggingMembers);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
