package dev.lockstep.format.change;

import dev.lockstep.format.filter.KeyHashes;
import dev.lockstep.format.pack.MessageReader;
import dev.lockstep.format.pack.MessageWriter;
import dev.lockstep.format.proto.ChangeProtos;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The hashes that a series of writes has used, each with the age of its last use. An age is a
 * number of versions before the last write of the series. Immutable.
 */
final class HashAges {
  static final int NEVER = Integer.MAX_VALUE;

  private static final IntBuffer NO_INTEGERS = IntBuffer.allocate(0);

  /** The last write may have used any hash. */
  static final HashAges UNKNOWN = new HashAges(NO_INTEGERS, NO_INTEGERS, 0);

  private final IntBuffer sortedHashes;

  /** Empty if all are zero. */
  private final IntBuffer ages;

  /** The age of the last write whose hashes are unknown. */
  private final int unhashedAge;

  private HashAges(IntBuffer sortedHashes, IntBuffer ages, int unhashedAge) {
    this.sortedHashes = sortedHashes;
    this.ages = ages;
    this.unhashedAge = unhashedAge;
  }

  /** Describes one write, unless its {@code hashes} are null or more than {@code maxCount}. */
  static HashAges of(@Nullable KeyHashes hashes, int maxCount) {
    return hashes == null || hashes.countHashes() > maxCount
        ? UNKNOWN
        : new HashAges(IntBuffer.wrap(hashes.stream().toArray()), NO_INTEGERS, NEVER);
  }

  /** Returns the age of the last write that may have used one of {@code hashes}, or NEVER. */
  int findLastAge(KeyHashes hashes) {
    int age = unhashedAge;
    if (sortedHashes.limit() <= hashes.countHashes()) {
      for (int index = 0; index < sortedHashes.limit(); index++) {
        age = hashes.contains(sortedHashes.get(index)) ? Math.min(age, getAge(index)) : age;
      }
    } else {
      for (int index = 0; index < hashes.countHashes(); index++) {
        age = Math.min(age, findAge(hashes.getHash(index)));
      }
    }
    return age;
  }

  private int findAge(int hash) {
    int low = 0;
    int high = sortedHashes.limit();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sortedHashes.get(middle) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < sortedHashes.limit() && sortedHashes.get(low) == hash ? getAge(low) : NEVER;
  }

  private int getAge(int index) {
    return ages.limit() == 0 ? 0 : ages.get(index);
  }

  /** Unites {@code parts}, whose last writes have the ages {@code partAges} in the result. */
  static HashAges mergeAll(List<HashAges> parts, int[] partAges) {
    long unhashedAge = NEVER;
    for (int index = 0; index < parts.size(); index++) {
      unhashedAge = Math.min(unhashedAge, (long) parts.get(index).unhashedAge + partAges[index]);
    }
    long[] pairs = new long[parts.stream().mapToInt(part -> part.sortedHashes.limit()).sum()];
    int pairCount = 0;
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      HashAges part = parts.get(partIndex);
      for (int index = 0; index < part.sortedHashes.limit(); index++) {
        long age = (long) part.getAge(index) + partAges[partIndex];
        if (age < unhashedAge) {
          pairs[pairCount++] = ((long) part.sortedHashes.get(index) << Integer.SIZE) | age;
        }
      }
    }
    Arrays.sort(pairs, 0, pairCount);
    IntBuffer hashes = IntBuffer.allocate(pairCount);
    IntBuffer ages = IntBuffer.allocate(pairCount);
    for (int index = 0; index < pairCount; index++) {
      if (index == 0 || pairs[index] >> Integer.SIZE != pairs[index - 1] >> Integer.SIZE) {
        hashes.put((int) (pairs[index] >> Integer.SIZE));
        ages.put((int) pairs[index]);
      }
    }
    return hashes.position() > KeyHashes.MAX_COUNT
        ? UNKNOWN
        : new HashAges(hashes.flip(), ages.flip(), (int) unhashedAge);
  }

  /** Returns whether {@code visitor} has received the hashes of every write. */
  boolean visitHashes(IntConsumer visitor) {
    for (int index = 0; index < sortedHashes.limit(); index++) {
      visitor.accept(sortedHashes.get(index));
    }
    return unhashedAge == NEVER;
  }

  /** Writes nothing for {@link #UNKNOWN}. */
  void writeField(MessageWriter message, int fieldNumber) {
    if (unhashedAge != 0) {
      int valueStart = message.startDelimited(fieldNumber);
      writeIntegers(message, ChangeProtos.HashAges.HASHES_FIELD_NUMBER, sortedHashes);
      writeIntegers(message, ChangeProtos.HashAges.AGES_FIELD_NUMBER, ages);
      message.writeUnsigned(
          ChangeProtos.HashAges.UNHASHED_AGE_FIELD_NUMBER, unhashedAge == NEVER ? 0 : unhashedAge);
      message.finishDelimited(valueStart);
    }
  }

  private static void writeIntegers(MessageWriter message, int fieldNumber, IntBuffer integers) {
    if (integers.limit() > 0) {
      int valueStart = message.startDelimited(fieldNumber);
      for (int index = 0; index < integers.limit(); index++) {
        message.writeRawFixed32(Integer.reverseBytes(integers.get(index)));
      }
      message.finishDelimited(valueStart);
    }
  }

  /** The result is a view of the array of {@code message}. */
  static HashAges parse(MessageReader message) {
    IntBuffer hashes = NO_INTEGERS;
    IntBuffer ages = NO_INTEGERS;
    int unhashedAge = 0;
    while (message.hasRemaining()) {
      switch (message.readFieldNumber()) {
        case ChangeProtos.HashAges.HASHES_FIELD_NUMBER -> hashes = readIntegers(message);
        case ChangeProtos.HashAges.AGES_FIELD_NUMBER -> ages = readIntegers(message);
        case ChangeProtos.HashAges.UNHASHED_AGE_FIELD_NUMBER ->
            unhashedAge = (int) message.readVarint();
        default -> message.skipValue();
      }
    }
    return new HashAges(hashes, ages, unhashedAge == 0 ? NEVER : unhashedAge);
  }

  private static IntBuffer readIntegers(MessageReader message) {
    int start = message.skipDelimited();
    return ByteBuffer.wrap(message.getArray(), start, message.getPosition() - start).asIntBuffer();
  }
}
