package dev.lockstep.scan.resident;

import static com.google.common.base.Preconditions.checkState;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Allocates the blocks of one table, and counts them toward the total of its node. It enforces no
 * limit, so that no change is left half applied. Thread-safe.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
  /** The whole address space. As a constant, it makes an access a plain load or store. */
  static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /** Overwrites a freed block. Unlike zeros, it makes a read after the free fail visibly. */
  private static final byte ERASED_BYTE = (byte) 0xA5;

  private static final int ALLOCATOR_OVERHEAD_BYTES = 16;
  private static final MethodHandle MALLOC =
      linkFunction("malloc", FunctionDescriptor.of(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
  private static final MethodHandle FREE =
      linkFunction("free", FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG));

  private final AtomicLong nodeBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  NativeMemory(AtomicLong nodeBytes) {
    this.nodeBytes = nodeBytes;
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  /** Returns the address of a block with undefined content. */
  long allocateBlock(long byteCount) {
    long address;
    try {
      address = (long) MALLOC.invokeExact(byteCount);
    } catch (Throwable e) {
      throw new IllegalStateException("malloc failed: byteCount=" + byteCount, e);
    }
    checkState(address != 0, "the process is out of native memory: byteCount=%s", byteCount);
    addUsedBytes(byteCount + ALLOCATOR_OVERHEAD_BYTES);
    return address;
  }

  /** Erases and frees a block. */
  void freeBlock(long address, long byteCount) {
    fillBytes(address, byteCount, ERASED_BYTE);
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("free failed: byteCount=" + byteCount, e);
    }
    addUsedBytes(-byteCount - ALLOCATOR_OVERHEAD_BYTES);
  }

  void addUsedBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    nodeBytes.addAndGet(byteCount);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  static void fillBytes(long address, long byteCount, byte value) {
    MEMORY.asSlice(address, byteCount).fill(value);
  }

  static void copyBytes(long address, byte[] target, int offset, int length) {
    MemorySegment.copy(MEMORY, ValueLayout.JAVA_BYTE, address, target, offset, length);
  }

  static int readUnsignedByte(long address) {
    return Byte.toUnsignedInt(MEMORY.get(ValueLayout.JAVA_BYTE, address));
  }

  static int readUnsignedShort(long address) {
    return MEMORY.get(ValueLayout.JAVA_CHAR_UNALIGNED, address);
  }

  static int readInt(long address) {
    return MEMORY.get(ValueLayout.JAVA_INT_UNALIGNED, address);
  }

  static void writeInt(long address, int value) {
    MEMORY.set(ValueLayout.JAVA_INT_UNALIGNED, address, value);
  }

  static long readLong(long address) {
    return MEMORY.get(ValueLayout.JAVA_LONG_UNALIGNED, address);
  }

  static void writeLong(long address, long value) {
    MEMORY.set(ValueLayout.JAVA_LONG_UNALIGNED, address, value);
  }
}
