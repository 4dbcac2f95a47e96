package dev.lockstep.executor.operator.fragment;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.lockstep.executor.expression.Interval;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.rows.RowBuffer;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The rows of a fragment on their way between nodes. The encoding is never stored. */
final class FragmentCodec {
  private static final int NULL = 0;
  private static final int LONG = 1;
  private static final int DOUBLE = 2;
  private static final int TEXT = 3;
  private static final int BIG_INTEGER = 4;
  private static final int BYTES = 5;
  private static final int UUID_VALUE = 6;
  private static final int INTERVAL = 7;
  private static final int BIG_DECIMAL = 8;

  private FragmentCodec() {}

  /** Encodes each batch of {@code source} as its row count and then its columns. */
  static byte[] encodeRows(BatchSource source, long maxBytes) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        output.writeUInt32NoTag(batch.rowCount());
        for (Vector vector : batch.vectors()) {
          writeVector(output, vector, batch.rowCount());
        }
        output.flush();
        checkSupported(bytes.size() <= maxBytes, UnsupportedPlanException.LARGE_RESULT);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Appends the rows of {@code bytes}, whose columns have {@code types}, to {@code rows}. */
  static void decodeRows(byte[] bytes, List<ValueType> types, RowBuffer rows) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      while (!input.isAtEnd()) {
        int rowCount = input.readUInt32();
        List<Vector> vectors = new ArrayList<>();
        for (ValueType type : types) {
          Vector vector = new Vector(type.getLayout());
          vector.resize(rowCount);
          readVector(input, vector);
          vectors.add(vector);
        }
        rows.appendBatch(new Batch(vectors, rowCount));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Most keys and states are integers without NULLs, which need no tag and no object each. */
  private static void writeVector(CodedOutputStream output, Vector vector, int rowCount)
      throws IOException {
    boolean hasOnlyLongs = vector.getLayout() == Layout.LONGS;
    for (int row = 0; hasOnlyLongs && vector.mayHaveNulls() && row < rowCount; row++) {
      hasOnlyLongs = !vector.isNull(row);
    }
    output.writeBoolNoTag(hasOnlyLongs);
    if (hasOnlyLongs) {
      long[] values = vector.getLongs();
      for (int row = 0; row < rowCount; row++) {
        output.writeSInt64NoTag(values[row]);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        writeValue(output, vector.getValue(row));
      }
    }
  }

  private static void readVector(CodedInputStream input, Vector vector) throws IOException {
    if (input.readBool()) {
      long[] values = vector.getLongs();
      for (int row = 0; row < vector.getSize(); row++) {
        values[row] = input.readSInt64();
      }
    } else {
      for (int row = 0; row < vector.getSize(); row++) {
        vector.setValue(row, readValue(input));
      }
    }
  }

  private static void writeValue(CodedOutputStream output, @Nullable Object value)
      throws IOException {
    switch (value) {
      case null -> output.writeUInt32NoTag(NULL);
      case Long number -> writeTag(output, LONG).writeSInt64NoTag(number);
      case Double number -> writeTag(output, DOUBLE).writeDoubleNoTag(number);
      case String text -> writeTag(output, TEXT).writeStringNoTag(text);
      case BigInteger number ->
          writeTag(output, BIG_INTEGER).writeByteArrayNoTag(number.toByteArray());
      case ByteString bytes -> writeTag(output, BYTES).writeBytesNoTag(bytes);
      case UUID uuid -> {
        writeTag(output, UUID_VALUE).writeFixed64NoTag(uuid.getMostSignificantBits());
        output.writeFixed64NoTag(uuid.getLeastSignificantBits());
      }
      case Interval(int months, int days, long micros) -> {
        writeTag(output, INTERVAL).writeSInt32NoTag(months);
        output.writeSInt32NoTag(days);
        output.writeSInt64NoTag(micros);
      }
      case BigDecimal number -> writeTag(output, BIG_DECIMAL).writeStringNoTag(number.toString());
      default ->
          throw new UnsupportedPlanException("fragment with a " + value.getClass().getSimpleName());
    }
  }

  private static CodedOutputStream writeTag(CodedOutputStream output, int tag) throws IOException {
    output.writeUInt32NoTag(tag);
    return output;
  }

  private static @Nullable Object readValue(CodedInputStream input) throws IOException {
    int tag = input.readUInt32();
    return switch (tag) {
      case NULL -> null;
      case LONG -> Long.valueOf(input.readSInt64());
      case DOUBLE -> Double.valueOf(input.readDouble());
      case TEXT -> input.readString();
      case BIG_INTEGER -> new BigInteger(input.readByteArray());
      case BYTES -> input.readBytes();
      case UUID_VALUE -> new UUID(input.readFixed64(), input.readFixed64());
      case INTERVAL -> new Interval(input.readSInt32(), input.readSInt32(), input.readSInt64());
      case BIG_DECIMAL -> new BigDecimal(input.readString());
      default -> throw new IOException("unknown tag=" + tag + " in the rows of a fragment");
    };
  }
}
