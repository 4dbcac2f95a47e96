package dev.lockstep.parquet.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.codec.DeltaEncoder;
import dev.lockstep.parquet.codec.HybridEncoder;
import dev.lockstep.parquet.metadata.ParquetTypes;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.Optional;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Encodes one column of one row group, and computes its statistics. */
public final class ColumnChunkEncoder {
  /** For fewer values, a dictionary page costs more time than it saves bytes. */
  private static final int MIN_DICTIONARY_VALUE_COUNT = 2_048;

  private static final int MIN_VALUES_PER_DICTIONARY_ENTRY = 8;

  /** Fewer values are smaller without the padding of a delta block or a dictionary's header. */
  private static final int MIN_FAST_VALUE_COUNT = 16;

  private static final int MIN_FAST_COMPRESSED_BYTES = 8 << 10;

  private final EncodingProfile profile;
  private final Column column;
  private final ColumnBuffer values;

  /** The distinct values if they are few, and otherwise all values. */
  private final ColumnBuffer entries;

  private final ChunkStatistics statistics;

  /** Each value's index in {@link #entries}, or null if the chunk has no dictionary page. */
  private final int @Nullable [] entryIndexes;

  private final Optional<Dictionary> pooledDictionary;

  public ColumnChunkEncoder(ColumnBuffer values, EncodingProfile profile) {
    this.profile = profile;
    this.column = values.getColumn();
    this.values = values;
    checkArgument(
        column.nullable() || values.getNullCount() == 0, "NULL in NOT NULL column %s", column);
    if (values.getDecodedBytes() > RowGroupLimits.MAX_VALUE_BYTES) {
      RowGroupLimits.checkValueLength(column, values.getMaxLength());
    }
    TypeKind kind = column.type().kind();
    int valueCount = values.getValueCount();
    boolean allowsDictionaryPage =
        (profile == EncodingProfile.FAST
                ? values.isBinary() && valueCount >= 2 * MIN_FAST_VALUE_COUNT
                : valueCount >= MIN_DICTIONARY_VALUE_COUNT)
            && kind != TypeKind.BOOLEAN
            && kind != TypeKind.BLOB;
    Optional<Dictionary> dictionary = Optional.empty();
    if (allowsDictionaryPage) {
      dictionary =
          Dictionary.build(
              values,
              Math.max(ColumnBounds.MAX_VALUE_COUNT, valueCount / MIN_VALUES_PER_DICTIONARY_ENTRY),
              /* keepsIndexes= */ true);
    } else if (ChunkStatistics.isListed(kind)) {
      dictionary =
          Dictionary.build(values, ColumnBounds.MAX_VALUE_COUNT, /* keepsIndexes= */ false);
    }
    this.pooledDictionary = dictionary;
    this.entries = dictionary.map(Dictionary::copyEntries).orElse(values);
    this.statistics = new ChunkStatistics(entries, values.getNullCount());
    // A dictionary that holds -0.0 would make every Iceberg export rewrite the file.
    this.entryIndexes =
        dictionary
            .filter(_ -> allowsDictionaryPage && !statistics.hasNegativeZero())
            .map(Dictionary::getEntryIndexes)
            .orElse(null);
  }

  public ColumnBounds computeBounds() {
    return statistics.computeBounds();
  }

  /**
   * With {@code levels}, the values are the scalars of {@code rowCount} rows of a nested column.
   * Call it only once.
   */
  EncodedChunk writeChunk(PageWriter writer, @Nullable ShreddedColumn levels, int rowCount) {
    Encoding encoding = chooseEncoding();
    if (encoding == Encoding.DELTA_BINARY_PACKED
        || (profile == EncodingProfile.FAST
            && !(values.isBinary() && entries.getDecodedBytes() >= MIN_FAST_COMPRESSED_BYTES))) {
      writer.skipCompression();
    }
    if (entryIndexes != null) {
      PlainEncoder.writeValues(entries, 0, entries.getValueCount(), writer.getPage());
      writer.writeDictionaryPage(entries.getValueCount());
    }
    writeDataPages(encoding, writer, levels, rowCount);
    pooledDictionary.ifPresent(Dictionary::releaseMemory);
    return new EncodedChunk(
        column,
        rowCount,
        values.getRowCount(),
        values.getNullCount(),
        encoding,
        writer.finishChunk(),
        profile == EncodingProfile.FAST ? null : statistics.toParquet(),
        statistics.computeBounds(),
        values.getDecodedBytes());
  }

  private Encoding chooseEncoding() {
    if (entryIndexes != null) {
      return Encoding.RLE_DICTIONARY;
    }
    // A delta needs one bit more than the span. Wider ones save nothing, and could overflow.
    int maxSpanBits =
        switch (ParquetTypes.getPhysicalType(column.type())) {
          case INT32 -> 27;
          case INT64 -> 55;
          default -> -1;
        };
    return profile != EncodingProfile.PORTABLE
            && values.getValueCount() >= MIN_FAST_VALUE_COUNT
            && statistics.getSpanBits() <= maxSpanBits
        ? Encoding.DELTA_BINARY_PACKED
        : Encoding.PLAIN;
  }

  private void writeDataPages(
      Encoding encoding, PageWriter writer, @Nullable ShreddedColumn levels, int chunkRowCount) {
    ByteSink page = writer.getPage();
    int maxPageRowCount = writer.getMaxPageRowCount();
    int start = 0;
    for (int pageStart = 0; pageStart < chunkRowCount; pageStart += maxPageRowCount) {
      int pageEnd = Math.min(pageStart + maxPageRowCount, chunkRowCount);
      int firstRow = levels == null ? pageStart : levels.getRowStart(pageStart);
      int rowCount = (levels == null ? pageEnd : levels.getRowStart(pageEnd)) - firstRow;
      BitSet nullRows =
          values.getNullCount() == 0
              ? values.getNullRows()
              : values.getNullRows().get(firstRow, firstRow + rowCount);
      int end = start + rowCount - nullRows.cardinality();
      if (levels != null) {
        levels.writeLevels(firstRow, rowCount, page);
      } else if (column.nullable()) {
        HybridEncoder.writeDefinitionLevels(nullRows, rowCount, page);
      }
      if (encoding == Encoding.DELTA_BINARY_PACKED) {
        DeltaEncoder.writeValues(values.getNumbers(), start, end, page);
      } else if (entryIndexes == null) {
        PlainEncoder.writeValues(values, start, end, page);
      } else {
        int bitWidth = Math.max(1, IntMath.log2(entries.getValueCount(), RoundingMode.CEILING));
        page.write(bitWidth);
        HybridEncoder.writeRun(entryIndexes, start, end - start, bitWidth, page);
      }
      writer.writeDataPage(rowCount, encoding, /* isOnlyPage= */ chunkRowCount <= maxPageRowCount);
      start = end;
    }
  }
}
