package dev.lockstep.commit.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/** The first 128 bits of the SHA-256 of an idempotency key, which stand for the key everywhere. */
public record KeyHash(long high, long low) implements Comparable<KeyHash> {
  public static KeyHash of(String key) {
    ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256().hashString(key, UTF_8).asBytes());
    return new KeyHash(digest.getLong(), digest.getLong());
  }

  @Override
  public int compareTo(KeyHash other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
