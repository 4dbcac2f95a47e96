package dev.lockstep.commit.outcome;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * An immutable, sorted multiset of 36-bit values, in about {@code 38 - log2(count)} bits each.
 *
 * <p>A value's leading bits are its bucket, and there are about as many buckets as values. The
 * first bits of {@code words} hold, for each bucket, a one per value and then a zero. The remaining
 * bits of each value follow. The stored form is the count and the words, little-endian.
 */
final class EliasFanoSet {
  static final int VALUE_BITS = 36;

  private static final int BUCKETS_PER_SAMPLE = 128;

  private final int count;
  private final int lowBitCount;
  private final int firstLowBit;
  private final long[] words;

  /** The position at which every {@link #BUCKETS_PER_SAMPLE}th bucket starts. */
  private final int[] samples;

  private EliasFanoSet(int count) {
    int bucketBits = IntMath.log2(Math.max(count, BUCKETS_PER_SAMPLE), RoundingMode.HALF_UP);
    this.count = count;
    this.lowBitCount = VALUE_BITS - bucketBits;
    this.firstLowBit = count + (1 << bucketBits);
    // The padding lets every value be accessed as two words.
    this.words = new long[getLowPosition(count) / Long.SIZE + 2];
    this.samples = new int[(1 << bucketBits) / BUCKETS_PER_SAMPLE];
  }

  static EliasFanoSet create(LongStream values) {
    long[] sorted = values.toArray();
    Arrays.sort(sorted);
    EliasFanoSet set = new EliasFanoSet(sorted.length);
    for (int index = 0; index < sorted.length; index++) {
      set.writeBits((int) (sorted[index] >>> set.lowBitCount) + index, 1);
      set.writeBits(set.getLowPosition(index), sorted[index] & ((1L << set.lowBitCount) - 1));
    }
    set.fillSamples();
    return set;
  }

  static EliasFanoSet fromBytes(ByteString bytes) {
    ByteBuffer input = bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    EliasFanoSet set = new EliasFanoSet(input.getInt());
    input.asLongBuffer().get(set.words);
    set.fillSamples();
    return set;
  }

  ByteString toBytes() {
    ByteBuffer output =
        ByteBuffer.allocate(Integer.BYTES + words.length * Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    output.putInt(count).asLongBuffer().put(words);
    return UnsafeByteOperations.unsafeWrap(output.array());
  }

  /** Returns a cursor over the values that are at least {@code minimum}. */
  Cursor openCursor(long minimum) {
    int bucket = (int) (minimum >>> lowBitCount);
    int position = skipBuckets(samples[bucket / BUCKETS_PER_SAMPLE], bucket % BUCKETS_PER_SAMPLE);
    return new Cursor(minimum, position, position - bucket);
  }

  /** Reads values in ascending order. */
  final class Cursor {
    private final long minimum;
    private int position;
    private int index;

    private Cursor(long minimum, int position, int index) {
      this.minimum = minimum;
      this.position = position;
      this.index = index;
    }

    /** Returns {@link Long#MAX_VALUE} after the last value. */
    long readNext() {
      while (index < count) {
        int zeroCount = Long.numberOfTrailingZeros(readBits(position));
        position += zeroCount;
        if (zeroCount < Long.SIZE) {
          long bucket = (long) position - index;
          long value =
              (bucket << lowBitCount)
                  | (readBits(getLowPosition(index)) & ((1L << lowBitCount) - 1));
          position++;
          index++;
          if (value >= minimum) {
            return value;
          }
        }
      }
      return Long.MAX_VALUE;
    }
  }

  private void fillSamples() {
    for (int index = 1; index < samples.length; index++) {
      samples[index] = skipBuckets(samples[index - 1], BUCKETS_PER_SAMPLE);
    }
  }

  /** Returns the position after the next {@code bucketCount} zeros from {@code start} on. */
  private int skipBuckets(int start, int bucketCount) {
    int position = start;
    for (int remainingCount = bucketCount; remainingCount > 0; position += Long.SIZE) {
      long zeros = ~readBits(position);
      if (Long.bitCount(zeros) >= remainingCount) {
        return position
            + Long.numberOfTrailingZeros(Long.expand(1L << (remainingCount - 1), zeros))
            + 1;
      }
      remainingCount -= Long.bitCount(zeros);
    }
    return position;
  }

  private int getLowPosition(int index) {
    return firstLowBit + index * lowBitCount;
  }

  /** Returns 64 bits. Shifts use their distance modulo 64, so one by up to 64 takes two steps. */
  private long readBits(int position) {
    int wordIndex = position / Long.SIZE;
    return (words[wordIndex] >>> position) | ((words[wordIndex + 1] << 1) << ~position);
  }

  private void writeBits(int position, long bits) {
    int wordIndex = position / Long.SIZE;
    words[wordIndex] |= bits << position;
    words[wordIndex + 1] |= (bits >>> 1) >>> ~position;
  }
}
