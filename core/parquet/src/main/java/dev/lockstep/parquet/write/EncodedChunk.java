package dev.lockstep.parquet.write;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.codec.ByteSink;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Describes one column of one row group.
 *
 * @param levelCount exceeds {@code rowCount} if lists have several elements; 0 for a struct's
 *     presence in a file with groups, which has no pages
 */
record EncodedChunk(
    Column column,
    int rowCount,
    int levelCount,
    int nullCount,
    Encoding encoding,
    PageWriter.Pages pages,
    @Nullable Statistics statistics,
    ColumnBounds bounds,
    long decodedBytes) {
  static EncodedChunk encodeColumn(
      ColumnBuffer values,
      @Nullable ShreddedColumn shredded,
      EncodingProfile profile,
      PageWriter writer) {
    if (shredded == null) {
      return new ColumnChunkEncoder(values, profile).writeChunk(writer, null, values.getRowCount());
    }
    Column column = values.getColumn();
    EncodedChunk scalars =
        column.role() == Column.Role.STRUCT_PRESENCE
            ? null
            : new ColumnChunkEncoder(shredded.getScalars(), profile)
                .writeChunk(writer, shredded, values.getRowCount());
    return new EncodedChunk(
        column,
        values.getRowCount(),
        scalars == null ? 0 : scalars.levelCount,
        values.getNullCount(),
        scalars == null ? Encoding.PLAIN : scalars.encoding,
        scalars == null ? PageWriter.Pages.NONE : scalars.pages,
        scalars == null ? null : scalars.statistics,
        scalars == null || column.type().isNested()
            ? new ChunkStatistics(values, values.getNullCount()).computeBounds()
            : scalars.bounds,
        values.getDecodedBytes());
  }

  boolean hasPages() {
    return levelCount > 0;
  }

  /** A chunk with a buffer of its own, so that columns can be encoded concurrently. */
  record Buffered(EncodedChunk chunk, ByteSink pages) {

    static Buffered encodeColumn(ColumnBuffer values, @Nullable ShreddedColumn shredded) {
      ByteSink pages = new ByteSink(values.getRowCount());
      return new Buffered(
          EncodedChunk.encodeColumn(
              values, shredded, EncodingProfile.PORTABLE, new PageWriter(pages)),
          pages);
    }
  }
}
