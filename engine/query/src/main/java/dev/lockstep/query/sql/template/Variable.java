package dev.lockstep.query.sql.template;

import java.util.function.IntFunction;

/** A value of a {@link Template} that differs between its statements. */
public record Variable(Source source, int index) implements Fragment.Part {
  /** What {@code index} counts. */
  public enum Source {
    LITERAL,
    PARAMETER,
    SESSION_VALUE
  }

  /** Returns the value as SQL. */
  public String render(Arguments arguments) {
    return switch (source) {
      case LITERAL -> arguments.literals().get(index);
      case PARAMETER -> arguments.parameters().get(index);
      case SESSION_VALUE -> SessionValue.ALL.get(index).render(arguments);
    };
  }

  @Override
  public String render(Arguments arguments, IntFunction<String> relations) {
    return render(arguments);
  }
}
