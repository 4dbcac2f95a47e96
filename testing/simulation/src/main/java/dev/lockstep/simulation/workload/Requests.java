package dev.lockstep.simulation.workload;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** Separates the errors that faults can cause from those that show a bug. */
public final class Requests {
  private Requests() {}

  /** Runs {@code request}, and returns false if it failed in a way that a fault can explain. */
  public static boolean tryRequest(Runnable request) {
    try {
      request.run();
      return true;
    } catch (LockstepException e) {
      if (e.getCode() == ErrorCode.INTERNAL || e.getCode() == ErrorCode.IDEMPOTENCY_KEY_REUSED) {
        throw e;
      }
      return false;
    }
  }
}
