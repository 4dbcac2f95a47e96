package dev.lockstep.scan.file;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.scan.ScanContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bytes of one column chunk. A very large chunk is fetched in parts. Not thread-safe. */
final class ChunkSource implements ByteSource {
  /** Fetching a range takes up to three copies of it. */
  private static final long MAX_WHOLE_CHUNK_BYTES =
      Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 16);

  private static final int PART_BYTES = 2 * ParquetTail.MAX_BLOCK_BYTES;

  /** Decodes a chunk. */
  @FunctionalInterface
  interface Decoder<T> {
    T decodeChunk(ByteSource bytes) throws IOException;
  }

  private final ScanContext context;
  private final Segment.Source source;
  private final int columnIndex;
  private final ChunkLocation chunk;
  private FileRange range;
  private byte[] content;

  /** Tells a failed fetch from a decoder's failure on damaged content. */
  private @Nullable RuntimeException fetchFailure;

  /** Blocks until it has the first range, unless that is among {@code fetchedRanges}. */
  ChunkSource(
      ScanContext context,
      Segment.Source source,
      int columnIndex,
      ChunkLocation chunk,
      Map<FileRange, byte[]> fetchedRanges) {
    this.context = context;
    this.source = source;
    this.columnIndex = columnIndex;
    this.chunk = chunk;
    FileLocation location = source.file().location();
    byte[] fetched =
        source.blocks() == null ? source.store().findSmallChunk(location, chunk) : null;
    if (fetched == null) {
      this.range = getFirstRange(source, chunk);
      fetched = fetchedRanges.get(range);
    } else {
      this.range = new FileRange(location, chunk.offset(), chunk.offset() + chunk.length(), null);
    }
    this.content = fetched == null ? fetchRange() : fetched;
  }

  static boolean isFetchedWhole(ChunkLocation chunk) {
    return chunk.length() <= MAX_WHOLE_CHUNK_BYTES;
  }

  /** Returns all of a small file, all of {@code chunk}, or the first part of a very large one. */
  static FileRange getFirstRange(Segment.Source source, ChunkLocation chunk) {
    return source.blocks() == null
        ? FileRange.ofFooter(source.file().location())
        : getRange(source, chunk, chunk.offset());
  }

  private static FileRange getRange(Segment.Source source, ChunkLocation chunk, long offset) {
    long partBytes = isFetchedWhole(chunk) ? Math.max(1, chunk.length()) : PART_BYTES;
    long start = offset - (offset - chunk.offset()) % partBytes;
    return new FileRange(
        source.file().location(),
        start,
        Math.min(start + partBytes, chunk.offset() + chunk.length()),
        source.blocks());
  }

  private byte[] fetchRange() {
    try {
      context.checkActive();
      return source.store().readRanges(context, List.of(range)).getFirst();
    } catch (RuntimeException e) {
      fetchFailure = e;
      throw e;
    }
  }

  @Override
  public ByteBuffer readRange(long offset, int maxLength) {
    int length = Math.clamp(chunk.offset() + chunk.length() - offset, 0, maxLength);
    if (offset >= range.start() && offset + length <= range.end()) {
      return ByteBuffer.wrap(content).slice((int) (offset - range.start()), length);
    }
    ByteBuffer target = ByteBuffer.allocate(length);
    while (target.hasRemaining()) {
      long position = offset + target.position();
      if (position < range.start() || position >= range.end()) {
        range = getRange(source, chunk, position);
        content = fetchRange();
      }
      int index = (int) (position - range.start());
      target.put(content, index, Math.min(target.remaining(), content.length - index));
    }
    return target.flip();
  }

  /** Runs {@code decoder}, and gives its failures an error code. */
  <T> T decodeWith(Decoder<T> decoder) {
    try {
      return decoder.decodeChunk(this);
    } catch (InvalidInputException e) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s cannot be read: %s".formatted(describeColumn(), e.getMessage()),
          e);
    } catch (IOException | RuntimeException e) {
      // The decoders leave bounds checks to ByteBuffer and to the decompressors.
      throw fetchFailure != null
          ? fetchFailure
          : new LockstepException(
              ErrorCode.DATA_CORRUPTED, "%s is damaged: %s".formatted(describeColumn(), e), e);
    }
  }

  private String describeColumn() {
    return "column %s of file %s"
        .formatted(source.columns().get(columnIndex), source.file().location());
  }
}
