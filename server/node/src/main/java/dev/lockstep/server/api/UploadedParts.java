package dev.lockstep.server.api;

import static java.util.Objects.requireNonNullElse;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.LocalFile;
import dev.lockstep.input.InputFiles;
import dev.lockstep.input.InputFormat;
import dev.lockstep.input.InputOptions;
import dev.lockstep.server.http.MultipartReader;
import dev.lockstep.server.service.Limits;
import dev.lockstep.staging.RowSource;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The file parts of one request, spooled to disk: the fingerprint needs their content before the
 * commit starts, and Parquet is read from its end. Closing deletes them. Not thread-safe.
 */
final class UploadedParts implements AutoCloseable {
  /** The multipart parser yields 4 KiB at a time. */
  private static final int SPOOL_BUFFER_BYTES = 256 << 10;

  private record Upload(Path file, InputFormat format, String displayName) {}

  private final Path directory;
  private final Map<String, Upload> uploadsByName = new LinkedHashMap<>();
  private final List<LocalFile> files = new ArrayList<>();
  private final Set<String> openedNames = new HashSet<>();

  UploadedParts(Path directory) {
    this.directory = directory;
  }

  void addPart(MultipartReader.Part part, InputStream content) throws IOException {
    Limits.MAX_OPERATIONS.checkValue(uploadsByName.size() + 1L);
    Upload upload =
        new Upload(
            directory.resolve(UUID.randomUUID().toString()),
            InputFormat.fromContentType(part.contentType()),
            requireNonNullElse(part.fileName(), part.name()));
    if (uploadsByName.putIfAbsent(part.name(), upload) != null) {
      throw createError("two parts are named '%s'".formatted(part.name()));
    }
    CRC32C checksum = new CRC32C();
    try (OutputStream output =
        new BufferedOutputStream(
            new CheckedOutputStream(Files.newOutputStream(upload.file()), checksum),
            SPOOL_BUFFER_BYTES)) {
      content.transferTo(output);
    }
    files.add(new LocalFile(upload.file(), (int) checksum.getValue()));
  }

  List<LocalFile> getFiles() {
    return files;
  }

  RowSource openPart(String name, InputOptions options) {
    Upload upload = uploadsByName.get(name);
    if (upload == null) {
      throw createError("the request has no multipart part named '%s'".formatted(name));
    }
    openedNames.add(name);
    return InputFiles.open(upload.file(), upload.format(), upload.displayName(), options);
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
    for (Upload upload : uploadsByName.values()) {
      Files.deleteIfExists(upload.file());
    }
  }

  private static LockstepException createError(String message) {
    return new LockstepException(ErrorCode.INVALID_REQUEST, message);
  }
}
