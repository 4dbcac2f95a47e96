package dev.lockstep.chaos.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row. Values are non-negative and below 2^40, so that hashing cannot overflow a BIGINT. */
public record Row(long id, long bucket, long amount, @Nullable Long note) {
  public static final List<String> COLUMNS = List.of("id", "bucket", "amount", "note");

  /** Computes {@link #computeHash} in SQL. */
  public static final String HASH_SQL =
      "(id * 999983 + bucket * 524287 + amount * 131071 + coalesce(note + 1, 0) * 786433)"
          + " % 2147483647";

  /** Equals {@link #HASH_SQL} in value only, so that queries of a table keep reading its rows. */
  public static final String VIEW_HASH_SQL = HASH_SQL + " % 4294967296";

  public long computeHash() {
    long noteTerm = note == null ? 0 : note + 1;
    return (id * 999_983 + bucket * 524_287 + amount * 131_071 + noteTerm * 786_433)
        % Integer.MAX_VALUE;
  }

  /** Returns the values in the order of {@link #COLUMNS}. */
  public @Nullable Object[] toValues() {
    return new @Nullable Object[] {id, bucket, amount, note};
  }
}
