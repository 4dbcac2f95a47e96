package dev.lockstep.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Asks Linux for short time slices, with which a woken thread preempts a running one (since 6.12).
 * A query wakes seven threads in turn, and each could otherwise wait 3 ms for a core. See
 * journal/query-tail.md.
 */
final class TimeSlice {
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);
  private static final int SCHED_ATTR_BYTES = 48;
  private static final int SCHED_RUNTIME_OFFSET = 24;
  private static final long SLICE_NANOS = 100_000;

  private static final int MIN_CORE_COUNT = 4;

  private TimeSlice() {}

  /** Applies to the calling thread and to the threads that it starts. A refusal is ignored. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  static void requestShortSlices() {
    Long number =
        SCHED_SETATTR_NUMBERS.get(
            System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (number == null || Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      MethodHandle syscall =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));
      // The next number is sched_getattr, which supplies the current policy and priority.
      if ((long) syscall.invokeExact(number + 1, 0L, attributes, attributes.byteSize(), 0L) == 0) {
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, SLICE_NANOS);
        var _ = (long) syscall.invokeExact(number.longValue(), 0L, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sched_setattr", e);
    }
  }
}
