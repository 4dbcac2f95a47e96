package dev.lockstep.maintenance.backup;

import com.google.protobuf.ByteString;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** A value with compare-and-swap, as write-once objects of which the highest number counts. */
final class StoredRegister {
  /** Revision 0 is the empty value of a register that was never written. */
  record Revision(long number, ByteString value) {}

  private static final Pattern NUMBER_PATTERN = Pattern.compile("[0-9a-f]{16}");

  private final ObjectStore store;
  private final String prefix;

  StoredRegister(ObjectStore store, String prefix) {
    this.store = store;
    this.prefix = prefix;
  }

  Revision readLatest() {
    List<String> keys = listKeys();
    if (keys.isEmpty()) {
      return new Revision(0, ByteString.EMPTY);
    }
    String key = keys.getLast();
    try {
      return new Revision(parseNumber(key), PackTrailer.read(key, store.getObject(key)));
    } catch (ObjectNotFoundException e) {
      if (listKeys().equals(keys)) {
        throw e;
      }
      return readLatest();
    }
  }

  long readLatestNumber() {
    List<String> keys = listKeys();
    return keys.isEmpty() ? 0 : parseNumber(keys.getLast());
  }

  /**
   * Returns true only if {@code value} directly succeeded {@code expectedNumber}. After false it
   * may have too, so the caller's change must be idempotent.
   */
  boolean tryReplace(long expectedNumber, ByteString value) {
    String key = prefix + HexFormat.of().toHexDigits(expectedNumber + 1);
    try {
      store.putIfAbsent(key, PackTrailer.encode(value));
    } catch (ObjectAlreadyExistsException _) {
      return false;
    } catch (LockstepException e) {
      // A refused PUT reads the existing object, which a successor may have deleted by then.
      if (e.getCause() instanceof ObjectNotFoundException && readLatestNumber() > expectedNumber) {
        return false;
      }
      throw e;
    }
    // A paused writer can create a number again that its successors have deleted.
    List<String> keys = listKeys();
    if (!keys.getLast().equals(key)) {
      return false;
    }
    var _ = store.deleteObjects(keys.subList(0, keys.size() - 1));
    return true;
  }

  private long parseNumber(String key) {
    return HexFormat.fromHexDigitsToLong(key.substring(prefix.length()));
  }

  private List<String> listKeys() {
    return store
        .streamObjects(prefix)
        .map(ObjectSummary::key)
        .filter(key -> NUMBER_PATTERN.matcher(key.substring(prefix.length())).matches())
        .toList();
  }
}
