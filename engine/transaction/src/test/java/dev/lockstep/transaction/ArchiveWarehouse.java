package dev.lockstep.transaction;

import static java.util.Objects.requireNonNull;

import dev.lockstep.maintenance.MaintenanceContext;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MaintenanceMetrics;
import dev.lockstep.maintenance.expiry.RowExpirer;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryEngine;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;

/** A warehouse whose time a test advances, and whose expiry it can overtake with a write. */
final class ArchiveWarehouse implements AutoCloseable {
  static final Instant START = Instant.parse("2028-03-27T00:00:00Z");

  final TestWarehouse warehouse;
  final MaintenanceMetrics metrics = new MaintenanceMetrics();

  /** Runs after each aggregation of an expiry, and before the commit of its groups. */
  Runnable raceListener = () -> {};

  private final AtomicReference<Instant> time = new AtomicReference<>(START);
  private RowExpirer expirer;

  ArchiveWarehouse(Path directory) {
    warehouse = new TestWarehouse(directory, ShiftedSchedulers.replaceWallClock(this::getTime));
    expirer = createExpirer();
  }

  Instant getTime() {
    return requireNonNull(time.get());
  }

  void restartExpirer() {
    expirer = createExpirer();
  }

  void advanceTimeAndExpire(Duration duration) {
    time.set(getTime().plus(duration));
    expirer.runStep();
  }

  private RowExpirer createExpirer() {
    MaintenanceContext context =
        ShiftedSchedulers.replaceMonotonicClock(
            warehouse.createMaintenanceContext(), () -> START.until(getTime()).toNanos());
    QueryEngine engine = intercept(QueryEngine.class, warehouse.getEngine());
    return new RowExpirer(
        context,
        warehouse.createArchiver(context, engine),
        MaintenanceDuties.ALL,
        metrics,
        this::getTime,
        /* isClockConfirmed= */ () -> true);
  }

  private <T> T intercept(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Object result;
              try {
                result = method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw requireNonNull(e.getCause());
              }
              if (method.getName().equals("mergeWithArchive")) {
                raceListener.run();
              }
              return result instanceof InternalSession session
                  ? intercept(InternalSession.class, session)
                  : result;
            }));
  }

  @Override
  public void close() {
    warehouse.close();
  }
}
