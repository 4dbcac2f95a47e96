package dev.lockstep.common;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Runs rare tasks that must finish during an overload. On a saturated node, a virtual thread waits
 * for the whole run queue after each round trip, so these use platform threads. Callers bound their
 * number. See journal/bugs/revocation-waits-in-run-queue.md.
 */
public final class UrgentTasks {
  private static final String THREAD_NAME = "urgent";

  public static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name(THREAD_NAME).daemon().factory());

  private UrgentTasks() {}

  /**
   * Starts {@code subtask} as an urgent task if the caller is one, and else on a virtual thread.
   */
  public static void startSubtask(Runnable subtask) {
    if (THREAD_NAME.equals(Thread.currentThread().getName())) {
      EXECUTOR.execute(subtask);
    } else {
      Thread.startVirtualThread(subtask);
    }
  }
}
