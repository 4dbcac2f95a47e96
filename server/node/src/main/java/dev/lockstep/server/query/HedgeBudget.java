package dev.lockstep.server.query;

import java.util.concurrent.atomic.AtomicInteger;

/** Limits hedges to a share of the forwarded pages. Thread-safe. */
final class HedgeBudget {
  private static final int PAGES_PER_HEDGE = 25;
  private static final int MAX_BURST_HEDGES = 10;

  /** Starts full, since one of hundreds of entry nodes needs minutes to earn a burst. */
  private final AtomicInteger pageCredit = new AtomicInteger(MAX_BURST_HEDGES * PAGES_PER_HEDGE);

  void recordPage() {
    pageCredit.updateAndGet(credit -> Math.min(credit + 1, MAX_BURST_HEDGES * PAGES_PER_HEDGE));
  }

  /** Takes one hedge from the budget, if it has one. */
  boolean tryAcquireHedge() {
    return pageCredit.getAndUpdate(
            credit -> credit < PAGES_PER_HEDGE ? credit : credit - PAGES_PER_HEDGE)
        >= PAGES_PER_HEDGE;
  }
}
