package dev.lockstep.parquet;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;

/** Compresses the pages of consecutive column chunks and appends them to a buffer. */
final class PageWriter {
  /** Below this size, setting up zstd costs the writer and every reader more than it saves. */
  private static final int MIN_COMPRESSED_PAGE_BYTES = 1024;

  private final ByteSink output;
  private final ThriftStructs headers;
  private final ByteSink page = new ByteSink(256);
  private byte[] compressed = new byte[0];
  private @Nullable CompressionCodec codec;
  private long savedBytes;
  private int chunkOffset;

  PageWriter(ByteSink output) {
    this.output = output;
    this.headers = new ThriftStructs(output);
    this.chunkOffset = output.getSize();
  }

  /** Returns the buffer that receives the content of the next page. */
  ByteSink getPage() {
    return page;
  }

  /** Returns the offset in the chunk of the next page. */
  int getOffset() {
    return output.getSize() - chunkOffset;
  }

  /** Leaves the pages of the next chunk uncompressed. */
  void skipCompression() {
    codec = CompressionCodec.UNCOMPRESSED;
  }

  /** Writes the buffered page. The first page of a chunk decides the codec for all of them. */
  void writePage(PageHeader header, boolean isOnlyPage) {
    if (codec == null) {
      boolean isSmall = isOnlyPage && page.getSize() < MIN_COMPRESSED_PAGE_BYTES;
      codec = isSmall ? CompressionCodec.UNCOMPRESSED : CompressionCodec.ZSTD;
    }
    boolean isCompressed = codec == CompressionCodec.ZSTD;
    int size = isCompressed ? compressPage() : page.getSize();
    headers.writeStruct(
        header.setUncompressed_page_size(page.getSize()).setCompressed_page_size(size));
    output.write(isCompressed ? compressed : page.getArray(), 0, size);
    savedBytes += page.getSize() - size;
    page.clear();
  }

  /** Returns metadata with the chunk's codec and sizes. The next page starts a new chunk. */
  ColumnMetaData finishChunk() {
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setCodec(requireNonNull(codec))
            .setTotal_compressed_size(getOffset())
            .setTotal_uncompressed_size(getOffset() + savedBytes);
    codec = null;
    savedBytes = 0;
    chunkOffset = output.getSize();
    return metadata;
  }

  private int compressPage() {
    int maxSize = Math.toIntExact(Zstd.compressBound(page.getSize()));
    if (compressed.length < maxSize) {
      compressed = new byte[maxSize];
    }
    return ZstdContexts.compressBytes(page.getArray(), page.getSize(), compressed);
  }
}
