package dev.lockstep.simulation.runtime;

import dev.lockstep.simulation.runtime.SimulatedProcess.ProcessKilledError;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A coroutine: a virtual thread that runs only while the event loop waits for it. */
final class Task {
  private final SimulatedProcess process;
  private final Runnable body;
  private final Consumer<Throwable> failureHandler;
  private final Semaphore taskPermit = new Semaphore(0);
  private final Semaphore loopPermit = new Semaphore(0);

  private long waitCount;
  private boolean hasFinished;

  Task(SimulatedProcess process, Runnable body, Consumer<Throwable> failureHandler) {
    this.process = process;
    this.body = body;
    this.failureHandler = failureHandler;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the number of finished waits, which tells a current wake-up from an obsolete one. */
  long getWaitCount() {
    return waitCount;
  }

  /** Runs the task until it blocks or finishes, and returns whether it has finished. */
  boolean runUntilBlocked() {
    if (waitCount++ == 0) {
      Thread.startVirtualThread(this::runBody);
    } else {
      taskPermit.release();
    }
    loopPermit.acquireUninterruptibly();
    return hasFinished;
  }

  /** Returns control to the event loop. Called on the task's own thread. */
  void suspendTask() {
    loopPermit.release();
    taskPermit.acquireUninterruptibly();
  }

  private void runBody() {
    try {
      if (process.isAlive()) {
        body.run();
      }
    } catch (RuntimeException | AssertionError | ProcessKilledError e) {
      if (process.isAlive()) {
        failureHandler.accept(e);
      }
    } finally {
      hasFinished = true;
      loopPermit.release();
    }
  }
}
