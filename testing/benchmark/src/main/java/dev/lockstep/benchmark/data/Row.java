package dev.lockstep.benchmark.data;

/**
 * A row in the logical form that all workloads share. A {@link TableShape} maps it to columns.
 *
 * @param tenant the customer or shop that the row belongs to
 * @param time microseconds since the epoch; zero in keyed tables
 * @param member the vehicle, product, session or rollup category within the tenant
 * @param count the number of facts that a rollup row summarizes; one in other tables
 * @param noise random bits for the columns that no query aggregates
 */
public record Row(int tenant, long time, int member, long count, long amount, long noise) {
  /** A component of a row. */
  public enum Field {
    TENANT,
    TIME,
    MEMBER,
    COUNT,
    AMOUNT,
    NOISE
  }

  public long getField(Field field) {
    return switch (field) {
      case TENANT -> tenant;
      case TIME -> time;
      case MEMBER -> member;
      case COUNT -> count;
      case AMOUNT -> amount;
      case NOISE -> noise;
    };
  }
}
