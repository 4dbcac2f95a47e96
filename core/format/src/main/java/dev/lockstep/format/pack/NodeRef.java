package dev.lockstep.format.pack;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The address of a node, and facts about the subtree that it keeps alive.
 *
 * <p>A reference among a node's children is strong: the target lives as long as the node does. One
 * inside a payload is weak, and is valid only while a retained version references its target.
 *
 * @param oldestPack the lowest sequence of an ordinary pack in the subtree, or {@link #NONE}
 * @param oldestCheckpoint the lowest sequence of a checkpoint in the subtree, or {@link #NONE}
 * @param checkpointBytes how many of the subtree's bytes are in checkpoints
 */
public record NodeRef(
    PackId pack,
    int offset,
    int length,
    int checksum,
    long oldestPack,
    long oldestCheckpoint,
    long checkpointBytes) {
  public static final long NONE = Long.MAX_VALUE;

  private static final int NUMBERS_PER_REF = 8;

  static NodeRef create(PackId pack, int offset, int length, int checksum, List<NodeRef> children) {
    NodeRef leaf = createLeaf(pack, offset, length, checksum);
    if (children.isEmpty()) {
      return leaf;
    }
    long oldestPack = leaf.oldestPack;
    long oldestCheckpoint = leaf.oldestCheckpoint;
    long checkpointBytes = leaf.checkpointBytes;
    for (NodeRef child : children) {
      oldestPack = Math.min(oldestPack, child.oldestPack);
      oldestCheckpoint = Math.min(oldestCheckpoint, child.oldestCheckpoint);
      checkpointBytes += child.checkpointBytes;
    }
    return new NodeRef(
        pack, offset, length, checksum, oldestPack, oldestCheckpoint, checkpointBytes);
  }

  static NodeRef createLeaf(PackId pack, int offset, int length, int checksum) {
    boolean isCheckpoint = pack.checkpoint();
    return new NodeRef(
        pack,
        offset,
        length,
        checksum,
        isCheckpoint ? NONE : pack.sequence(),
        isCheckpoint ? pack.sequence() : NONE,
        isCheckpoint ? length : 0);
  }

  /** Returns whether {@link #createLeaf} restores all components. */
  boolean isLikeLeaf() {
    return pack.checkpoint()
        ? oldestPack == NONE && oldestCheckpoint == pack.sequence() && checkpointBytes == length
        : oldestPack == pack.sequence() && oldestCheckpoint == NONE && checkpointBytes == 0;
  }

  /** Flattens references into a packed protobuf field, which halves their size against messages. */
  public static List<Long> encodeAll(Collection<NodeRef> refs) {
    return Longs.asList(encodeNumbers(refs));
  }

  static long[] encodeNumbers(Collection<NodeRef> refs) {
    long[] numbers = new long[refs.size() * NUMBERS_PER_REF];
    int index = 0;
    for (NodeRef ref : refs) {
      numbers[index++] = ref.pack.epoch() << 1 | (ref.pack.checkpoint() ? 1 : 0);
      numbers[index++] = ref.pack.sequence();
      numbers[index++] = ref.offset;
      numbers[index++] = ref.length;
      numbers[index++] = Integer.toUnsignedLong(ref.checksum);
      numbers[index++] = encodeAge(ref.pack, ref.oldestPack);
      numbers[index++] = encodeAge(ref.pack, ref.oldestCheckpoint);
      numbers[index++] = ref.checkpointBytes;
    }
    return numbers;
  }

  public static List<Long> encode(@Nullable NodeRef ref) {
    return ref == null ? List.of() : encodeAll(List.of(ref));
  }

  public static List<NodeRef> decodeAll(List<Long> numbers) {
    ImmutableList.Builder<NodeRef> refs =
        ImmutableList.builderWithExpectedSize(numbers.size() / NUMBERS_PER_REF);
    for (Iterator<Long> input = numbers.iterator(); input.hasNext(); ) {
      refs.add(decodeNumbers(input::next));
    }
    return refs.build();
  }

  /** Like {@link #decodeAll}, for the value of the packed field. */
  public static List<NodeRef> readAll(MessageReader numbers) {
    ImmutableList.Builder<NodeRef> refs = ImmutableList.builder();
    while (numbers.hasRemaining()) {
      refs.add(read(numbers));
    }
    return refs.build();
  }

  /** Reads the next reference of a packed field. */
  public static NodeRef read(MessageReader numbers) {
    return decodeNumbers(numbers::readVarint);
  }

  private static NodeRef decodeNumbers(LongSupplier input) {
    long epochAndKind = input.getAsLong();
    PackId pack = new PackId((epochAndKind & 1) == 1, epochAndKind >>> 1, input.getAsLong());
    return new NodeRef(
        pack,
        (int) input.getAsLong(),
        (int) input.getAsLong(),
        (int) input.getAsLong(),
        decodeAge(pack.sequence(), input.getAsLong()),
        decodeAge(pack.sequence(), input.getAsLong()),
        input.getAsLong());
  }

  public static @Nullable NodeRef decode(List<Long> numbers) {
    return numbers.isEmpty() ? null : decodeAll(numbers).getFirst();
  }

  static long encodeAge(PackId pack, long sequence) {
    return sequence == NONE ? 0 : pack.sequence() - sequence + 1;
  }

  static long decodeAge(long packSequence, long age) {
    return age == 0 ? NONE : packSequence - age + 1;
  }

  // The other components follow from the address and the checksum.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeRef that
        && checksum == that.checksum
        && offset == that.offset
        && length == that.length
        && pack.equals(that.pack);
  }

  @Override
  public int hashCode() {
    return checksum + 31 * offset + Long.hashCode(pack.sequence());
  }

  @Override
  public String toString() {
    return pack.getObjectKey() + "@" + offset;
  }
}
