package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Lists;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fetches the short-lived inputs of a rewrite at once, with one GET per object. They bypass the
 * caches, where they would displace other files and be written to disk just before their removal.
 */
final class FetchedInputs {
  /** Bounds the memory of a commit. The query engine fetches further files itself. */
  private static final long MAX_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 24);

  /** The query engine reads a larger file faster, with several requests. */
  private static final long MAX_FILE_BYTES = 16 << 20;

  private static final int MAX_CONCURRENT_READS = 64;

  private record Span(String objectKey, long start, long end, List<FileLocation> files) {}

  private FetchedInputs() {}

  /**
   * Returns the content of the small, unsealed files among {@code inputs}. A file that is
   * unreadable or fails its checksum is left out, so that only the rewrite of its own table fails.
   */
  static Map<FileLocation, byte[]> fetch(
      Stream<DataFile> inputs, ObjectStore store, Scheduler scheduler) {
    Map<String, List<FileLocation>> filesByPack =
        inputs
            .filter(FetchedInputs::isShortLived)
            .map(DataFile::location)
            .collect(
                Collectors.groupingBy(
                    FileLocation::objectKey, LinkedHashMap::new, Collectors.toList()));
    List<Span> spans = new ArrayList<>();
    long totalBytes = 0;
    for (List<FileLocation> files : filesByPack.values()) {
      long start = files.stream().mapToLong(FileLocation::offset).min().orElseThrow();
      long end =
          files.stream().mapToLong(file -> file.offset() + file.length()).max().orElseThrow();
      totalBytes += end - start;
      if (totalBytes <= MAX_BYTES) {
        spans.add(new Span(files.getFirst().objectKey(), start, end, files));
      }
    }
    Map<FileLocation, byte[]> contents = new HashMap<>();
    for (List<Span> group : Lists.partition(spans, MAX_CONCURRENT_READS)) {
      scheduler.mapConcurrently(group, span -> readFiles(store, span)).forEach(contents::putAll);
    }
    return contents;
  }

  private static boolean isShortLived(DataFile file) {
    FileLocation location = file.location();
    return location.isPacked()
        || (file.level() == 0 && !location.isImported() && location.length() <= MAX_FILE_BYTES);
  }

  private static Map<FileLocation, byte[]> readFiles(ObjectStore store, Span span) {
    byte[] range;
    try {
      range = store.getRange(span.objectKey, span.start, Math.toIntExact(span.end - span.start));
    } catch (LockstepException _) {
      return Map.of();
    }
    Map<FileLocation, byte[]> contents = new HashMap<>();
    for (FileLocation file : span.files) {
      int offset = Math.toIntExact(file.offset() - span.start);
      byte[] content =
          file.length() == range.length
              ? range
              : Arrays.copyOfRange(range, offset, offset + Math.toIntExact(file.length()));
      if (Checksums.compute(content) == file.checksum()) {
        contents.put(file, content);
      }
    }
    return contents;
  }
}
