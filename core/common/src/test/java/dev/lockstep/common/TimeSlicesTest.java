package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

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
