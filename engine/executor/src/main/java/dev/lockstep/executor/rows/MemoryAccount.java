package dev.lockstep.executor.rows;

/** The memory of one statement, all of which is released when the statement ends. Thread-safe. */
@FunctionalInterface
public interface MemoryAccount {
  /** Adds {@code byteCount} bytes, or throws if the statement may not have them. */
  void reserveBytes(long byteCount);
}
