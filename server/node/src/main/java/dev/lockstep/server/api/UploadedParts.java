package dev.lockstep.server.api;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.ByteSource;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputFormat;
import dev.lockstep.input.InputOptions;
import dev.lockstep.server.http.MultipartReader;
import dev.lockstep.server.service.Limits;
import dev.lockstep.staging.ColumnBatch;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The file parts of one request. Large ones are spooled to disk: the fingerprint needs their
 * content before the commit starts, and Parquet is read from its end. Closing deletes them. Not
 * thread-safe.
 */
final class UploadedParts implements AutoCloseable {
  /** The multipart parser yields 4 KiB at a time. */
  private static final int SPOOL_BUFFER_BYTES = 256 << 10;

  private static final int MAX_MEMORY_BYTES = ColumnBatch.MAX_INPUT_BYTES;

  // A part in memory is a list of growing blocks, because its length is not known in advance.
  private static final int MIN_BLOCK_BYTES = 8 << 10;
  private static final int MAX_BLOCK_BYTES = 256 << 10;

  /** Below the size that the budget never refuses. */
  private static final int MIN_SPOOL_BUFFER_BYTES = 32 << 10;

  private final Path directory;
  private final MemoryBudget budget;
  private final MemoryBudget.Lease memory;
  private final List<Path> spooledPaths = new ArrayList<>();
  private final Map<String, Function<InputOptions, RowSource>> uploadsByName =
      new LinkedHashMap<>();
  private final List<LocalFile> files = new ArrayList<>();
  private final Set<String> openedNames = new HashSet<>();
  private int memoryBytes;

  UploadedParts(Path directory, MemoryBudget budget, MemoryBudget.Lease memory) {
    this.budget = budget;
    this.memory = memory;
    this.directory = directory;
  }

  void addPart(MultipartReader.Part part, InputStream content) throws IOException {
    Limits.MAX_OPERATIONS.checkValue(uploadsByName.size() + 1L);
    if (uploadsByName.containsKey(part.name())) {
      throw createError("two parts are named '%s'".formatted(part.name()));
    }
    InputFormat format = InputFormat.fromContentType(part.contentType());
    String displayName = requireNonNullElse(part.fileName(), part.name());
    // A slow client can keep the buffers for long, and without them the part goes to the disk.
    try (MemoryBudget.Lease buffers = budget.openBufferLease()) {
      boolean hasBuffers = buffers.tryRetainBytes(SPOOL_BUFFER_BYTES);
      int maxLength =
          format == InputFormat.PARQUET || !hasBuffers ? 0 : MAX_MEMORY_BYTES - memoryBytes;
      List<ByteSource> blocks = new ArrayList<>();
      int length = 0;
      boolean isComplete = false;
      while (!isComplete && length < maxLength) {
        int blockLength = Math.clamp(length, MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
        if (!buffers.tryRetainBytes(blockLength)) {
          break;
        }
        byte[] block = new byte[blockLength];
        int readCount = fillBuffer(content, block);
        isComplete = readCount < blockLength;
        blocks.add(ByteSource.wrap(isComplete ? Arrays.copyOf(block, readCount) : block));
        length += readCount;
      }
      ByteSource prefix = ByteSource.concat(blocks);
      if (isComplete && memory.tryRetainBytes(length)) {
        memoryBytes += length;
        uploadsByName.put(
            part.name(), options -> InputFiles.open(prefix, format, displayName, options));
      } else {
        Path file =
            spoolContent(prefix, content, hasBuffers ? SPOOL_BUFFER_BYTES : MIN_SPOOL_BUFFER_BYTES);
        uploadsByName.put(
            part.name(), options -> InputFiles.open(file, format, displayName, options));
      }
    }
  }

  private Path spoolContent(ByteSource prefix, InputStream content, int bufferBytes) {
    Path file = directory.resolve(UUID.randomUUID().toString());
    spooledPaths.add(file);
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[bufferBytes];
    try (OutputStream output = new CheckedOutputStream(Files.newOutputStream(file), checksum)) {
      prefix.copyTo(output);
      for (int length; (length = fillBuffer(content, buffer)) > 0; ) {
        output.write(buffer, 0, length);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot spool an upload to " + file, e);
    }
    files.add(new LocalFile(file, (int) checksum.getValue()));
    return file;
  }

  /** A failure to read is the client's error, unlike a failure to write. */
  private static int fillBuffer(InputStream content, byte[] buffer) {
    try {
      return content.readNBytes(buffer, 0, buffer.length);
    } catch (IOException e) {
      throw MultipartReader.createMalformedError(e);
    }
  }

  List<LocalFile> getFiles() {
    return files;
  }

  RowSource openPart(String name, InputOptions options) {
    Function<InputOptions, RowSource> upload = uploadsByName.get(name);
    if (upload == null) {
      throw createError("the request has no multipart part named '%s'".formatted(name));
    }
    openedNames.add(name);
    return upload.apply(options);
  }

  /** Refuses a part that no operation names, because its rows would be dropped silently. */
  void checkAllOpened() {
    for (String name : uploadsByName.keySet()) {
      if (!openedNames.contains(name)) {
        throw createError("no operation uses the part '%s'".formatted(name));
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Path path : spooledPaths) {
      Files.deleteIfExists(path);
    }
  }

  private static LockstepException createError(String message) {
    return new LockstepException(ErrorCode.INVALID_REQUEST, message);
  }
}
