package dev.lockstep.transaction.predicate;

import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Translates AND and OR of comparisons between a column and literals into an <em>equivalent</em>
 * filter. That covers the predicates of streaming ingest, and keeps DuckDB off their commit path.
 * Anything else, errors included, is left to DuckDB.
 */
final class ComparisonParser {
  private static final int MAX_NESTING_DEPTH = 16;

  private final TokenCursor cursor;
  private final TableSchema schema;
  private int nestingDepth;

  private ComparisonParser(TokenCursor cursor, TableSchema schema) {
    this.cursor = cursor;
    this.schema = schema;
  }

  static Optional<Filter> parse(SqlFragment condition, TableSchema schema) {
    TokenCursor cursor = new TokenCursor(condition.tokens());
    return new ComparisonParser(cursor, schema).parseDisjunction().filter(_ -> cursor.isAtEnd());
  }

  private Optional<Filter> parseDisjunction() {
    return parseOperands(
        "OR", () -> parseOperands("AND", this::parseTerm, Filter::and), Filter::or);
  }

  private Optional<Filter> parseOperands(
      String separator,
      Supplier<Optional<Filter>> operandParser,
      Function<List<Filter>, Filter> combiner) {
    List<Filter> operands = new ArrayList<>();
    do {
      Optional<Filter> operand = operandParser.get();
      if (operand.isEmpty()) {
        return Optional.empty();
      }
      operands.add(operand.get());
    } while (cursor.accept(separator));
    return Optional.of(combiner.apply(operands));
  }

  private Optional<Filter> parseTerm() {
    if (cursor.accept("(")) {
      if (++nestingDepth > MAX_NESTING_DEPTH) {
        return Optional.empty();
      }
      Optional<Filter> nested = parseDisjunction().filter(_ -> cursor.accept(")"));
      nestingDepth--;
      return nested;
    }
    if (cursor.accept("TRUE")) {
      return Optional.of(Filter.all());
    }
    if (cursor.isAt("FALSE", "NULL", "NOT")) {
      return Optional.empty();
    }
    return cursor.acceptIdentifier().flatMap(schema::findColumn).flatMap(this::parseCondition);
  }

  private Optional<Filter> parseCondition(Column column) {
    int id = column.id();
    if (cursor.accept("IS NULL")) {
      return Optional.of(new Filter.IsNull(id));
    } else if (cursor.accept("IS NOT NULL")) {
      return Optional.of(Filter.isNotNull(id));
    } else if (cursor.accept("=")) {
      return parseEquality(column);
    } else if (cursor.accept("IN (")) {
      return parseOperands(",", () -> parseEquality(column), Filter::or)
          .filter(_ -> cursor.accept(")"));
    } else if (cursor.accept("BETWEEN")) {
      return parseValue(column)
          .filter(_ -> cursor.accept("AND"))
          .flatMap(
              lower ->
                  parseValue(column).map(upper -> new Filter.Range(id, lower, true, upper, true)));
    }
    boolean inclusive = cursor.isAt("<=", ">=");
    if (cursor.accept("<") || cursor.accept("<=")) {
      return parseValue(column).map(upper -> new Filter.Range(id, null, false, upper, inclusive));
    } else if (cursor.accept(">") || cursor.accept(">=")) {
      return parseValue(column).map(lower -> new Filter.Range(id, lower, inclusive, null, false));
    }
    return Optional.empty();
  }

  private Optional<Filter> parseEquality(Column column) {
    return parseValue(column).map(value -> Filter.equalTo(column.id(), value));
  }

  private Optional<Value> parseValue(Column column) {
    return LiteralParser.parse(cursor, column.type()).map(value -> Value.of(column.type(), value));
  }
}
