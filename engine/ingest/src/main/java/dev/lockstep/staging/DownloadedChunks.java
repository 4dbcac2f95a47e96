package dev.lockstep.staging;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.storage.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A sparse copy of a large file on the scratch disk, with verified bytes. Not thread-safe. */
final class DownloadedChunks implements Closeable {
  /** A multiple of every block size in the warehouse. */
  private static final int REQUEST_BYTES = 2 << 20;

  private final ObjectStore store;
  private final FileLocation location;
  private final ParquetTail blocks;
  private final FileChannel channel;
  private final RangeSet<Long> downloaded = TreeRangeSet.create();

  DownloadedChunks(ObjectStore store, FileLocation location, StoredTail tail, Path scratchDirectory)
      throws IOException {
    this.store = store;
    this.location = location;
    this.blocks = ParquetTail.parse(location, tail.getBytes());
    if (!blocks.hasAllBlockChecksums()) {
      throw new InvalidInputException("its tail has too few block checksums");
    }
    this.channel =
        FileChannel.open(
            Files.createTempFile(scratchDirectory, "lockstep-staging-", ".parquet"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Returns the bytes of the file, of which only the downloaded chunks may be read. */
  ByteSource getSource() {
    return ByteSource.ofFile(channel);
  }

  /** Adds {@code chunks} to the copy, within the current {@link LoadMemory}. */
  void downloadChunks(List<ChunkLocation> chunks) {
    RangeSet<Long> missing = TreeRangeSet.create();
    for (ChunkLocation chunk : chunks) {
      long endOffset = chunk.offset() + chunk.length();
      if (endOffset > blocks.getBodyLength()) {
        throw new InvalidInputException("a column overlaps its tail");
      }
      missing.add(Range.closedOpen(blocks.alignStart(chunk.offset()), blocks.alignEnd(endOffset)));
    }
    missing.removeAll(downloaded);
    for (Range<Long> range : missing.asRanges()) {
      for (long offset = range.lowerEndpoint(); range.contains(offset); offset += REQUEST_BYTES) {
        downloadRange(offset, (int) Math.min(REQUEST_BYTES, range.upperEndpoint() - offset));
      }
    }
  }

  private void downloadRange(long offset, int length) {
    LoadMemory memory = LoadMemory.getCurrent();
    memory.checkActive();
    memory.reserveBytes(LoadMemory.Purpose.INPUT, length);
    byte[] bytes = store.getRange(location.objectKey(), location.offset() + offset, length);
    blocks.verifyBlocks(offset, ByteBuffer.wrap(bytes));
    try {
      // The channel copies through a direct buffer of the written size, which a thread keeps.
      for (int index = 0; index < length; ) {
        ByteBuffer part =
            ByteBuffer.wrap(bytes, index, Math.min(ParquetTail.BLOCK_BYTES, length - index));
        index += channel.write(part, offset + index);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy %s to the scratch disk".formatted(location), e);
    }
    downloaded.add(Range.closedOpen(offset, offset + length));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
