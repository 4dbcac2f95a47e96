package dev.lockstep.parquet.metadata;

import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.RowGroup;

/** Where a column chunk is in its file, and how its pages are compressed. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public record ChunkLocation(
    long offset, long length, long uncompressedLength, CompressionCodec codec) {
  public static ChunkLocation of(RowGroup rowGroup, ParquetColumn column) {
    ColumnMetaData chunk = column.getChunk(rowGroup);
    return new ChunkLocation(
        ParquetFooter.getChunkOffset(chunk),
        chunk.getTotal_compressed_size(),
        chunk.getTotal_uncompressed_size(),
        chunk.getCodec());
  }
}
