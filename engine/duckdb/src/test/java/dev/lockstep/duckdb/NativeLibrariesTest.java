package dev.lockstep.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class NativeLibrariesTest {
  @Test
  void haltedProcessLeavesNoTemporaryFile(@TempDir Path directory) throws Exception {
    Path temporaryDirectory = Files.createDirectory(directory.resolve("temporary files"));
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                HaltingProcess.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();

    assertThat(process.waitFor()).isZero();
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  /** Opens a database, and ends as if killed: without running shutdown hooks. */
  static final class HaltingProcess {
    private HaltingProcess() {}

    public static void main(String[] arguments) {
      try (var _ = new Database(Path.of(arguments[0]), 1, 256 << 20)) {
        Runtime.getRuntime().halt(0);
      }
    }
  }
}
