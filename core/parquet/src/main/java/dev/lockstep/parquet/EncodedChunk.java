package dev.lockstep.parquet;

import dev.lockstep.format.filter.ColumnBounds;
import org.apache.parquet.format.ColumnMetaData;

/** Describes one column of one row group. Offsets in {@code metadata} start at its first page. */
record EncodedChunk(int columnId, ColumnMetaData metadata, ColumnBounds bounds, long decodedBytes) {

  static EncodedChunk encodeColumn(
      ColumnBuffer values, EncodingProfile profile, PageWriter writer) {
    ColumnChunkEncoder encoder = new ColumnChunkEncoder(values, profile);
    return new EncodedChunk(
        values.getColumn().id(),
        encoder.writeChunk(writer),
        encoder.computeBounds(),
        values.getDecodedBytes());
  }

  /** Changes {@code metadata} for a file in which the pages start at {@code offset}. */
  void shiftOffsets(long offset) {
    metadata.setData_page_offset(offset + metadata.getData_page_offset());
    if (metadata.isSetDictionary_page_offset()) {
      metadata.setDictionary_page_offset(offset + metadata.getDictionary_page_offset());
    }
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
