package dev.lockstep.storage.s3;

/** A token bucket that limits extra requests to a fraction of ordinary ones. Thread-safe. */
final class RequestBudget {
  private final double tokensPerRequest;
  private final double capacity;
  private double tokens;

  RequestBudget(double tokensPerRequest, int capacity) {
    this.tokensPerRequest = tokensPerRequest;
    this.capacity = capacity;
    this.tokens = capacity;
  }

  synchronized void recordRequest() {
    tokens = Math.min(capacity, tokens + tokensPerRequest);
  }

  synchronized boolean tryAcquire() {
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }
}
