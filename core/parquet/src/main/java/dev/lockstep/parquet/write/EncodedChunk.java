package dev.lockstep.parquet.write;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.codec.ByteSink;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Describes one column of one row group. */
record EncodedChunk(
    Column column,
    int rowCount,
    int nullCount,
    Encoding encoding,
    PageWriter.Pages pages,
    @Nullable Statistics statistics,
    ColumnBounds bounds,
    long decodedBytes) {
  static EncodedChunk encodeColumn(
      ColumnBuffer values, EncodingProfile profile, PageWriter writer) {
    return new ColumnChunkEncoder(values, profile).writeChunk(writer);
  }

  /** A chunk with a buffer of its own, so that columns can be encoded concurrently. */
  record Buffered(EncodedChunk chunk, ByteSink pages) {

    static Buffered encodeColumn(ColumnBuffer values) {
      ByteSink pages = new ByteSink(values.getRowCount());
      return new Buffered(
          EncodedChunk.encodeColumn(values, EncodingProfile.PORTABLE, new PageWriter(pages)),
          pages);
    }
  }
}
