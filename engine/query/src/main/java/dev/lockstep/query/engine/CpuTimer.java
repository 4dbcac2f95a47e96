package dev.lockstep.query.engine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.StandardSystemProperty;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * Measures the CPU time of a virtual thread, which the JVM does not report, on the clock of its
 * carrier. Each reading is a system call; see journal/bugs/query-log-cpu-time.md. Not thread-safe.
 */
final class CpuTimer {
  private static final int CLOCK_THREAD_CPUTIME_ID =
      "Linux".equals(StandardSystemProperty.OS_NAME.value()) ? 3 : 16;
  private static final MethodHandle CLOCK_GETTIME =
      linkFunction("clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
  private static final MethodHandle PTHREAD_SELF =
      linkFunction("pthread_self", FunctionDescriptor.of(JAVA_LONG));

  private final long[] timespec = new long[2];
  private boolean isRunning;
  private long carrierId;
  private long startCpuNanos;

  /** A critical call may write to the heap, and cannot be moved to another carrier. */
  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), descriptor, Linker.Option.critical(true));
  }

  void start() {
    isRunning = true;
    carrierId = readCarrierId();
    startCpuNanos = readCpuNanos();
  }

  /** Forgets the time since {@link #start}, in which other threads may have used the carrier. */
  void discard() {
    isRunning = false;
  }

  /** Returns the CPU time since {@link #start}, or {@code estimateNanos} if that is unknown. */
  long stop(long estimateNanos) {
    boolean isKnown = isRunning && readCarrierId() == carrierId;
    isRunning = false;
    return isKnown ? readCpuNanos() - startCpuNanos : estimateNanos;
  }

  boolean isRunning() {
    return isRunning;
  }

  private static long readCarrierId() {
    try {
      return (long) PTHREAD_SELF.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("pthread_self failed", e);
    }
  }

  private long readCpuNanos() {
    try {
      var _ =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_THREAD_CPUTIME_ID, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("clock_gettime failed", e);
    }
    return TimeUnit.SECONDS.toNanos(timespec[0]) + timespec[1];
  }
}
