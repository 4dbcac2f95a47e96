package dev.lockstep.parquet.codec;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import dev.lockstep.parquet.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Decoders that yield the stored values of a page, for every encoding without a dictionary. */
public final class ValueDecoders {
  private static final int INT96_BYTES = 12;

  private ValueDecoders() {}

  /** Returns a decoder of at most {@code maxCount} values from the little-endian {@code page}. */
  public static Supplier<Object> create(
      Encoding encoding, SchemaElement element, ByteBuffer page, int maxCount) {
    Type type = requireNonNull(element.getType());
    boolean isBinary = type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY;
    int byteWidth = getByteWidth(element);
    return switch (encoding) {
      case PLAIN -> createPlain(type, byteWidth, page);
      case BYTE_STREAM_SPLIT -> createPlain(type, byteWidth, interleaveStreams(page, byteWidth));
      case RLE -> {
        checkState(type == Type.BOOLEAN, "%s cannot be RLE-encoded", type);
        HybridDecoder bits = new HybridDecoder(PageBytes.readSlice(page, page.getInt()), 1);
        yield () -> bits.readInt() != 0;
      }
      case DELTA_BINARY_PACKED -> {
        checkState(type == Type.INT32 || type == Type.INT64, "%s cannot be delta-encoded", type);
        DeltaDecoder integers = new DeltaDecoder(page, maxCount);
        yield type == Type.INT64 ? integers::readLong : () -> (int) integers.readLong();
      }
      case DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY -> {
        checkState(isBinary, "%s cannot be %s-encoded", type, encoding);
        yield new DeltaByteArrays(page, maxCount, encoding == Encoding.DELTA_BYTE_ARRAY);
      }
      default ->
          throw new InvalidInputException("encoding %s is not supported".formatted(encoding));
    };
  }

  /** Returns the size of a PLAIN value, or 0 if it has no fixed number of bytes. */
  public static int getByteWidth(SchemaElement element) {
    return switch (requireNonNull(element.getType())) {
      case BOOLEAN, BYTE_ARRAY -> 0;
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> INT96_BYTES;
      case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
    };
  }

  private static Supplier<Object> createPlain(Type type, int byteWidth, ByteBuffer page) {
    return switch (type) {
      case BOOLEAN -> {
        ByteBuffer bits = page.slice();
        AtomicInteger index = new AtomicInteger();
        yield () -> PageBytes.getPackedValue(bits, index.getAndIncrement(), 1) != 0;
      }
      case INT32 -> page::getInt;
      case INT64 -> page::getLong;
      case FLOAT -> page::getFloat;
      case DOUBLE -> page::getDouble;
      case BYTE_ARRAY -> () -> PageBytes.readBytes(page, page.getInt());
      case INT96, FIXED_LEN_BYTE_ARRAY -> () -> PageBytes.readBytes(page, byteWidth);
    };
  }

  /** Converts BYTE_STREAM_SPLIT, which stores byte N of all values together, to PLAIN. */
  private static ByteBuffer interleaveStreams(ByteBuffer page, int byteWidth) {
    int valueCount = page.remaining() / byteWidth;
    byte[] plain = new byte[valueCount * byteWidth];
    for (int i = 0; i < plain.length; i++) {
      plain[i % valueCount * byteWidth + i / valueCount] = page.get();
    }
    return ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Byte arrays after their lengths, optionally sharing a prefix with their predecessor. */
  private static final class DeltaByteArrays implements Supplier<Object> {
    private final ByteBuffer page;
    private final @Nullable DeltaDecoder prefixLengths;
    private final DeltaDecoder suffixLengths;
    private byte[] previous = new byte[0];

    DeltaByteArrays(ByteBuffer page, int maxCount, boolean hasPrefixes) {
      this.page = page;
      this.prefixLengths = hasPrefixes ? DeltaDecoder.splitOff(page, maxCount) : null;
      this.suffixLengths = DeltaDecoder.splitOff(page, maxCount);
    }

    @Override
    public byte[] get() {
      int prefixLength = prefixLengths == null ? 0 : (int) prefixLengths.readLong();
      checkState(prefixLength <= previous.length, "a prefix is longer than the previous value");
      previous =
          Bytes.concat(
              Arrays.copyOf(previous, prefixLength),
              PageBytes.readBytes(page, (int) suffixLengths.readLong()));
      return previous;
    }
  }
}
