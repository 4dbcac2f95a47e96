package dev.lockstep.scan.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The unit of fetching and of the disk cache: a small file, or the tail or one column chunk of a
 * large file. Offsets are relative to the file.
 *
 * @param blocks verifies a column chunk; null for the other kinds
 */
public record FileRange(FileLocation location, long start, long end, @Nullable ParquetTail blocks) {
  /** Up to this size, one request caches the page indexes of all row groups for all lookups. */
  static final int MAX_SHARED_INDEX_BYTES = 128 << 10;

  private static final int MAX_WHOLE_IMPORT_BYTES = 128 << 10;

  /** Like {@link #ofFooter}, with the page index unless that is large. This saves a round trip. */
  static FileRange ofMetadata(DataFile file) {
    if (isSmallImport(file.location())) {
      return new FileRange(file.location(), 0, file.location().length(), null);
    }
    FileRange footer = ofFooter(file.location());
    int indexBytes = file.pageIndexBytes();
    return footer.isWholeFile() || indexBytes == 0 || indexBytes > MAX_SHARED_INDEX_BYTES
        ? footer
        : new FileRange(
            footer.location,
            ParquetTail.alignSealedStart(footer.start, footer.start - indexBytes),
            footer.end,
            null);
  }

  /** Such a file comes with its footer, which costs less than a second request. */
  static boolean isSmallImport(FileLocation location) {
    return location.length() <= MAX_WHOLE_IMPORT_BYTES
        && location.isImported()
        && !location.lacksBlockChecksums();
  }

  /** Returns the range that holds the footer: the tail of a large file, or all of a small one. */
  static FileRange ofFooter(FileLocation location) {
    FileLocation.Tail tail = location.tail();
    return new FileRange(
        location, tail == null ? 0 : location.length() - tail.length(), location.length(), null);
  }

  /** Returns this column chunk, verified by the block checksums of {@code checkedLocation}. */
  FileRange withImportLocation(FileLocation checkedLocation) {
    return new FileRange(
        checkedLocation, start, end, ParquetTail.ofImportedBlocks(checkedLocation));
  }

  public boolean isWholeFile() {
    return location.tail() == null;
  }

  boolean hasAllBytes() {
    return start == 0 && end == location.length();
  }

  public int getLength() {
    return Math.toIntExact(end - start);
  }

  /** Returns the offset in the object of the first byte that verification needs. */
  long getRequestStart() {
    return location.offset() + (blocks == null ? start : blocks.alignStart(start));
  }

  long getRequestEnd() {
    return location.offset() + (blocks == null ? end : blocks.alignEnd(end));
  }

  /**
   * Verifies and returns this range, given the bytes of the object from {@code objectOffset} on.
   */
  byte[] extractContent(byte[] bytes, long objectOffset) {
    ByteBuffer requested =
        ByteBuffer.wrap(
            bytes,
            (int) (getRequestStart() - objectOffset),
            (int) (getRequestEnd() - getRequestStart()));
    FileLocation.Tail tail = location.tail();
    if (blocks != null) {
      blocks.verifyBlocks(blocks.alignStart(start), requested);
    } else if (tail != null && getLength() > tail.length()) {
      ByteBuffer body = requested.slice(requested.position(), getLength() - tail.length());
      ParquetTail.parse(location, requested).verifyBlocks(start, body);
    } else {
      Checksums.verify(requested, tail == null ? location.checksum() : tail.checksum(), location);
    }
    int index = (int) (location.offset() + start - objectOffset);
    return getLength() == bytes.length
        ? bytes
        : Arrays.copyOfRange(bytes, index, index + getLength());
  }

  /** Verifies and returns this range, given the whole {@code file}. */
  byte[] extractContent(ByteBuffer file) {
    if (file.hasArray()) {
      return extractContent(file.array(), location.offset() - file.arrayOffset());
    }
    byte[] requested = new byte[(int) (getRequestEnd() - getRequestStart())];
    file.get((int) (getRequestStart() - location.offset()), requested);
    return extractContent(requested, getRequestStart());
  }

  /** Includes the checksums, because an imported object can be replaced and imported again. */
  String computeCacheName() {
    Hasher hasher =
        Hashing.sha256()
            .newHasher()
            .putLong(location.offset() + start)
            .putLong(end - start)
            .putInt(location.checksum());
    FileLocation.Tail tail = location.tail();
    if (tail != null) {
      hasher.putInt(tail.checksum()).putBytes(tail.blockChecksums().asReadOnlyByteBuffer());
    }
    return hasher.putString(location.objectKey(), UTF_8).hash().toString();
  }
}
