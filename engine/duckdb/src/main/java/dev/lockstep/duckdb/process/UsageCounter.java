package dev.lockstep.duckdb.process;

import java.util.function.BooleanSupplier;

/** Counts the statements that use one process, and so share its memory. Thread-safe. */
public final class UsageCounter {
  private int activeCount;
  private long startCount;

  /** Returns whether the new user has, until the time of asking, been the only one. */
  public synchronized BooleanSupplier addUser() {
    boolean wasUnused = activeCount++ == 0;
    long number = ++startCount;
    return () -> wasUnused && getStartCount() == number;
  }

  public synchronized void removeUser() {
    activeCount--;
  }

  public synchronized int getUserCount() {
    return activeCount;
  }

  private synchronized long getStartCount() {
    return startCount;
  }
}
