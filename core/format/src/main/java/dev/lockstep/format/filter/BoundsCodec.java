package dev.lockstep.format.filter;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.lockstep.format.Messages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@code ColumnBounds} messages of schema.proto, without the generated classes. Each commit
 * encodes hundreds of them, and decodes each several times.
 */
final class BoundsCodec {
  private static final int COLUMNS_TAG = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int COLUMN_ID_TAG = 1 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int MIN_TAG = 2 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int MAX_TAG = 3 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int HAS_NULLS_TAG = 4 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int ONLY_NULLS_TAG = 5 << 3 | WireFormat.WIRETYPE_VARINT;
  private static final int VALUES_TAG = 6 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** The column id and both flags. */
  private static final int MAX_NUMBER_FIELD_BYTES = 10;

  private BoundsCodec() {}

  static ByteString encodeColumn(int columnId, ColumnBounds bounds) {
    Value[] values = bounds.values().toArray(new Value[0]);
    Value min = values.length == 0 ? bounds.min() : null;
    Value max = values.length == 0 ? bounds.max() : null;
    int maxSize = MAX_NUMBER_FIELD_BYTES + measureValue(min) + measureValue(max);
    for (Value value : values) {
      maxSize += measureValue(value);
    }
    ByteBuffer output = ByteBuffer.allocate(maxSize);
    writeNumber(COLUMN_ID_TAG, columnId, output);
    writeValue(MIN_TAG, min, output);
    writeValue(MAX_TAG, max, output);
    writeNumber(HAS_NULLS_TAG, bounds.hasNulls() ? 1 : 0, output);
    writeNumber(ONLY_NULLS_TAG, bounds.onlyNulls() ? 1 : 0, output);
    for (Value value : values) {
      writeValue(VALUES_TAG, value, output);
    }
    return UnsafeByteOperations.unsafeWrap(output.array(), 0, output.position());
  }

  private static int measureValue(@Nullable Value value) {
    return value == null ? 0 : measureField(value.getLength());
  }

  private static int measureField(int length) {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length;
  }

  private static void writeNumber(int tag, int number, ByteBuffer output) {
    if (number != 0) {
      writeTagAndVarint(tag, number, output);
    }
  }

  private static void writeValue(int tag, @Nullable Value value, ByteBuffer output) {
    if (value != null) {
      writeTagAndVarint(tag, value.getLength(), output);
      value.copyTo(output);
    }
  }

  private static void writeTagAndVarint(int tag, int number, ByteBuffer output) {
    output.put((byte) tag);
    int rest = number;
    for (; (rest & ~0x7f) != 0; rest >>>= 7) {
      output.put((byte) (rest | 0x80));
    }
    output.put((byte) rest);
  }

  /** Returns the form of bounds in memory, in which the messages are a repeated field. */
  static byte[] joinList(List<ByteString> columns) {
    ByteString[] messages = columns.toArray(new ByteString[0]);
    int size = 0;
    for (ByteString message : messages) {
      size += measureField(message.size());
    }
    ByteBuffer output = ByteBuffer.allocate(size);
    for (ByteString message : messages) {
      writeTagAndVarint(COLUMNS_TAG, message.size(), output);
      message.copyTo(output);
    }
    return output.array();
  }

  /** Reverses {@link #joinList}, without copying. */
  static List<ByteString> splitList(byte[] list) {
    List<ByteString> columns = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(list);
    try {
      while (input.readTag() != 0) {
        int length = input.readRawVarint32();
        columns.add(UnsafeByteOperations.unsafeWrap(list, input.getTotalBytesRead(), length));
        input.skipRawBytes(length);
      }
      return columns;
    } catch (IOException e) {
      throw Messages.createMalformedError(e);
    }
  }

  static void decodeColumns(byte[] list, BiConsumer<Integer, ColumnBounds> visitor) {
    CodedInputStream input = CodedInputStream.newInstance(list);
    try {
      while (input.readTag() != 0) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        visitor.accept(readColumnId(list, input), readBounds(list, input));
        input.popLimit(outerLimit);
      }
    } catch (IOException e) {
      throw Messages.createMalformedError(e);
    }
  }

  static @Nullable ColumnBounds decodeColumn(byte[] list, int columnId) {
    CodedInputStream input = CodedInputStream.newInstance(list);
    try {
      while (input.readTag() != 0) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        if (readColumnId(list, input) == columnId) {
          return readBounds(list, input);
        }
        input.skipRawBytes(input.getBytesUntilLimit());
        input.popLimit(outerLimit);
      }
      return null;
    } catch (IOException e) {
      throw Messages.createMalformedError(e);
    }
  }

  /** Every release has written the id as the first field. */
  private static int readColumnId(byte[] list, CodedInputStream input) throws IOException {
    if (input.isAtEnd() || list[input.getTotalBytesRead()] != COLUMN_ID_TAG) {
      return 0;
    }
    input.skipRawBytes(1);
    return input.readUInt32();
  }

  private static ColumnBounds readBounds(byte[] list, CodedInputStream input) throws IOException {
    Value min = null;
    Value max = null;
    boolean hasNulls = false;
    boolean onlyNulls = false;
    List<Value> values = new ArrayList<>();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case MIN_TAG -> min = readValue(list, input);
        case MAX_TAG -> max = readValue(list, input);
        case HAS_NULLS_TAG -> hasNulls = input.readBool();
        case ONLY_NULLS_TAG -> onlyNulls = input.readBool();
        case VALUES_TAG -> values.add(readValue(list, input));
        case COLUMN_ID_TAG -> throw new IOException("column_id is not the first field");
        default -> input.skipField(tag);
      }
    }
    return values.isEmpty()
        ? new ColumnBounds(min, max, hasNulls, onlyNulls)
        : new ColumnBounds(values.getFirst(), values.getLast(), hasNulls, false, values);
  }

  private static Value readValue(byte[] list, CodedInputStream input) throws IOException {
    int length = input.readRawVarint32();
    input.skipRawBytes(length);
    return Value.ofBytes(list, input.getTotalBytesRead() - length, length);
  }
}
