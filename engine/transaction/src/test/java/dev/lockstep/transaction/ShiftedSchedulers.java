package dev.lockstep.transaction;

import com.google.common.reflect.Reflection;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.maintenance.MaintenanceContext;
import java.lang.reflect.InvocationHandler;
import java.time.InstantSource;
import java.util.function.Supplier;

/** Schedulers whose clocks a test moves. */
final class ShiftedSchedulers {
  private ShiftedSchedulers() {}

  static Scheduler replaceWallClock(InstantSource wallClock) {
    return replaceMethod("getWallTime", wallClock::instant);
  }

  static MaintenanceContext replaceMonotonicClock(
      MaintenanceContext context, MonotonicClock clock) {
    return replaceScheduler(context, replaceMonotonicClock(clock));
  }

  static Scheduler replaceMonotonicClock(MonotonicClock clock) {
    return replaceMethod("getNanos", clock::getNanos);
  }

  static MaintenanceContext replaceScheduler(MaintenanceContext context, Scheduler scheduler) {
    return new MaintenanceContext(
        context.catalog(),
        context.store(),
        context.nodes(),
        context.committer(),
        context.heads(),
        context.retention(),
        context.snapshots(),
        scheduler);
  }

  private static Scheduler replaceMethod(String name, Supplier<Object> replacement) {
    return Reflection.newProxy(
        Scheduler.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals(name)) {
            return replacement.get();
          }
          return method.isDefault() && method.getDeclaringClass() == MonotonicClock.class
              ? InvocationHandler.invokeDefault(proxy, method, arguments)
              : method.invoke(SystemScheduler.INSTANCE, arguments);
        });
  }
}
