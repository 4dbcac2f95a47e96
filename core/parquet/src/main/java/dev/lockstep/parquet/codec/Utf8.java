package dev.lockstep.parquet.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.parquet.InvalidInputException;

/** Strict UTF-8 decoding. {@code new String} would silently replace malformed bytes. */
public final class Utf8 {
  private Utf8() {}

  public static String decode(byte[] bytes) {
    checkWellFormed(bytes, 0, bytes.length);
    return new String(bytes, UTF_8);
  }

  public static void checkWellFormed(byte[] bytes, int offset, int length) {
    if (!com.google.common.base.Utf8.isWellFormed(bytes, offset, length)) {
      throw new InvalidInputException("the value is not valid UTF-8");
    }
  }
}
