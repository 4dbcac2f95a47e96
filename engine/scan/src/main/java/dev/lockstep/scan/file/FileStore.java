package dev.lockstep.scan.file;

import static java.util.stream.Collectors.toMap;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.ScanCounters;
import dev.lockstep.scan.ScanCounters.Counter;
import dev.lockstep.scan.cache.CacheBudget;
import dev.lockstep.scan.cache.CacheSlot;
import dev.lockstep.scan.cache.DiskCache;
import dev.lockstep.scan.cache.SlotMap;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The encoded bytes of data files, from memory, from the disk cache or from the store. Thread-safe.
 */
public final class FileStore {

  /** A larger packed file reaches the disk only when it is fetched again. */
  private static final int MAX_EAGERLY_WRITTEN_BYTES = 128 << 10;

  private static final double FULL_DISK_FRACTION = 0.9;
  private static final int MAX_REMEMBERED_FILE_COUNT = 16_384;

  private final CacheBudget memory;
  private final DiskCache disk;
  private final RangeFetcher fetcher;
  private final SmallFileCache smallFiles;
  private final SlotMap<FileKey, List<Segment>> segments;
  private final SlotMap<Segment.SliceKey, Segment> slices;
  private final ReadAheadBudget readAheadBudget = new ReadAheadBudget();
  private final ScanCounters totals = new ScanCounters();
  private final Cache<FileLocation, Boolean> fetchedPackedFiles =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_REMEMBERED_FILE_COUNT).build();

  private final Cache<String, Boolean> fetchedRanges =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_REMEMBERED_FILE_COUNT).build();

  /** Tables and schemas can import one object with different columns and types. */
  private record FileKey(
      long tableId,
      FileLocation location,
      int schemaId,
      List<Integer> columnIds,
      List<String> importedNames) {
    static FileKey of(long tableId, DataFile file) {
      return new FileKey(
          tableId, file.location(), file.schemaId(), file.columnIds(), file.importedNames());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof FileKey that
          && tableId == that.tableId
          && schemaId == that.schemaId
          && location.equals(that.location)
          && (!location.isImported()
              || (columnIds.equals(that.columnIds) && importedNames.equals(that.importedNames)));
    }

    @Override
    public int hashCode() {
      return location.hashCode();
    }
  }

  /** {@code memory} bounds what is decoded. */
  public FileStore(
      ObjectStore store, CacheBudget memory, SmallFileCache smallFiles, DiskCache disk) {
    this.memory = memory;
    this.disk = disk;
    this.smallFiles = smallFiles;
    this.segments = new SlotMap<>(memory);
    this.slices = new SlotMap<>(memory);
    this.fetcher = new RangeFetcher(store, this::findCachedContent, this::cacheContent);
  }

  /** Returns a handle whose decoded columns all scans of the table share. */
  public FileHandle getSharedHandle(long tableId, DataFile file) {
    return new FileHandle(this, file, segments.getSlot(FileKey.of(tableId, file)));
  }

  /** Evicts everything that was decoded from {@code file}. */
  public void releaseFile(long tableId, DataFile file) {
    if (segments.peekValue(FileKey.of(tableId, file)) != null) {
      getSharedHandle(tableId, file).releaseMemory();
    }
  }

  /** Returns a handle that caches nothing decoded. */
  public FileHandle createPrivateHandle(DataFile file) {
    return new FileHandle(this, file, null);
  }

  public CacheBudget getMemoryBudget() {
    return memory;
  }

  CacheSlot<Segment> getSliceSlot(Segment.SliceKey key) {
    return slices.getSlot(key);
  }

  public ReadAheadBudget getReadAheadBudget() {
    return readAheadBudget;
  }

  public long getDiskCapacityBytes() {
    return disk.getBudget().getCapacityBytes();
  }

  public ScanCounters getTotals() {
    return totals;
  }

  /** Adds to a counter of both the statement and the node. */
  public void addCount(ScanContext context, Counter counter, long amount) {
    context.getCounters().add(counter, amount);
    totals.add(counter, amount);
  }

  /** Keeps a small file in memory, unless {@code content} does not match its checksum. */
  public void offerFile(FileLocation location, byte[] content) {
    if (location.tail() == null
        && content.length == location.length()
        && Checksums.compute(content) == location.checksum()) {
      smallFiles.addFile(location, content);
    }
  }

  /** Returns the verified content of a file without a tail. It may block. */
  byte[] readSmallFile(ScanContext context, FileLocation location) {
    byte[] content = smallFiles.copyFile(location);
    return content != null
        ? content
        : readRanges(context, List.of(FileRange.ofFooter(location))).getFirst();
  }

  /** Returns the footer of a small file, or null if the file is not in memory. */
  byte @Nullable [] findSmallFooter(FileLocation location) {
    long suffixLength = Math.min(location.length(), ParquetTail.FOOTER_SUFFIX_BYTES);
    byte[] suffix = smallFiles.copyRange(location, location.length() - suffixLength, suffixLength);
    if (suffix == null) {
      return null;
    }
    int length = ParquetFooter.getTailLength(suffix, location.length());
    return smallFiles.copyRange(location, location.length() - length, length);
  }

  /** Returns a column chunk of a small file, or null if the file is not in memory. */
  byte @Nullable [] findSmallChunk(FileLocation location, ChunkLocation chunk) {
    return smallFiles.copyRange(location, chunk.offset(), chunk.length());
  }

  /** Copies a small file from memory to the disk cache. */
  public void persistFile(FileLocation location) {
    byte[] content = smallFiles.copyFile(location);
    String name = FileRange.ofFooter(location).computeCacheName();
    if (content != null && !disk.contains(name)) {
      disk.offer(name, content);
    }
  }

  private void cacheContent(FileRange range, byte[] content, FetchMode mode) {
    if (range.hasAllBytes() && mayBeInMemory(range.location())) {
      smallFiles.addFile(range.location(), content);
    }
    if (!mode.writesToDisk() || !isAdmittedToDisk(range)) {
      return;
    }
    if (mode.readsFromDisk()) {
      disk.write(range.computeCacheName(), content, /* isReadAhead= */ range.blocks() != null);
    } else if (isWorthEvicting(range)) {
      disk.offer(range.computeCacheName(), content);
    }
  }

  /**
   * Compaction replaces most packed files while they are still in memory, and writing them all
   * would take more of the disk than the store does. See journal/volume-collapse.md.
   */
  private boolean isAdmittedToDisk(FileRange range) {
    FileLocation location = range.location();
    return !location.isPacked()
        || location.length() <= MAX_EAGERLY_WRITTEN_BYTES
        || !smallFiles.containsFile(location)
        || fetchedPackedFiles.asMap().putIfAbsent(location, true) != null;
  }

  /**
   * A full cache takes a range that its scan already holds only at the second fetch. Writing and
   * deleting a file cost more CPU time than a GET.
   */
  private boolean isWorthEvicting(FileRange range) {
    return disk.getBudget().getUsedBytes() < FULL_DISK_FRACTION * getDiskCapacityBytes()
        || fetchedRanges.asMap().putIfAbsent(range.computeCacheName(), true) != null;
  }

  public boolean containsWholeFile(FileLocation location) {
    return location.tail() == null && isCached(FileRange.ofFooter(location));
  }

  private boolean isCached(FileRange range) {
    return isInMemory(range.location()) || disk.contains(range.computeCacheName());
  }

  public boolean isInMemory(FileLocation location) {
    return mayBeInMemory(location) && smallFiles.containsFile(location);
  }

  /** Any other file is fetched in ranges, and in memory as a whole only if its writer pushed it. */
  private static boolean mayBeInMemory(FileLocation location) {
    return location.tail() == null
        || FileRange.isSmallImport(location)
        || (!location.isImported() && location.length() <= DataPack.MAX_PUSHED_FILE_BYTES);
  }

  /** Returns those of {@code ranges} that are not on this node. */
  public List<FileRange> selectRemoteRanges(ScanContext context, List<FileRange> ranges) {
    return ranges.isEmpty()
        ? ranges
        : ranges.stream()
            .filter(range -> !isCached(range) && context.findLocalFile(range.location()).isEmpty())
            .toList();
  }

  /**
   * Brings remote ranges into the caches. The future holds no content, so a stalled scan pins none.
   *
   * @param isBulk whether the requests yield to those of short statements
   */
  public CompletableFuture<Boolean> prefetchRanges(
      ScanContext context, List<FileRange> ranges, boolean isBulk) {
    return combineFutures(fetchRanges(context, ranges, FetchMode.throughDisk(isBulk)));
  }

  /** Fetches remote ranges into memory, which the caller has reserved. */
  public CompletableFuture<Map<FileRange, byte[]>> fetchContents(
      ScanContext context, List<FileRange> ranges, boolean isBulk, boolean writesToDisk) {
    List<CompletableFuture<byte[]>> contents =
        fetchRanges(
            context, ranges, new FetchMode(isBulk, writesToDisk, /* readsFromDisk= */ false));
    return combineFutures(contents)
        .thenApply(
            _ ->
                IntStream.range(0, ranges.size())
                    .boxed()
                    .collect(toMap(ranges::get, index -> contents.get(index).join())));
  }

  /** Blocks until those of {@code ranges} that were remote have been fetched concurrently. */
  public void loadRanges(ScanContext context, List<FileRange> ranges) {
    List<FileRange> remote = selectRemoteRanges(context, ranges);
    if (!remote.isEmpty()) {
      var _ = context.await(prefetchRanges(context, remote, /* isBulk= */ false));
    }
  }

  private static CompletableFuture<Boolean> combineFutures(
      List<CompletableFuture<byte[]>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true);
  }

  private List<CompletableFuture<byte[]>> fetchRanges(
      ScanContext context, List<FileRange> ranges, FetchMode mode) {
    // The chunks of one call count as one row group, and a tail does not count.
    long missCount =
        ranges.stream().filter(FileRange::isWholeFile).count()
            + (ranges.stream().anyMatch(range -> range.blocks() != null) ? 1 : 0);
    addCount(context, Counter.CACHE_MISSES, missCount);
    return fetcher.fetchRanges(
        ranges, mode, byteCount -> addCount(context, Counter.FETCHED_BYTES, byteCount));
  }

  /** Returns the verified content of each of {@code ranges}. The caller must not modify it. */
  List<byte[]> readRanges(ScanContext context, List<FileRange> ranges) {
    List<byte @Nullable []> localContents = new ArrayList<>(ranges.size());
    List<FileRange> remote = new ArrayList<>();
    for (FileRange range : ranges) {
      byte[] content =
          findCachedContent(range).or(() -> findLocalContent(context, range)).orElse(null);
      localContents.add(content);
      if (content == null) {
        remote.add(range);
      }
    }
    List<CompletableFuture<byte[]>> fetched = List.of();
    if (!remote.isEmpty()) {
      fetched = fetchRanges(context, remote, FetchMode.throughDisk(/* isBulk= */ false));
      var _ = context.await(combineFutures(fetched));
    }
    Iterator<CompletableFuture<byte[]>> remoteContents = fetched.iterator();
    List<byte[]> contents = new ArrayList<>(ranges.size());
    for (byte[] content : localContents) {
      contents.add(content == null ? remoteContents.next().join() : content);
    }
    return contents;
  }

  private static Optional<byte[]> findLocalContent(ScanContext context, FileRange range) {
    return context.findLocalFile(range.location()).map(range::extractContent);
  }

  private Optional<byte[]> findCachedContent(FileRange range) {
    byte[] content =
        mayBeInMemory(range.location())
            ? smallFiles.copyRange(range.location(), range.start(), range.getLength())
            : null;
    if (content == null) {
      content = disk.read(range.computeCacheName(), range.getLength());
      if (content != null && range.hasAllBytes() && mayBeInMemory(range.location())) {
        smallFiles.addFile(range.location(), content);
      }
    }
    return Optional.ofNullable(content);
  }
}
