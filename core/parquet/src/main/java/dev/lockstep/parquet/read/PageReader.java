package dev.lockstep.parquet.read;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.common.ArrayPool;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.DeprecatedLz4;
import dev.lockstep.parquet.codec.HybridDecoder;
import dev.lockstep.parquet.codec.PageBytes;
import dev.lockstep.parquet.codec.ZstdContexts;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.LeafSource;
import dev.lockstep.parquet.metadata.OwnMetadata;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ThriftStructs;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntConsumer;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.brotli.dec.BrotliInputStream;
import org.jspecify.annotations.Nullable;

/** Reads, verifies and decompresses the pages of one column chunk. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
final class PageReader {
  /** The limit of a page that is not streamed. */
  private static final int MAX_PAGE_BYTES = 128 << 20;

  private static final int TYPICAL_HEADER_BYTES = 1 << 10;

  /**
   * A data page or a dictionary page.
   *
   * @param valueCount includes NULLs
   * @param definitionLevels null if the page cannot hold a NULL
   * @param repetitionLevels null unless the column is in a list or map
   */
  record Page(
      boolean isDictionary,
      int valueCount,
      @Nullable HybridDecoder definitionLevels,
      Encoding encoding,
      ByteBuffer values,
      @Nullable HybridDecoder repetitionLevels) {
    Page(
        boolean isDictionary,
        int valueCount,
        @Nullable HybridDecoder definitionLevels,
        Encoding encoding,
        ByteBuffer values) {
      this(isDictionary, valueCount, definitionLevels, encoding, values, null);
    }

    boolean hasDictionaryIndexes() {
      return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY;
    }
  }

  private final ByteSource source;
  private final ParquetColumn column;
  private final CompressionCodec codec;
  private final long endOffset;
  private final int minStreamedBytes;
  private final boolean mayHaveLargePage;

  /** Null unless {@link #column} is stored for a struct's scalar field. */
  private final @Nullable LeafSource field;

  /** Not null if the pages that this reader returns are assembled from the stored ones. */
  private final @Nullable LeafAssembler assembler;

  private long offset;
  private boolean hasDictionary;

  /** Null unless {@link #reusePageBuffer} was called. */
  private byte @Nullable [] pageBuffer;

  /** The data page that {@link #readPage} is returning in parts. */
  private @Nullable LargePage streamedPage;

  PageReader(ByteSource source, RowGroup rowGroup, ParquetColumn column) {
    this(source, column, ChunkLocation.of(rowGroup, column), Integer.MAX_VALUE);
  }

  /** Streams the pages of strings and blobs that exceed {@code minStreamedBytes}. */
  PageReader(ByteSource source, ParquetColumn column, ChunkLocation chunk, int minStreamedBytes) {
    this.minStreamedBytes = minStreamedBytes;
    this.field = column.getLeafSource();
    this.mayHaveLargePage = field == null && chunk.uncompressedLength() > minStreamedBytes;
    this.source = source;
    this.column = field == null ? column : field.stored();
    this.assembler =
        column.needsAssembly()
            ? new LeafAssembler(
                new PageReader(source, this.column, chunk, Integer.MAX_VALUE), field)
            : null;
    this.codec = chunk.codec();
    this.offset = chunk.offset();
    this.endOffset = offset + chunk.length();
  }

  /**
   * Skips whole data pages, and the first rows of a streamed one. Returns the number of skipped
   * rows, at most {@code maxRowCount}.
   */
  long skipDataPages(long maxRowCount) throws IOException {
    if (assembler != null) {
      assembler.skipRows(maxRowCount);
      return maxRowCount;
    }
    long skippedCount = 0;
    while (skippedCount < maxRowCount && streamedPage == null) {
      long pageOffset = offset;
      PageHeader header = readHeader();
      int rowCount =
          header.isSetData_page_header()
              ? header.getData_page_header().getNum_values()
              : header.isSetData_page_header_v2()
                  ? header.getData_page_header_v2().getNum_values()
                  : 0;
      if (header.isSetDictionary_page_header() || skippedCount + rowCount > maxRowCount) {
        offset = pageOffset;
        break;
      }
      offset += header.getCompressed_page_size();
      skippedCount += rowCount;
    }
    if (skippedCount < maxRowCount && startStreaming()) {
      for (; skippedCount < maxRowCount; skippedCount++) {
        var _ = streamedPage.skipValue();
      }
    }
    return skippedCount;
  }

  /** Makes each page valid only until the next is read, or {@link #releasePageBuffer} is called. */
  void reusePageBuffer() {
    // Only this decompressor accepts an output that is longer than the page.
    pageBuffer = codec == CompressionCodec.ZSTD ? new byte[0] : null;
  }

  void releasePageBuffer() {
    if (pageBuffer != null) {
      ArrayPool.BYTES.releaseArray(pageBuffer);
      pageBuffer = null;
    }
  }

  /** Takes the next page if it is to be streamed, and otherwise returns null. */
  @Nullable LargePage openLargePage() throws IOException {
    return openLargePage(/* acceptsDictionary= */ true, /* acceptsData= */ true);
  }

  /** Like {@link #openLargePage()}, for a dictionary page. */
  @Nullable LargePage openLargeDictionary() throws IOException {
    return openLargePage(/* acceptsDictionary= */ true, /* acceptsData= */ false);
  }

  private @Nullable LargePage openLargePage(boolean acceptsDictionary, boolean acceptsData)
      throws IOException {
    if (!mayHaveLargePage) {
      return null;
    }
    long pageOffset = offset;
    PageHeader header = readHeader();
    if (header.getUncompressed_page_size() <= minStreamedBytes
        || !LargePage.canStream(header, codec, column)
        || !(header.isSetDictionary_page_header() ? acceptsDictionary : acceptsData)) {
      offset = pageOffset;
      return null;
    }
    checkState(header.getCompressed_page_size() <= endOffset - offset, "a page is truncated");
    LargePage page = new LargePage(source, offset, header, codec, column);
    offset += header.getCompressed_page_size();
    return page;
  }

  private void closeFinishedPage() throws IOException {
    if (streamedPage != null && streamedPage.getRemainingCount() == 0) {
      streamedPage.close();
      streamedPage = null;
    }
  }

  private boolean startStreaming() throws IOException {
    if (streamedPage == null) {
      streamedPage = openLargePage(/* acceptsDictionary= */ false, /* acceptsData= */ true);
    }
    return streamedPage != null;
  }

  /** Returns the next page, or the next part of a streamed data page. */
  Page readPage() throws IOException {
    return readPage(_ -> {});
  }

  /** Also calls {@code sizeListener} with the size of each whole page, before it is allocated. */
  Page readPage(IntConsumer sizeListener) throws IOException {
    if (assembler != null) {
      return assembler.readPage();
    }
    Page page = readStoredPage(sizeListener);
    return field == null ? page : LeafAssembler.flattenLevels(page, field.valueLevel());
  }

  boolean isExhausted() {
    return offset >= endOffset;
  }

  private Page readStoredPage(IntConsumer sizeListener) throws IOException {
    while (true) {
      if (startStreaming()) {
        Page part = streamedPage.readPart();
        closeFinishedPage();
        return part;
      }
      PageHeader header = readHeader();
      int size = header.getUncompressed_page_size();
      sizeListener.accept(size);
      ByteBuffer content = readContent(header);
      switch (header.getType()) {
        case DICTIONARY_PAGE -> {
          return openDictionaryPage(header, decompress(content, size));
        }
        case DATA_PAGE -> {
          return openDataPage(header.getData_page_header(), decompress(content, size));
        }
        case DATA_PAGE_V2 -> {
          return openDataPageV2(header.getData_page_header_v2(), content, size);
        }
        case INDEX_PAGE -> {}
      }
    }
  }

  /**
   * Skips all pages, and returns the heap that their reader needs: the dictionary and the largest
   * other page. Damage ends the count, because the decoder reports it with its position.
   */
  long measurePageBytes(int bytesPerDictionaryEntry) {
    long dictionaryBytes = 0;
    long maxDataBytes = 0;
    try {
      while (offset < endOffset) {
        PageHeader header = readHeader();
        offset += header.getCompressed_page_size();
        int size = header.getUncompressed_page_size();
        checkState(size >= 0 && size <= MAX_PAGE_BYTES, "a page has an invalid size");
        if (header.isSetDictionary_page_header()) {
          long entryCount = Math.clamp(header.getDictionary_page_header().getNum_values(), 0, size);
          dictionaryBytes = size + entryCount * bytesPerDictionaryEntry;
        } else {
          maxDataBytes = Math.max(maxDataBytes, size);
        }
      }
    } catch (IOException | RuntimeException expected) {
      // The decoder fails at the same page.
    }
    return dictionaryBytes + maxDataBytes;
  }

  /** A header does not record its length, and its statistics can be long. */
  private PageHeader readHeader() throws IOException {
    for (int maxLength = TYPICAL_HEADER_BYTES; ; maxLength *= 16) {
      ByteBuffer input = source.readRange(offset, Math.clamp(endOffset - offset, 0, maxLength));
      PageHeader header = OwnMetadata.tryReadPageHeader(input);
      try {
        if (header == null) {
          header = new PageHeader();
          ThriftStructs.readStruct(input, header);
        }
      } catch (IOException e) {
        if (input.limit() < maxLength || maxLength > MAX_PAGE_BYTES / 16) {
          throw e;
        }
        continue;
      }
      checkState(header.getCompressed_page_size() >= 0, "a page has a negative size");
      offset += input.position();
      return header;
    }
  }

  private ByteBuffer readContent(PageHeader header) throws IOException {
    int length = header.getCompressed_page_size();
    if (Math.max(length, header.getUncompressed_page_size()) > MAX_PAGE_BYTES) {
      throw new InvalidInputException("a page exceeds the limit of " + MAX_PAGE_BYTES + " bytes");
    }
    checkState(length <= endOffset - offset, "a page is truncated");
    ByteBuffer content = source.readRange(offset, length);
    offset += length;
    checkState(content.remaining() == length, "a page is truncated");
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(content.duplicate());
      checkState((int) checksum.getValue() == header.getCrc(), "a page fails its checksum");
    }
    return content;
  }

  private Page openDictionaryPage(PageHeader header, ByteBuffer page) {
    int valueCount = header.getDictionary_page_header().getNum_values();
    checkState(
        !hasDictionary && valueCount >= 0 && valueCount <= page.remaining() + 1,
        "the dictionary is malformed");
    hasDictionary = true;
    return new Page(/* isDictionary= */ true, valueCount, null, Encoding.PLAIN, page);
  }

  private Page openDataPage(DataPageHeader header, ByteBuffer page) {
    HybridDecoder repetitionLevels = null;
    if (column.getMaxRepetitionLevel() > 0) {
      checkState(
          header.getRepetition_level_encoding() == Encoding.RLE,
          "repetition levels are not RLE-encoded");
      repetitionLevels =
          openLevels(PageBytes.readSlice(page, page.getInt()), column.getMaxRepetitionLevel());
    }
    HybridDecoder levels = null;
    if (!column.isRequired()) {
      checkState(
          header.getDefinition_level_encoding() == Encoding.RLE,
          "definition levels are not RLE-encoded");
      levels = openLevels(PageBytes.readSlice(page, page.getInt()), column.getMaxDefinitionLevel());
    }
    return new Page(
        /* isDictionary= */ false,
        header.getNum_values(),
        levels,
        header.getEncoding(),
        page,
        repetitionLevels);
  }

  private static @Nullable HybridDecoder openLevels(ByteBuffer levels, int maxLevel) {
    return maxLevel == 0
        ? null
        : new HybridDecoder(levels, Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel));
  }

  private Page openDataPageV2(DataPageHeaderV2 header, ByteBuffer content, int size)
      throws IOException {
    HybridDecoder repetitionLevels =
        openLevels(
            PageBytes.readSlice(content, header.getRepetition_levels_byte_length()),
            column.getMaxRepetitionLevel());
    ByteBuffer page = content.position(header.getRepetition_levels_byte_length());
    ByteBuffer levels = PageBytes.readSlice(page, header.getDefinition_levels_byte_length());
    return new Page(
        /* isDictionary= */ false,
        header.getNum_values(),
        openLevels(levels, column.getMaxDefinitionLevel()),
        header.getEncoding(),
        header.isIs_compressed()
            ? decompress(page, size - page.position())
            : PageBytes.readSlice(page, page.remaining()),
        repetitionLevels);
  }

  private ByteBuffer decompress(ByteBuffer content, int size) throws IOException {
    int length = content.remaining();
    if (codec == CompressionCodec.UNCOMPRESSED || length == 0) {
      return PageBytes.readSlice(content, length);
    }
    byte[] input = content.array();
    int inputOffset = content.arrayOffset() + content.position();
    if (pageBuffer != null && pageBuffer.length < size) {
      pageBuffer = ArrayPool.BYTES.growArray(pageBuffer, 0, size);
    }
    byte[] output = pageBuffer == null ? new byte[size] : pageBuffer;
    long actualSize =
        switch (codec) {
          case ZSTD -> ZstdContexts.decompressBytes(input, inputOffset, length, output);
          case SNAPPY ->
              new SnappyDecompressor().decompress(input, inputOffset, length, output, 0, size);
          case LZ4_RAW ->
              new Lz4Decompressor().decompress(input, inputOffset, length, output, 0, size);
          case LZ4 -> DeprecatedLz4.decompressPage(input, inputOffset, length, output);
          case GZIP ->
              readAndClose(
                  new GZIPInputStream(new ByteArrayInputStream(input, inputOffset, length)),
                  output);
          case BROTLI ->
              readAndClose(
                  new BrotliInputStream(new ByteArrayInputStream(input, inputOffset, length)),
                  output);
          default ->
              throw new InvalidInputException(
                  "compression %s is not supported; use ZSTD or SNAPPY".formatted(codec));
        };
    checkState(actualSize == size, "a page has %s bytes instead of %s", actualSize, size);
    return ByteBuffer.wrap(output).slice(0, size).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int readAndClose(InputStream input, byte[] output) throws IOException {
    try (input) {
      int size = input.readNBytes(output, 0, output.length);
      // Gzip verifies its checksum only at the end of the stream.
      checkState(input.read() < 0, "a page has more than %s bytes", size);
      return size;
    }
  }
}
