package dev.lockstep.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.input.value.ArrowUuid;
import dev.lockstep.input.value.ExtensionNumber;
import dev.lockstep.input.value.JsonText;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Hashes rows regardless of column order, letter case of names, and explicit NULLs. */
public final class RowFingerprint {
  private static final long END_OF_ROW = 0;
  private static final long END_OF_ROWS = 1;
  private static final int STRING_FIELD = 2;
  private static final int JSON_TEXT_FIELD = 3;
  private static final int OTHER_FIELD = 6;
  private static final int BUFFER_BYTES = 1024;
  private static final byte[] TRUE_TEXT = "true".getBytes(UTF_8);
  private static final byte[] FALSE_TEXT = "false".getBytes(UTF_8);

  /** Untyped values by index. */
  public interface Values {
    boolean isNull(int index);

    /** Passes a non-null value to one of the {@code write} methods of {@code target}. */
    void writeValue(int index, RowFingerprint target) throws IOException;
  }

  private final CodedOutputStream output;
  private List<String> names = List.of();
  private long[] nameHashes = new long[0];
  private int[] sortedIndexes = new int[0];

  public RowFingerprint(Hasher hasher) {
    this(Funnels.asOutputStream(hasher));
  }

  /** Writes the bytes that would be hashed to {@code sink}. */
  public RowFingerprint(OutputStream sink) {
    // A hasher is slow for single values, so they go through a buffer.
    this.output = CodedOutputStream.newInstance(sink, BUFFER_BYTES);
  }

  /** Adds rows that another instance has written to its sink. */
  public void addEncodedRows(ByteString rows) {
    try {
      output.writeRawBytes(rows);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void flush() {
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void addRow(NamedRow row) {
    addRow(row.names(), row, 0);
  }

  /** Adds the row whose first value is at {@code offset} of {@code values}. */
  public void addRow(List<String> rowNames, Values values, int offset) {
    if (!rowNames.equals(names)) {
      setNames(rowNames);
    }
    try {
      for (int index : sortedIndexes) {
        if (!values.isNull(offset + index)) {
          output.writeFixed64NoTag(nameHashes[index]);
          values.writeValue(offset + index, this);
        }
      }
      output.writeFixed64NoTag(END_OF_ROW);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void finish() {
    try {
      output.writeFixed64NoTag(END_OF_ROWS);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void setNames(List<String> newNames) {
    names = newNames;
    nameHashes =
        names.stream()
            .mapToLong(
                name ->
                    Hashing.farmHashFingerprint64()
                        .hashString(Identifiers.normalize(name), UTF_8)
                        .asLong())
            .toArray();
    sortedIndexes =
        IntStream.range(0, names.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> nameHashes[index]))
            .mapToInt(index -> index)
            .toArray();
  }

  public void writeLong(long value) throws IOException {
    output.writeSInt64(1, value);
  }

  public void writeString(byte[] utf8, int offset, int length) throws IOException {
    output.writeByteArray(STRING_FIELD, utf8, offset, length);
  }

  public void writeJsonText(byte[] utf8, int offset, int length) throws IOException {
    output.writeByteArray(JSON_TEXT_FIELD, utf8, offset, length);
  }

  // The field numbers keep values of different kinds apart.
  public void writeValue(Object value) throws IOException {
    switch (value) {
      case Long number -> writeLong(number);
      case String text -> output.writeString(STRING_FIELD, text);
      case JsonText json -> output.writeString(JSON_TEXT_FIELD, json.text());
      case byte[] bytes -> output.writeByteArray(4, bytes);
      // Stored outcomes have the fingerprint of its bytes.
      case ArrowUuid uuid -> writeValue(uuid.bytes().toByteArray());
      case ExtensionNumber number -> writeValue(number.storedValue());
      case Double number -> output.writeDouble(5, number);
      case Boolean flag -> output.writeByteArray(OTHER_FIELD, flag ? TRUE_TEXT : FALSE_TEXT);
      default -> output.writeString(OTHER_FIELD, value.toString());
    }
  }
}
