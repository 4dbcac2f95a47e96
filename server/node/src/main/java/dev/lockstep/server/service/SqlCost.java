package dev.lockstep.server.service;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.sql.lexer.Lexer;
import java.time.Duration;

/** What it takes to parse SQL of a given length. */
public final class SqlCost {
  /** Shorter SQL costs nothing, so that long statements never cause its refusal. */
  private static final long FREE_SQL_LENGTH = 64 << 10;

  private static final int HEAP_BYTES_PER_CHARACTER = 6;
  private static final int HEAP_BYTES_PER_TOKEN = 160;
  private static final Duration TIME_PER_CHARACTER = Duration.ofNanos(1000);

  private SqlCost() {}

  /** Returns a lease of the heap for the tokens and copies of {@code sqlLength} characters. */
  public static MemoryBudget.Lease openLease(MemoryBudget budget, long sqlLength) {
    MemoryBudget.Lease lease = budget.openLease();
    if (sqlLength > FREE_SQL_LENGTH) {
      long tokenCount = Math.min(sqlLength, Lexer.MAX_TOKEN_COUNT);
      long byteCount = HEAP_BYTES_PER_CHARACTER * sqlLength + HEAP_BYTES_PER_TOKEN * tokenCount;
      lease.reserveBytes(Math.min(byteCount, budget.getRequestBytes()));
    }
    return lease;
  }

  /** Long statements rarely repeat, so their history cannot put them in the right queue. */
  public static Duration estimateTime(long sqlLength) {
    return sqlLength > FREE_SQL_LENGTH ? TIME_PER_CHARACTER.multipliedBy(sqlLength) : Duration.ZERO;
  }
}
