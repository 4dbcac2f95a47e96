package dev.lockstep.scan.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import java.util.Optional;

/**
 * The block checksums of files that were imported in format version 1. They are in objects of their
 * own, because the entries of a version never change. Thread-safe.
 */
public final class OldImportChecksums {
  private static final String ROOT = "import-checksums/";
  private static final int MAX_CACHED_FILE_COUNT = 10_000;

  private final ObjectStore store;
  private final Cache<FileLocation, FileLocation> locations =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_FILE_COUNT).build();

  public OldImportChecksums(ObjectStore store) {
    this.store = store;
  }

  /** Returns {@code file} with its block checksums, or empty until maintenance has stored them. */
  public Optional<FileLocation> findCheckedLocation(FileLocation file) {
    FileLocation cached = locations.getIfPresent(file);
    if (cached != null) {
      return Optional.of(cached);
    }
    String key = computeKey(file);
    ByteString checksums;
    try {
      checksums = PackTrailer.read(key, store.getObject(key));
    } catch (ObjectNotFoundException _) {
      return Optional.empty();
    }
    FileLocation.Tail tail = requireNonNull(file.tail());
    FileLocation checked =
        new FileLocation(
            file.objectKey(),
            file.offset(),
            file.length(),
            file.checksum(),
            new FileLocation.Tail(tail.length(), tail.checksum(), checksums));
    locations.put(file, checked);
    return Optional.of(checked);
  }

  /** Stores the block checksums of {@code file}, for the entries that lack them. */
  public void storeChecksums(FileLocation file) {
    store.putIfAbsent(
        computeKey(file), PackTrailer.encode(requireNonNull(file.tail()).blockChecksums()));
  }

  private static String computeKey(FileLocation file) {
    return ROOT + computeFooterHash(file);
  }

  /** Identifies the imported {@code file} as far as an entry without block checksums can. */
  static HashCode computeFooterHash(FileLocation file) {
    return Hashing.sha256()
        .newHasher()
        .putLong(file.length())
        .putInt(requireNonNull(file.tail()).checksum())
        .putString(file.objectKey(), UTF_8)
        .hash();
  }
}
