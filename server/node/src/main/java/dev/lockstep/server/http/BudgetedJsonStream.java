package dev.lockstep.server.http;

import com.fasterxml.jackson.core.JsonParser;
import dev.lockstep.common.MemoryBudget;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Reserves the heap that JSON will take once parsed, before the parser sees it. The size of the
 * text alone is no bound: rows of small values grow twentyfold.
 */
final class BudgetedJsonStream extends FilterInputStream {
  /** An object header, a reference and padding, for each row and each value. */
  private static final int HEAP_BYTES_PER_ELEMENT = 32;

  /** The parser holds its current token as UTF-16, beside the value that is made of it. */
  private static final int HEAP_BYTES_PER_TOKEN_BYTE = 2;

  /** The parser's position can lag by its buffer, so a shorter token is not charged. */
  private static final int MAX_FREE_TOKEN_BYTES = 128 << 10;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long SEVEN_BITS = 0x7f * LOW_BITS;

  private final MemoryBudget.Lease memory;
  private Runnable tokenCharger = () -> {};
  private long readBytes;
  private long maxTokenBytes = MAX_FREE_TOKEN_BYTES;

  BudgetedJsonStream(InputStream input, MemoryBudget.Lease memory) {
    super(input);
    this.memory = memory;
  }

  /** Reserves the buffer for the longest token of {@code parser}, which reads this stream. */
  void chargeLongTokens(JsonParser parser, MemoryBudget.Lease tokenMemory) {
    tokenCharger =
        () -> {
          // The parser of UTF-16 or UTF-32 has no byte offset.
          long tokenOffset = parser.currentTokenLocation().getByteOffset();
          long tokenBytes = readBytes - tokenOffset;
          if (tokenOffset >= 0 && tokenBytes > maxTokenBytes) {
            tokenMemory.reserveBytes(HEAP_BYTES_PER_TOKEN_BYTE * (tokenBytes - maxTokenBytes));
            maxTokenBytes = tokenBytes;
          }
        };
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = super.read(buffer, offset, length);
    if (byteCount > 0) {
      long elementCount = countElements(ByteBuffer.wrap(buffer, offset, byteCount));
      memory.reserveBytes(byteCount + (HEAP_BYTES_PER_ELEMENT - 1) * elementCount);
      readBytes += byteCount;
      tokenCharger.run();
    }
    return byteCount;
  }

  /** Counts commas and opening brackets, eight bytes at a time. */
  static int countElements(ByteBuffer text) {
    int count = 0;
    int index = text.position();
    for (; index <= text.limit() - Long.BYTES; index += Long.BYTES) {
      count += countElements(text.getLong(index));
    }
    for (; index < text.limit(); index++) {
      count += countElements(text.get(index));
    }
    return count;
  }

  private static int countElements(long word) {
    // The two brackets differ in one bit.
    return Long.bitCount(markBytes(word, ',') | markBytes(word | (('{' ^ '[') * LOW_BITS), '{'));
  }

  /** Returns the high bit of each byte of {@code word} that equals {@code value}. */
  private static long markBytes(long word, char value) {
    long difference = word ^ (value * LOW_BITS);
    return ~(((difference & SEVEN_BITS) + SEVEN_BITS) | difference | SEVEN_BITS);
  }
}
