package dev.lockstep.parquet.read;

import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.codec.HybridDecoder;
import dev.lockstep.parquet.codec.ValueDecoders;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.read.PageReader.Page;
import dev.lockstep.parquet.write.RowGroupLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Measures the strings or blobs of one column chunk, in one streaming pass. */
public final class ValueSizes {
  private final ParquetColumn column;
  private final List<Long> rangeStarts = new ArrayList<>();

  /** The dictionary entries of the current range. A decoded range holds each of them once. */
  private final BitSet usedEntries = new BitSet();

  private int[] entryLengths = {};
  private long rowCount;
  private long rangeBytes;
  private int maxLength;

  private ValueSizes(ParquetColumn column) {
    this.column = column;
  }

  /** Reads the {@code rowCount} rows of {@code chunk}, whose type is BYTE_ARRAY. */
  public static ValueSizes measureChunk(
      ByteSource source, ParquetColumn column, ChunkLocation chunk, long rowCount)
      throws IOException {
    ValueSizes sizes = new ValueSizes(column);
    PageReader pages = new PageReader(source, column, chunk, RowGroupLimits.TARGET_BYTES);
    try (PagePermit permit = new PagePermit()) {
      while (sizes.rowCount < rowCount) {
        LargePage largePage = pages.openLargePage();
        if (largePage == null) {
          sizes.measurePage(pages.readPage(permit::acquireForPage));
        } else {
          sizes.measurePage(largePage);
          largePage.close();
        }
      }
    }
    return sizes;
  }

  /**
   * Returns the first row of each range but the first. A range has at most {@link
   * RowGroupLimits#TARGET_BYTES} of values, or one longer value.
   */
  public List<Long> getRangeStarts() {
    return rangeStarts;
  }

  public int getMaxLength() {
    return maxLength;
  }

  private void measurePage(LargePage page) throws IOException {
    if (page.isDictionary()) {
      entryLengths = new int[page.getRemainingCount()];
      for (int i = 0; i < entryLengths.length; i++) {
        entryLengths[i] = page.skipValue();
      }
    }
    while (page.getRemainingCount() > 0) {
      addRow(Math.max(0, page.skipValue()));
    }
  }

  private void measurePage(Page page) {
    if (page.isDictionary()) {
      Supplier<Object> entries = openValues(page);
      entryLengths = new int[page.valueCount()];
      for (int i = 0; i < entryLengths.length; i++) {
        entryLengths[i] = ((byte[]) entries.get()).length;
      }
      return;
    }
    HybridDecoder levels = page.definitionLevels();
    Runnable valueReader = null;
    for (int i = 0; i < page.valueCount(); i++) {
      if (levels != null && levels.readInt() == 0) {
        addRow(0);
      } else {
        // A page of NULLs may have no values to open.
        valueReader = valueReader == null ? createValueReader(page) : valueReader;
        valueReader.run();
      }
    }
  }

  private Runnable createValueReader(Page page) {
    if (page.hasDictionaryIndexes()) {
      HybridDecoder indexes = new HybridDecoder(page.values(), page.values().get());
      return () -> {
        int index = indexes.readInt();
        addRow(usedEntries.get(index) ? 0 : entryLengths[index]);
        usedEntries.set(index);
      };
    }
    Supplier<Object> values = openValues(page);
    return () -> addRow(((byte[]) values.get()).length);
  }

  private Supplier<Object> openValues(Page page) {
    return ValueDecoders.create(
        page.encoding(), column.getElement(), page.values(), page.valueCount());
  }

  private void addRow(int length) {
    if (length > 0 && rangeBytes > 0 && rangeBytes + length > RowGroupLimits.TARGET_BYTES) {
      rangeStarts.add(rowCount);
      rangeBytes = 0;
      usedEntries.clear();
    }
    rangeBytes += length;
    maxLength = Math.max(maxLength, length);
    rowCount++;
  }
}
