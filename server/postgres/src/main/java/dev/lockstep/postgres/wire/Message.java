package dev.lockstep.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.util.Arrays;

/** A frontend message, and a position in its body. Reading past the end is a protocol violation. */
public final class Message {
  public static final char BIND = 'B';
  public static final char CLOSE = 'C';
  public static final char COPY_DATA = 'd';
  public static final char COPY_DONE = 'c';
  public static final char COPY_FAIL = 'f';
  public static final char DESCRIBE = 'D';
  public static final char EXECUTE = 'E';
  public static final char FLUSH = 'H';
  public static final char FUNCTION_CALL = 'F';
  public static final char PARSE = 'P';
  public static final char QUERY = 'Q';
  public static final char SASL_RESPONSE = 'p';
  public static final char SYNC = 'S';
  public static final char TERMINATE = 'X';

  private final char type;
  private final byte[] body;
  private int position;

  Message(char type, byte[] body) {
    this.type = type;
    this.body = body;
  }

  /** Decodes text from a client. Malformed UTF-8 or a NUL is refused, never replaced. */
  public static String decodeText(byte[] bytes, int offset, int length) {
    if (!Utf8.isWellFormed(bytes, offset, length)) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError(
          "invalid byte sequence for encoding UTF8");
    }
    String text = new String(bytes, offset, length, UTF_8);
    if (text.indexOf('\0') >= 0) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError(
          "invalid byte sequence for encoding UTF8: 0x00");
    }
    return text;
  }

  public char getType() {
    return type;
  }

  public int getLength() {
    return body.length;
  }

  /** Returns a view of this message that reads from the start of the body. */
  public Message duplicate() {
    return new Message(type, body);
  }

  public int readByte() {
    return Byte.toUnsignedInt(body[advance(1)]);
  }

  public int readUnsignedShort() {
    return readByte() << Byte.SIZE | readByte();
  }

  public int readInt() {
    return readUnsignedShort() << Short.SIZE | readUnsignedShort();
  }

  public byte[] readBytes(int length) {
    int start = advance(length);
    return Arrays.copyOfRange(body, start, position);
  }

  public byte[] readRemainingBytes() {
    return readBytes(body.length - position);
  }

  /** Reads a NUL-terminated string. */
  public String readString() {
    int length = 0;
    while (position + length < body.length && body[position + length] != 0) {
      length++;
    }
    return decodeText(body, advance(length + 1), length);
  }

  public void expectEnd() {
    if (position != body.length) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "the message has %d bytes after its last field", body.length - position);
    }
  }

  private int advance(int length) {
    if (length < 0 || length > body.length - position) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "a field of length=%d does not fit in its message", length);
    }
    position += length;
    return position - length;
  }
}
