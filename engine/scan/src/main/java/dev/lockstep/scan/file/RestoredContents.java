package dev.lockstep.scan.file;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.RestoredImports;
import java.util.HexFormat;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The copies that a backup restore makes of each content of a URI that was imported with several.
 * {@link RestoredImports} knows only the URI, and so provides only the last. Thread-safe.
 */
public final class RestoredContents {
  private static final String ROOT = "restored-contents/";

  /** Listed at the first use, since only a restore adds any. */
  private final Supplier<Set<String>> keys;

  public RestoredContents(ObjectStore store) {
    this.keys =
        Suppliers.memoize(() -> store.streamObjects(ROOT).map(ObjectSummary::key).collect(toSet()));
  }

  /** Returns the key from which to read {@code file}. */
  public String resolveKey(FileLocation file) {
    if (!file.isImported() || keys.get().isEmpty()) {
      return file.objectKey();
    }
    return Stream.of(formatKey(file, computeContentHash(file)), formatKey(file, ByteString.EMPTY))
        .filter(keys.get()::contains)
        .findFirst()
        .orElse(file.objectKey());
  }

  /** The copy with an empty {@code contentHash} serves each entry that has no other. */
  public static String formatKey(FileLocation file, ByteString contentHash) {
    return "%s%s-%s"
        .formatted(
            ROOT,
            OldImportChecksums.computeFooterHash(file),
            HexFormat.of().formatHex(contentHash.toByteArray()));
  }

  /** Returns a hash of the block checksums of the imported {@code file}; empty if it has none. */
  public static ByteString computeContentHash(FileLocation file) {
    return file.lacksBlockChecksums()
        ? ByteString.EMPTY
        : ByteString.copyFrom(
            Hashing.murmur3_128()
                .hashBytes(requireNonNull(file.tail()).blockChecksums().asReadOnlyByteBuffer())
                .asBytes());
  }
}
