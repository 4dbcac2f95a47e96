package dev.lockstep.duckdb.process;

import dev.lockstep.duckdb.protocol.ProcessControl;

/** Why a DuckDB process ended. */
public enum ExitCause {
  /** A fault in native code. */
  CRASH,
  /** It exceeded its resident size or its heap. */
  MEMORY,
  /** It got SIGKILL from outside the node: from an operator, or from a kernel that lacks memory. */
  KILLED,
  /** None of its running statements is at fault. */
  STOPPED;

  private static final int OUT_OF_HEAP = 3;
  private static final int SIGHUP = 129;
  private static final int SIGINT = 130;
  private static final int SIGKILL = 137;
  private static final int SIGTERM = 143;

  static ExitCause fromExitCode(int exitCode) {
    return switch (exitCode) {
      case OUT_OF_HEAP -> MEMORY;
      case SIGKILL -> KILLED;
      case ProcessControl.CANCELLATION_EXIT_CODE, SIGHUP, SIGINT, SIGTERM -> STOPPED;
      default -> CRASH;
    };
  }
}
