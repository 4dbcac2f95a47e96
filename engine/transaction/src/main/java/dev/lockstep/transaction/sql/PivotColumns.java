package dev.lockstep.transaction.sql;

import static dev.lockstep.transaction.sql.ColumnTracer.concat;
import static dev.lockstep.transaction.sql.ColumnTracer.findClause;
import static dev.lockstep.transaction.sql.ColumnTracer.getContent;
import static dev.lockstep.transaction.sql.ColumnTracer.hidePositions;
import static dev.lockstep.transaction.sql.ColumnTracer.isAt;
import static dev.lockstep.transaction.sql.ColumnTracer.skip;
import static dev.lockstep.transaction.sql.ColumnTracer.split;

import dev.lockstep.sql.lexer.Token;
import dev.lockstep.transaction.sql.ColumnTracer.Output;
import java.util.List;

/** The columns of PIVOT and UNPIVOT for {@link ColumnTracer}: those of the source, and new ones. */
final class PivotColumns {
  private PivotColumns() {}

  /** Traces {@code PIVOT source ON ...} or {@code UNPIVOT source ON ...}. */
  static List<Output> traceStatement(
      ColumnTracer tracer, List<Token> statement, List<Output> outerColumns) {
    List<Token> relation = split(skip(statement, 1), "ON", "USING").getFirst();
    List<Output> source = tracer.traceRelations(relation, outerColumns);
    if (isAt(statement, 0, "PIVOT")) {
      return tracePivot(tracer.describer(), statement, relation, source);
    }
    List<List<Token>> parts = split(statement, "INTO");
    // The names follow INTO NAME name VALUE.
    List<String> valueNames =
        parts.size() == 1 ? List.of("value") : listNames(skip(parts.get(1), 3));
    return traceUnpivot(tracer, findClause(statement, "ON", "INTO"), valueNames, source);
  }

  /** Traces the parentheses {@code (values FOR name IN (...))} that follow UNPIVOT. */
  static List<Output> traceUnpivotClause(
      ColumnTracer tracer, List<Token> content, List<Output> source) {
    return traceUnpivot(
        tracer,
        getContent(findClause(content, "IN", "FOR"), 0),
        listNames(split(content, "FOR").getFirst()),
        source);
  }

  /** The aggregates are the columns that DuckDB finds in {@code pivot} and not in its source. */
  static List<Output> tracePivot(
      SourceDescriber describer, List<Token> pivot, List<Token> relation, List<Output> source) {
    List<String> sourceNames = describer.listColumnNames(relation);
    List<Output> aggregates =
        describer.listColumnNames(pivot).stream()
            .filter(name -> !sourceNames.isEmpty() && !sourceNames.contains(name))
            .map(name -> new Output("", name, true))
            .toList();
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
