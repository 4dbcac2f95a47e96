package dev.lockstep.transaction.sql;

import static java.util.Objects.requireNonNull;

import dev.lockstep.query.InternalSession;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs generated queries with a small result. */
public final class TrustedQueries {
  private TrustedQueries() {}

  public static Optional<List<@Nullable Object>> findFirstRow(InternalSession session, String sql) {
    return session.query(sql + " LIMIT 1").readAllRows().stream().findFirst();
  }

  public static long countRows(InternalSession session, String relation) {
    var row = findFirstRow(session, "SELECT count(*) FROM " + relation).orElseThrow();
    return (Long) requireNonNull(row.getFirst());
  }
}
