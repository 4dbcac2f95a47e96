package dev.lockstep.format.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.Messages;
import dev.lockstep.format.proto.TableProtos;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Shares recently decoded file entries, each of which is stored in its own node and in every
 * rewrite of its index leaf. Thread-safe.
 *
 * <p>It is a direct-mapped cache, because only a major collection of ZGC clears weak references, so
 * those would promote every entry. See journal/following.md.
 */
final class RecentEntries {
  /** Bounds the heap of this cache, which no budget accounts for. */
  private static final int MAX_ENTRY_BYTES = 4 << 10;

  private static final int HEAP_BYTES_PER_SLOT = 512 << 10;
  static final int SLOT_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SLOT, 1, 1 << 16);

  private record Decoded(ByteString bytes, FileEntry entry) {}

  private static final AtomicReferenceArray<@Nullable Decoded> SLOTS =
      new AtomicReferenceArray<>(SLOT_COUNT);

  private RecentEntries() {}

  static FileEntry decodeEntry(ByteString bytes) {
    if (bytes.size() > MAX_ENTRY_BYTES) {
      return parseEntry(bytes);
    }
    int index = Math.floorMod(Checksums.compute(bytes), SLOT_COUNT);
    Decoded decoded = SLOTS.get(index);
    if (decoded == null || !decoded.bytes().equals(bytes)) {
      // A view would retain its whole leaf.
      decoded =
          new Decoded(UnsafeByteOperations.unsafeWrap(bytes.toByteArray()), parseEntry(bytes));
      SLOTS.setRelease(index, decoded);
    }
    return decoded.entry();
  }

  private static FileEntry parseEntry(ByteString bytes) {
    return FileEntry.fromProto(Messages.parse(TableProtos.FileEntry.parser(), bytes));
  }
}
