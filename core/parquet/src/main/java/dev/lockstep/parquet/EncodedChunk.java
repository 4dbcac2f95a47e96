package dev.lockstep.parquet;

import dev.lockstep.format.filter.ColumnBounds;
import org.apache.parquet.format.ColumnMetaData;

/** One column of one row group. The offsets in {@code metadata} are relative to {@code pages}. */
record EncodedChunk(
    int columnId, ByteSink pages, ColumnMetaData metadata, ColumnBounds bounds, long decodedBytes) {
  static EncodedChunk encodeColumn(ColumnBuffer values) {
    ColumnChunkEncoder encoder = new ColumnChunkEncoder(values);
    ByteSink pages = new ByteSink(values.getRowCount());
    ColumnMetaData metadata = encoder.writeChunk(new PageWriter(pages));
    return new EncodedChunk(
        values.getColumn().id(),
        pages,
        metadata,
        encoder.computeBounds(),
        values.getDecodedBytes());
  }

  /** Returns the metadata for a file in which the pages start at {@code offset}. */
  ColumnMetaData describeAt(int offset) {
    ColumnMetaData moved =
        metadata.deepCopy().setData_page_offset(offset + metadata.getData_page_offset());
    return metadata.isSetDictionary_page_offset()
        ? moved.setDictionary_page_offset(offset + metadata.getDictionary_page_offset())
        : moved;
  }
}
