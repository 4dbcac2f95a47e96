package dev.lockstep.common;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the few threads that the whole cluster waits for, such as the sequencer's serial section.
 *
 * <p>Linux shares busy cores equally among runnable threads, so one among dozens gets a fraction of
 * a core. Raising its priority needs a privilege, but lowering that of all others does not. See
 * journal/bugs/serial-section-starves.md.
 */
public final class CriticalThreads {
  /** A critical thread then has nine times the weight of another. */
  static final int NICENESS_INCREMENT = 10;

  private static final String THREAD_NAME = "critical";
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);
  private static final int PRIO_PROCESS = 0;

  /** A thread inherits its creator's priority, so this one creates all critical threads. */
  private static volatile @Nullable ScheduledExecutorService starter;

  private CriticalThreads() {}

  /** Runs {@code task} on a new daemon thread. */
  public static void startThread(Runnable task) {
    Thread thread = createThread(task);
    ScheduledExecutorService current = starter;
    if (current == null) {
      thread.start();
    } else {
      CompletableFuture.runAsync(thread::start, current).join();
    }
  }

  /**
   * On Linux, lowers the priority of all other threads of this process, for good. Call it once,
   * from a platform thread.
   */
  public static void deprioritizeOtherThreads() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    int niceness = Native.getNiceness(0) + NICENESS_INCREMENT;
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(CriticalThreads::createThread);
    Runnable sweep = () -> sweepThreads(niceness);
    CompletableFuture.runAsync(sweep, executor).join();
    // A critical thread that wakes a virtual thread may create a carrier.
    long intervalMillis = SWEEP_INTERVAL.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            sweep, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    starter = executor;
  }

  private static Thread createThread(Runnable task) {
    return Thread.ofPlatform().name(THREAD_NAME).daemon().unstarted(task);
  }

  private static void sweepThreads(int niceness) {
    for (int threadId : NativeThreads.listThreadIds()) {
      if (Native.getNiceness(threadId) < niceness
          && NativeThreads.findName(threadId)
              .filter(name -> !name.equals(THREAD_NAME))
              .isPresent()) {
        Native.setNiceness(threadId, niceness);
      }
    }
  }

  /** On Linux these calls address one thread, and 0 is the caller. A refusal is ignored. */
  private static final class Native {
    private static final MethodHandle GET_PRIORITY =
        linkFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_PRIORITY =
        linkFunction("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));

    static int getNiceness(int threadId) {
      try {
        return (int) GET_PRIORITY.invokeExact(PRIO_PROCESS, threadId);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call getpriority", e);
      }
    }

    static void setNiceness(int threadId, int niceness) {
      try {
        SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceness);
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call setpriority", e);
      }
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
  }
}
