package dev.lockstep.query.engine;

import dev.lockstep.common.DiagnosticCommands;
import dev.lockstep.common.MachineMemory;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.scan.service.ScanService;
import java.time.Duration;
import java.util.function.LongConsumer;

/** Shrinks the resident tables while DuckDB's processes grow. One thread calls it. */
final class NativeMemoryBalancer implements LongConsumer {
  /** A large statement is often repeated, and rows that were evicted are costly to load again. */
  static final Duration PEAK_LIFETIME = Duration.ofMinutes(1);

  /** A trim stops {@code malloc} for milliseconds. */
  private static final long MIN_TRIMMED_BYTES = 32 << 20;

  private final MachineMemory machine;
  private final ScanService scanner;
  private final MonotonicClock clock;
  private long peakDuckDbBytes;
  private long peakNanos;

  /** The most that the tables have had since the last trim. */
  private long untrimmedBytes;

  NativeMemoryBalancer(MachineMemory machine, ScanService scanner, MonotonicClock clock) {
    this.machine = machine;
    this.scanner = scanner;
    this.clock = clock;
  }

  @Override
  public void accept(long duckDbBytes) {
    if (duckDbBytes >= peakDuckDbBytes || clock.hasElapsed(peakNanos, PEAK_LIFETIME)) {
      peakDuckDbBytes = duckDbBytes;
      peakNanos = clock.getNanos();
    }
    long maxBytes = machine.computeResidentBytes(peakDuckDbBytes);
    scanner.setMaxResidentBytes(maxBytes);
    long usedBytes = scanner.getResidentBytes();
    untrimmedBytes = Math.max(untrimmedBytes, usedBytes);
    // The allocator keeps freed blocks, which the other process cannot use.
    if (untrimmedBytes > maxBytes && untrimmedBytes - usedBytes >= MIN_TRIMMED_BYTES) {
      untrimmedBytes = usedBytes;
      DiagnosticCommands.trimNativeHeap();
    }
  }
}
