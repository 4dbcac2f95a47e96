package dev.lockstep.input.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads flat JSON objects that have known names in a known order. It reports no error: other names,
 * escapes, nested values and malformed input are left to Jackson. See journal/row-scanner.md.
 */
final class RowScanner {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int MAX_LONG_DIGITS = 19;
  private static final int MAX_NUMBER_LENGTH = 64;
  private static final byte[] NULL_TEXT = "null".getBytes(UTF_8);
  private static final byte[] TRUE_TEXT = "true".getBytes(UTF_8);
  private static final byte[] FALSE_TEXT = "false".getBytes(UTF_8);

  /** The offset after input that does not match. It is beyond every limit, so no step follows. */
  private static final int MISMATCH = 1 << 30;

  private final byte[][] quotedNames;
  private final @Nullable Prefix[] prefixes;
  private byte[] input = {};
  private int limit;
  private int endOffset;
  private int lineBreakCount;
  private int lineOffset;

  private RowScanner(byte[][] quotedNames) {
    this.quotedNames = quotedNames;
    this.prefixes = new Prefix[quotedNames.length];
  }

  /** Returns null if one of {@code names} may have no form without escapes. */
  static @Nullable RowScanner tryCreate(List<String> names) {
    byte[][] quotedNames = new byte[names.size()][];
    for (int index = 0; index < quotedNames.length; index++) {
      String name = names.get(index);
      if (needsEscape(name)) {
        return null;
      }
      quotedNames[index] = ('"' + name + '"').getBytes(UTF_8);
    }
    return new RowScanner(quotedNames);
  }

  private static boolean needsEscape(String name) {
    for (int index = 0; index < name.length(); index++) {
      char next = name.charAt(index);
      if (next < ' ' || next == '"' || next == '\\' || Character.isSurrogate(next)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the offset after the last row. */
  int getOffset() {
    return endOffset;
  }

  /** Returns the number of line breaks before and within the last row. */
  int getLineBreakCount() {
    return lineBreakCount;
  }

  /** Returns the offset after the last of those line breaks. */
  int getLineOffset() {
    return lineOffset;
  }

  /** Adds the values of the object from {@code start} on to {@code page}, or none of them. */
  boolean tryScanRow(byte[] buffer, int start, int end, boolean needsComma, JsonPage page) {
    input = buffer;
    limit = end;
    lineBreakCount = 0;
    int valueCount = page.getValueCount();
    int textSize = page.getTextSize();
    int offset = needsComma ? skipSymbol(start, ',') : start;
    for (int index = 0; index < quotedNames.length && offset < end; index++) {
      offset = scanValue(skipPrefix(offset, index), page);
    }
    if (quotedNames.length == 0) {
      offset = skipSymbol(offset, '{');
    }
    endOffset = skipSymbol(offset, '}');
    if (endOffset == MISMATCH) {
      page.truncateValues(valueCount, textSize);
    }
    return endOffset != MISMATCH;
  }

  /** Skips all that precedes the value of a field, which is mostly the same text in every row. */
  private int skipPrefix(int start, int fieldIndex) {
    Prefix known = prefixes[fieldIndex];
    if (known != null && known.isAt(input, start, limit)) {
      return skipWhitespace(start + known.length);
    }
    int earlierLineBreakCount = lineBreakCount;
    int offset = skipWhitespace(skipSymbol(start, fieldIndex == 0 ? '{' : ','));
    offset = skipWhitespace(skipSymbol(skipText(offset, quotedNames[fieldIndex]), ':'));
    if (known == null && offset < limit && lineBreakCount == earlierLineBreakCount) {
      prefixes[fieldIndex] = new Prefix(input, start, offset - start);
    }
    return offset;
  }

  /** Text that is compared eight bytes at a time. */
  private static final class Prefix {
    final int length;
    private final long[] words;
    private final long lastMask;

    Prefix(byte[] text, int start, int length) {
      this.length = length;
      this.words = new long[Math.ceilDiv(length, Long.BYTES)];
      this.lastMask = -1L >>> (-Byte.SIZE * length);
      for (int index = 0; index < length; index++) {
        words[index / Long.BYTES] |=
            Byte.toUnsignedLong(text[start + index]) << (Byte.SIZE * index);
      }
    }

    boolean isAt(byte[] text, int start, int end) {
      int last = words.length - 1;
      if (start > end - Long.BYTES * words.length) {
        return false;
      }
      long difference = ((long) WORD.get(text, start + Long.BYTES * last) & lastMask) ^ words[last];
      for (int index = 0; index < last; index++) {
        difference |= (long) WORD.get(text, start + Long.BYTES * index) ^ words[index];
      }
      return difference == 0;
    }
  }

  /** Returns zero beyond the limit. */
  private byte getByte(int offset) {
    return offset < limit ? input[offset] : 0;
  }

  private int skipWhitespace(int start) {
    int offset = start;
    for (byte next = getByte(offset); next <= ' '; next = getByte(++offset)) {
      if (next == '\n') {
        lineBreakCount++;
        lineOffset = offset + 1;
      } else if (next != ' ' && next != '\t' && (next != '\r' || getByte(offset + 1) != '\n')) {
        break;
      }
    }
    return offset;
  }

  private int skipSymbol(int start, char symbol) {
    if (getByte(start) == symbol) {
      return start + 1;
    }
    int offset = skipWhitespace(start);
    return getByte(offset) == symbol ? offset + 1 : MISMATCH;
  }

  private int skipText(int start, byte[] text) {
    int end = start + text.length;
    return end <= limit && Arrays.equals(input, start, end, text, 0, text.length) ? end : MISMATCH;
  }

  /** Skips at least one digit. */
  private int skipDigits(int start) {
    int offset = start;
    while (isDigit(getByte(offset))) {
      offset++;
    }
    return offset > start ? offset : MISMATCH;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }

  private int scanValue(int start, JsonPage page) {
    byte first = getByte(start);
    if (first == '"') {
      return scanString(start + 1, page);
    }
    if (first <= '9') {
      return scanNumber(start, page);
    }
    if (first == 'n') {
      page.addNull();
      return skipText(start, NULL_TEXT);
    }
    page.addBoolean(first == 't');
    return skipText(start, first == 't' ? TRUE_TEXT : FALSE_TEXT);
  }

  private int scanNumber(int start, JsonPage page) {
    int digitsStart = getByte(start) == '-' ? start + 1 : start;
    int offset = digitsStart;
    long magnitude = 0;
    if (offset + Long.BYTES <= limit) {
      // A loop over the digits would mispredict its end for most numbers.
      long digits = (long) WORD.get(input, offset) ^ ('0' * LOW_BITS);
      int count =
          Long.numberOfTrailingZeros(((digits + (0x80 - 10) * LOW_BITS) | digits) & HIGH_BITS)
              / Byte.SIZE;
      magnitude = count == 0 ? 0 : combineDigits(digits << (Byte.SIZE * (Long.BYTES - count)));
      offset += count;
    }
    byte next = getByte(offset);
    for (; isDigit(next); next = getByte(++offset)) {
      magnitude = 10 * magnitude + (next - '0');
    }
    int digitCount = offset - digitsStart;
    if (digitCount == 0 || (digitCount > 1 && input[digitsStart] == '0')) {
      return MISMATCH;
    }
    if (next == '.' || next == 'e' || next == 'E') {
      return scanFraction(start, offset, page);
    }
    page.addInteger(digitsStart > start ? -magnitude : magnitude);
    return digitCount <= MAX_LONG_DIGITS && magnitude >= 0 ? offset : MISMATCH;
  }

  /** Returns the number whose eight digits are the bytes of {@code digits}, lowest byte first. */
  private static long combineDigits(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00ff00ff00ff00ffL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xffffffffL;
  }

  private int scanFraction(int start, int integerEnd, JsonPage page) {
    int offset = input[integerEnd] == '.' ? skipDigits(integerEnd + 1) : integerEnd;
    if (getByte(offset) == 'e' || getByte(offset) == 'E') {
      byte sign = getByte(offset + 1);
      offset = skipDigits(offset + (sign == '+' || sign == '-' ? 2 : 1));
    }
    if (offset - start > MAX_NUMBER_LENGTH) {
      return MISMATCH;
    }
    page.addNumberText(input, start, offset - start);
    return offset;
  }

  private int scanString(int start, JsonPage page) {
    long allBits = 0;
    for (int offset = start; offset + Long.BYTES <= limit; offset += Long.BYTES) {
      long word = (long) WORD.get(input, offset);
      allBits |= word;
      long stops =
          markBytesBelow(word ^ ('"' * LOW_BITS), 1)
              | markBytesBelow(word ^ ('\\' * LOW_BITS), 1)
              | markBytesBelow(word, ' ');
      if (stops != 0) {
        int end = offset + Long.numberOfTrailingZeros(stops) / Byte.SIZE;
        if (input[end] != '"'
            || ((allBits & HIGH_BITS) != 0 && !Utf8.isWellFormed(input, start, end - start))) {
          return MISMATCH;
        }
        page.addString(input, start, end - start);
        return end + 1;
      }
    }
    return MISMATCH;
  }

  /**
   * Sets the high bit of the first byte of {@code word} below {@code bound}, and of none before.
   */
  private static long markBytesBelow(long word, int bound) {
    return (word - bound * LOW_BITS) & ~word & HIGH_BITS;
  }
}
