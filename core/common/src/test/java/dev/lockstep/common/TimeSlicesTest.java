package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TimeSlicesTest {
  private static final Path SCHEDULER_STATE = Path.of("/proc/thread-self/sched");
  private static final Pattern SLICE = Pattern.compile("se\\.slice\\s*:\\s*(\\d+)");

  @Test
  void shortensOnlyTheSliceOfTheFactorysThreads() throws Exception {
    assumeTrue(
        Files.exists(SCHEDULER_STATE)
            && readSliceNanos() > 0
            && Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.12.1"))
                >= 0,
        "the kernel does not support or report custom time slices");
    assumeTrue(Runtime.getRuntime().availableProcessors() >= TimeSlices.MIN_CORE_COUNT);
    ThreadFactory defaultFactory = Thread.ofPlatform().factory();
    ThreadFactory shortFactory = TimeSlices.createShortSliceFactory(defaultFactory);

    assertThat(runTask(shortFactory, TimeSlicesTest::readSliceNanos))
        .isEqualTo(TimeSlices.SHORT_SLICE_NANOS);
    assertThat(runTask(shortFactory, () -> runTask(defaultFactory, TimeSlicesTest::readSliceNanos)))
        .isGreaterThan(TimeSlices.SHORT_SLICE_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "4, 0"})
  @EnabledOnOs(OS.LINUX)
  void deprioritizesCompilerOnlyWithoutSpareCores(int coreCount, int expectedIncrement)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:ActiveProcessorCount=" + coreCount,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                CompilerProbe.class.getName())
            .start();

    List<Integer> nicenesses = process.inputReader().lines().map(Integer::valueOf).toList();

    int initial = nicenesses.getFirst();
    assertThat(nicenesses).containsExactly(initial, Math.min(19, initial + expectedIncrement));
  }

  static final class CompilerProbe {
    private CompilerProbe() {}

    public static void main(String[] arguments) throws IOException {
      printNiceness();
      TimeSlices.deprioritizeCompiler();
      printNiceness();
    }

    private static void printNiceness() throws IOException {
      int threadId =
          NativeThreads.listThreadIds().stream()
              .filter(id -> NativeThreads.findName(id).orElse("").startsWith("C2"))
              .findFirst()
              .orElseThrow();
      String status = Files.readString(Path.of("/proc/self/task/" + threadId + "/stat"));
      // Niceness is the 17th field after the name; see proc_pid_stat(5).
      System.out.println(status.substring(status.lastIndexOf(')')).split(" ", -1)[17]);
    }
  }

  private static long runTask(ThreadFactory factory, Callable<Long> task) throws Exception {
    FutureTask<Long> future = new FutureTask<>(task);
    factory.newThread(future).start();
    return future.get();
  }

  private static long readSliceNanos() throws IOException {
    Matcher matcher = SLICE.matcher(Files.readString(SCHEDULER_STATE));
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
