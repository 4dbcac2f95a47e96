package dev.lockstep.storeserver.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/** The files of large objects, named by version id. They are staged, then published by a link. */
public final class ContentFiles {
  private static final int COPY_BUFFER_BYTES = 256 << 10;

  private final Path stagingDirectory;
  private final Path objectDirectory;

  ContentFiles(Path dataDirectory) throws IOException {
    stagingDirectory = Files.createDirectories(dataDirectory.resolve("staging"));
    objectDirectory = Files.createDirectories(dataDirectory.resolve("objects"));
  }

  /** Returns a new version id. */
  public static String generateId() {
    return UUID.randomUUID().toString();
  }

  /** Reads {@code input} to its end. Until the result is closed, peers can fetch it by id. */
  public StagedContent stageContent(String versionId, InputStream input) throws IOException {
    byte[] head = input.readNBytes(StagedContent.MAX_INLINE_BYTES + 1);
    if (head.length <= StagedContent.MAX_INLINE_BYTES) {
      return new StagedContent.Inline(UnsafeByteOperations.unsafeWrap(head));
    }
    Path file = resolveId(stagingDirectory, versionId);
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
      output.write(head);
      byte[] buffer = new byte[COPY_BUFFER_BYTES];
      for (int count; (count = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        output.write(buffer, 0, count);
      }
      return new StagedContent.Spilled(file, Files.size(file));
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /** Returns a private link to the file of {@code version}, if this member has staged it. */
  public Optional<StagedContent> linkStagedContent(ObjectVersion version) throws IOException {
    Path link = resolveId(stagingDirectory, generateId());
    try {
      Files.createLink(link, resolveId(stagingDirectory, version.getId()));
      return Optional.of(new StagedContent.Spilled(link, version.getSize()));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  void publishFile(String versionId, Path stagedFile) throws IOException {
    syncPath(stagedFile);
    deleteFile(versionId);
    Files.createLink(resolveId(objectDirectory, versionId), stagedFile);
    syncPath(objectDirectory);
  }

  void writeFile(String versionId, ByteString content) throws IOException {
    Path file = resolveId(objectDirectory, versionId);
    deleteFile(versionId);
    try (OutputStream output = Files.newOutputStream(file)) {
      content.writeTo(output);
    }
    syncPath(file);
    syncPath(objectDirectory);
  }

  void deleteFile(String versionId) throws IOException {
    Files.deleteIfExists(resolveId(objectDirectory, versionId));
  }

  /** Returns empty if the file is missing or truncated, so that another replica is asked. */
  Optional<InputStream> openFile(ObjectVersion version, long offset) throws IOException {
    // Staging is first because a file is published before it is unstaged.
    for (Path directory : List.of(stagingDirectory, objectDirectory)) {
      Optional<FileChannel> channel = openChannel(resolveId(directory, version.getId()));
      if (channel.isPresent()) {
        if (channel.get().size() == version.getSize()) {
          return Optional.of(Channels.newInputStream(channel.get().position(offset)));
        }
        channel.get().close();
      }
    }
    return Optional.empty();
  }

  /** Deletes what a crash left behind. Must run before any request. */
  void deleteOrphans(Predicate<String> isReferenced) throws IOException {
    for (Path directory : List.of(stagingDirectory, objectDirectory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          if (directory.equals(stagingDirectory)
              || !isReferenced.test(String.valueOf(file.getFileName()))) {
            Files.delete(file);
          }
        }
      }
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static Optional<FileChannel> openChannel(Path file) throws IOException {
    try {
      return Optional.of(FileChannel.open(file));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Parsing the id keeps a malformed one from naming a path outside {@code directory}. */
  private static Path resolveId(Path directory, String versionId) {
    return directory.resolve(UUID.fromString(versionId).toString());
  }
}
