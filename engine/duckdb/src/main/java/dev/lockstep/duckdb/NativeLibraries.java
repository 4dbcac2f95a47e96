package dev.lockstep.duckdb;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.c.jni.JniLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * DuckDB and Arrow extract 70 MB of native code to the temporary directory, and delete it only at a
 * normal exit. A loaded library needs no name, so unlinking it keeps a killed process from leaking.
 */
final class NativeLibraries {
  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);

  /** Neither loader tells its path. Only Linux lists the mapped files of a process. */
  private static final Path MEMORY_MAP = Path.of("/proc/self/maps");

  private static final Pattern EXTRACTED_LIBRARY =
      Pattern.compile("/.*/(libduckdb_java\\d+\\.so|jnilib-\\d+\\.tmp)$", Pattern.MULTILINE);

  private NativeLibraries() {}

  /** Call this after DuckDB has been loaded. */
  static void unlinkExtractedFiles() {
    if (!Files.exists(MEMORY_MAP)) {
      return;
    }
    JniLoader.get().ensureLoaded();
    try {
      String mappings = new String(Files.readAllBytes(MEMORY_MAP), StandardCharsets.UTF_8);
      for (Matcher library = EXTRACTED_LIBRARY.matcher(mappings); library.find(); ) {
        Files.deleteIfExists(Path.of(requireNonNull(library.group())));
      }
    } catch (IOException e) {
      LOG.warn("Deleting the extracted native libraries failed", e);
    }
  }
}
