package dev.lockstep.sql.postgres.parser;

import com.google.common.collect.Streams;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.scope.Relation;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Translates DuckDB's lambdas and list comprehensions, with the types of their parameters. */
record LambdaParser(Cursor cursor, Context context, Scope scope) {
  private static final Set<String> ELEMENT_FUNCTIONS =
      Set.of(
          "apply",
          "array_apply",
          "array_filter",
          "array_transform",
          "filter",
          "list_apply",
          "list_filter",
          "list_transform");
  private static final Set<String> REDUCING_FUNCTIONS =
      Set.of("array_reduce", "list_reduce", "reduce");

  /**
   * Reads the text after LAMBDA, in a call of {@code function} that has {@code arguments} so far.
   */
  Expression readLambda(String function, List<Expression> arguments) {
    List<String> names = cursor.readList(cursor::readName);
    cursor.expect(":");
    SqlType element = arguments.isEmpty() ? SqlType.OPAQUE : getElementType(arguments.getFirst());
    if (!REDUCING_FUNCTIONS.contains(function)) {
      return readBody(
          names,
          ELEMENT_FUNCTIONS.contains(function) ? List.of(element, SqlType.BIGINT) : List.of(),
          ExpressionParser::readExpression);
    }
    int start = cursor.getPosition();
    Expression lambda =
        readBody(
            names, List.of(element, element, SqlType.BIGINT), ExpressionParser::readExpression);
    // An initial value or a body of another type can change the type of the accumulator.
    if (cursor.isAt(")") && lambda.getElements().getFirst().getType().equals(element)) {
      return lambda;
    }
    cursor.setPosition(start);
    return readBody(
        names, List.of(SqlType.OPAQUE, element, SqlType.BIGINT), ExpressionParser::readExpression);
  }

  /** Reads {@code [value FOR names IN list IF condition]}. */
  Expression readComprehension() {
    cursor.expect("[");
    int valueStart = cursor.getPosition();
    cursor.copyUntil(Set.of("for"));
    int valueEnd = cursor.getPosition();
    cursor.expect("for");
    List<String> names = cursor.readList(cursor::readName);
    cursor.expect("in");
    Expression list = new ExpressionParser(cursor, context, scope).readExpression();
    List<SqlType> types = List.of(getElementType(list), SqlType.BIGINT);
    if (cursor.accept("if")) {
      if (names.size() > 1) {
        throw DialectException.createUnsupported(
            "a list comprehension with an index and IF", "use list_transform and list_filter");
      }
      list =
          context.callFunction(
              "list_filter", list, readBody(names, types, ExpressionParser::readCondition));
    }
    cursor.expect("]");
    int end = cursor.getPosition();
    cursor.setPosition(valueStart);
    Expression lambda = readBody(names, types, ExpressionParser::readExpression);
    if (cursor.getPosition() != valueEnd) {
      throw cursor.createSyntaxError();
    }
    cursor.setPosition(end);
    return context.callFunction("list_transform", list, lambda);
  }

  private SqlType getElementType(Expression list) {
    return Numerics.replaceKeys(context, list).getType().getElementType();
  }

  /** The parameters after those that {@code types} covers have no known type. */
  private Expression readBody(
      List<String> names, List<SqlType> types, Function<ExpressionParser, Expression> reader) {
    List<Expression> parameters =
        Streams.zip(
                names.stream(),
                Stream.concat(types.stream(), Stream.generate(() -> SqlType.OPAQUE)),
                (name, type) -> Expression.of("", type).withLabel(name))
            .toList();
    Scope bodyScope = new Scope(scope);
    bodyScope.addRelation(new Relation("", () -> parameters));
    Expression body = reader.apply(new ExpressionParser(cursor, context, bodyScope));
    return Expression.ofLambda(names, Numerics.replaceKeys(context, body));
  }
}
