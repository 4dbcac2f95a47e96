package dev.lockstep.parquet.read;

import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.codec.HybridDecoder;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.read.PageReader.Page;
import dev.lockstep.parquet.write.RowGroupLimits;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a range of rows of one column chunk into a primitive array. */
public final class VectorDecoder {
  private static final int INDEX_BUFFER_SIZE = 1024;

  /**
   * The decoded rows.
   *
   * @param values per row: an index into {@code dictionary} if there is one; else the bits of a
   *     double if {@code isFloatingPoint}; else an integer, a boolean, an unscaled decimal, epoch
   *     days or epoch microseconds. Undefined for a NULL.
   * @param dictionary instances of String, ByteString, UUID or BigInteger, which may repeat
   */
  @SuppressWarnings("ArrayRecordComponent") // The caller takes the array over.
  public record Result(
      long[] values, BitSet nulls, @Nullable List<Object> dictionary, boolean isFloatingPoint) {}

  private final ValueConverter converter;
  private final long[] values;
  private final int targetRowCount;
  private final BitSet nulls = new BitSet(0);
  private int[] indexBuffer = {};
  private int rowCount;

  private VectorDecoder(ValueConverter converter, long[] values, int targetRowCount) {
    this.targetRowCount = targetRowCount;
    this.converter = converter;
    this.values = values;
  }

  /**
   * Fills {@code values}, from row {@code firstRow} of the chunk on.
   *
   * @param scale the scale to which decimals are converted, at least that of the column
   * @throws InvalidInputException if the values exceed a limit of size
   */
  public static Result decodeRows(
      ByteSource source,
      ParquetColumn column,
      ChunkLocation chunk,
      int scale,
      long firstRow,
      long[] values)
      throws IOException {
    return decodeRows(source, column, chunk, scale, firstRow, values, values.length);
  }

  /** Fills only the first {@code rowCount} of {@code values}. */
  public static Result decodeRows(
      ByteSource source,
      ParquetColumn column,
      ChunkLocation chunk,
      int scale,
      long firstRow,
      long[] values,
      int rowCount)
      throws IOException {
    ValueConverter converter = new ValueConverter(column, scale);
    VectorDecoder decoder = new VectorDecoder(converter, values, rowCount);
    PageReader pages = new PageReader(source, column, chunk, RowGroupLimits.TARGET_BYTES);
    pages.reusePageBuffer();
    LargePage dictionary = pages.openLargeDictionary();
    if (dictionary != null) {
      converter.deferDictionary(dictionary.getRemainingCount());
    }
    long skipCount = firstRow;
    try (PagePermit permit = new PagePermit()) {
      while (decoder.rowCount < rowCount) {
        skipCount -= pages.skipDataPages(skipCount);
        Page page = pages.readPage(permit::acquireForPage);
        if (page.isDictionary()) {
          converter.readDictionary(page);
        } else {
          decoder.decodePage(page, Math.toIntExact(skipCount));
          skipCount = 0;
        }
      }
    }
    pages.releasePageBuffer();
    if (dictionary != null) {
      converter.readUsedEntries(dictionary);
      dictionary.close();
    }
    return new Result(
        decoder.values, decoder.nulls, converter.getObjects(), converter.isFloatingPoint());
  }

  private void decodePage(Page page, int skippedRowCount) {
    int count = Math.min(page.valueCount() - skippedRowCount, targetRowCount - rowCount);
    int skippedValueCount = skippedRowCount;
    int valueCount = count;
    HybridDecoder levels = page.definitionLevels();
    if (levels != null) {
      skippedValueCount = skippedRowCount - levels.readZeros(skippedRowCount, new BitSet(), 0);
      valueCount = count - levels.readZeros(count, nulls, rowCount);
    }
    if (valueCount > 0 && page.hasDictionaryIndexes()) {
      readIndexes(page, skippedValueCount, valueCount);
    } else if (valueCount > 0) {
      converter.readValues(page, skippedValueCount, values, rowCount, valueCount);
    }
    spreadValues(rowCount + valueCount, rowCount + count);
    rowCount += count;
  }

  /**
   * Moves the values of a page, which are stored without gaps up to {@code valueEnd}, to their
   * rows.
   */
  private void spreadValues(int valueEnd, int rowEnd) {
    int source = valueEnd;
    for (int end = rowEnd; end > source && source > rowCount; ) {
      int start = nulls.previousSetBit(end - 1) + 1;
      source -= end - start;
      System.arraycopy(values, source, values, start, end - start);
      end = nulls.previousClearBit(start - 1) + 1;
    }
  }

  private void readIndexes(Page page, int skippedCount, int count) {
    HybridDecoder indexes = new HybridDecoder(page.values(), page.values().get());
    indexes.skipValues(skippedCount);
    if (indexBuffer.length == 0) {
      indexBuffer = new int[Math.min(targetRowCount, INDEX_BUFFER_SIZE)];
    }
    for (int start = 0; start < count; start += indexBuffer.length) {
      int length = Math.min(indexBuffer.length, count - start);
      indexes.readInts(indexBuffer, length);
      converter.resolveIndexes(indexBuffer, values, rowCount + start, length);
    }
  }
}
