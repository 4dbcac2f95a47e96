package dev.lockstep.storeserver.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Striped;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.ContentChecksums;
import dev.lockstep.storeserver.disk.Keys;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Register;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The whole store as one ordered map with linearizable keys. Any member serves any key. */
public final class Keyspace {
  private static final int WRITE_LOCK_COUNT = 1 << 20;

  /** Pages grow, because a listing with a delimiter reads one key and then seeks. */
  private static final int FIRST_PAGE_SIZE = 64;

  private static final int MAX_PAGE_SIZE = 1024;

  private static final int MAX_DERIVED_CHECKSUM_BYTES = 32 << 20;
  private static final int BYTES_PER_CACHE_ENTRY = 200;

  /** An existing key and its current version. */
  public record ListedObject(ByteString key, ObjectVersion version) {}

  private final Supplier<ShardTable> tables;
  private final Registers registers;
  private final Striped<Lock> writeLocks = Striped.lazyWeakLock(WRITE_LOCK_COUNT);

  /** By version id. */
  private final Cache<String, List<Integer>> derivedChecksums =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_DERIVED_CHECKSUM_BYTES)
          .weigher(
              (String _, List<Integer> checksums) ->
                  BYTES_PER_CACHE_ENTRY + Integer.BYTES * checksums.size())
          .build();

  Keyspace(Supplier<ShardTable> tables, Registers registers) {
    this.tables = tables;
    this.registers = registers;
  }

  public ObjectVersion readVersion(ByteString key) {
    return registers.readVersion(key);
  }

  /** Returns whether the precondition held. After an exception the write may still take effect. */
  public boolean applyWrite(Write write) throws IOException {
    Lock lock = writeLocks.get(write.key());
    lock.lock();
    try {
      return registers.applyWrite(write);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Opens a range of {@code version}. Reads fail with UNAVAILABLE if it was replaced meanwhile, and
   * with {@link DamagedContentException} if no copy is intact.
   */
  public InputStream openContent(ByteString key, ObjectVersion version, long offset, long length) {
    return createSources(key, version).openContent(offset, length);
  }

  /**
   * Returns {@code version} with block checksums. For a version of an earlier release, the first
   * call reads a whole copy and compares it with the ETag.
   */
  public ObjectVersion addChecksums(ByteString key, ObjectVersion version) throws IOException {
    if (ContentChecksums.hasChecksums(version)) {
      return version;
    }
    try {
      List<Integer> checksums =
          derivedChecksums.get(
              version.getId(),
              () -> Ints.asList(Ints.toArray(createSources(key, version).deriveChecksums())));
      return version.toBuilder().addAllBlockChecksums(checksums).build();
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(e);
    }
  }

  private ContentSources createSources(ByteString key, ObjectVersion version) {
    Quorum quorum = tables.get().getQuorum(key);
    return new ContentSources(quorum.getMembers(), quorum.getShard(), key, version);
  }

  /** Lazily lists the objects that start with {@code prefix}, from {@code startKey} inclusive. */
  public Iterator<ListedObject> listObjects(ByteString prefix, ByteString startKey) {
    return new AbstractIterator<>() {
      private Iterator<Map.Entry<ByteString, List<Register>>> page = Collections.emptyIterator();
      private @Nullable ByteString nextStartKey = startKey;
      private int pageSize = FIRST_PAGE_SIZE;

      @Override
      protected @Nullable ListedObject computeNext() {
        while (true) {
          while (page.hasNext()) {
            var entry = page.next();
            ObjectVersion version = entry.getValue().getFirst().getVersion();
            if (version.getExists()) {
              return new ListedObject(entry.getKey(), version);
            }
          }
          if (nextStartKey == null) {
            return endOfData();
          }
          MergedPages merged = registers.scanEntries(prefix, nextStartKey, pageSize);
          page = merged.registersByKey().entrySet().iterator();
          nextStartKey =
              merged.truncated() ? Keys.getSuccessor(merged.registersByKey().lastKey()) : null;
          pageSize = Math.min(MAX_PAGE_SIZE, pageSize * 4);
        }
      }
    };
  }
}
