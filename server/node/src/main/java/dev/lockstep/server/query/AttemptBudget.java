package dev.lockstep.server.query;

import java.util.concurrent.atomic.AtomicInteger;

/** Limits attempts that answer no further page to a share of the answered pages. Thread-safe. */
final class AttemptBudget {
  private static final int PAGES_PER_ATTEMPT = 25;
  private static final int MAX_CREDIT = 10 * PAGES_PER_ATTEMPT;

  /** Starts full, since one of hundreds of entry nodes needs minutes to earn a burst. */
  private final AtomicInteger pageCredit = new AtomicInteger(MAX_CREDIT);

  void recordPage() {
    if (pageCredit.get() < MAX_CREDIT) {
      pageCredit.incrementAndGet();
    }
  }

  boolean hasAttempt() {
    return pageCredit.get() >= PAGES_PER_ATTEMPT;
  }

  /** Takes one attempt from the budget, if it has one. */
  boolean tryAcquireAttempt() {
    return pageCredit.getAndUpdate(
            credit -> credit < PAGES_PER_ATTEMPT ? credit : credit - PAGES_PER_ATTEMPT)
        >= PAGES_PER_ATTEMPT;
  }
}
