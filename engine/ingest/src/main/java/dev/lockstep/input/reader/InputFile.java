package dev.lockstep.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.value.InputFailures;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A local file, or its content in memory, that may be compressed with gzip.
 *
 * @param localPath null if {@code content} is in memory
 * @param displayName its original path, for error messages and partition values
 */
public record InputFile(@Nullable Path localPath, ByteSource content, String displayName) {
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};
  private static final int BUFFER_BYTES = 64 << 10;

  public InputFile(Path path, String displayName) {
    this(path, MoreFiles.asByteSource(path), displayName);
  }

  /** Returns the path of a Parquet file, which is never in memory. */
  public Path getPath() {
    return requireNonNull(localPath);
  }

  private int getBufferSize() throws IOException {
    return localPath == null ? Math.clamp(content.size(), 1 << 10, BUFFER_BYTES) : BUFFER_BYTES;
  }

  public List<ImpliedColumn> getPartitionColumns() {
    return PartitionPaths.parseColumns(displayName);
  }

  /** Returns {@code pandasIndex}, followed by the partition columns. */
  public List<ImpliedColumn> listImpliedColumns(Optional<ImpliedColumn> pandasIndex) {
    return Stream.concat(pandasIndex.stream(), getPartitionColumns().stream()).toList();
  }

  /** Files with equal bytes hold different rows if they are in different partitions. */
  public void hashPartitionValues(Hasher hasher) {
    for (ImpliedColumn column : getPartitionColumns()) {
      Object value = column.values().apply(0);
      String text = value == null ? column.name() : column.name() + "=" + value;
      hasher.putInt(text.length()).putUnencodedChars(text);
    }
  }

  public boolean isCompressed() throws IOException {
    try (InputStream input = content.openStream()) {
      return Arrays.equals(input.readNBytes(GZIP_MAGIC.length), GZIP_MAGIC);
    }
  }

  /** Opens the decompressed content. The stream supports {@link InputStream#mark}. */
  public InputStream openStream() throws IOException {
    boolean isCompressed = isCompressed();
    InputStream input = content.openStream();
    try {
      return new BufferedInputStream(
          isCompressed ? new GzipStream(input, displayName) : input, getBufferSize());
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }

  /** Adds the decompressed bytes, since gzip headers hold a name and a time that vary. */
  public void updateFingerprint(Hasher hasher, InputOptions options) {
    try (InputStream input = openStream()) {
      long byteCount = 0;
      // InputStream.transferTo would read 16 KiB at a time.
      byte[] buffer = new byte[getBufferSize()];
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        hasher.putBytes(buffer, 0, length);
        byteCount += length;
      }
      hasher.putLong(byteCount).putString(options.toFingerprintText(), UTF_8);
      hashPartitionValues(hasher);
    } catch (IOException e) {
      throw InputFailures.describeFailure(e).withPosition(displayName);
    }
  }
}
