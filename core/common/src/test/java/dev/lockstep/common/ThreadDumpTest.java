package dev.lockstep.common;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code jcmd PID Thread.dump_to_file} does to a JVM with busy virtual threads. */
class ThreadDumpTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/thread-dump-crashes-jvm.md",
      withExceptions = AssertionError.class)
  void survivesDumpsOfVirtualThreadsThatUnmount(@TempDir Path directory) throws Exception {
    Path crashLog = directory.resolve("crash.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:ActiveProcessorCount=4",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + crashLog,
                "--class-path=" + System.getProperty("java.class.path"),
                DumpingProcess.class.getName(),
                directory.resolve("dump.txt").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();

    int exitCode = process.waitFor();

    assumeTrue(Files.exists(crashLog), "the crash depends on timing");
    assertThat(exitCode).isZero();
  }

  static final class DumpingProcess {
    private static final int THREAD_COUNT = 200;
    private static final Duration DURATION = Duration.ofSeconds(10);

    private DumpingProcess() {}

    public static void main(String[] arguments) throws IOException {
      for (int index = 0; index < THREAD_COUNT; index++) {
        Thread.startVirtualThread(
            () -> {
              while (true) {
                LockSupport.parkNanos(100_000);
              }
            });
      }
      var diagnostics =
          requireNonNull(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class));
      long startNanos = MonotonicClock.SYSTEM.getNanos();
      while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, DURATION)) {
        diagnostics.dumpThreads(arguments[0], HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
        Files.delete(Path.of(arguments[0]));
      }
    }
  }
}
