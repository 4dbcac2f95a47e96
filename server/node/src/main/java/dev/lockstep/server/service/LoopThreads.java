package dev.lockstep.server.service;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Prototype: mounts a virtual thread on an event loop. It needs the JVM option {@code
 * --add-opens=java.base/java.lang=ALL-UNNAMED}.
 */
final class LoopThreads {
  private static final Constructor<?> BUILDER;
  private static final Executor DEFAULT_SCHEDULER;

  static {
    try {
      BUILDER =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      BUILDER.setAccessible(true);
      Field field = Class.forName("java.lang.VirtualThread").getDeclaredField("DEFAULT_SCHEDULER");
      field.setAccessible(true);
      DEFAULT_SCHEDULER = (Executor) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has other virtual thread internals", e);
    }
  }

  private LoopThreads() {}

  static void startThread(Runnable task, Executor loop) {
    // Child threads inherit the scheduler, and must not run on the loop.
    AtomicReference<Runnable> ownContinuation = new AtomicReference<>();
    Executor scheduler =
        continuation -> {
          ownContinuation.compareAndSet(null, continuation);
          (continuation == ownContinuation.get() ? loop : DEFAULT_SCHEDULER).execute(continuation);
        };
    try {
      ((Thread.Builder) BUILDER.newInstance(scheduler)).start(task);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a virtual thread builder", e);
    }
  }
}
