package dev.lockstep.storeserver.replication;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.proto.Ballot;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.Register;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the tombstones of one replica. On a shard's first replica it also raises the shard's
 * watermarks, which needs all replicas. See journal/store-tombstones.md.
 */
final class TombstonePurger implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(TombstonePurger.class);
  private static final int MAX_CONCURRENT_WRITES = 32;
  private static final Duration MIN_INTERVAL = Duration.ofMinutes(1);

  /** A pass scans the whole index of every replica. */
  private static final int IDLE_TO_PASS_RATIO = 20;

  private final Replica replica;
  private final List<Member> members;
  private final ReplicatedRegisters registers;
  private final boolean isFirstReplica;
  private final MonotonicClock clock;

  /** This replica's index has no tombstone below this round. */
  private volatile long removedRound;

  TombstonePurger(
      Replica replica,
      List<Member> members,
      ReplicatedRegisters registers,
      boolean isFirstReplica,
      MonotonicClock clock) {
    this.replica = replica;
    this.members = members;
    this.registers = registers;
    this.isFirstReplica = isFirstReplica;
    this.clock = clock;
  }

  /** Runs until interrupted. */
  @Override
  public void run() {
    try {
      while (!replica.isRetired()) {
        Thread.sleep(MIN_INTERVAL);
        long startNanos = clock.getNanos();
        try {
          purgeTombstones();
        } catch (IOException | RuntimeException e) {
          LOG.info("Shard {} keeps its tombstones: {}", replica.getShard().index(), e.getMessage());
        }
        Thread.sleep(clock.getElapsedSince(startNanos).multipliedBy(IDLE_TO_PASS_RATIO));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void purgeTombstones() throws IOException {
    if (isFirstReplica && replica.isCaughtUp()) {
      long round =
          replica
              .streamEntries()
              .map(Entry::getRegister)
              .filter(register -> !register.getVersion().getExists())
              .mapToLong(register -> register.getPromised().getRound() + 1)
              .max()
              .orElse(0);
      if (round > replica.getWatermarks().getPurgedRound()) {
        raiseWatermarks(round);
      }
    }
    long purgedRound = replica.getWatermarks().getPurgedRound();
    if (purgedRound > removedRound) {
      replica.removeVersions(
          replica.streamEntries().filter(entry -> replica.isPurged(entry.getRegister())));
      removedRound = purgedRound;
    }
  }

  private void raiseWatermarks(long round) throws IOException {
    Map<Member, Long> sessionIds = new LinkedHashMap<>();
    for (Member member : members) {
      var request = ReplicaRequest.newBuilder().setRaiseMinRound(round);
      sessionIds.put(member, replica.sendRequest(member, request).getSessionId());
    }
    settleKeys(round, sessionIds);
    // This replica is last, so that it repeats the pass unless all others have the round.
    for (Member member : members.reversed()) {
      var _ =
          replica.sendRequest(
              member,
              ReplicaRequest.newBuilder()
                  .setSessionId(sessionIds.getOrDefault(member, 0L))
                  .setRaisePurgedRound(round));
    }
  }

  /** Moves the keys on which the replicas differ below {@code round} to a higher round. */
  private void settleKeys(long round, Map<Member, Long> sessionIds) throws IOException {
    ByteString startKey = ByteString.EMPTY;
    while (true) {
      MergedPages merged = scanReplicas(startKey, sessionIds);
      List<ByteString> differingKeys =
          merged.registersByKey().entrySet().stream()
              .filter(entry -> differBelow(round, entry.getValue()))
              .map(Map.Entry::getKey)
              .toList();
      for (List<ByteString> keys : Lists.partition(differingKeys, MAX_CONCURRENT_WRITES)) {
        Futures.mapConcurrently(keys, registers::rewriteVersion, Futures.VIRTUAL_THREADS);
      }
      if (!merged.truncated()) {
        return;
      }
      startKey = Keys.getSuccessor(merged.registersByKey().lastKey());
    }
  }

  private boolean differBelow(long round, List<Register> registers) {
    Set<Ballot> ballots = new HashSet<>(Lists.transform(registers, Register::getAccepted));
    if (registers.size() < members.size()) {
      ballots.add(Ballot.getDefaultInstance());
    }
    return ballots.stream().filter(ballot -> ballot.getRound() < round).count() > 1;
  }

  private MergedPages scanReplicas(ByteString startKey, Map<Member, Long> sessionIds)
      throws IOException {
    var scan = ReplicaRequest.Scan.newBuilder().setStartKey(startKey).setLimit(Replica.PAGE_SIZE);
    List<EntryPage> pages = new ArrayList<>();
    for (var session : sessionIds.entrySet()) {
      ReplicaResponse response =
          replica.sendRequest(session.getKey(), ReplicaRequest.newBuilder().setScan(scan));
      if (response.getSessionId() != session.getValue()) {
        throw new IOException("a replica has restarted, and may have lost its min_round");
      }
      pages.add(response.getPage());
    }
    return MergedPages.merge(pages);
  }
}
