package dev.lockstep.sql.postgres;

/**
 * Bounds the SQL that one pass over a statement generates. An expression keeps the text of its
 * operands in memory, so each of them counts.
 */
final class TextBudget {
  private static final long MAX_CHARACTERS = 64 << 20;
  private static final long FREE_CHARACTERS = 1 << 20;

  /** The caller has reserved memory for this many copies of the statement. */
  private static final int SOURCE_COPY_COUNT = 4;

  /** Covers the intermediate results of rules, and the clauses that join the expressions. */
  private static final int HEAP_BYTES_PER_CHARACTER = 3;

  private final Environment environment;
  private long chargedCount;

  TextBudget(Environment environment, long sourceLength) {
    this.environment = environment;
    chargedCount = -(FREE_CHARACTERS + SOURCE_COPY_COUNT * sourceLength);
  }

  void chargeCharacters(long count) {
    chargedCount += count;
    if (chargedCount > MAX_CHARACTERS) {
      throw new DialectException(
          "54001",
          "the expressions of the statement translate to more than %d characters; compute their common parts in a subquery"
              .formatted(MAX_CHARACTERS));
    }
    if (chargedCount > 0) {
      environment.reserveMemory(HEAP_BYTES_PER_CHARACTER * Math.min(count, chargedCount));
    }
  }
}
