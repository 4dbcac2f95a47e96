package dev.lockstep.commit.outcome;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;

/**
 * A Bloom filter over key hashes.
 *
 * <p>A new key is tested against every run of the last day, about 140 at 100 commits/s, so each
 * filter needs a very low false-positive rate: 24 bits and 16 probes per key give 1 in 100,000. The
 * hashes are already uniform, so the probes are derived from them without hashing again.
 */
record KeyFilter(ByteString bits) {
  private static final int BYTES_PER_KEY = 3;
  private static final int MIN_BYTES = 64;
  private static final int PROBE_COUNT = 16;

  static KeyFilter build(List<KeyOutcome> outcomes) {
    byte[] bits = new byte[Math.max(MIN_BYTES, outcomes.size() * BYTES_PER_KEY)];
    for (KeyOutcome outcome : outcomes) {
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bitIndex = getBitIndex(outcome.keyHash(), probe, bits.length);
        bits[bitIndex / Byte.SIZE] |= (byte) (1 << (bitIndex % Byte.SIZE));
      }
    }
    return new KeyFilter(UnsafeByteOperations.unsafeWrap(bits));
  }

  boolean mayContain(KeyHash keyHash) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bitIndex = getBitIndex(keyHash, probe, bits.size());
      if ((bits.byteAt(bitIndex / Byte.SIZE) & (1 << (bitIndex % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int getBitIndex(KeyHash keyHash, int probe, int byteCount) {
    return (int)
        Math.unsignedMultiplyHigh(
            keyHash.high() + probe * keyHash.low(), (long) byteCount * Byte.SIZE);
  }
}
