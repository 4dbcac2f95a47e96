package dev.lockstep.duckdb.child;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.DiagnosticCommands;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.duckdb.protocol.ProcessControl;
import java.time.Duration;
import java.util.function.LongSupplier;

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
        DiagnosticCommands.collectGarbage();
        DiagnosticCommands.trimNativeHeap();
        // With a large live heap, constant collections would stop every statement.
        Uninterruptibles.sleepUninterruptibly(
            MonotonicClock.SYSTEM.getElapsedSince(startNanos).multipliedBy(IDLE_TO_TRIM_RATIO));
      }
    }
  }
}
