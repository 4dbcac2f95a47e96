package dev.lockstep.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.lockstep.format.schema.Identifiers;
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
    this.output = CodedOutputStream.newInstance(sink);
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
    if (!row.names().equals(names)) {
      setNames(row.names());
    }
    try {
      for (int index : sortedIndexes) {
        Object value = row.values()[index];
        if (value != null) {
          output.writeFixed64NoTag(nameHashes[index]);
          writeValue(value);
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

  // The field numbers keep values of different kinds apart.
  private void writeValue(Object value) throws IOException {
    switch (value) {
      case Long number -> output.writeSInt64(1, number);
      case String text -> output.writeString(2, text);
      case JsonText json -> output.writeString(3, json.text());
      case byte[] bytes -> output.writeByteArray(4, bytes);
      case Double number -> output.writeDouble(5, number);
      default -> output.writeString(6, value.toString());
    }
  }
}
