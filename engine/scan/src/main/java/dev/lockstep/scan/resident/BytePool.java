package dev.lockstep.scan.resident;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers distinct byte strings from 0, and keeps them in one array. Not thread-safe. */
final class BytePool {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int INITIAL_CAPACITY = 16;

  private byte[] bytes = new byte[16 * INITIAL_CAPACITY];

  /** The offset of each entry, and then that of the next. */
  private int[] offsets = new int[INITIAL_CAPACITY + 1];

  private int[] hashes = new int[INITIAL_CAPACITY];

  /** A hash table of codes plus one, with linear probing. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int size;

  static int hashBytes(byte[] source, int offset, int length) {
    long hash = length;
    int index = offset;
    for (; index + Long.BYTES <= offset + length; index += Long.BYTES) {
      hash = mixHash(hash, (long) WORDS.get(source, index));
    }
    long rest = 0;
    for (; index < offset + length; index++) {
      rest = rest << Byte.SIZE | Byte.toUnsignedInt(source[index]);
    }
    return (int) mixHash(hash, rest);
  }

  static long mixHash(long hash, long value) {
    long product = (hash ^ value) * 0x9E3779B97F4A7C15L;
    product = (product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L;
    return product ^ (product >>> 32);
  }

  int getSize() {
    return size;
  }

  int getByteCount() {
    return offsets[size];
  }

  byte[] getBytes() {
    return bytes;
  }

  int getOffset(int code) {
    return offsets[code];
  }

  int getLength(int code) {
    return offsets[code + 1] - offsets[code];
  }

  int getHash(int code) {
    return hashes[code];
  }

  byte[] copyEntry(int code) {
    return Arrays.copyOfRange(bytes, offsets[code], offsets[code + 1]);
  }

  /** Compares an entry with one of a run, in unsigned lexicographic order. */
  int compareEntry(int code, long entries, int runCode) {
    int length = stageEntry(entries, runCode);
    return Arrays.compareUnsigned(
        bytes, offsets[code], offsets[code + 1], bytes, offsets[size], offsets[size] + length);
  }

  int addBytes(byte[] value) {
    reserveBytes(value.length);
    System.arraycopy(value, 0, bytes, offsets[size], value.length);
    return addStagedBytes(value.length);
  }

  /** Adds one of the {@link Runs#getEntries entries} of a run. */
  int addEntry(long entries, int runCode) {
    return addStagedBytes(stageEntry(entries, runCode));
  }

  /** Copies an entry of a run behind the last one of this pool, and returns its length. */
  private int stageEntry(long entries, int runCode) {
    int length = Runs.getEntryLength(entries, runCode);
    reserveBytes(length);
    NativeMemory.copyBytes(Runs.getEntryAddress(entries, runCode), bytes, offsets[size], length);
    return length;
  }

  private void reserveBytes(int length) {
    if (offsets[size] + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(offsets[size] + length, 2 * bytes.length));
    }
  }

  private int addStagedBytes(int length) {
    int start = offsets[size];
    int hash = hashBytes(bytes, start, length);
    int index = hash & (slots.length - 1);
    for (; slots[index] != 0; index = (index + 1) & (slots.length - 1)) {
      int code = slots[index] - 1;
      if (hashes[code] == hash
          && Arrays.equals(bytes, offsets[code], offsets[code + 1], bytes, start, start + length)) {
        return code;
      }
    }
    hashes[size] = hash;
    slots[index] = ++size;
    offsets[size] = start + length;
    if (size == hashes.length) {
      growTable();
    }
    return size - 1;
  }

  private void growTable() {
    hashes = Arrays.copyOf(hashes, 2 * size);
    offsets = Arrays.copyOf(offsets, 2 * size + 1);
    slots = new int[4 * size];
    for (int code = 0; code < size; code++) {
      slots[findSlot(code, 0)] = code + 1;
    }
  }

  /** Returns the first slot on the probe sequence of {@code code} that has {@code content}. */
  private int findSlot(int code, int content) {
    int index = hashes[code] & (slots.length - 1);
    while (slots[index] != content) {
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }

  /** Takes time in proportion to the entries, not to the capacity. */
  void clearEntries() {
    for (int code = 0; code < size; code++) {
      slots[findSlot(code, code + 1)] = 0;
    }
    size = 0;
  }
}
