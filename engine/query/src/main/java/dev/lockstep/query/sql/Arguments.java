package dev.lockstep.query.sql;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values for the slots of a {@link Template}.
 *
 * @param literals the statement's literals, as SQL
 * @param parameters the request's parameters, as SQL
 */
public record Arguments(
    List<String> literals, List<String> parameters, Instant now, @Nullable String defaultDataset) {

  public void checkParameterCount(int expectedCount) {
    if (parameters.size() != expectedCount) {
      throw Ast.createError(
          "the statement needs %d parameters, but %d were given"
              .formatted(expectedCount, parameters.size()));
    }
  }
}
