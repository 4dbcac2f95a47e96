package dev.lockstep.postgres.copy;

import dev.lockstep.postgres.wire.Message;

/** Decodes the backslash sequences of COPY's text format, which escape strings share. */
public final class BackslashEscapes {
  static final String CONTROL_NAMES = "bfnrtv";
  static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";

  private BackslashEscapes() {}

  /** Returns the text of the bytes from {@code start} to {@code end}. */
  public static String decode(byte[] source, int start, int end) {
    byte[] decoded = new byte[end - start];
    int length = 0;
    int position = start;
    while (position < end) {
      int value = source[position++];
      if (value == '\\' && position < end) {
        boolean isHex = source[position] == 'x';
        int radix = isHex ? 16 : 8;
        int digitsStart = isHex ? position + 1 : position;
        int digitsEnd = digitsStart;
        value = 0;
        // An octal escape has up to three digits, and a hexadecimal one an x and up to two.
        while (digitsEnd < Math.min(end, position + 3)
            && Character.digit(source[digitsEnd], radix) >= 0) {
          value = value * radix + Character.digit(source[digitsEnd++], radix);
        }
        if (digitsEnd > digitsStart) {
          position = digitsEnd;
        } else {
          int controlIndex = CONTROL_NAMES.indexOf(source[position]);
          value = controlIndex < 0 ? source[position] : CONTROL_CHARACTERS.charAt(controlIndex);
          position++;
        }
      }
      decoded[length++] = (byte) value;
    }
    return Message.decodeText(decoded, 0, length);
  }
}
