package dev.lockstep.query.sql;

import java.util.List;
import java.util.function.IntFunction;

/** SQL text that DuckDB generated from a validated syntax tree, with slots for what varies. */
public record Fragment(List<Part> parts) {
  /** Text or a slot. */
  @FunctionalInterface
  interface Part {
    String render(Arguments arguments, IntFunction<String> relations);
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
    StringBuilder sql = new StringBuilder();
    parts.forEach(part -> sql.append(part.render(arguments, relations)));
    return sql.toString();
  }
}
