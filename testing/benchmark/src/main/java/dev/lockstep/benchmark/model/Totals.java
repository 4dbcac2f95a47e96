package dev.lockstep.benchmark.model;

/** The count and the amount of a set of rows. */
public record Totals(long count, long amount) {
  public static final Totals ZERO = new Totals(0, 0);

  public Totals add(Totals other) {
    return new Totals(count + other.count, amount + other.amount);
  }
}
