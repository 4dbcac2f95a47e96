package dev.lockstep.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the wake-up latency of threads that do little work per request.
 *
 * <p>Linux often queues a woken thread behind a running one for a time slice of 3 ms, even beside
 * idle cores. Since Linux 6.12, a thread with a shorter slice preempts it instead. That needs no
 * privilege, and leaves the thread's share of the CPU unchanged. See journal/time-slices.md.
 */
public final class TimeSlices {
  /** The shortest slice that the kernel accepts. */
  static final long SHORT_SLICE_NANOS = 100_000;

  /** The longest slice that the kernel accepts. */
  static final long LONG_SLICE_NANOS = 100_000_000;

  /** Leaves the compiler a tenth of a core beside five threads, so a saturated node gets faster. */
  static final int COMPILER_NICENESS_INCREMENT = 3;

  /** The kernel truncates the names of threads. */
  private static final String COMPILER_THREAD_NAME = "C2 CompilerThre";

  private static final int CURRENT_THREAD_ID = 0;

  /** On fewer cores, an event loop that preempts for each request would read no batches. */
  static final int MIN_CORE_COUNT = 4;

  // The layout and constants of struct sched_attr in sched_setattr(2).
  private static final long ATTRIBUTES_SIZE = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long NICE_OFFSET = 16;
  private static final long RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** glibc has wrappers for these system calls only since 2.41. */
  private record SystemCalls(MethodHandle syscall, long setNumber, long getNumber) {
    boolean tryCall(long number, long threadId, MemorySegment attributes, long sizeOrFlags) {
      try {
        return (long) syscall.invokeExact(number, threadId, attributes, sizeOrFlags, 0L) == 0;
      } catch (Throwable e) {
        throw new IllegalStateException("cannot invoke system call " + number, e);
      }
    }
  }

  private static final @Nullable SystemCalls SYSTEM_CALLS =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> new SystemCalls(linkSyscall(), 314, 315);
        case "Linux aarch64" -> new SystemCalls(linkSyscall(), 274, 275);
        default -> null;
      };

  private TimeSlices() {}

  /**
   * Requests a short slice for the calling platform thread, but not for threads that it starts. It
   * is a hint, which other systems and older kernels ignore.
   */
  public static void requestShortSlice() {
    requestShortSlice(SCHED_FLAG_RESET_ON_FORK);
  }

  private static void requestShortSlice(long flags) {
    if (hasSpareCores() && !Thread.currentThread().isVirtual()) {
      setAttributes(CURRENT_THREAD_ID, flags, SHORT_SLICE_NANOS, /* nicenessIncrement= */ 0);
    }
  }

  /** Like {@link #requestShortSlice()}, but also for the threads that the caller starts. */
  public static void requestInheritedShortSlice() {
    requestShortSlice(/* flags= */ 0);
  }

  /**
   * Lets any woken thread preempt the calling platform thread, whose share of the CPU stays. For
   * threads that compute for long, and that no request waits for.
   */
  public static void requestLongSlice() {
    if (hasSpareCores()) {
      setAttributes(
          CURRENT_THREAD_ID,
          SCHED_FLAG_RESET_ON_FORK,
          LONG_SLICE_NANOS,
          /* nicenessIncrement= */ 0);
    }
  }

  /**
   * Lets other threads preempt C2, if there are no spare cores. It cannot be undone. See
   * journal/one-core-machines.md.
   */
  public static void deprioritizeCompiler() {
    if (hasSpareCores()) {
      return;
    }
    for (int threadId : NativeThreads.listThreadIds()) {
      if (NativeThreads.findName(threadId).filter(COMPILER_THREAD_NAME::equals).isPresent()) {
        setAttributes(threadId, /* flags= */ 0, LONG_SLICE_NANOS, COMPILER_NICENESS_INCREMENT);
      }
    }
  }

  private static boolean hasSpareCores() {
    return Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT;
  }

  private static void setAttributes(
      int threadId, long flags, long sliceNanos, int nicenessIncrement) {
    if (SYSTEM_CALLS == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_SIZE, Long.BYTES);
      // Reading first preserves a nice value or policy that the operator has chosen.
      if (SYSTEM_CALLS.tryCall(SYSTEM_CALLS.getNumber(), threadId, attributes, ATTRIBUTES_SIZE)
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, flags);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        attributes.set(
            JAVA_INT, NICE_OFFSET, attributes.get(JAVA_INT, NICE_OFFSET) + nicenessIncrement);
        SYSTEM_CALLS.tryCall(SYSTEM_CALLS.setNumber(), threadId, attributes, 0);
      }
    }
  }

  /** Returns a factory whose threads, created by {@code factory}, request a short slice. */
  public static ThreadFactory createShortSliceFactory(ThreadFactory factory) {
    return task ->
        factory.newThread(
            () -> {
              requestShortSlice();
              task.run();
            });
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
