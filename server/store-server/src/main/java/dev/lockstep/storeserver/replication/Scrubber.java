package dev.lockstep.storeserver.replication;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.ScrubCursor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every copy on one disk, so that an object that nobody reads is repaired while its other
 * copies are intact. Its cursor is durable, or frequent restarts would starve the last keys. See
 * journal/store-scrub.md.
 */
final class Scrubber implements Runnable {
  static final int BYTES_PER_SECOND = 8 << 20;

  /** The least cost of an object, which bounds the rate of seeks. */
  static final int MIN_OBJECT_COST_BYTES = 64 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private static final Duration PASS_INTERVAL = Duration.ofDays(1);

  /** Leaves the disk to the catch-up after a start, and spaces the retries after an error. */
  private static final Duration MIN_DELAY = Duration.ofMinutes(10);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int PAGE_SIZE = 256;
  private static final long BYTES_PER_CURSOR_WRITE = 64 << 20;

  @FunctionalInterface
  interface Repairer {
    /** Replaces the local copy of {@code entry} with an intact one, if there is any. */
    void repairContent(Entry entry) throws IOException;
  }

  private final Disk disk;
  private final IntSupplier shardCount;
  private final Repairer repairer;
  private final IntConsumer rateLimiter;
  private final InstantSource wallClock;
  private final AtomicLong unrepairedCount = new AtomicLong();

  private Instant earliestStart;
  private long bytesSinceCursorWrite;

  /** {@code rateLimiter} blocks until the given number of bytes may be transferred. */
  Scrubber(
      Disk disk,
      IntSupplier shardCount,
      Repairer repairer,
      IntConsumer rateLimiter,
      InstantSource wallClock) {
    this.disk = disk;
    this.shardCount = shardCount;
    this.repairer = repairer;
    this.rateLimiter = rateLimiter;
    this.wallClock = wallClock;
    this.earliestStart = wallClock.instant().plus(MIN_DELAY);
  }

  /** Returns how often this process has found a damaged copy that it could not replace. */
  long getUnrepairedCount() {
    return unrepairedCount.get();
  }

  /** Runs until interrupted. */
  @Override
  public void run() {
    while (true) {
      try {
        Thread.sleep(POLL_INTERVAL);
        // The clock may have been set back.
        earliestStart = Comparators.min(earliestStart, wallClock.instant().plus(MIN_DELAY));
        if (!wallClock.instant().isBefore(earliestStart)) {
          runPassIfDue();
        }
      } catch (InterruptedException | CancellationException e) {
        Thread.currentThread().interrupt();
        return;
      } catch (RuntimeException e) {
        LOG.warn("The scrub failed, and resumes in {}", MIN_DELAY, e);
        earliestStart = wallClock.instant().plus(MIN_DELAY);
      }
    }
  }

  /** Starts or resumes a pass, and returns at its end. */
  void runPassIfDue() {
    ScrubCursor cursor = disk.getScrubCursor();
    Instant lastPassEnd = Instant.ofEpochMilli(cursor.getLastPassEndMillis());
    if (Duration.between(lastPassEnd, wallClock.instant()).abs().compareTo(PASS_INTERVAL) < 0) {
      return;
    }
    for (int shardIndex = cursor.getShardIndex();
        shardIndex < shardCount.getAsInt();
        shardIndex++) {
      scrubShard(
          shardIndex,
          shardIndex == cursor.getShardIndex() ? cursor.getStartKey() : ByteString.EMPTY);
    }
    disk.putScrubCursor(ScrubCursor.newBuilder().setLastPassEndMillis(wallClock.millis()).build());
  }

  private void scrubShard(int shardIndex, ByteString firstKey) {
    ByteString startKey = firstKey;
    EntryPage page;
    do {
      acquireBytes(MIN_OBJECT_COST_BYTES);
      page = disk.scanRegisters(shardIndex, ByteString.EMPTY, startKey, PAGE_SIZE);
      for (Entry entry : page.getEntriesList()) {
        if (entry.getRegister().getVersion().getExists()) {
          scrubObject(shardIndex, entry);
        }
        startKey = Keys.getSuccessor(entry.getKey());
        if (bytesSinceCursorWrite >= BYTES_PER_CURSOR_WRITE) {
          bytesSinceCursorWrite = 0;
          disk.putScrubCursor(
              ScrubCursor.newBuilder().setShardIndex(shardIndex).setStartKey(startKey).build());
        }
      }
    } while (page.getTruncated());
  }

  private void scrubObject(int shardIndex, Entry entry) {
    ObjectVersion version = entry.getRegister().getVersion();
    acquireBytes(MIN_OBJECT_COST_BYTES - version.getSize());
    if (!isDamaged(shardIndex, entry)) {
      return;
    }
    String key = entry.getKey().toStringUtf8();
    acquireBytes(version.getSize());
    try {
      repairer.repairContent(entry);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot fetch an intact copy of {}: {}", key, e.getMessage());
    }
    boolean isConclusive =
        ContentChecksums.hasChecksums(version) || ContentChecksums.hasConclusiveEtag(version);
    if (isConclusive && isDamaged(shardIndex, entry)) {
      unrepairedCount.incrementAndGet();
      LOG.error("The copy of {} is damaged and was not replaced; check the disk", key);
    }
  }

  /** A version that was replaced or deleted since the scan has no content, but is not damaged. */
  private boolean isDamaged(int shardIndex, Entry entry) {
    ObjectVersion version = entry.getRegister().getVersion();
    boolean isIntact = disk.hasIntactContent(version, this::acquireBytes);
    // An interrupt also fails a read.
    checkNotInterrupted();
    return !isIntact && disk.getRegister(shardIndex, entry.getKey()).getVersion().equals(version);
  }

  private void acquireBytes(long byteCount) {
    for (long remaining = byteCount; remaining > 0; remaining -= MIN_OBJECT_COST_BYTES) {
      checkNotInterrupted();
      int permitCount = (int) Math.min(remaining, MIN_OBJECT_COST_BYTES);
      rateLimiter.accept(permitCount);
      bytesSinceCursorWrite += permitCount;
    }
  }

  private static void checkNotInterrupted() {
    if (Thread.currentThread().isInterrupted()) {
      throw new CancellationException("the scrub was interrupted");
    }
  }
}
