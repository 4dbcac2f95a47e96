package dev.lockstep.parquet.read;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.io.LittleEndianDataInputStream;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.codec.HybridDecoder;
import dev.lockstep.parquet.codec.HybridEncoder;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.read.PageReader.Page;
import dev.lockstep.parquet.write.RowGroupLimits;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Streams a page of strings or blobs in memory that does not depend on its size. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
final class LargePage {
  static final int NULL_LENGTH = -1;

  private static final int PART_BYTES = 1 << 20;

  /** Older files can hold values above {@link RowGroupLimits#MAX_VALUE_BYTES}. */
  private static final long MAX_READABLE_VALUE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, RowGroupLimits.MAX_VALUE_BYTES, 1 << 30);

  private final LittleEndianDataInputStream input;
  private final boolean isDictionary;
  private final @Nullable HybridDecoder definitionLevels;
  private int remainingCount;

  /** The content of the page starts at {@code offset}, and {@link #canStream} holds for it. */
  LargePage(
      ByteSource source,
      long offset,
      PageHeader header,
      CompressionCodec codec,
      ParquetColumn column)
      throws IOException {
    InputStream stored = source.openStream(offset, header.getCompressed_page_size());
    input =
        new LittleEndianDataInputStream(
            new BufferedInputStream(
                codec == CompressionCodec.ZSTD ? new ZstdInputStream(stored) : stored));
    isDictionary = header.getType() == PageType.DICTIONARY_PAGE;
    remainingCount =
        isDictionary
            ? header.getDictionary_page_header().getNum_values()
            : header.getData_page_header().getNum_values();
    checkState(
        remainingCount >= 0
            && (!isDictionary
                || remainingCount <= header.getUncompressed_page_size() / Integer.BYTES),
        "a page has the invalid valueCount=%s",
        remainingCount);
    definitionLevels =
        isDictionary || column.isRequired()
            ? null
            : new HybridDecoder(
                ByteBuffer.wrap(readBytes(input.readInt())).order(ByteOrder.LITTLE_ENDIAN), 1);
  }

  /** Returns whether the page has the form in which both of Lockstep's encoders write strings. */
  static boolean canStream(PageHeader header, CompressionCodec codec, ParquetColumn column) {
    return column.getElement().getType() == Type.BYTE_ARRAY
        && (codec == CompressionCodec.ZSTD || codec == CompressionCodec.UNCOMPRESSED)
        && !header.isSetCrc()
        && (header.getType() == PageType.DICTIONARY_PAGE
            || (header.getType() == PageType.DATA_PAGE
                && header.getData_page_header().getEncoding() == Encoding.PLAIN));
  }

  boolean isDictionary() {
    return isDictionary;
  }

  /** Returns the number of unread values, including NULLs. */
  int getRemainingCount() {
    return remainingCount;
  }

  /** Starts the next value. Unless it is NULL, read or skip its bytes next. */
  int readLength() throws IOException {
    remainingCount--;
    if (definitionLevels != null && definitionLevels.readInt() == 0) {
      return NULL_LENGTH;
    }
    int length = input.readInt();
    checkState(length >= 0, "a value has a negative length");
    return length;
  }

  byte[] readBytes(int length) throws IOException {
    checkLength(length);
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  private static void checkLength(int length) {
    if (length > MAX_READABLE_VALUE_BYTES) {
      throw new InvalidInputException(
          "a value has %d bytes, but this node's limit is %d"
              .formatted(length, MAX_READABLE_VALUE_BYTES));
    }
  }

  /** Skips the next value, and returns its length or {@link #NULL_LENGTH}. */
  int skipValue() throws IOException {
    int length = readLength();
    input.skipNBytes(Math.max(0, length));
    return length;
  }

  /** Returns the next rows of a data page as a page of about {@link #PART_BYTES}. */
  Page readPart() throws IOException {
    ByteSink values = new ByteSink(0);
    BitSet nullRows = new BitSet();
    int rowCount = 0;
    for (; remainingCount > 0 && values.getSize() < PART_BYTES; rowCount++) {
      int length = readLength();
      if (length == NULL_LENGTH) {
        nullRows.set(rowCount);
      } else {
        checkLength(length);
        values.writeInt(length);
        values.copyFrom(input, length);
      }
    }
    ByteSink levels = new ByteSink(0);
    HybridEncoder.writeDefinitionLevels(nullRows, rowCount, levels);
    return new Page(
        /* isDictionary= */ false,
        rowCount,
        new HybridDecoder(levels.toBuffer().position(Integer.BYTES), 1),
        Encoding.PLAIN,
        values.toBuffer());
  }

  /** Frees the native decompressor. That of an abandoned page is freed by its finalizer. */
  void close() throws IOException {
    input.close();
  }
}
