package dev.lockstep.parquet.read;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.write.ColumnBuffer;
import dev.lockstep.parquet.write.ColumnChunkEncoder;
import dev.lockstep.parquet.write.EncodingProfile;
import java.util.Optional;

/** Decodes whole columns of a Parquet file that is in memory. */
public final class SmallColumns {
  /** Bounds the pages of a column, and separately its binary values. */
  public static final int MAX_BYTES = 8 << 20;

  private SmallColumns() {}

  /**
   * Returns all values of {@code fileColumn}, which has the type of {@code column}, or empty if
   * they are too large. The caller bounds the row count.
   *
   * @throws InvalidInputException if a page is invalid, or a NOT NULL column holds a NULL
   */
  public static Optional<ColumnBuffer> decodeColumn(
      byte[] content, ParquetFooter footer, ParquetColumn fileColumn, Column column) {
    ByteSource source = ByteSource.ofRange(content, 0);
    if (footer.getRowGroups().stream()
        .map(rowGroup -> new PageReader(source, rowGroup, fileColumn))
        .anyMatch(pages -> pages.measurePageBytes(/* bytesPerDictionaryEntry= */ 0) > MAX_BYTES)) {
      return Optional.empty();
    }
    ColumnBuffer values =
        new ColumnBuffer(column, Math.toIntExact(footer.getRowCount()), MAX_BYTES);
    ColumnCopier.createUnconverted(source, footer, fileColumn, column, Integer.MAX_VALUE)
        .fillBuffer(values);
    if (!column.nullable() && values.getNullCount() > 0) {
      throw InvalidInputException.forNullValue(column);
    }
    return Optional.of(values).filter(_ -> values.getRowCount() == footer.getRowCount());
  }

  /** Returns the bounds that {@link ParquetEncoder} gives {@code values}. */
  public static ColumnBounds computeBounds(ColumnBuffer values) {
    return new ColumnChunkEncoder(values, EncodingProfile.FAST).computeBounds();
  }
}
