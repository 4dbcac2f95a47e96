package dev.lockstep.duckdb.child;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.protocol.ProcessControl;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Returns free memory to the system. The allocator and the Java heap keep it otherwise, and the
 * node would count it against the statements that run later.
 */
record MemoryTrimmer(LongSupplier memoryLimitBytes) implements Runnable {
  private static final int IDLE_TO_TRIM_RATIO = 5;
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final long IDLE_BYTES = 128 << 20;

  @Override
  public void run() {
    long processId = ProcessHandle.current().pid();
    while (true) {
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
      if (ProcessControl.readResidentBytes(processId) > IDLE_BYTES + memoryLimitBytes.getAsLong()) {
        long startNanos = MonotonicClock.SYSTEM.getNanos();
        runDiagnosticCommand("gcRun");
        runDiagnosticCommand("systemTrimNativeHeap");
        // With a large live heap, constant collections would stop every statement.
        Uninterruptibles.sleepUninterruptibly(
            MonotonicClock.SYSTEM.getElapsedSince(startNanos).multipliedBy(IDLE_TO_TRIM_RATIO));
      }
    }
  }

  private static void runDiagnosticCommand(String name) {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              name,
              new Object[0],
              new String[0]);
    } catch (JMException e) {
      throw new IllegalStateException("the JVM cannot run the diagnostic command " + name, e);
    }
  }
}
