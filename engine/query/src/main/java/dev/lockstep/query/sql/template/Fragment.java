package dev.lockstep.query.sql.template;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;

/** SQL text that DuckDB generated from a validated syntax tree, with slots for what varies. */
public record Fragment(List<Part> parts) {
  /** Text or a slot. */
  @FunctionalInterface
  public interface Part {
    String render(Arguments arguments, IntFunction<String> relations);
  }

  /** Returns the characters that the second and later occurrences of each variable add. */
  public long countRepeatedCharacters(Arguments arguments) {
    Set<Variable> seen = new HashSet<>();
    long length = 0;
    for (Part part : parts) {
      if (part instanceof Variable variable && !seen.add(variable)) {
        length += variable.render(arguments).length();
      }
    }
    return length;
  }

  /** Renders a fragment that reads no table. */
  public String render(Arguments arguments) {
    return render(
        arguments,
        scanIndex -> {
          throw new IllegalStateException("a constant refers to scanIndex=" + scanIndex);
        });
  }

  /** Renders the fragment with the subquery that {@code relations} returns for each scan index. */
  public String render(Arguments arguments, IntFunction<String> relations) {
    return render(arguments, relations, variable -> variable.render(arguments));
  }

  /** Like {@link #render(Arguments, IntFunction)}, with other text for each variable. */
  public String render(
      Arguments arguments, IntFunction<String> relations, Function<Variable, String> variables) {
    StringBuilder sql = new StringBuilder();
    for (Part part : parts) {
      sql.append(
          part instanceof Variable variable
              ? variables.apply(variable)
              : part.render(arguments, relations));
    }
    return sql.toString();
  }
}
