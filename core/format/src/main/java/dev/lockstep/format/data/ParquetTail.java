package dev.lockstep.format.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.table.FileLocation;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The verified end of a large Parquet file: one checksum per block of the body, then the footer.
 *
 * <p>The checksums sit between the last column chunk and the footer. Parquet readers follow
 * absolute offsets and never see them, so the file stays valid Parquet, and one GET returns all
 * that a verified ranged read needs. The tail of an imported file is only its footer, and its block
 * checksums are in its {@link FileLocation}.
 */
public final class ParquetTail {
  /** Files up to this size are read whole and have no tail. */
  public static final int MAX_WHOLE_FILE_BYTES = 1 << 20;

  /** The largest block of a file in the warehouse, and the only size in format version 1. */
  public static final int BLOCK_BYTES = 64 << 10;

  /**
   * A read fetches about one block more than its range, and the tail grows with the block count.
   */
  private static final int MIN_BLOCK_BYTES = 4 << 10;

  private static final int TARGET_BLOCK_COUNT = 4_096;

  /** The footer length and the magic number that end every Parquet file. */
  public static final int FOOTER_SUFFIX_BYTES = 8;

  /** The blocks of an imported file grow with its size, so that its manifest entry stays small. */
  private static final int TARGET_IMPORTED_BLOCK_COUNT = 128;

  /** Every block size divides this. */
  public static final int MAX_BLOCK_BYTES = 4 << 20;

  private final FileLocation location;
  private final int blockBytes;
  private final ByteBuffer blockChecksums;
  private final ByteBuffer footer;

  private ParquetTail(FileLocation location, ByteBuffer blockChecksums, ByteBuffer footer) {
    this.location = location;
    this.blockChecksums = blockChecksums;
    this.footer = footer;
    this.blockBytes =
        location.isImported()
            ? getImportedBlockBytes(getBodyLength())
            : findBlockBytes(getBodyLength(), blockChecksums.remaining() / Integer.BYTES);
  }

  /**
   * Returns the least size that gives at most {@code maxBlockCount} blocks, or else the largest.
   */
  private static int findBlockBytes(long bodyLength, int maxBlockCount) {
    int blockBytes = BLOCK_BYTES;
    while (blockBytes > MIN_BLOCK_BYTES
        && Math.ceilDiv(bodyLength, blockBytes / 2) <= maxBlockCount) {
      blockBytes /= 2;
    }
    return blockBytes;
  }

  private static int getImportedBlockBytes(long bodyLength) {
    return IntMath.ceilingPowerOfTwo(
        Math.clamp(
            Math.ceilDiv(bodyLength, TARGET_IMPORTED_BLOCK_COUNT), BLOCK_BYTES, MAX_BLOCK_BYTES));
  }

  /**
   * Returns the location of the foreign object at {@code uri}, given a local {@code copy} of it.
   */
  public static FileLocation describeImport(Path copy, String uri) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(copy.toFile(), "r")) {
      byte[] tail = new byte[readFooterLength(input)];
      long bodyLength = input.length() - tail.length;
      byte[] block = new byte[getImportedBlockBytes(bodyLength)];
      ByteBuffer checksums =
          ByteBuffer.allocate(
              Math.toIntExact(Math.ceilDiv(bodyLength, block.length) * Integer.BYTES));
      input.seek(0);
      for (long offset = 0; offset < bodyLength; offset += block.length) {
        int length = (int) Math.min(block.length, bodyLength - offset);
        input.readFully(block, 0, length);
        checksums.putInt(Checksums.compute(ByteBuffer.wrap(block, 0, length)));
      }
      input.readFully(tail);
      return new FileLocation(
          uri,
          0,
          input.length(),
          0,
          new FileLocation.Tail(
              tail.length, Checksums.compute(tail), ByteString.copyFrom(checksums.flip())));
    }
  }

  private static int readFooterLength(RandomAccessFile file) throws IOException {
    file.seek(file.length() - FOOTER_SUFFIX_BYTES);
    return Integer.reverseBytes(file.readInt()) + FOOTER_SUFFIX_BYTES;
  }

  /**
   * Adds block checksums to {@code file} if it is large, and returns its location as a standalone
   * object. Throws {@code UNAVAILABLE} if the bytes that it reads are not those that were written.
   */
  public static FileLocation seal(LocalFile file, String objectKey) throws IOException {
    if (Files.size(file.path()) <= MAX_WHOLE_FILE_BYTES) {
      byte[] content = file.readContent();
      return new FileLocation(objectKey, 0, content.length, file.checksum(), null);
    }
    try (RandomAccessFile output = new RandomAccessFile(file.path().toFile(), "rw")) {
      int footerLength = readFooterLength(output);
      long bodyLength = output.length() - footerLength;
      int blockBytes = findBlockBytes(bodyLength, TARGET_BLOCK_COUNT);
      int blockCount = Math.toIntExact(Math.ceilDiv(bodyLength, blockBytes));
      ByteBuffer tail = ByteBuffer.allocate(blockCount * Integer.BYTES + footerLength);
      CRC32C fileChecksum = new CRC32C();
      CRC32C originalChecksum = new CRC32C();
      byte[] block = new byte[blockBytes];
      output.seek(0);
      for (long offset = 0; offset < bodyLength; offset += blockBytes) {
        int length = (int) Math.min(blockBytes, bodyLength - offset);
        output.readFully(block, 0, length);
        fileChecksum.update(block, 0, length);
        originalChecksum.update(block, 0, length);
        tail.putInt(Checksums.compute(ByteBuffer.wrap(block, 0, length)));
      }
      byte[] tailBytes = tail.array();
      output.readFully(tailBytes, tail.position(), footerLength);
      originalChecksum.update(tailBytes, tail.position(), footerLength);
      file.verifyChecksum((int) originalChecksum.getValue());
      output.seek(bodyLength);
      output.write(tailBytes);
      fileChecksum.update(tailBytes);
      return new FileLocation(
          objectKey,
          0,
          output.length(),
          (int) fileChecksum.getValue(),
          new FileLocation.Tail(tailBytes.length, Checksums.compute(tailBytes)));
    }
  }

  /** The content and the location of a standalone object. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Sealed(byte[] content, FileLocation location) {}

  /** Like {@link #seal(LocalFile, String)}, for a {@code file} in memory. */
  public static Sealed seal(byte[] file, String objectKey) {
    if (file.length <= MAX_WHOLE_FILE_BYTES) {
      return new Sealed(
          file, new FileLocation(objectKey, 0, file.length, Checksums.compute(file), null));
    }
    int footerLength =
        Integer.reverseBytes(ByteBuffer.wrap(file).getInt(file.length - FOOTER_SUFFIX_BYTES))
            + FOOTER_SUFFIX_BYTES;
    int bodyLength = file.length - footerLength;
    int blockBytes = findBlockBytes(bodyLength, TARGET_BLOCK_COUNT);
    byte[] content =
        Arrays.copyOf(file, file.length + Math.ceilDiv(bodyLength, blockBytes) * Integer.BYTES);
    ByteBuffer tail = ByteBuffer.wrap(content).slice(bodyLength, content.length - bodyLength);
    for (int offset = 0; offset < bodyLength; offset += blockBytes) {
      tail.putInt(
          Checksums.compute(
              ByteBuffer.wrap(file, offset, Math.min(blockBytes, bodyLength - offset))));
    }
    tail.put(file, bodyLength, footerLength).flip();
    return new Sealed(
        content,
        new FileLocation(
            objectKey,
            0,
            content.length,
            Checksums.compute(content),
            new FileLocation.Tail(tail.remaining(), Checksums.compute(tail))));
  }

  /** Verifies and splits the tail, with which {@code bytes} end. */
  public static ParquetTail parse(FileLocation location, byte[] bytes) {
    return parse(location, ByteBuffer.wrap(bytes));
  }

  /** Like {@link #parse(FileLocation, byte[])}. */
  public static ParquetTail parse(FileLocation location, ByteBuffer bytes) {
    int length = Math.min(bytes.remaining(), requireNonNull(location.tail()).length());
    ByteBuffer tail = bytes.slice(bytes.limit() - length, length).asReadOnlyBuffer();
    Checksums.verify(tail, location.tail().checksum(), "the tail of " + location);
    int footerLength = Integer.reverseBytes(tail.getInt(length - FOOTER_SUFFIX_BYTES));
    int footerOffset = length - FOOTER_SUFFIX_BYTES - footerLength;
    ByteBuffer blockChecksums =
        location.isImported()
            ? location.tail().blockChecksums().asReadOnlyByteBuffer().slice()
            : tail.slice(0, footerOffset);
    return new ParquetTail(location, blockChecksums, tail.slice(footerOffset, footerLength));
  }

  /** Returns what verifies the blocks of an imported file. It has no footer. */
  public static ParquetTail ofImportedBlocks(FileLocation location) {
    ByteBuffer checksums = requireNonNull(location.tail()).blockChecksums().asReadOnlyByteBuffer();
    return new ParquetTail(location, checksums.slice(), ByteBuffer.allocate(0));
  }

  /** Returns a copy that only verifies blocks, and does not keep the footer in memory. */
  public ParquetTail withoutFooter() {
    ByteBuffer checksums = ByteString.copyFrom(blockChecksums.duplicate()).asReadOnlyByteBuffer();
    return new ParquetTail(location, checksums, ByteBuffer.allocate(0));
  }

  /** Returns the Thrift-encoded {@code FileMetaData}. */
  public ByteBuffer getFooter() {
    return footer.duplicate();
  }

  /** Returns the number of bytes before the tail. */
  public long getBodyLength() {
    return location.length() - requireNonNull(location.tail()).length();
  }

  /** Returns whether each block has a checksum, which a client's file may lack. */
  public boolean hasAllBlockChecksums() {
    return Math.ceilDiv(getBodyLength(), blockBytes) <= blockChecksums.remaining() / Integer.BYTES;
  }

  /** Like {@link #alignStart}, for a file that {@link #seal} wrote, before its tail is read. */
  public static long alignSealedStart(long bodyLength, long offset) {
    return offset - offset % findBlockBytes(bodyLength, TARGET_BLOCK_COUNT);
  }

  /** Rounds the start of a read down to a block boundary. */
  public long alignStart(long offset) {
    return offset - offset % blockBytes;
  }

  /** Rounds the end of a read up to a block boundary or the end of the body. */
  public long alignEnd(long endOffset) {
    return Math.min(getBodyLength(), Math.ceilDiv(endOffset, blockBytes) * blockBytes);
  }

  /**
   * Verifies an aligned range of the body that starts at {@code offset}. Files that were imported
   * in format version 1 have no block checksums.
   */
  public void verifyBlocks(long offset, ByteBuffer bytes) {
    if (location.lacksBlockChecksums()) {
      return;
    }
    checkArgument(offset == alignStart(offset), "offset=%s is not at a block boundary", offset);
    for (int start = 0; start < bytes.remaining(); start += blockBytes) {
      int blockIndex = Math.toIntExact((offset + start) / blockBytes);
      Checksums.verify(
          bytes.slice(bytes.position() + start, Math.min(blockBytes, bytes.remaining() - start)),
          blockChecksums.getInt(blockIndex * Integer.BYTES),
          location);
    }
  }
}
