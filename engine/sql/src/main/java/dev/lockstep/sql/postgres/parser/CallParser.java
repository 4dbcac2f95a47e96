package dev.lockstep.sql.postgres.parser;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Calls;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SortKey;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.operator.Operators;
import dev.lockstep.sql.postgres.scope.PivotInputs;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the arguments and clauses of a call, including the keyword forms of standard SQL. */
final class CallParser {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");

  private final Cursor cursor;
  private final Context context;
  private final Scope scope;
  private final ExpressionParser expressions;

  CallParser(Cursor cursor, Context context, Scope scope) {
    this.cursor = cursor;
    this.context = context;
    this.scope = scope;
    this.expressions = new ExpressionParser(cursor, context, scope);
  }

  /** Translates a call. {@code receiver} has the operand of DuckDB's form {@code x.f()}, if any. */
  Expression readFunction(String name, List<Expression> receiver) {
    Call call = scope.getBranchGuards().readCall(cursor, name, () -> readCall(name, receiver));
    scope.getCallCounts().countCall(call);
    return Operators.evaluateOperands(
            Calls.translateCall(call),
            Set.of("coalesce", "if", "ifnull").contains(name) ? List.of() : call.arguments())
        .withLabel(name.equals("trim") ? call.name() : name)
        .withCommonMaxLength(
            Set.of("coalesce", "greatest", "least").contains(name) ? call.arguments() : List.of());
  }

  Call readCall(String name, List<Expression> receiver) {
    if (!PLAIN_NAME.matcher(name).matches()) {
      throw new DialectException(
          "42883", "function %s does not exist".formatted(Cursor.quoteName(name)));
    }
    cursor.expect("(");
    Optional<PivotInputs> pivot = scope.findPivotInputs();
    int referenceIndex = pivot.map(inputs -> inputs.getReferences().size()).orElse(0);
    List<Expression> arguments = new ArrayList<>(receiver);
    String function = receiver.isEmpty() ? readKeywordArguments(name, arguments) : null;
    if (function != null) {
      cursor.expect(")");
      return new Call(context, function, arguments, Call.Clauses.NONE);
    }
    boolean isDistinct = !cursor.accept("all") && cursor.accept("distinct");
    if (cursor.isAt("*", ")") && name.equals("count")) {
      cursor.skipItem();
    } else if (!cursor.isAt(")") && !cursor.isAt("order")) {
      var _ = cursor.readList(() -> arguments.addAll(readArguments(name, arguments)));
    }
    if (isDistinct) {
      arguments.forEach(Comparisons::checkGroupable);
    }
    Call call = new Call(context, name, arguments, readClauses(isDistinct));
    return pivot.map(inputs -> inputs.filterCall(call, referenceIndex)).orElse(call);
  }

  private Call.Clauses readClauses(boolean isDistinct) {
    List<SortKey> order = expressions.readOptionalOrder();
    String nullTreatment =
        cursor.copyOptional("ignore", "nulls") + cursor.copyOptional("respect", "nulls");
    cursor.expect(")");
    List<SortKey> withinGroup = List.of();
    if (cursor.accept("within", "group", "(")) {
      withinGroup = expressions.readOptionalOrder();
      cursor.expect(")");
    }
    Expression filter = null;
    if (cursor.accept("filter", "(")) {
      cursor.accept("where");
      filter = expressions.readCondition();
      cursor.expect(")");
    }
    return new Call.Clauses(
        isDistinct,
        order,
        nullTreatment,
        withinGroup,
        filter,
        cursor.accept("over") ? expressions.readWindow() : null);
  }

  /** Reads one argument, or the columns that {@code *COLUMNS(...)} unpacks. */
  private List<Expression> readArguments(String function, List<Expression> earlierArguments) {
    if (cursor.accept("lambda")) {
      return List.of(
          new LambdaParser(cursor, context, scope).readLambda(function, earlierArguments));
    }
    if (scope.findPivotInputs().isPresent()
        || !(cursor.isAt("*", "columns", "(") || cursor.isAt("unpack", "(", "columns", "("))) {
      return List.of(
          function.equals("coalesce")
              ? scope.getBranchGuards().readAlternative(scope, this::readArgument)
              : readArgument());
    }
    boolean isCall = !cursor.accept("*") && cursor.accept("unpack", "(");
    List<Expression> columns = new StarParser(cursor, context, scope).readColumns();
    if (isCall) {
      cursor.expect(")");
    }
    return columns;
  }

  private Expression readArgument() {
    if (cursor.isAt("variadic")) {
      throw DialectException.createUnsupported("VARIADIC", "list the arguments");
    }
    if (cursor.peekToken(0).isIdentifier()
        && (cursor.peekKeyword(1).equals("=>") || cursor.peekKeyword(1).equals(":"))) {
      String name = cursor.readName();
      if (!cursor.accept("=>")) {
        cursor.expect(":", "=");
      }
      return Expression.ofNamedArgument(
          name, Numerics.replaceKeys(context, expressions.readExpression()));
    }
    return expressions.readExpression();
  }

  /** Reads the arguments of a keyword form and returns its function, or null for another name. */
  private @Nullable String readKeywordArguments(String name, List<Expression> arguments) {
    switch (name) {
      case "extract" -> {
        arguments.add(Expression.ofString(Ascii.toLowerCase(cursor.readToken().getUnquotedText())));
        cursor.expect("from");
        arguments.add(expressions.readExpression());
      }
      case "position" -> {
        arguments.add(expressions.readOperand());
        cursor.expect("in");
        arguments.addFirst(expressions.readExpression());
        return "strpos";
      }
      case "substring", "overlay" -> readSubstringArguments(arguments);
      case "trim" -> {
        return readTrimArguments(arguments);
      }
      default -> {
        return null;
      }
    }
    return name;
  }

  private void readSubstringArguments(List<Expression> arguments) {
    arguments.add(expressions.readOperand());
    if (cursor.accept("for")) {
      arguments.add(expressions.readExpression());
      arguments.add(
          1, cursor.accept("from") ? expressions.readExpression() : Expression.ofInteger(1));
    }
    while (Stream.of(",", "placing", "from", "for", "similar", "escape").anyMatch(cursor::accept)) {
      arguments.add(expressions.readExpression());
    }
  }

  private String readTrimArguments(List<Expression> arguments) {
    String function =
        cursor.accept("leading") ? "ltrim" : cursor.accept("trailing") ? "rtrim" : "btrim";
    cursor.accept("both");
    if (!cursor.isAt("from")) {
      arguments.addAll(cursor.readList(expressions::readExpression));
    }
    if (cursor.accept("from")) {
      arguments.addAll(0, cursor.readList(expressions::readExpression));
    }
    return function;
  }
}
