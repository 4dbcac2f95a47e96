package dev.lockstep.query.sql.template;

import dev.lockstep.query.sql.syntax.Ast;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values for the slots of a {@link Template}.
 *
 * @param literals the statement's literals, as SQL
 * @param parameters the request's parameters, as SQL
 * @param version the version that the statement reads; a call makes the result depend on it
 */
public record Arguments(
    List<String> literals,
    List<String> parameters,
    Instant now,
    @Nullable String defaultDataset,
    LongSupplier version) {

  public void checkParameterCount(int expectedCount) {
    if (parameters.size() != expectedCount) {
      throw Ast.createError(
          "the statement needs %d parameters, but %d were given"
              .formatted(expectedCount, parameters.size()));
    }
  }

  /** Returns the literals, and then the parameters. */
  public List<String> listValues() {
    return Stream.concat(literals.stream(), parameters.stream()).toList();
  }

  /** Returns the index of a literal or parameter in {@link #listValues}. */
  public int getValueIndex(Variable variable) {
    return variable.index() + (variable.source() == Variable.Source.LITERAL ? 0 : literals.size());
  }

  public Arguments withValues(List<String> values) {
    return new Arguments(
        values.subList(0, literals.size()),
        values.subList(literals.size(), values.size()),
        now,
        defaultDataset,
        version);
  }

  public Arguments withParameters(List<String> newParameters) {
    return new Arguments(literals, newParameters, now, defaultDataset, version);
  }

  /** Replaces the values at {@code indexes} with $1, $2, ... */
  public Arguments insertPlaceholders(int... indexes) {
    List<String> values = new ArrayList<>(listValues());
    for (int i = 0; i < indexes.length; i++) {
      values.set(indexes[i], "$" + (i + 1));
    }
    return withValues(values);
  }
}
