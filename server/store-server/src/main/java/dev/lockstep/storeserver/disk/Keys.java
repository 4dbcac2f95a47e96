package dev.lockstep.storeserver.disk;

import com.google.protobuf.ByteString;
import java.util.Comparator;

/** The order of keys, which are UTF-8 strings compared as unsigned bytes. */
public final class Keys {
  public static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  private static final ByteString MIN_BYTE = ByteString.copyFrom(new byte[] {0});
  private static final ByteString MAX_BYTE = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private Keys() {}

  /** Returns the smallest key greater than {@code key}. */
  public static ByteString getSuccessor(ByteString key) {
    return key.concat(MIN_BYTE);
  }

  /** Returns a bound above all keys that start with {@code prefix}; UTF-8 has no byte 0xff. */
  public static ByteString getPrefixEnd(ByteString prefix) {
    return prefix.concat(MAX_BYTE);
  }
}
