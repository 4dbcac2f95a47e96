package dev.lockstep.sql.postgres.operator;

import static java.util.stream.Collectors.toSet;

import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numbers;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.cast.RowValues;
import dev.lockstep.sql.postgres.function.FunctionRules;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Dispatches an operator by its name and the types of its operands. */
public final class Operators {
  static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private static final Pattern STRING_LITERAL = Pattern.compile("'[^']*+'");
  private static final Pattern QUOTED_NAME = Pattern.compile("\"[^\"]*+\"");

  private Operators() {}

  /** Returns whether {@code value} reads no column. Every column name is quoted. */
  public static boolean isConstantExpression(Expression value) {
    return !STRING_LITERAL.matcher(value.getSql()).replaceAll("").contains("\"");
  }

  /** Returns whether each operand has a column name or a qualifier that the other lacks. */
  public static boolean mayReadSeparateRelations(Expression left, Expression right) {
    Set<String> leftNames = collectNames(left);
    Set<String> rightNames = collectNames(right);
    return !leftNames.containsAll(rightNames) && !rightNames.containsAll(leftNames);
  }

  private static Set<String> collectNames(Expression value) {
    return QUOTED_NAME
        .matcher(STRING_LITERAL.matcher(value.getSql()).replaceAll(""))
        .results()
        .map(MatchResult::group)
        .collect(toSet());
  }

  /**
   * Both systems replace an operation on a NULL constant with NULL. PostgreSQL first evaluates the
   * other constant operands, so this returns {@code result} with their errors.
   */
  public static Expression evaluateOperands(Expression result, List<Expression> operands) {
    if (operands.stream().noneMatch(Expression::isNull) || result.getSql().startsWith("unnest(")) {
      return result;
    }
    if (operands.stream().anyMatch(operand -> operand.getSql().startsWith("unnest("))) {
      throw DialectException.createUnsupported(
          "a set-returning function beside a NULL constant", "call it in FROM");
    }
    List<String> tests =
        operands.stream()
            .filter(
                operand ->
                    !operand.isNull()
                        && !operand.isUnboundParameter()
                        && !operand.isConstant()
                        && isConstantExpression(operand)
                        && operand.getKind() != Kind.OTHER)
            .map(operand -> "hash(" + operand + ") = 0")
            .toList();
    return tests.isEmpty()
        ? result
        : Expression.of(
            "CASE WHEN %s THEN %2$s ELSE %2$s END".formatted(String.join(" OR ", tests), result),
            result::getType);
  }

  public static Expression applyPrefix(Context context, String operator, Expression operand) {
    Optional<String> literal = operand.findConstant().filter(_ -> operand.findNumber().isPresent());
    if (operator.equals("-") && literal.isPresent()) {
      BigDecimal negated = operand.findNumber().orElseThrow().negate();
      if (operand.getKind() == Kind.NUMERIC) {
        return negated.toString().equals(Long.toString(Long.MIN_VALUE))
            ? Expression.ofInteger(Long.MIN_VALUE)
            : Numbers.createNumeric(negated);
      }
      if (literal.get().equals(operand.getBareSql())
          || Expression.ofInteger(Integer.MIN_VALUE).getBareSql().equals(operand.getBareSql())) {
        return Numbers.parseLiteral(negated.toPlainString());
      }
    }
    if (operator.equals("-") && operand.getType().isUnscaled()) {
      return Numerics.callFunction(context, NumericFunction.NEGATE, operand);
    }
    return switch (operator) {
      // A bare integer in ORDER BY or GROUP BY would be a position.
      case "+" ->
          literal.isPresent() ? Casts.renderConstantCast(operand, operand.getType()) : operand;
      // DuckDB widens the negation of a type's minimum if that is a constant.
      case "-" ->
          operand.getType().isInteger() && isConstantExpression(operand)
              ? Casts.renderCast(
                  Expression.ofOperation("- " + operand, operand::getType), operand.getType())
              : Expression.ofOperation("- " + operand, operand::getType);
      case "@" -> context.callFunction("abs", operand);
      case "|/" -> context.callFunction("sqrt", context.cast(operand, SqlType.DOUBLE));
      case "||/" -> context.callFunction("cbrt", context.cast(operand, SqlType.DOUBLE));
      default -> {
        Expression value = Numerics.replaceKeys(context, operand);
        yield Expression.ofOperation(operator + " " + value, value::getType);
      }
    };
  }

  public static Expression applyBinary(
      Context context, String operator, Expression left, Expression right) {
    if (COMPARISONS.contains(operator)) {
      return Comparisons.compareValues(context, operator, left, right);
    }
    if (operator.equals("||")
        && Coercions.findCommonType(List.of(left, right)).isJson()
        && (context.isUntypedParameter(left) || context.isUntypedParameter(right))) {
      throw DialectException.createUnsupported(
          "|| of JSON and a string parameter", "cast the parameter to jsonb or text");
    }
    // The jsonb column of a view or of CREATE TABLE AS is stored as json.
    if (operator.equals("||")
        && Set.of(Kind.JSON, Kind.UNKNOWN).equals(EnumSet.of(left.getKind(), right.getKind()))) {
      throw DialectException.createUnsupported(
          "|| of json and a literal without a type", "cast the json value to jsonb or text");
    }
    // Only jsonb has its own ||, and text takes precedence.
    boolean isTextConcatenation =
        operator.equals("||")
            && (left.getKind() == Kind.TEXT
                || right.getKind() == Kind.TEXT
                || (left.getKind() != Kind.JSONB
                    && right.getKind() != Kind.JSONB
                    && left.getKind() != right.getKind()));
    if (!isTextConcatenation
        && (left.getType().isJson() || (right.getType().isJson() && left.getKind() != Kind.TEXT))) {
      if (FunctionRules.findRule(operator).isEmpty()) {
        throw DialectException.createUnsupported(
            "the JSON operator " + operator,
            "extract values with -> and ->>, and combine them with json_build_object");
      }
      return context.callFunction(operator, left, right);
    }
    return switch (operator) {
      case "+", "-", "*", "/", "%" -> Arithmetic.applyOperator(context, operator, left, right);
      case "^" -> context.callFunction("power", left, right);
      case "&", "|", "#", "<<", ">>" -> applyBitwise(context, operator, left, right);
      case "||" -> concatenateValues(context, left, right);
      case "~~", "~~*" ->
          Patterns.matchLike(
              context,
              operator.equals("~~") ? "LIKE" : "ILIKE",
              left,
              right,
              Patterns.DEFAULT_ESCAPE);
      case "!~~", "!~~*", "!~", "!~*" ->
          Comparisons.negateCondition(applyBinary(context, operator.substring(1), left, right));
      case "~" -> context.callFunction("regexp_like", left, right);
      case "~*" -> context.callFunction("regexp_like", left, right, Expression.ofString("i"));
      case "overlaps" -> TimeArithmetic.testOverlap(context, left, right);
      default -> {
        if (Set.of("@>", "<@", "&&").contains(operator)
            && (left.getKind() == Kind.ARRAY || right.getKind() == Kind.ARRAY)) {
          yield ArrayOperators.testContainment(context, operator, left, right);
        }
        yield FunctionRules.findRule(operator).isPresent()
            ? context.callFunction(operator, left, right)
            : renderOperator(context, operator, left, right);
      }
    };
  }

  /** Returns DuckDB's own operator. */
  public static Expression renderOperator(
      Context context, String operator, Expression left, Expression right) {
    return context.format(
        "(%s " + operator.replace("%", "%%") + " %s)",
        Numerics.replaceKeys(context, left),
        Numerics.replaceKeys(context, right));
  }

  private static Expression concatenateValues(Context context, Expression left, Expression right) {
    // A parameter that is declared as text counts as untyped here, but not in PostgreSQL.
    Kind kind = Coercions.findCommonType(List.of(left, right)).kind();
    if (Stream.of(left, right)
        .anyMatch(
            value ->
                value.getKind() == Kind.UNKNOWN
                    && (kind == Kind.BYTEA || (kind == Kind.ARRAY && value.isNull())))) {
      throw DialectException.createUnsupported(
          "|| of a bytea or an array and a value without a type", "cast that value");
    }

    if (left.getKind() == Kind.ARRAY || right.getKind() == Kind.ARRAY) {
      return ArrayOperators.concatenateArrays(context, left, right);
    }
    if (Stream.of(left, right)
        .anyMatch(
            value -> value.getKind() == Kind.OTHER && !RowValues.mayHoldRow(context, value))) {
      Stream.of(left, right).forEach(value -> OpaqueValues.checkCast(context, value, SqlType.TEXT));
      return renderOperator(context, "||", left, right);
    }
    SqlType type =
        Coercions.findCommonType(List.of(left, right)).equals(SqlType.BYTEA)
            ? SqlType.BYTEA
            : SqlType.TEXT;
    return renderOperator(
            context,
            "||",
            context.cast(Coercions.resolveUnknown(context, left, type), type),
            context.cast(Coercions.resolveUnknown(context, right, type), type))
        .withType(type);
  }

  private static Expression applyBitwise(
      Context context, String operator, Expression first, Expression second) {
    Expression left =
        context.resolveUnknown(
            first, second.getType().isInteger() ? second.getType() : SqlType.INTEGER);
    Expression right = context.resolveUnknown(second, left.getType());
    if (!left.getType().isInteger() || !right.getType().isInteger()) {
      return renderOperator(context, operator, left, right);
    }
    if (operator.length() == 1) {
      SqlType type = Coercions.findCommonType(List.of(left, right));
      return context.format(
          type,
          operator.equals("#") ? "xor(%s, %s)" : "(%s " + operator + " %s)",
          context.cast(left, type),
          context.cast(right, type));
    }
    // PostgreSQL masks the shift count and discards the bits that overflow.
    Expression count =
        context.format(
            SqlType.INTEGER, left.getKind() == Kind.BIGINT ? "(%s & 63)" : "(%s & 31)", right);
    if (operator.equals(">>")) {
      Expression widened =
          left.getKind() == Kind.SMALLINT ? context.cast(left, SqlType.INTEGER) : left;
      return Casts.renderCast(renderOperator(context, operator, widened, count), left.getType());
    }
    int bitCount =
        left.getKind() == Kind.BIGINT
            ? Long.SIZE
            : left.getKind() == Kind.INTEGER ? Integer.SIZE : Short.SIZE;
    BigDecimal half = BigDecimal.TWO.pow(bitCount - 1);
    BigDecimal mask = BigDecimal.TWO.pow(bitCount).subtract(BigDecimal.ONE);
    return Casts.renderCast(
        context.format(
            "(((%s * (CAST(1 AS HUGEINT) << %s) + " + half + ") & " + mask + ") - " + half + ")",
            left,
            count),
        left.getType());
  }
}
