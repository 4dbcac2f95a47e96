package dev.lockstep.sql.postgres;

/**
 * A column of a relation or a result.
 *
 * @param maxLength the n of {@code varchar(n)} in the target of a write, or 0
 */
public record Column(String name, SqlType type, int maxLength) {
  public Column(String name, SqlType type) {
    this(name, type, 0);
  }
}
