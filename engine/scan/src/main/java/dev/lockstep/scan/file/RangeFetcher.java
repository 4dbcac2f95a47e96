package dev.lockstep.scan.file;

import com.google.common.primitives.Bytes;
import dev.lockstep.common.Futures;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.CacheMisses;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads ranges from the object store with few, bounded and shared requests. Thread-safe. */
final class RangeFetcher {
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  /** Fetching a gap of this size takes a small fraction of the latency of a request. */
  private static final int MAX_PACK_GAP_BYTES = 256 << 10;

  /** Column chunks share a request if they are this many times larger than their gap. */
  private static final int MIN_CHUNK_BYTES_PER_GAP_BYTE = 8;

  /**
   * A request takes one permit for each started unit of this size, which bounds the heap of
   * responses.
   */
  private static final int BYTES_PER_PERMIT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 12 / ReadAheadBudget.MAX_REQUEST_COUNT,
          2 * MAX_REQUEST_BYTES / ReadAheadBudget.MAX_REQUEST_COUNT,
          1 << 20);

  private static final int PERMIT_COUNT = ReadAheadBudget.MAX_REQUEST_COUNT;

  /** Long scans leave the other permits to the statements that need only a few requests. */
  private static final int BULK_PERMIT_COUNT = PERMIT_COUNT * 2 / 3;

  /** Stores the content of a range. */
  interface CacheWriter {
    void writeContent(FileRange range, byte[] content, FetchMode mode);
  }

  private record PendingRange(
      FileRange range, FetchMode mode, String name, CompletableFuture<byte[]> content) {}

  /** The contents of an imported URI are separate objects after a restore. */
  private record ObjectId(String key, FileLocation.@Nullable Tail importTail) {
    static ObjectId of(FileLocation file) {
      return new ObjectId(file.objectKey(), file.isImported() ? file.tail() : null);
    }
  }

  private final ObjectStore store;
  private final OldImportChecksums oldImports;
  private final RestoredContents restoredContents;
  private final Function<FileRange, Optional<byte[]>> cacheReader;
  private final CacheWriter cacheWriter;
  private final Semaphore permits = new Semaphore(PERMIT_COUNT, true);
  private final Semaphore bulkPermits = new Semaphore(BULK_PERMIT_COUNT, true);
  private final Map<String, CompletableFuture<byte[]>> inFlight = new ConcurrentHashMap<>();

  RangeFetcher(
      ObjectStore store,
      Function<FileRange, Optional<byte[]>> cacheReader,
      CacheWriter cacheWriter) {
    this.store = store;
    this.oldImports = new OldImportChecksums(store);
    this.restoredContents = new RestoredContents(store);
    this.cacheReader = cacheReader;
    this.cacheWriter = cacheWriter;
  }

  /** Returns the verified contents, and reports the size of each request that it starts. */
  List<CompletableFuture<byte[]>> fetchRanges(
      List<FileRange> ranges, FetchMode mode, LongConsumer requestListener) {
    List<CompletableFuture<byte[]>> contents = new ArrayList<>();
    Map<ObjectId, List<PendingRange>> pendingByObject = new HashMap<>();
    for (FileRange range : ranges) {
      PendingRange pending =
          new PendingRange(range, mode, range.computeCacheName(), new CompletableFuture<>());
      CompletableFuture<byte[]> running = inFlight.putIfAbsent(pending.name(), pending.content());
      contents.add(running == null ? pending.content() : running);
      if (running == null && !completeFromCache(pending)) {
        pendingByObject
            .computeIfAbsent(ObjectId.of(range.location()), _ -> new ArrayList<>())
            .add(pending);
      }
    }
    pendingByObject
        .values()
        .forEach(pending -> startRequests(pending, mode.isBulk(), requestListener));
    return contents;
  }

  /** Another request for the range may have ended since the caller missed the cache. */
  private boolean completeFromCache(PendingRange pending) {
    Optional<byte[]> content = cacheReader.apply(pending.range());
    content.ifPresent(bytes -> publishContent(pending, bytes));
    return content.isPresent();
  }

  private void publishContent(PendingRange pending, byte[] content) {
    inFlight.remove(pending.name(), pending.content());
    pending.content().complete(content);
  }

  private void startRequests(
      List<PendingRange> pending, boolean isBulk, LongConsumer requestListener) {
    pending.sort(Comparator.comparingLong(member -> member.range().getRequestStart()));
    for (int first = 0; first < pending.size(); ) {
      long start = pending.get(first).range().getRequestStart();
      long end = pending.get(first).range().getRequestEnd();
      int next = first + 1;
      for (; next < pending.size() && canCoalesce(start, end, pending.get(next).range()); next++) {
        end = Math.max(end, pending.get(next).range().getRequestEnd());
      }
      List<PendingRange> members = pending.subList(first, next);
      long length = end - start;
      requestListener.accept(length);
      Thread.startVirtualThread(() -> completeRanges(members, start, length, isBulk));
      first = next;
    }
  }

  private static boolean canCoalesce(long start, long end, FileRange next) {
    long gap = next.getRequestStart() - end;
    long maxGap =
        next.isWholeFile()
            ? MAX_PACK_GAP_BYTES
            : Math.clamp(
                (end - start + next.getLength()) / MIN_CHUNK_BYTES_PER_GAP_BYTE,
                0,
                MAX_PACK_GAP_BYTES / 4);
    return next.getRequestEnd() <= end
        || (gap <= maxGap
            && next.getRequestEnd() - start <= (gap < 0 ? 8L : 1L) * MAX_REQUEST_BYTES);
  }

  private void completeRanges(List<PendingRange> members, long start, long length, boolean isBulk) {
    try {
      String key = restoredContents.resolveKey(members.getFirst().range().location());
      byte[] bytes = readObject(key, start, length, isBulk);
      Map<FileLocation, Optional<FileLocation>> checkedLocations = new HashMap<>();
      for (PendingRange member : members) {
        FileRange range = member.range();
        if (range.blocks() != null && range.location().lacksBlockChecksums()) {
          range =
              checkedLocations
                  .computeIfAbsent(range.location(), oldImports::findCheckedLocation)
                  .map(range::withImportLocation)
                  .orElse(range);
        }
        completeRange(member, range, bytes, start);
      }
    } catch (RuntimeException | Error e) {
      members.forEach(member -> failRange(member, e));
    }
  }

  private void completeRange(
      PendingRange member, FileRange checkedRange, byte[] bytes, long objectOffset) {
    try {
      byte[] content = checkedRange.extractContent(bytes, objectOffset);
      cacheWriter.writeContent(member.range(), content, member.mode());
      publishContent(member, content);
    } catch (RuntimeException e) {
      failRange(member, e);
    }
  }

  private void failRange(PendingRange member, Throwable failure) {
    inFlight.remove(member.name(), member.content());
    member.content().completeExceptionally(failure);
  }

  private byte[] readObject(String objectKey, long start, long length, boolean isBulk) {
    long end = start + length;
    List<byte[]> parts =
        Futures.mapConcurrently(
            LongStream.iterate(start, offset -> offset < end, offset -> offset + MAX_REQUEST_BYTES)
                .boxed()
                .toList(),
            offset ->
                sendRequest(
                    objectKey, offset, (int) Math.min(MAX_REQUEST_BYTES, end - offset), isBulk),
            Futures.VIRTUAL_THREADS);
    return parts.size() == 1 ? parts.getFirst() : Bytes.concat(parts.toArray(byte[][]::new));
  }

  private byte[] sendRequest(String objectKey, long offset, int length, boolean isBulk) {
    int permitCount = Math.ceilDiv(length, BYTES_PER_PERMIT);
    if (isBulk) {
      bulkPermits.acquireUninterruptibly(permitCount);
    }
    permits.acquireUninterruptibly(permitCount);
    try {
      return CacheMisses.runAsMiss(() -> store.getRange(objectKey, offset, length));
    } finally {
      permits.release(permitCount);
      if (isBulk) {
        bulkPermits.release(permitCount);
      }
    }
  }
}
