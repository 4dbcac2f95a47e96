package dev.lockstep.transaction.sql;

import static dev.lockstep.transaction.sql.ColumnTracer.concat;
import static dev.lockstep.transaction.sql.ColumnTracer.findClause;
import static dev.lockstep.transaction.sql.ColumnTracer.getContent;
import static dev.lockstep.transaction.sql.ColumnTracer.getName;
import static dev.lockstep.transaction.sql.ColumnTracer.hidePositions;
import static dev.lockstep.transaction.sql.ColumnTracer.isAt;
import static dev.lockstep.transaction.sql.ColumnTracer.skip;
import static dev.lockstep.transaction.sql.ColumnTracer.split;

import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.ColumnTracer.Output;
import java.util.ArrayList;
import java.util.List;

/** The columns of PIVOT and UNPIVOT for {@link ColumnTracer}: those of the source, and new ones. */
final class PivotColumns {
  private PivotColumns() {}

  /** Traces {@code PIVOT source ON ...} or {@code UNPIVOT source ON ...}. */
  static List<Output> traceStatement(
      ColumnTracer tracer, List<Token> statement, List<Output> outerColumns) {
    List<Output> source =
        tracer.traceRelations(split(skip(statement, 1), "ON", "USING").getFirst(), outerColumns);
    if (isAt(statement, 0, "PIVOT")) {
      return tracePivot(findClause(statement, "ON", "USING"), source);
    }
    List<List<Token>> parts = split(statement, "INTO");
    // The names follow INTO NAME name VALUE.
    List<String> valueNames =
        parts.size() == 1 ? List.of("value") : listNames(skip(parts.get(1), 3));
    return traceUnpivot(tracer, findClause(statement, "ON", "INTO"), valueNames, source);
  }

  /** Traces the parentheses {@code (values FOR name IN (...))} that follow {@code keyword}. */
  static List<Output> traceClause(
      ColumnTracer tracer, Token keyword, List<Token> content, List<Output> source) {
    return keyword.matches("PIVOT")
        ? tracePivot(content, source)
        : traceUnpivot(
            tracer,
            getContent(findClause(content, "IN", "FOR"), 0),
            listNames(split(content, "FOR").getFirst()),
            source);
  }

  /** An aggregate's column is named after an element of the first IN list, with any suffix. */
  private static List<Output> tracePivot(List<Token> pivots, List<Output> source) {
    List<Output> aggregates = new ArrayList<>();
    for (List<Token> element : split(getContent(findClause(pivots, "IN", "FOR"), 0), ",")) {
      if (!element.isEmpty()) {
        aggregates.add(new Output("", getName(element.getLast()), true));
        aggregates.add(new Output("", getName(element.getLast()) + "_*", true));
      }
    }
    return hidePositions(concat(source, aggregates));
  }

  /** Like a column of a union, a value is computed if any of its inputs is. */
  private static List<Output> traceUnpivot(
      ColumnTracer tracer, List<Token> inputs, List<String> valueNames, List<Output> source) {
    boolean isComputed =
        tracer.traceItems(inputs, source, List.of()).stream().anyMatch(Output::isComputed);
    return hidePositions(
        concat(source, valueNames.stream().map(name -> new Output("", name, isComputed)).toList()));
  }

  private static List<String> listNames(List<Token> tokens) {
    return tokens.stream()
        .filter(token -> token.kind() != Token.Kind.SYMBOL)
        .map(ColumnTracer::getName)
        .toList();
  }
}
