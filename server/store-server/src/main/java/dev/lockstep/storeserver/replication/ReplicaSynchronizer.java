package dev.lockstep.storeserver.replication;

import static dev.lockstep.storeserver.replication.EntryPages.getNextStartKey;

import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.placement.ReplicaRole;
import dev.lockstep.storeserver.proto.Ballot;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.Register;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import dev.lockstep.storeserver.proto.Watermarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Catches one replica up at start-up, and afterwards copies the writes that it has missed. */
final class ReplicaSynchronizer implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSynchronizer.class);
  private static final int PAGE_SIZE = Replica.PAGE_SIZE;
  private static final int MAX_CONCURRENT_COPIES = 32;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int RETRIES_PER_LOG_MESSAGE = 50;

  /** A coordinator can crash before it reports a missed write, so repair also runs on a timer. */
  private static final Duration MAX_REPAIR_INTERVAL = Duration.ofMinutes(10);

  private static final Duration MIN_REPAIR_INTERVAL = Duration.ofSeconds(2);

  /** A repair scans the whole index, so frequent requests must not keep it running. */
  private static final int IDLE_TO_REPAIR_RATIO = 4;

  @FunctionalInterface
  private interface Step<T> {
    T run() throws IOException;
  }

  private final Replica replica;
  private final MonotonicClock clock;

  /** A peer cannot change its disk within one session. */
  private final Map<Member, Long> checkedSessionIds = new ConcurrentHashMap<>();

  /** The watermarks of each peer when the catch-up fenced it. */
  private final Map<Member, Watermarks> fencedWatermarks = new ConcurrentHashMap<>();

  private volatile boolean hasPurgedRoundChanged;

  ReplicaSynchronizer(Replica replica, MonotonicClock clock) {
    this.replica = replica;
    this.clock = clock;
  }

  /** Runs until interrupted, or until the replica retires. */
  @Override
  public void run() {
    try (ExecutorService copiers =
        Executors.newFixedThreadPool(MAX_CONCURRENT_COPIES, Thread.ofVirtual().factory())) {
      if (replica.getRole() == ReplicaRole.LEARNER) {
        copyPages(copiers);
        replica.markCopied();
        return;
      }
      if (!replica.isCaughtUp()) {
        catchUp(copiers);
      }
      while (!replica.isRetired()) {
        replica.awaitRepairRequest(MAX_REPAIR_INTERVAL);
        long startNanos = clock.getNanos();
        repairFromPeers(copiers);
        Duration repairTime = clock.getElapsedSince(startNanos);
        Thread.sleep(MIN_REPAIR_INTERVAL.plus(repairTime.multipliedBy(IDLE_TO_REPAIR_RATIO)));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Needs every peer: a write that this replica has forgotten may be on only one of them. */
  private void catchUp(ExecutorService copiers) throws InterruptedException {
    do {
      hasPurgedRoundChanged = false;
      copyPeers(copiers);
    } while (hasPurgedRoundChanged);
    retryStep(replica.getPeers(), this::adoptStoreId);
    retryStep(replica.getPeers(), this::adoptWatermarks);
    replica.markCaughtUp();
    LOG.info("Shard {} has caught up", replica.getShard().index());
  }

  private void copyPeers(ExecutorService copiers) throws InterruptedException {
    for (Member peer : replica.getPeers()) {
      var fence = ReplicaRequest.newBuilder().setFence(true);
      fencedWatermarks.put(
          peer, retryStep(List.of(peer), () -> replica.sendRequest(peer, fence)).getWatermarks());
    }
    retryStep(replica.getPeers(), this::comparePeers);
    Member newestPeer = getNewestPeer();
    if (getPurgedRound(newestPeer) > replica.getWatermarks().getPurgedRound()) {
      retryStep(List.of(newestPeer), () -> removePurgedVersions(newestPeer));
    }
    copyPages(copiers);
  }

  private void copyPages(ExecutorService copiers) throws InterruptedException {
    for (Member peer : replica.getPeers()) {
      EntryPage page = null;
      do {
        ByteString startKey = page == null ? ByteString.EMPTY : getNextStartKey(page);
        page = retryStep(List.of(peer), () -> copyPage(peer, startKey, copiers));
      } while (page.getTruncated());
    }
  }

  private Member getNewestPeer() {
    return Collections.max(replica.getPeers(), Comparator.comparingLong(this::getPurgedRound));
  }

  private long getPurgedRound(Member peer) {
    return fencedWatermarks.getOrDefault(peer, Watermarks.getDefaultInstance()).getPurgedRound();
  }

  /** Removes from an old disk the versions below the purged round of {@code peer} that it lacks. */
  private Member removePurgedVersions(Member peer) throws IOException {
    ByteString startKey = ByteString.EMPTY;
    while (true) {
      EntryPage ownPage = replica.getIdentity().scanOwnDisk(startKey, PAGE_SIZE);
      ReplicaResponse response = checkPeer(peer, sendScan(peer, startKey, PAGE_SIZE));
      MergedPages merged = MergedPages.merge(List.of(ownPage, response.getPage()));
      long purgedRound = response.getWatermarks().getPurgedRound();
      replica.removeVersions(
          ownPage.getEntriesList().stream()
              .filter(
                  entry ->
                      isPurgedOnPeer(merged.registersByKey().get(entry.getKey()), purgedRound)));
      if (!merged.truncated() || ownPage.getEntriesCount() == 0) {
        return peer;
      }
      startKey = Keys.getSuccessor(merged.registersByKey().lastKey());
    }
  }

  /** Takes this replica's register and the peer's, if any, or null beyond the peer's page. */
  private static boolean isPurgedOnPeer(@Nullable List<Register> registers, long purgedRound) {
    if (registers == null) {
      return false;
    }
    Ballot accepted = registers.getFirst().getAccepted();
    return accepted.getRound() < purgedRound
        && (registers.size() == 1 || Ballots.isBelow(registers.getLast().getAccepted(), accepted));
  }

  /**
   * Comes last, because the purged round declares that this disk has all live versions below it.
   */
  private Watermarks adoptWatermarks() {
    fencedWatermarks
        .values()
        .forEach(peer -> replica.raiseWatermarks(peer.getMinRound(), peer.getPurgedRound()));
    return replica.getWatermarks();
  }

  /** An empty replica would otherwise merge two stores, and seem to belong to both. */
  private String comparePeers() throws IOException {
    List<Member> peers = replica.getPeers();
    List<ReplicaResponse> responses = probePeers();
    if (peers.size() > 1
        && responses.stream().anyMatch(response -> response.getStoreId().isEmpty())) {
      StoreIdentity.checkHistory(
          createPageSource(peers.getFirst()), createPageSource(peers.getLast()));
    }
    return replica.getIdentity().findCommonId(responses);
  }

  private StoreIdentity.PageSource createPageSource(Member peer) {
    return startKey -> sendScan(peer, startKey, PAGE_SIZE).getPage();
  }

  private void repairFromPeers(ExecutorService copiers) {
    for (Member peer : replica.getPeers()) {
      try {
        EntryPage page = copyPage(peer, ByteString.EMPTY, copiers);
        while (page.getTruncated()) {
          page = copyPage(peer, getNextStartKey(page), copiers);
        }
        adoptStoreId();
      } catch (IOException | RuntimeException e) {
        LOG.info(
            "Shard {} was not repaired from {}: {}",
            replica.getShard().index(),
            peer,
            e.getMessage());
      }
    }
  }

  private EntryPage copyPage(Member peer, ByteString startKey, ExecutorService copiers)
      throws IOException {
    EntryPage page = scanPeer(peer, startKey, PAGE_SIZE);
    List<Entry> newerEntries = page.getEntriesList().stream().filter(replica::isBehind).toList();
    Futures.mapConcurrently(newerEntries, entry -> copyEntry(peer, entry), copiers);
    return page;
  }

  private Entry copyEntry(Member peer, Entry entry) {
    try {
      try {
        replica.mergeEntry(entry);
      } catch (IOException | LockstepException e) {
        // The version may have been replaced, and its content dropped, since the scan.
        for (Entry currentEntry : scanPeer(peer, entry.getKey(), 1).getEntriesList()) {
          replica.mergeEntry(currentEntry);
        }
      }
      return entry;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String adoptStoreId() throws IOException {
    StoreIdentity identity = replica.getIdentity();
    if (identity.getStoreId().isEmpty()) {
      identity.adoptId(probePeers());
    }
    return identity.getStoreId();
  }

  private List<ReplicaResponse> probePeers() throws IOException {
    List<ReplicaResponse> responses = new ArrayList<>();
    for (Member peer : replica.getPeers()) {
      responses.add(checkPeer(peer, sendScan(peer, ByteString.EMPTY, 1)));
    }
    return responses;
  }

  /** Returns {@code response} if the peer's disk belongs to this store. */
  private ReplicaResponse checkPeer(Member peer, ReplicaResponse response) throws IOException {
    StoreIdentity identity = replica.getIdentity();
    identity.findCommonId(List.of(response));
    boolean hasBothIds = !identity.getStoreId().isEmpty() && !response.getStoreId().isEmpty();
    if (!hasBothIds && !Objects.equals(checkedSessionIds.get(peer), response.getSessionId())) {
      StoreIdentity.checkHistory(
          startKey -> identity.scanOwnDisk(startKey, PAGE_SIZE), createPageSource(peer));
      checkedSessionIds.put(peer, response.getSessionId());
    }
    return response;
  }

  private EntryPage scanPeer(Member peer, ByteString startKey, int limit) throws IOException {
    ReplicaResponse response = checkPeer(peer, sendScan(peer, startKey, limit));
    long purgedRound =
        Math.max(replica.getWatermarks().getPurgedRound(), getPurgedRound(getNewestPeer()));
    // An old disk can have objects whose tombstones are gone.
    boolean isOldDisk = response.getWatermarks().getPurgedRound() < purgedRound;
    return EntryPages.hideVersions(
        response.getPage(),
        register -> isOldDisk && register.getAccepted().getRound() < purgedRound);
  }

  private ReplicaResponse sendScan(Member peer, ByteString startKey, int limit) throws IOException {
    var scan =
        ReplicaRequest.Scan.newBuilder().setStartKey(startKey).setLimit(limit).setForCatchUp(true);
    ReplicaResponse response = replica.sendRequest(peer, ReplicaRequest.newBuilder().setScan(scan));
    if (response.getWatermarks().getPurgedRound() != getPurgedRound(peer)) {
      hasPurgedRoundChanged = true;
    }
    return response;
  }

  private <T> T retryStep(List<Member> peers, Step<T> step) throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return step.run();
      } catch (IOException | RuntimeException e) {
        if (replica.isRetired()) {
          throw new InterruptedException("the shard has a new placement");
        }
        if (attemptCount % RETRIES_PER_LOG_MESSAGE == 0) {
          LOG.warn("Shard {} cannot catch up without {}", replica.getShard().index(), peers, e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
