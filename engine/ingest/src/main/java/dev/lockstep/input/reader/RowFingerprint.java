package dev.lockstep.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.input.value.ArrowUuid;
import dev.lockstep.input.value.ExtensionNumber;
import dev.lockstep.input.value.JsonText;
import dev.lockstep.parquet.read.NestedValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Hashes rows regardless of column order, letter case of names, and explicit NULLs. */
public final class RowFingerprint {
  private static final long END_OF_ROW = 0;
  private static final long END_OF_ROWS = 1;

  // A value is encoded as a Protocol Buffers field, whose number keeps different kinds apart.
  private static final byte LONG_TAG = 1 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final byte STRING_TAG = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final byte JSON_TEXT_TAG = 3 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final byte BYTES_TAG = 4 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final byte DOUBLE_TAG = 5 << 3 | WireFormat.WIRETYPE_FIXED64;
  private static final byte OTHER_TAG = 6 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final byte ARRAY_TAG = 7 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final byte STRUCT_TAG = 8 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final byte MAP_TAG = 9 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final byte NULL_ELEMENT_TAG = 10 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int MAX_VARINT_BYTES = 10;
  private static final VarHandle FIXED_64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int BUFFER_BYTES = 1024;

  /** Copied as a constant number of words, which covers a timestamp. */
  private static final int MAX_SHORT_TEXT_BYTES = 32;

  private static final byte[] TRUE_TEXT = "true".getBytes(UTF_8);
  private static final byte[] FALSE_TEXT = "false".getBytes(UTF_8);

  /** Untyped values by index. */
  public interface Values {
    boolean isNull(int index);

    /**
     * Passes the value that {@link #isNull} has just tested to one of the {@code write} methods of
     * {@code target}.
     */
    void writeValue(int index, RowFingerprint target);
  }

  private interface Sink {
    void writeBytes(byte[] bytes, int offset, int length);
  }

  private final Sink sink;

  // A hasher is slow for single values.
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int size;
  private List<String> names = List.of();
  private long[] nameHashes = new long[0];
  private int[] sortedIndexes = new int[0];

  public RowFingerprint(Hasher hasher) {
    this.sink = hasher::putBytes;
  }

  /** Writes the bytes that would be hashed to {@code output}. */
  public RowFingerprint(ByteString.Output output) {
    this.sink = output::write;
  }

  /** Adds rows that another instance has written to its output. */
  public void addEncodedRows(ByteString rows) {
    writeRawBytes(rows.toByteArray(), 0, rows.size());
  }

  public void flush() {
    sink.writeBytes(buffer, 0, size);
    size = 0;
  }

  public void addRow(NamedRow row) {
    addRow(row.names(), row, 0);
  }

  /** Adds the row whose first value is at {@code offset} of {@code values}. */
  public void addRow(List<String> rowNames, Values values, int offset) {
    for (int index : selectNames(rowNames)) {
      if (!values.isNull(offset + index)) {
        writeName(index);
        values.writeValue(offset + index, this);
      }
    }
    finishRow();
  }

  /**
   * Prepares for rows with {@code rowNames}, and returns the order in which their fields that are
   * not NULL must be added. The caller must not change the array.
   */
  public int[] selectNames(List<String> rowNames) {
    if (!Objects.equals(rowNames, names)) {
      setNames(rowNames);
    }
    names = rowNames;
    return sortedIndexes;
  }

  /** Starts a field, whose value one of the {@code write} methods then adds. */
  public void writeName(int fieldIndex) {
    writeFixed64(nameHashes[fieldIndex]);
  }

  /** Like {@link #writeName} and {@link #writeLong}, with one test of the buffer's space. */
  public void addLongField(int fieldIndex, long value) {
    reserveBytes(Long.BYTES + 1 + MAX_VARINT_BYTES);
    FIXED_64.set(buffer, size, nameHashes[fieldIndex]);
    size = putTagAndVarint(size + Long.BYTES, LONG_TAG, CodedOutputStream.encodeZigZag64(value));
  }

  /** Like {@link #writeName} and {@link #writeJsonText} or {@link #writeString}. */
  public void addTextField(
      int fieldIndex, boolean isJsonText, byte[] utf8, int offset, int length) {
    byte tag = isJsonText ? JSON_TEXT_TAG : STRING_TAG;
    if (length > MAX_SHORT_TEXT_BYTES || offset > utf8.length - MAX_SHORT_TEXT_BYTES) {
      writeName(fieldIndex);
      writeBytes(tag, utf8, offset, length);
      return;
    }
    reserveBytes(Long.BYTES + 2 + MAX_SHORT_TEXT_BYTES);
    FIXED_64.set(buffer, size, nameHashes[fieldIndex]);
    buffer[size + Long.BYTES] = tag;
    buffer[size + Long.BYTES + 1] = (byte) length;
    int start = size + Long.BYTES + 2;
    for (int index = 0; index < MAX_SHORT_TEXT_BYTES; index += Long.BYTES) {
      FIXED_64.set(buffer, start + index, (long) FIXED_64.get(utf8, offset + index));
    }
    size = start + length;
  }

  public void finishRow() {
    writeFixed64(END_OF_ROW);
  }

  public void finish() {
    writeFixed64(END_OF_ROWS);
    flush();
  }

  private void setNames(List<String> newNames) {
    nameHashes = new long[newNames.size()];
    List<Integer> indexes = new ArrayList<>(nameHashes.length);
    for (int index = 0; index < nameHashes.length; index++) {
      nameHashes[index] =
          Hashing.farmHashFingerprint64()
              .hashString(Identifiers.normalize(newNames.get(index)), UTF_8)
              .asLong();
      indexes.add(index);
    }
    indexes.sort((left, right) -> Long.compare(nameHashes[left], nameHashes[right]));
    sortedIndexes = Ints.toArray(indexes);
  }

  public void writeLong(long value) {
    writeTagAndVarint(LONG_TAG, CodedOutputStream.encodeZigZag64(value));
  }

  public void writeDouble(double value) {
    reserveBytes(1);
    buffer[size++] = DOUBLE_TAG;
    writeFixed64(Double.doubleToRawLongBits(value));
  }

  public void writeString(byte[] utf8, int offset, int length) {
    writeBytes(STRING_TAG, utf8, offset, length);
  }

  public void writeJsonText(byte[] utf8, int offset, int length) {
    writeBytes(JSON_TEXT_TAG, utf8, offset, length);
  }

  public void writeValue(Object value) {
    switch (value) {
      case Long number -> writeLong(number);
      case String text -> writeBytes(STRING_TAG, text.getBytes(UTF_8));
      case JsonText json -> writeBytes(JSON_TEXT_TAG, json.text().getBytes(UTF_8));
      case byte[] bytes -> writeBytes(BYTES_TAG, bytes);
      // Stored outcomes have the fingerprint of its bytes.
      case ArrowUuid uuid -> writeValue(uuid.bytes().toByteArray());
      case ExtensionNumber number -> writeValue(number.storedValue());
      case Double number -> writeDouble(number);
      case Boolean flag -> writeBytes(OTHER_TAG, flag ? TRUE_TEXT : FALSE_TEXT);
      case NestedValue.Json json -> writeBytes(JSON_TEXT_TAG, json.text().getBytes(UTF_8));
      case NestedValue.Array array -> writeElements(ARRAY_TAG, array.elements());
      case NestedValue.Struct struct -> {
        writeElements(STRUCT_TAG, struct.values());
        struct.names().forEach(this::writeValue);
      }
      case NestedValue.Entries map -> {
        writeElements(MAP_TAG, map.keys());
        writeElements(MAP_TAG, map.values());
      }
      default -> writeBytes(OTHER_TAG, value.toString().getBytes(UTF_8));
    }
  }

  private void writeElements(byte tag, List<@Nullable Object> elements) {
    writeTagAndVarint(tag, elements.size());
    for (Object element : elements) {
      if (element == null) {
        writeTagAndVarint(NULL_ELEMENT_TAG, 0);
      } else {
        writeValue(element);
      }
    }
  }

  private void writeBytes(byte tag, byte[] bytes) {
    writeBytes(tag, bytes, 0, bytes.length);
  }

  private void writeBytes(byte tag, byte[] bytes, int offset, int length) {
    writeTagAndVarint(tag, length);
    writeRawBytes(bytes, offset, length);
  }

  private void writeRawBytes(byte[] bytes, int offset, int length) {
    reserveBytes(length);
    if (length > buffer.length) {
      sink.writeBytes(bytes, offset, length);
    } else {
      System.arraycopy(bytes, offset, buffer, size, length);
      size += length;
    }
  }

  private void writeTagAndVarint(byte tag, long value) {
    reserveBytes(1 + MAX_VARINT_BYTES);
    size = putTagAndVarint(size, tag, value);
  }

  /** Returns the offset after the varint. The buffer must have room for the longest one. */
  private int putTagAndVarint(int start, byte tag, long value) {
    int offset = start;
    buffer[offset++] = tag;
    if (value >>> (7 * Long.BYTES) == 0) {
      // A loop would mispredict its end for most values.
      int extraBytes = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
      long continuations = 0x8080808080808080L & ~(-1L << (Byte.SIZE * extraBytes));
      FIXED_64.set(buffer, offset, spreadBits(value) | continuations);
      return offset + extraBytes + 1;
    }
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      buffer[offset++] = (byte) (rest | 0x80);
    }
    buffer[offset] = (byte) rest;
    return offset + 1;
  }

  /** Moves each 7 of the low 56 bits of {@code value} to a byte. */
  private static long spreadBits(long value) {
    long halves = (value & 0xfffffffL) | (value >>> 28 << 32);
    long quarters = (halves & 0x00003fff00003fffL) | (halves << 2 & 0x3fff00003fff0000L);
    return (quarters & 0x007f007f007f007fL) | (quarters << 1 & 0x7f007f007f007f00L);
  }

  private void writeFixed64(long value) {
    reserveBytes(Long.BYTES);
    FIXED_64.set(buffer, size, value);
    size += Long.BYTES;
  }

  private void reserveBytes(int length) {
    if (length > buffer.length - size) {
      flush();
    }
  }
}
