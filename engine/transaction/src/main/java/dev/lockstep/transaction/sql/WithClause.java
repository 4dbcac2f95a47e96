package dev.lockstep.transaction.sql;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;

/** The common table expressions of a statement. */
public record WithClause(boolean isRecursive, List<Cte> ctes) {
  /** {@code definition} starts with {@code name} and ends with the parenthesized query. */
  public record Cte(String name, SqlFragment definition) {}

  public WithClause {
    ctes = List.copyOf(ctes);
  }

  /** Splits a clause that {@link SqlStatements#readWithClause} has read. */
  public static WithClause parse(SqlFragment clause) {
    TokenCursor cursor = new TokenCursor(clause.tokens());
    cursor.expect("WITH");
    boolean isRecursive = cursor.accept("RECURSIVE");
    List<Cte> ctes = new ArrayList<>();
    do {
      SqlFragment definition = cursor.readFragment("a common table expression", ",");
      ctes.add(new Cte(definition.tokens().getFirst().getUnquotedText(), definition));
    } while (cursor.accept(","));
    return new WithClause(isRecursive, ctes);
  }

  @Override
  public String toString() {
    return ctes.stream()
        .map(cte -> cte.definition().toString())
        .collect(joining(", ", isRecursive ? "WITH RECURSIVE " : "WITH ", ""));
  }
}
