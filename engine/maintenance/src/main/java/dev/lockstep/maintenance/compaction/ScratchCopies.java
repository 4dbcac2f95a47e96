package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Lists;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Memory-mapped copies of the large files of one merge. Its many passes then need no request, and
 * displace nothing from the disk cache. Scans verify what they read from a copy. A file that cannot
 * be copied, such as on a full disk, is read from the store. Thread-safe.
 */
final class ScratchCopies implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchCopies.class);

  private static final int MAX_CONCURRENT_DOWNLOADS = 4;

  private interface ContentWriter {
    void writeContent(Path target) throws IOException;
  }

  private final ObjectStore store;
  private final Path directory;
  private final Arena arena = Arena.ofShared();
  private final Map<String, ByteBuffer> contentsByKey = new ConcurrentHashMap<>();

  ScratchCopies(ObjectStore store, Path directory) {
    this.store = store;
    this.directory = directory;
  }

  void downloadFiles(List<FileEntry> entries, Scheduler scheduler) {
    List<FileLocation> files =
        entries.stream()
            .map(entry -> FileWeights.getFile(entry).location())
            .filter(ScratchCopies::isWholeObject)
            .toList();
    for (List<FileLocation> group : Lists.partition(files, MAX_CONCURRENT_DOWNLOADS)) {
      var _ =
          scheduler.mapConcurrently(
              group,
              file ->
                  addCopy(
                      file.objectKey(),
                      target -> store.downloadRange(file.objectKey(), 0, file.length(), target)));
    }
  }

  private static boolean isWholeObject(FileLocation file) {
    return !file.isPacked() && !file.isImported() && file.length() <= Integer.MAX_VALUE;
  }

  /** Returns a store that also copies what is uploaded through it, for the partial aggregates. */
  ObjectStore wrapUploads(ObjectStore target) {
    return new ForwardingObjectStore(target) {
      @Override
      public void putIfAbsent(String key, byte[] content) {
        target.putIfAbsent(key, content);
        addCopy(key, path -> Files.write(path, content));
      }
    };
  }

  private boolean addCopy(String objectKey, ContentWriter writer) {
    try {
      Path path = Files.createTempFile(directory, "lockstep-merge-", ".parquet");
      try {
        writer.writeContent(path);
        try (FileChannel channel = FileChannel.open(path)) {
          contentsByKey.put(
              objectKey,
              channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).asByteBuffer());
        }
        return true;
      } finally {
        // The mapping keeps the content, and ends with the process at the latest.
        Files.deleteIfExists(path);
      }
    } catch (IOException | UncheckedIOException | LockstepException e) {
      LOG.info("cannot copy {} to scratchDirectory={}", objectKey, directory, e);
      return false;
    }
  }

  Optional<ByteBuffer> findContent(FileLocation file) {
    return Optional.ofNullable(isWholeObject(file) ? contentsByKey.get(file.objectKey()) : null);
  }

  @Override
  public void close() {
    contentsByKey.clear();
    arena.close();
  }
}
