package dev.lockstep.query.cache;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The bytes from {@code start} up to, but not including, {@code end}. */
record ByteRange(long start, long end) {
  /** At 80 MB/s, a gap of this size takes a fraction of the latency of a request. */
  private static final long MAX_GAP_BYTES = 256 << 10;

  long getLength() {
    return end - start;
  }

  boolean contains(ByteRange other) {
    return start <= other.start && other.end <= end;
  }

  /** Merges neighbors as long as the merged range has at most {@code maxLength} bytes. */
  static List<ByteRange> coalesce(Collection<ByteRange> ranges, long maxLength) {
    List<ByteRange> merged = new ArrayList<>();
    for (ByteRange range :
        ranges.stream().sorted(Comparator.comparingLong(ByteRange::start)).toList()) {
      ByteRange last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && range.start - last.end <= MAX_GAP_BYTES
          && range.end - last.start <= maxLength) {
        merged.set(merged.size() - 1, new ByteRange(last.start, Math.max(last.end, range.end)));
      } else {
        merged.add(range);
      }
    }
    return merged;
  }

  /** Cuts this range into parts of at most {@code maxLength} bytes. */
  Stream<ByteRange> divide(long maxLength) {
    return LongStream.iterate(start, offset -> offset < end, offset -> offset + maxLength)
        .mapToObj(offset -> new ByteRange(offset, Math.min(end, offset + maxLength)));
  }
}
