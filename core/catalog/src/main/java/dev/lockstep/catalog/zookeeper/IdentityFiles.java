package dev.lockstep.catalog.zookeeper;

import dev.lockstep.common.TlsFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** ZooKeeper reads a private key and its certificate chain from one PEM file. Thread-safe. */
final class IdentityFiles {
  private static final Map<TlsFiles, Path> PATHS = new ConcurrentHashMap<>();

  private IdentityFiles() {}

  /** Returns a file that only its owner can read, and that is deleted when the process exits. */
  static Path getPath(TlsFiles tls) {
    return PATHS.computeIfAbsent(tls, IdentityFiles::writeFile);
  }

  private static Path writeFile(TlsFiles tls) {
    try {
      Path file = Files.createTempFile("lockstep-identity", ".pem");
      file.toFile().deleteOnExit();
      return Files.writeString(
          file, Files.readString(tls.privateKey()) + "\n" + Files.readString(tls.certificate()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot combine the files of " + tls, e);
    }
  }
}
