package dev.lockstep.commit.outcome;

import com.google.protobuf.ByteString;

/** The filter of a run that format 1 or 2 has sealed. It cannot be merged. */
record BloomFilter(long firstRunId, ByteString bits) implements RunFilter {
  private static final int PROBE_COUNT = 16;

  @Override
  public long findRuns(KeyHash keyHash) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bitIndex = getBitIndex(keyHash, probe, bits.size());
      if ((bits.byteAt(bitIndex / Byte.SIZE) & (1 << (bitIndex % Byte.SIZE))) == 0) {
        return 0;
      }
    }
    return 1;
  }

  private static int getBitIndex(KeyHash keyHash, int probe, int byteCount) {
    return (int)
        Math.unsignedMultiplyHigh(
            keyHash.high() + probe * keyHash.low(), (long) byteCount * Byte.SIZE);
  }
}
