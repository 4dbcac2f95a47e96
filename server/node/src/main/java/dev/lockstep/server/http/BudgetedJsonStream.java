package dev.lockstep.server.http;

import dev.lockstep.common.MemoryBudget;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.stream.IntStream;

/**
 * Reserves the heap that JSON will take once parsed, before the parser sees it. The size of the
 * text alone is no bound: rows of small values grow twentyfold.
 */
final class BudgetedJsonStream extends FilterInputStream {
  /** An object header, a reference and padding, for each row and each value. */
  private static final int HEAP_BYTES_PER_ELEMENT = 32;

  /** A table, because branches on the input would be mispredicted. */
  private static final int[] HEAP_BYTES_BY_INPUT_BYTE =
      IntStream.range(0, 1 << Byte.SIZE)
          .map(value -> ",{[".indexOf(value) >= 0 ? HEAP_BYTES_PER_ELEMENT : 1)
          .toArray();

  private final MemoryBudget.Lease memory;

  BudgetedJsonStream(InputStream input, MemoryBudget.Lease memory) {
    super(input);
    this.memory = memory;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = super.read(buffer, offset, length);
    long heapBytes = 0;
    for (int index = offset; index < offset + byteCount; index++) {
      heapBytes += HEAP_BYTES_BY_INPUT_BYTE[Byte.toUnsignedInt(buffer[index])];
    }
    memory.reserveBytes(heapBytes);
    return byteCount;
  }
}
