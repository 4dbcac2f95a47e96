package dev.lockstep.format.filter;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.proto.TableProtos;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of the primary keys that a commit wrote to one table. Disjoint hashes prove disjoint keys,
 * which lets the sequencer rule out a conflict without reading a data file.
 */
public final class KeyHashes {
  /**
   * Larger writes store no hashes, and their conflicts are decided by bounds or by reading keys.
   */
  public static final int MAX_COUNT = 16_384;

  /** Sets of more similar sizes are intersected by a merge. */
  private static final int MIN_SEARCH_RATIO = 16;

  private final int[] sortedHashes;

  private KeyHashes(int[] sortedHashes) {
    this.sortedHashes = sortedHashes;
  }

  /** Hashes one key, given in the order of the primary key's columns. */
  public static int hashKey(List<Value> key) {
    int size = 0;
    for (Value value : key) {
      size += Integer.BYTES + value.getLength();
    }
    ByteBuffer encoded = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    for (Value value : key) {
      value.copyTo(encoded.putInt(value.getLength()));
    }
    return Hashing.murmur3_32_fixed().hashBytes(encoded.array()).asInt();
  }

  /** Returns the set of {@code hashes}, or empty if it has more than {@link #MAX_COUNT} members. */
  public static Optional<KeyHashes> of(IntStream hashes) {
    return takeArray(hashes.toArray());
  }

  /** Like {@link #of}, and takes ownership of {@code hashes}. */
  public static Optional<KeyHashes> takeArray(int[] hashes) {
    int[] sortedHashes = sortDistinct(hashes);
    return sortedHashes.length > MAX_COUNT
        ? Optional.empty()
        : Optional.of(new KeyHashes(sortedHashes));
  }

  /** Returns the distinct elements of {@code hashes}, which it overwrites, in ascending order. */
  public static int[] sortDistinct(int[] hashes) {
    Arrays.sort(hashes);
    int count = 0;
    for (int hash : hashes) {
      if (count == 0 || hashes[count - 1] != hash) {
        hashes[count++] = hash;
      }
    }
    return count == hashes.length ? hashes : Arrays.copyOf(hashes, count);
  }

  public Optional<KeyHashes> union(KeyHashes other) {
    return of(IntStream.concat(stream(), other.stream()));
  }

  public IntStream stream() {
    return Arrays.stream(sortedHashes);
  }

  public int countHashes() {
    return sortedHashes.length;
  }

  /** Returns the hash at {@code index}, in ascending order. */
  public int getHash(int index) {
    return sortedHashes[index];
  }

  public boolean contains(int hash) {
    return Arrays.binarySearch(sortedHashes, hash) >= 0;
  }

  public boolean intersects(KeyHashes other) {
    if (sortedHashes.length > other.sortedHashes.length) {
      return other.intersects(this);
    }
    int[] small = sortedHashes;
    int[] large = other.sortedHashes;
    if (small.length < large.length / MIN_SEARCH_RATIO) {
      return stream().anyMatch(other::contains);
    }
    for (int left = 0, right = 0; left < small.length && right < large.length; ) {
      if (small[left] == large[right]) {
        return true;
      }
      int step = small[left] < large[right] ? 1 : 0;
      left += step;
      right += 1 - step;
    }
    return false;
  }

  public ByteString toBytes() {
    return writeFields(new MessageWriter(Integer.BYTES * (sortedHashes.length + 8))).toByteString();
  }

  public MessageWriter writeFields(MessageWriter message) {
    if (sortedHashes.length > 0) {
      int valueStart = message.startDelimited(TableProtos.KeyHashes.HASHES_FIELD_NUMBER);
      for (int hash : sortedHashes) {
        message.writeRawFixed32(hash);
      }
      message.finishDelimited(valueStart);
    }
    return message;
  }

  public static KeyHashes fromBytes(ByteString bytes) {
    return parse(MessageReader.copyOf(bytes));
  }

  public static KeyHashes parse(MessageReader message) {
    int[] hashes = new int[0];
    if (message.hasRemaining()
        && message.readFieldNumber() == TableProtos.KeyHashes.HASHES_FIELD_NUMBER) {
      MessageReader values = message.readMessage();
      hashes = new int[(values.getEnd() - values.getPosition()) / Integer.BYTES];
      Arrays.setAll(hashes, _ -> values.readFixed32());
    }
    return takeArray(hashes)
        .orElseThrow(
            () -> new IllegalArgumentException("more than %d key hashes".formatted(MAX_COUNT)));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyHashes that && Arrays.equals(sortedHashes, that.sortedHashes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sortedHashes);
  }
}
