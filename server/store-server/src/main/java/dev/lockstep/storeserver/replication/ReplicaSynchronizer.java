package dev.lockstep.storeserver.replication;

import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Catches one replica up at start-up, and afterwards copies the writes that it has missed. */
final class ReplicaSynchronizer implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSynchronizer.class);
  private static final int PAGE_SIZE = 2048;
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

  ReplicaSynchronizer(Replica replica, MonotonicClock clock) {
    this.replica = replica;
    this.clock = clock;
  }

  /** Runs until interrupted. */
  @Override
  public void run() {
    try (ExecutorService copiers =
        Executors.newFixedThreadPool(MAX_CONCURRENT_COPIES, Thread.ofVirtual().factory())) {
      catchUp(copiers);
      while (true) {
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
    for (Member peer : replica.getPeers()) {
      retryStep(peer, () -> sendRequest(peer, ReplicaRequest.newBuilder().setFence(true)));
    }
    for (Member peer : replica.getPeers()) {
      EntryPage page = null;
      do {
        ByteString startKey = page == null ? ByteString.EMPTY : getNextStartKey(page);
        page = retryStep(peer, () -> copyPage(peer, startKey, copiers));
      } while (page.getTruncated());
    }
    replica.markCaughtUp();
    LOG.info("Shard {} has caught up", replica.getShardIndex());
  }

  private void repairFromPeers(ExecutorService copiers) {
    for (Member peer : replica.getPeers()) {
      try {
        EntryPage page = copyPage(peer, ByteString.EMPTY, copiers);
        while (page.getTruncated()) {
          page = copyPage(peer, getNextStartKey(page), copiers);
        }
      } catch (IOException | RuntimeException e) {
        LOG.info(
            "Shard {} was not repaired from {}: {}", replica.getShardIndex(), peer, e.getMessage());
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
      } catch (IOException e) {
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

  private EntryPage scanPeer(Member peer, ByteString startKey, int limit) throws IOException {
    var scan =
        ReplicaRequest.Scan.newBuilder().setStartKey(startKey).setLimit(limit).setForCatchUp(true);
    return sendRequest(peer, ReplicaRequest.newBuilder().setScan(scan)).getPage();
  }

  private ReplicaResponse sendRequest(Member peer, ReplicaRequest.Builder request)
      throws IOException {
    ReplicaResponse response =
        peer.sendRequest(request.setShardIndex(replica.getShardIndex()).build());
    if (response.getStatus() != ReplicaResponse.Status.OK) {
      throw new IOException("status=" + response.getStatus());
    }
    return response;
  }

  private <T> T retryStep(Member peer, Step<T> step) throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return step.run();
      } catch (IOException | RuntimeException e) {
        if (attemptCount % RETRIES_PER_LOG_MESSAGE == 0) {
          LOG.warn("Shard {} cannot catch up without {}", replica.getShardIndex(), peer, e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static ByteString getNextStartKey(EntryPage page) {
    return Keys.getSuccessor(page.getEntriesList().getLast().getKey());
  }
}
