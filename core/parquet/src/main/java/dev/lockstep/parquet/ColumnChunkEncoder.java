package dev.lockstep.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Encodes one column of one row group, and computes its statistics. */
final class ColumnChunkEncoder {
  private static final int MAX_PAGE_ROW_COUNT = 20_480;

  /** For fewer values, a dictionary page costs more time than it saves bytes. */
  private static final int MIN_DICTIONARY_VALUE_COUNT = 2_048;

  private static final int MIN_VALUES_PER_DICTIONARY_ENTRY = 8;

  private final Column column;
  private final ColumnBuffer values;

  /** The distinct values if they are few, and otherwise all values. */
  private final ColumnBuffer entries;

  private final ChunkStatistics statistics;

  /** Each value's index in {@link #entries}, or null if the chunk has no dictionary page. */
  private final int @Nullable [] entryIndexes;

  ColumnChunkEncoder(ColumnBuffer values) {
    this.column = values.getColumn();
    this.values = values;
    checkArgument(
        column.nullable() || values.getNullCount() == 0, "NULL in NOT NULL column %s", column);
    TypeKind kind = column.type().kind();
    int valueCount = values.getValueCount();
    boolean allowsDictionaryPage =
        valueCount >= MIN_DICTIONARY_VALUE_COUNT
            && kind != TypeKind.BOOLEAN
            && kind != TypeKind.BLOB;
    Optional<Dictionary> dictionary = Optional.empty();
    if (allowsDictionaryPage) {
      dictionary =
          Dictionary.build(
              values, valueCount / MIN_VALUES_PER_DICTIONARY_ENTRY, /* keepsIndexes= */ true);
    } else if (ChunkStatistics.isListed(kind)) {
      dictionary =
          Dictionary.build(values, ColumnBounds.MAX_VALUE_COUNT, /* keepsIndexes= */ false);
    }
    this.entries = dictionary.map(Dictionary::copyEntries).orElse(values);
    this.statistics = new ChunkStatistics(entries, values.getNullCount());
    // A dictionary that holds -0.0 would make every Iceberg export rewrite the file.
    this.entryIndexes =
        dictionary
            .filter(_ -> allowsDictionaryPage && !statistics.hasNegativeZero())
            .map(Dictionary::getEntryIndexes)
            .orElse(null);
  }

  ColumnBounds computeBounds() {
    return statistics.computeBounds();
  }

  ColumnMetaData writeChunk(PageWriter writer) {
    try {
      int chunkOffset = writer.getOffset();
      if (entryIndexes != null) {
        writeDictionaryPage(writer);
      }
      int dataOffset = writer.getOffset();
      writeDataPages(writer);
      ColumnMetaData metadata =
          writer
              .finishChunk()
              .setType(ParquetTypes.getPhysicalType(column.type()))
              .setPath_in_schema(List.of(column.getPhysicalName()))
              .setNum_values(values.getRowCount())
              .setData_page_offset(dataOffset)
              .setStatistics(statistics.toParquet());
      return entryIndexes == null
          ? metadata.setEncodings(List.of(Encoding.PLAIN, Encoding.RLE))
          : metadata
              .setEncodings(List.of(Encoding.PLAIN, Encoding.RLE, Encoding.RLE_DICTIONARY))
              .setDictionary_page_offset(chunkOffset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeDictionaryPage(PageWriter writer) throws IOException {
    PlainEncoder.writeValues(entries, 0, entries.getValueCount(), writer.getPage());
    writer.writePage(
        new PageHeader()
            .setType(PageType.DICTIONARY_PAGE)
            .setDictionary_page_header(
                new DictionaryPageHeader(entries.getValueCount(), Encoding.PLAIN)),
        /* isOnlyPage= */ false);
  }

  private void writeDataPages(PageWriter writer) throws IOException {
    Encoding encoding = entryIndexes == null ? Encoding.PLAIN : Encoding.RLE_DICTIONARY;
    ByteSink page = writer.getPage();
    int start = 0;
    for (int firstRow = 0; firstRow < values.getRowCount(); firstRow += MAX_PAGE_ROW_COUNT) {
      int rowCount = Math.min(MAX_PAGE_ROW_COUNT, values.getRowCount() - firstRow);
      BitSet nullRows = values.getNullRows().get(firstRow, firstRow + rowCount);
      int end = start + rowCount - nullRows.cardinality();
      if (column.nullable()) {
        HybridEncoder.writeDefinitionLevels(nullRows, rowCount, page);
      }
      if (entryIndexes == null) {
        PlainEncoder.writeValues(values, start, end, page);
      } else {
        int bitWidth = Math.max(1, IntMath.log2(entries.getValueCount(), RoundingMode.CEILING));
        page.write(bitWidth);
        HybridEncoder.writeRun(Arrays.copyOfRange(entryIndexes, start, end), bitWidth, page);
      }
      writer.writePage(
          new PageHeader()
              .setType(PageType.DATA_PAGE)
              .setData_page_header(
                  new DataPageHeader(rowCount, encoding, Encoding.RLE, Encoding.RLE)),
          /* isOnlyPage= */ values.getRowCount() <= MAX_PAGE_ROW_COUNT);
      start = end;
    }
  }
}
