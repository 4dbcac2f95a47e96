package dev.lockstep.format.pack;

import java.util.List;

/** Reads byte ranges of objects. {@code objectStore::getRange} is one. */
@FunctionalInterface
public interface RangeReader {
  /** A byte range of one object. */
  record ByteRange(String objectKey, long offset, int length) {}

  byte[] readRange(String objectKey, long offset, int length);

  /** Reads the ranges one after another; {@code ConcurrentRangeReader} overlaps them. */
  default List<byte[]> readRanges(List<ByteRange> ranges) {
    return ranges.stream()
        .map(range -> readRange(range.objectKey, range.offset, range.length))
        .toList();
  }
}
