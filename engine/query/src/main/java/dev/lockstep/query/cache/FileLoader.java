package dev.lockstep.query.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Function;

/** Fetches and pins the splits of one execution, in parallel and with few requests. */
public final class FileLoader {
  public static final int MAX_FOOTERS_PER_LOAD = 128;

  private final FileCache cache;
  private final Execution execution;
  private final Function<FileLocation, Optional<byte[]>> localFiles;
  private final FetchCounters counters;
  private final Map<SplitColumns, DiskCache<Split.Key>.Entry> pinnedEntries =
      new ConcurrentHashMap<>();

  private record SplitColumns(Split.Key key, Set<Integer> columnIds) {
    SplitColumns(Split split) {
      this(split.getKey(), split.isWholeFile() ? Set.of() : split.columnIds());
    }
  }

  FileLoader(
      FileCache cache,
      Execution execution,
      Function<FileLocation, Optional<byte[]>> localFiles,
      FetchCounters counters) {
    this.cache = cache;
    this.execution = execution;
    this.localFiles = localFiles;
    this.counters = counters;
    execution.addInputCheck(this::checkPinnedFiles);
  }

  /** Returns a loader with the same counters whose files stay pinned until {@code other} ends. */
  public FileLoader withExecution(Execution other) {
    return new FileLoader(cache, other, localFiles, counters);
  }

  public FetchCounters getCounters() {
    return counters;
  }

  /**
   * Fetches, in parallel, the footers that {@link #listSplits} needs for {@code files}, but no more
   * than {@link #MAX_FOOTERS_PER_LOAD}: further ones could evict the first before their use.
   */
  public void loadFooters(Collection<DataFile> files) {
    runConcurrently(
        files.stream()
            .map(DataFile::location)
            .filter(
                location -> location.tail() != null && cache.footers.getIfPresent(location) == null)
            .distinct()
            .limit(MAX_FOOTERS_PER_LOAD)
            .toList(),
        this::getFooter);
  }

  /**
   * Returns the parts of {@code file} that hold {@code columnIds} and may satisfy {@code filter},
   * judged by the statistics of {@code filterColumns}.
   */
  public List<Split> listSplits(
      DataFile file, Collection<Integer> columnIds, List<Column> filterColumns, Filter filter) {
    // Even a scan that finds none of its columns needs the number of rows.
    List<Integer> present = file.columnIds().stream().filter(columnIds::contains).toList();
    Set<Integer> selected =
        ImmutableSortedSet.copyOf(present.isEmpty() ? file.columnIds().subList(0, 1) : present);
    if (file.location().tail() != null) {
      return getFooter(file.location()).listSplits(file, selected, filterColumns, filter);
    }
    return List.of(
        new Split(
            file,
            Split.WHOLE_FILE,
            selected,
            file.rowCount(),
            file.location().length(),
            "schema " + file.schemaId()));
  }

  /** Returns whether {@code split} is on this node. */
  public boolean isCached(Split split) {
    return cache.disk.getColumnIds(split.getKey()).containsAll(split.columnIds())
        || (split.isWholeFile() && findInMemory(split.file().location()).isPresent());
  }

  /** Returns whether {@code file} is small and on this node. */
  public boolean isCachedWhole(DataFile file) {
    return cache.containsWholeFile(file)
        || (file.location().tail() == null && localFiles.apply(file.location()).isPresent());
  }

  /** Makes {@link #getPath} valid for all of {@code splits}. */
  public void load(Collection<Split> splits) {
    // A pin verifies the checksum of the whole entry.
    runConcurrently(
        splits.stream().filter(split -> !split.isWholeFile()).toList(), this::pinIfPresent);
    Map<Object, List<Split>> missingByRequest = new HashMap<>();
    for (Split split : splits) {
      if (!pinIfPresent(split)) {
        Object request = split.isWholeFile() ? split.file().location().objectKey() : split.getKey();
        missingByRequest.computeIfAbsent(request, _ -> new ArrayList<>()).add(split);
      }
    }
    runConcurrently(missingByRequest.values(), this::fetchMissing);
  }

  /** Fetches those of the small {@code files} that are not on this node. */
  public void loadUncached(List<DataFile> files) {
    load(files.stream().filter(file -> !isCachedWhole(file)).map(this::getWholeSplit).toList());
  }

  /** Returns the content of a small file, and writes it to disk only if it has to be fetched. */
  public byte[] readWholeFile(DataFile file) {
    FileLocation location = file.location();
    Optional<byte[]> inMemory = findInMemory(location);
    if (inMemory.isPresent()) {
      Checksums.verify(ByteBuffer.wrap(inMemory.get()), location.checksum(), location);
      counters.add(1, 0, 0);
      return inMemory.get();
    }
    Split split = getWholeSplit(file);
    load(List.of(split));
    try {
      byte[] content = Files.readAllBytes(getPath(split));
      if (Checksums.compute(content) != location.checksum()) {
        discardCorruptFiles();
        throw new IOException("the cached copy of " + location + " fails its checksum");
      }
      return content;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Split getWholeSplit(DataFile file) {
    return listSplits(file, List.of(), List.of(), Filter.all()).getFirst();
  }

  public Path getPath(Split split) {
    return requireNonNull(pinnedEntries.get(new SplitColumns(split)), "the split is not loaded")
        .getPath();
  }

  /** Throws if a file has changed since it was pinned. DuckDB verifies no checksums. */
  public void checkPinnedFiles() {
    if (!pinnedEntries.values().stream().allMatch(entry -> entry.verify(false))) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "a file in the node's cache was damaged while the statement read it; retry the statement");
    }
  }

  /**
   * Reads all pinned files, forgets those that have changed, and returns whether there were any.
   */
  public boolean discardCorruptFiles() {
    return pinnedEntries.values().removeIf(entry -> !entry.verify(true));
  }

  @CanIgnoreReturnValue
  private boolean pinIfPresent(Split split) {
    if (pinnedEntries.containsKey(new SplitColumns(split))) {
      return true;
    }
    Optional<DiskCache<Split.Key>.Entry> entry = cache.disk.pin(split.getKey(), split.columnIds());
    if (entry.isEmpty() && split.isWholeFile()) {
      entry = findInMemory(split.file().location()).map(content -> storeWholeFile(split, content));
    }
    entry.ifPresent(
        found -> {
          keepPinned(split, found);
          counters.add(1, 0, 0);
        });
    return entry.isPresent();
  }

  private Optional<byte[]> findInMemory(FileLocation location) {
    return Optional.ofNullable(cache.offeredFiles.getIfPresent(location))
        .or(() -> localFiles.apply(location));
  }

  private void keepPinned(Split split, DiskCache<Split.Key>.Entry entry) {
    execution.register(entry::unpin);
    pinnedEntries.put(new SplitColumns(split), entry);
  }

  /** Fetches small files of one object, or columns of one row group. */
  private void fetchMissing(List<Split> splits) {
    // The locks come in one global order, so two callers cannot deadlock.
    Iterable<Lock> locks = cache.fetchLocks.bulkGet(Lists.transform(splits, Split::getKey));
    locks.forEach(Lock::lock);
    try {
      List<Split> missing = splits.stream().filter(split -> !pinIfPresent(split)).toList();
      if (splits.getFirst().isWholeFile()) {
        fetchWholeFiles(missing);
      } else if (!missing.isEmpty()) {
        fetchRowGroup(missing);
      }
    } finally {
      locks.forEach(Lock::unlock);
    }
  }

  private void fetchWholeFiles(List<Split> splits) {
    Map<ByteRange, Split> splitsByRange = new HashMap<>();
    for (Split split : splits) {
      FileLocation location = split.file().location();
      splitsByRange.put(
          new ByteRange(location.offset(), location.offset() + location.length()), split);
    }
    runConcurrently(
        ByteRange.coalesce(splitsByRange.keySet(), FileCache.MAX_REQUEST_BYTES),
        request ->
            fetchRange(
                splits.getFirst().file().location(),
                request,
                bytes -> {
                  for (ByteRange range : Sets.filter(splitsByRange.keySet(), request::contains)) {
                    Split split = requireNonNull(splitsByRange.get(range));
                    int start = (int) (range.start() - request.start());
                    keepPinned(
                        split,
                        storeWholeFile(
                            split,
                            Arrays.copyOfRange(bytes, start, start + (int) range.getLength())));
                    counters.add(0, 1, 0);
                  }
                  return true;
                }));
  }

  private DiskCache<Split.Key>.Entry storeWholeFile(Split split, byte[] content) {
    FileLocation location = split.file().location();
    Checksums.verify(ByteBuffer.wrap(content), location.checksum(), location);
    return cache.disk.put(
        split.getKey(),
        Set.copyOf(split.file().columnIds()),
        content.length,
        path -> {
          Files.write(path, content);
          return location.checksum();
        });
  }

  private void fetchRowGroup(List<Split> splits) {
    Split first = splits.getFirst();
    // The new entry replaces the old one, so it keeps the old columns too.
    Set<Integer> columnIds = new TreeSet<>(cache.disk.getColumnIds(first.getKey()));
    splits.forEach(split -> columnIds.addAll(split.columnIds()));
    LargeFile footer = getFooter(first.file().location());
    LargeFile.Projection projection =
        footer.project(first.file(), first.rowGroupIndex(), columnIds);
    DiskCache<Split.Key>.Entry entry =
        cache.disk.put(
            first.getKey(),
            columnIds,
            projection.getSize(),
            path -> writeProjection(first.file().location(), footer.getTail(), projection, path));
    keepPinned(first, entry);
    splits.forEach(split -> pinnedEntries.put(new SplitColumns(split), entry));
    counters.add(0, 1, 0);
  }

  private int writeProjection(
      FileLocation location, ParquetTail tail, LargeFile.Projection projection, Path path)
      throws IOException {
    List<ByteRange> blocks =
        Lists.transform(
            projection.chunks(),
            chunk -> new ByteRange(tail.alignStart(chunk.start()), tail.alignEnd(chunk.end())));
    List<ByteRange> requests =
        ByteRange.coalesce(blocks, Long.MAX_VALUE).stream()
            .flatMap(range -> range.divide(FileCache.MAX_REQUEST_BYTES))
            .toList();
    try (PartWriter output = new PartWriter(path)) {
      output.writePart(ByteBuffer.wrap(LargeFile.MAGIC), 0);
      output.writePart(
          projection.suffix().duplicate(), projection.getSize() - projection.suffix().remaining());
      runConcurrently(
          requests,
          request ->
              readPart(
                  location,
                  request,
                  bytes -> {
                    tail.verifyBlocks(request.start(), ByteBuffer.wrap(bytes));
                    copyChunks(projection.chunks(), request, bytes, output);
                    return true;
                  }));
      return output.computeChecksum();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Writes the parts of {@code chunks} that lie in {@code request} to their new positions. */
  private static void copyChunks(
      List<ByteRange> chunks, ByteRange request, byte[] bytes, PartWriter output) {
    long position = LargeFile.MAGIC.length;
    for (ByteRange chunk : chunks) {
      long start = Math.max(chunk.start(), request.start());
      long end = Math.min(chunk.end(), request.end());
      if (start < end) {
        output.writePart(
            ByteBuffer.wrap(bytes, (int) (start - request.start()), (int) (end - start)),
            position + start - chunk.start());
      }
      position += chunk.getLength();
    }
  }

  private LargeFile getFooter(FileLocation location) {
    LargeFile footer = cache.footers.getIfPresent(location);
    if (footer == null) {
      ByteRange range =
          new ByteRange(
              location.length() - requireNonNull(location.tail()).length(), location.length());
      footer = readPart(location, range, bytes -> new LargeFile(location, bytes));
      cache.footers.put(location, footer);
    }
    return footer;
  }

  /** Reads {@code range}, which is relative to the start of the file. */
  private <T> T readPart(FileLocation location, ByteRange range, Function<byte[], T> consumer) {
    Optional<byte[]> local = localFiles.apply(location);
    return local.isPresent()
        ? consumer.apply(Arrays.copyOfRange(local.get(), (int) range.start(), (int) range.end()))
        : fetchRange(
            location,
            new ByteRange(location.offset() + range.start(), location.offset() + range.end()),
            consumer);
  }

  private <T> T fetchRange(FileLocation location, ByteRange range, Function<byte[], T> consumer) {
    counters.add(0, 0, range.getLength());
    return cache.readRange(location.objectKey(), range, execution::checkActive, consumer);
  }

  private <T> void runConcurrently(Collection<T> inputs, Consumer<T> action) {
    List<CompletableFuture<Void>> tasks =
        inputs.stream()
            .map(
                input ->
                    CompletableFuture.runAsync(() -> action.accept(input), Futures.VIRTUAL_THREADS))
            .toList();
    tasks.forEach(execution::await);
  }
}
