package dev.lockstep.postgres.wire;

/** Ends the input of a connection, but not in the middle of the data of a COPY. Thread-safe. */
public final class InputShutdown {
  private final Runnable action;
  private boolean isDeferred;
  private boolean isRequested;

  public InputShutdown(Runnable action) {
    this.action = action;
  }

  /** Runs the action now, or else when {@link #runDeferring} returns. */
  public synchronized void requestShutdown() {
    isRequested = true;
    if (!isDeferred) {
      action.run();
    }
  }

  /** Runs {@code transfer}, during which the input stays open. */
  public void runDeferring(Runnable transfer) {
    setDeferred(true);
    try {
      transfer.run();
    } finally {
      setDeferred(false);
    }
  }

  /** Runs {@code read}, which must not block for long, unless the input has ended. */
  public synchronized void runUnlessShutDown(Runnable read) {
    if (!isRequested || isDeferred) {
      read.run();
    }
  }

  private synchronized void setDeferred(boolean deferred) {
    isDeferred = deferred;
    if (isRequested && !deferred) {
      action.run();
    }
  }
}
