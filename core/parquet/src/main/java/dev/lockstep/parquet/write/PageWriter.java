package dev.lockstep.parquet.write;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.ImmutableIntArray;
import dev.lockstep.common.ArrayPool;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.codec.ZstdContexts;
import dev.lockstep.parquet.metadata.CompactWriter;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Compresses the pages of consecutive column chunks and appends them to a buffer. */
final class PageWriter {
  private static final int DEFAULT_PAGE_ROW_COUNT = 20_480;

  /** Below this size, setting up zstd costs the writer and every reader more than it saves. */
  private static final int MIN_COMPRESSED_PAGE_BYTES = 1024;

  /** The pages of one chunk. Sizes include their headers, and offsets count from its start. */
  record Pages(
      CompressionCodec codec,
      int dictionaryBytes,
      int compressedBytes,
      long uncompressedBytes,
      ImmutableIntArray dataPageEnds) {
    static final Pages NONE =
        new Pages(CompressionCodec.UNCOMPRESSED, 0, 0, 0, ImmutableIntArray.of());
  }

  private final ByteSink output;
  private final CompactWriter headers;
  private final ByteSink page = ByteSink.createPooled(256);
  private byte[] compressed = new byte[0];
  private @Nullable CompressionCodec codec;
  private long savedBytes;
  private int chunkOffset;
  private int dictionaryBytes;
  private int maxPageRowCount = DEFAULT_PAGE_ROW_COUNT;

  /** Null unless the file gets a page index. */
  private ImmutableIntArray.@Nullable Builder dataPageEnds;

  PageWriter(ByteSink output) {
    this.output = output;
    this.headers = new CompactWriter(output);
    this.chunkOffset = output.getSize();
  }

  /** Makes the pages small, and records where they end. */
  void indexPages() {
    maxPageRowCount = PageIndexWriter.PAGE_ROW_COUNT;
    dataPageEnds = ImmutableIntArray.builder();
  }

  int getMaxPageRowCount() {
    return maxPageRowCount;
  }

  /** Returns the buffer that receives the content of the next page. */
  ByteSink getPage() {
    return page;
  }

  /** Returns the offset in the chunk of the next page. */
  private int getOffset() {
    return output.getSize() - chunkOffset;
  }

  /** Leaves the pages of the next chunk uncompressed. */
  void skipCompression() {
    codec = CompressionCodec.UNCOMPRESSED;
  }

  void writeDictionaryPage(int entryCount) {
    int size = startPage(PageType.DICTIONARY_PAGE, /* isOnlyPage= */ false);
    headers.startStruct(7).writeInt(1, entryCount).writeInt(2, Encoding.PLAIN.getValue());
    finishPage(size);
    dictionaryBytes = getOffset();
  }

  void writeDataPage(int rowCount, Encoding encoding, boolean isOnlyPage) {
    int size = startPage(PageType.DATA_PAGE, isOnlyPage);
    headers.startStruct(5).writeInt(1, rowCount).writeInt(2, encoding.getValue());
    headers.writeInt(3, Encoding.RLE.getValue()).writeInt(4, Encoding.RLE.getValue());
    finishPage(size);
    if (dataPageEnds != null) {
      dataPageEnds.add(getOffset());
    }
  }

  /** Returns the stored size of the buffered page. A chunk's first page decides its codec. */
  private int startPage(PageType type, boolean isOnlyPage) {
    if (codec == null) {
      boolean isSmall = isOnlyPage && page.getSize() < MIN_COMPRESSED_PAGE_BYTES;
      codec = isSmall ? CompressionCodec.UNCOMPRESSED : CompressionCodec.ZSTD;
    }
    int size = codec == CompressionCodec.ZSTD ? compressPage() : page.getSize();
    headers
        .startStruct()
        .writeInt(1, type.getValue())
        .writeInt(2, page.getSize())
        .writeInt(3, size);
    return size;
  }

  private void finishPage(int size) {
    headers.endStruct().endStruct();
    output.write(codec == CompressionCodec.ZSTD ? compressed : page.getArray(), 0, size);
    savedBytes += page.getSize() - size;
    page.clear();
  }

  /** The next page starts a new chunk. */
  Pages finishChunk() {
    Pages pages =
        new Pages(
            requireNonNull(codec),
            dictionaryBytes,
            getOffset(),
            getOffset() + savedBytes,
            dataPageEnds == null ? ImmutableIntArray.of() : dataPageEnds.build());
    dataPageEnds = dataPageEnds == null ? null : ImmutableIntArray.builder();
    dictionaryBytes = 0;
    codec = null;
    savedBytes = 0;
    chunkOffset = output.getSize();
    return pages;
  }

  /** Call it after the last chunk. */
  void releaseBuffers() {
    page.releaseMemory();
    ArrayPool.BYTES.releaseArray(compressed);
    compressed = new byte[0];
  }

  private int compressPage() {
    int maxSize = Math.toIntExact(Zstd.compressBound(page.getSize()));
    if (compressed.length < maxSize) {
      compressed = ArrayPool.BYTES.growArray(compressed, 0, maxSize);
    }
    return ZstdContexts.compressBytes(page.getArray(), page.getSize(), compressed);
  }
}
