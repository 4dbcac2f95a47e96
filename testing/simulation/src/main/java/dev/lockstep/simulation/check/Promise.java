package dev.lockstep.simulation.check;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** What the simulation checks. docs/concepts/guarantees.md states the promises in full. */
public enum Promise {
  /** An acknowledged commit is published, and what is published is stored and never replaced. */
  DURABILITY,
  /** A version shows all of its commit, and nothing else changes. */
  ATOMICITY,
  /** A read sees exactly one version. */
  SNAPSHOT_READ,
  /** A read sees every version that was acknowledged or read before it started. */
  FRESHNESS,
  /** Intents are resolved in time, and only together with their commit or refusal. */
  RECOVERY,
  /** All retries with one key get one outcome. */
  IDEMPOTENCY,
  /** A commit whose reads were invalidated is refused. */
  CONFLICT_DETECTION,
  /** Cleanup keeps what retained versions, pins and open intents need. */
  RETENTION,
  /** A restored catalog has every published commit, and no discarded one. */
  RESTORE;

  /** A broken promise. */
  public static final class Violation extends AssertionError {
    private final Promise promise;

    Violation(Promise promise, String message) {
      super(promise + ": " + message);
      this.promise = promise;
    }

    public Promise getPromise() {
      return promise;
    }
  }

  /** Throws a {@link Violation} unless {@code isKept}. */
  @FormatMethod
  public void checkKept(boolean isKept, String template, @Nullable Object... arguments) {
    if (!isKept) {
      throw new Violation(this, String.format(template, arguments));
    }
  }
}
