package dev.lockstep.query.sql;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values for the slots of a {@link Template}.
 *
 * @param literals the statement's literals, as SQL
 * @param parameters the request's parameters, as SQL
 * @param version the version that the statement reads
 */
public record Arguments(
    List<String> literals,
    List<String> parameters,
    Instant now,
    @Nullable String defaultDataset,
    long version) {

  public void checkParameterCount(int expectedCount) {
    if (parameters.size() != expectedCount) {
      throw Ast.createError(
          "the statement needs %d parameters, but %d were given"
              .formatted(expectedCount, parameters.size()));
    }
  }
}
