package dev.lockstep.parquet.read;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.parquet.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * Bounds and reserves the heap of one row's nested values, because a few input bytes can encode a
 * list of any length. Only the thread that creates it may use it.
 */
public final class NestedBudget {
  private static final long MAX_BYTES = 32 << 20;
  private static final int BYTES_PER_VALUE = 32;
  private static final int RESERVATION_STEP_BYTES = 64 << 10;

  /** The decoded values, the growing buffer of their JSON text, and that text. */
  private static final int COPY_COUNT = 4;

  private long byteCount;
  private long reservedBytes;

  /** Counts {@code value}, but not its elements, and returns it. */
  public @Nullable Object countValue(@Nullable Object value) {
    byteCount +=
        BYTES_PER_VALUE
            + switch (value) {
              case String text -> text.length();
              case byte[] bytes -> bytes.length;
              case NestedValue.Json json -> json.text().length();
              case NestedValue.Struct struct ->
                  struct.names().stream().mapToLong(String::length).sum();
              case null, default -> 0L;
            };
    if (byteCount > MAX_BYTES) {
      throw new InvalidInputException(
          "the nested values of a row exceed the limit of %d bytes".formatted(MAX_BYTES));
    }
    if (byteCount - reservedBytes > RESERVATION_STEP_BYTES) {
      reservedBytes = byteCount;
      LoadMemory memory = LoadMemory.getCurrent();
      memory.checkActive();
      memory.reserveBytes(LoadMemory.Purpose.NESTED_VALUES, COPY_COUNT * byteCount);
    }
    return value;
  }
}
