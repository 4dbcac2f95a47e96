package dev.lockstep.server.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement and the values of its {@code $n} parameters, which may be null. */
public record SqlStatement(String sql, List<@Nullable Object> parameters) {
  public SqlStatement {
    parameters = Collections.<@Nullable Object>unmodifiableList(new ArrayList<>(parameters));
  }

  public static SqlStatement of(String sql, List<@Nullable Object> parameters) {
    return new SqlStatement(sql, parameters);
  }

  public static SqlStatement of(String sql) {
    return new SqlStatement(sql, List.of());
  }
}
