package dev.lockstep.sql.postgres.parser;

import com.google.common.base.Ascii;
import dev.lockstep.sql.lexer.Token;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SortKey;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.operator.ArrayOperators;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.operator.Operators;
import dev.lockstep.sql.postgres.operator.Patterns;
import dev.lockstep.sql.postgres.operator.VolatileOperands;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Translates expressions with PostgreSQL's operator precedence, which the output makes explicit.
 */
final class ExpressionParser {
  private static final int MAX_CHAIN_LENGTH = 1_000;
  private static final Set<String> PATTERN_KEYWORDS =
      Set.of("between", "in", "like", "ilike", "similar", "glob");
  private static final Set<String> QUANTIFIERS = Set.of("any", "some", "all");

  /** The precedence levels above AND, in ascending order. */
  private enum Level {
    NONE,
    IS,
    COMPARISON,
    PATTERN,
    OTHER,
    SUM,
    PRODUCT,
    POWER,
    TIME_ZONE,
    COLLATE,
    SIGN
  }

  private final Cursor cursor;
  private final Context context;
  private final Scope scope;

  ExpressionParser(Cursor cursor, Context context, Scope scope) {
    this.cursor = cursor;
    this.context = context;
    this.scope = scope;
  }

  Expression readExpression() {
    return readJunction("or", () -> readJunction("and", () -> readAbove(Level.NONE)));
  }

  /** Reads an expression that ends before a keyword operator such as IN. */
  Expression readOperand() {
    return readAbove(Level.PATTERN);
  }

  /** Reads an expression or DEFAULT, which is NULL for every column. */
  Expression readAssignedValue() {
    return cursor.accept("default") ? Expression.NULL : readExpression();
  }

  Expression readCondition() {
    return resolveBoolean(readExpression());
  }

  /** Reads a clause such as WHERE and returns it after a space, or returns "" if it is absent. */
  String readOptionalCondition(String keyword) {
    return cursor.isAt(keyword)
        ? cursor.copyOptional(keyword) + " " + readCondition().getBareSql()
        : "";
  }

  Call readCall() {
    return new CallParser(cursor, context, scope)
        .readCall(cursor.readQualifiedName().getLast(), List.of());
  }

  List<SortKey> readOptionalOrder() {
    return readOptionalOrder(this::readKey);
  }

  List<SortKey> readOptionalOrder(Supplier<Expression> keyReader) {
    return cursor.accept("order", "by")
        ? cursor.readList(() -> readSortKey(keyReader.get()))
        : List.of();
  }

  /** Returns whether the next token cannot continue a name to a longer expression. */
  boolean isAtExpressionEnd() {
    return peekLevel() == Level.NONE
        && cursor.peekToken(0).kind() != Token.Kind.STRING
        && !cursor.isAtAny(Set.of("(", "[", ".", "::", "and", "or"));
  }

  /** Reads a key of ORDER BY or GROUP BY, where a bare name prefers an alias to an outer column. */
  Expression readKey() {
    int start = cursor.getPosition();
    Expression key = readExpression();
    return cursor.getPosition() == start + 1 && scope.hidesOuterColumn(key.getLabel())
        ? Expression.of(Cursor.quoteName(key.getLabel()), key::getType)
        : key;
  }

  private SortKey readSortKey(Expression key) {
    // A bare name can be an output column, which QueryParser checks.
    if (!key.getSql().startsWith("\"")
        || scope
            .findInputColumn(key.getLabel())
            .filter(column -> column.getKind() == SqlType.Kind.JSONB)
            .isPresent()) {
      Comparisons.checkComparable(key.getType());
    }
    boolean isDescending =
        !cursor.accept("asc")
            && !cursor.accept("using", "<")
            && (cursor.accept("desc") || cursor.accept("using", ">"));
    boolean isOutputName =
        key.getSql().startsWith("\"") && scope.findInputColumn(key.getLabel()).isEmpty();
    return new SortKey(
        isOutputName ? key : OidAliases.convertSortKey(context, key),
        isDescending,
        cursor.accept("nulls", "first") || (!cursor.accept("nulls", "last") && isDescending));
  }

  /** Reads the name or the definition of a window. */
  String readWindow() {
    return cursor.accept("(")
        ? new WindowParser(cursor, context, this).readDefinition()
        : Cursor.quoteName(cursor.readName());
  }

  private Expression resolveBoolean(Expression value) {
    return value.isConstant() || value.isUnboundParameter()
        ? context.resolveUnknown(value, SqlType.BOOLEAN)
        : value;
  }

  private Expression readJunction(String keyword, Supplier<Expression> reader) {
    int start = cursor.getPosition();
    Expression first = reader.get();
    if (!cursor.isAt(keyword)) {
      return first;
    }
    StringBuilder sql = new StringBuilder(resolveBoolean(first).getConjunctSql());
    while (cursor.isAt(keyword)) {
      sql.append(cursor.copyOptional(keyword))
          .append(' ')
          .append(resolveBoolean(reader.get()).getConjunctSql());
    }
    Expression junction = Expression.ofOperation(sql.toString(), () -> SqlType.BOOLEAN);
    scope.getGroupingSets().addPart(start, cursor.getPosition(), junction);
    return junction;
  }

  /** Reads operands and the operators between them that bind tighter than {@code floor}. */
  private Expression readAbove(Level floor) {
    int start = cursor.getPosition();
    Expression left = cursor.readNested(this::readPrefixed);
    context.chargeText(left);
    scope.getGroupingSets().addPart(start, cursor.getPosition(), left);
    int length = 0;
    for (Level level = peekLevel(); level.compareTo(floor) > 0; level = peekLevel()) {
      if (++length > MAX_CHAIN_LENGTH) {
        throw new DialectException(
            "54001", "an expression chains more than " + MAX_CHAIN_LENGTH + " operators");
      }
      left =
          switch (level) {
            case IS -> readTest(left);
            case PATTERN -> readPatternOperator(left).withoutLabel();
            case TIME_ZONE -> {
              cursor.expect("at", "time", "zone");
              yield context.callFunction("timezone", readAbove(level), left).withLabel("timezone");
            }
            case COLLATE -> readCollation(left);
            default -> {
              String operator = readOperator();
              Expression result = readRightOperand(operator, left, level);
              yield operator.equals("overlaps")
                  ? result.withLabel(operator)
                  : result.withoutLabel();
            }
          };
      context.chargeText(left);
      scope.getGroupingSets().addPart(start, cursor.getPosition(), left);
    }
    return left;
  }

  private Level peekLevel() {
    String keyword = cursor.peekKeyword(0);
    return switch (keyword) {
      case "is", "isnull", "notnull" -> Level.IS;
      case "=", "==", "<>", "!=", "<", "<=", ">", ">=" -> Level.COMPARISON;
      case "not" ->
          cursor.isAt("not", "null")
              ? Level.IS
              : PATTERN_KEYWORDS.contains(cursor.peekKeyword(1)) ? Level.PATTERN : Level.NONE;
      case "+", "-" -> Level.SUM;
      case "*", "/", "%", "//" -> Level.PRODUCT;
      case "^", "**" -> Level.POWER;
      case "at" -> cursor.isAt("at", "time") ? Level.TIME_ZONE : Level.NONE;
      case "collate" -> Level.COLLATE;
      case "overlaps" -> Level.OTHER;
      case "operator" -> cursor.isAt("operator", "(") ? Level.OTHER : Level.NONE;
      default ->
          PATTERN_KEYWORDS.contains(keyword)
              ? Level.PATTERN
              : Tokens.isOperator(cursor.peekToken(0)) ? Level.OTHER : Level.NONE;
    };
  }

  private String readOperator() {
    boolean isQualified =
        cursor.accept("operator", "(", "pg_catalog", ".") || cursor.accept("operator", "(");
    String operator = cursor.peekKeyword(0);
    cursor.skipItem();
    if (isQualified) {
      cursor.expect(")");
    }
    return switch (operator) {
      case "!=" -> "<>";
      case "==" -> "=";
      default -> operator;
    };
  }

  private Expression readPrefixed() {
    if (cursor.accept("not")) {
      return Comparisons.negateCondition(resolveBoolean(readAbove(Level.NONE)));
    }
    if (!Tokens.isOperator(cursor.peekToken(0)) || cursor.isAt("*") || cursor.isAt("#")) {
      return new PrimaryParser(cursor, context, scope).readPrimary();
    }
    String operator = readOperator();
    Expression operand =
        readAbove(operator.equals("-") || operator.equals("+") ? Level.SIGN : Level.OTHER);
    return Operators.applyPrefix(context, operator, operand).withoutLabel();
  }

  private Expression readRightOperand(String operator, Expression left, Level level) {
    if (!cursor.isAtAny(QUANTIFIERS)) {
      Expression right = readAbove(level);
      return Operators.evaluateOperands(
          context.applyOperator(operator, left, right), List.of(left, right));
    }
    boolean isAll = cursor.readName().equals("all");
    cursor.expect("(");
    QueryParser queries = new QueryParser(cursor, context);
    Expression result =
        queries.isAtQuery()
            ? Comparisons.compareWithQuery(
                context, left, operator + (isAll ? " ALL" : " ANY"), queries.readQuery(scope))
            : readArrayComparison(left, operator, isAll);
    cursor.expect(")");
    return result;
  }

  private Expression readArrayComparison(Expression left, String operator, boolean isAll) {
    int previousAggregateCount = scope.getCallCounts().getAggregateCount();
    List<Expression> operands = List.of(left, readExpression());
    // In a subquery, a window or an aggregate without a column would see that subquery's one row.
    boolean allowsSubquery = scope.getCallCounts().getAggregateCount() == previousAggregateCount;
    Function<List<Expression>, Expression> rule =
        values ->
            Comparisons.compareWithArray(
                context, values.getFirst(), operator, isAll, values.getLast(), allowsSubquery);
    return allowsSubquery
        ? VolatileOperands.applyRule(context, operands, rule)
        : VolatileOperands.applyInLambda(context, operands, rule);
  }

  private Expression readTest(Expression value) {
    if (cursor.accept("isnull") || cursor.accept("is", "null") || cursor.accept("is", "unknown")) {
      return Comparisons.testNull(context, value, /* isNegated= */ false);
    }
    if (cursor.accept("notnull")
        || cursor.accept("not", "null")
        || cursor.accept("is", "not", "null")
        || cursor.accept("is", "not", "unknown")) {
      return Comparisons.testNull(context, value, /* isNegated= */ true);
    }
    cursor.expect("is");
    String test = "IS" + cursor.copyOptional("not");
    if (cursor.isAt("true") || cursor.isAt("false")) {
      return Expression.ofPredicate(resolveBoolean(value) + " " + test + cursor.copyItem());
    }
    cursor.expect("distinct", "from");
    return Comparisons.compareValues(context, test + " DISTINCT FROM", value, readAbove(Level.IS));
  }

  private Expression readPatternOperator(Expression value) {
    boolean isNegated = cursor.accept("not");
    String keyword = cursor.readName();
    if (keyword.endsWith("like") && cursor.isAtAny(QUANTIFIERS)) {
      return readRightOperand(
          (isNegated ? "!" : "") + (keyword.equals("like") ? "~~" : "~~*"), value, Level.PATTERN);
    }
    Expression result =
        switch (keyword) {
          case "between" -> readBetween(value);
          case "in" -> readMembership(value);
          case "glob" -> Expression.ofPredicate(value + " GLOB " + readOperand());
          case "similar" -> {
            cursor.expect("to");
            yield Patterns.matchSimilar(context, value, readOperand(), readEscape());
          }
          default ->
              Patterns.matchLike(
                  context, Ascii.toUpperCase(keyword), value, readOperand(), readEscape());
        };
    return isNegated ? Comparisons.negateCondition(result) : result;
  }

  private Expression readEscape() {
    return cursor.accept("escape") ? readOperand() : Patterns.DEFAULT_ESCAPE;
  }

  private Expression readBetween(Expression value) {
    boolean isSymmetric = !cursor.accept("asymmetric") && cursor.accept("symmetric");
    Expression first = readOperand();
    cursor.expect("and");
    Expression second = readOperand();
    Expression result = Comparisons.testRange(context, value, first, second);
    return isSymmetric
        ? Comparisons.joinConditions(
            "OR", List.of(result, Comparisons.testRange(context, value, second, first)))
        : result;
  }

  private Expression readMembership(Expression value) {
    if (!cursor.accept("(")) {
      return ArrayOperators.testElement(context, value, readOperand());
    }
    QueryParser queries = new QueryParser(cursor, context);
    Expression result =
        queries.isAtQuery()
            ? Comparisons.compareWithQuery(context, value, "IN", queries.readQuery(scope))
            : Comparisons.testMembership(context, value, cursor.readList(this::readExpression));
    cursor.expect(")");
    return result;
  }

  private Expression readCollation(Expression value) {
    cursor.expect("collate");
    int start = cursor.getPosition();
    return Set.of("C", "POSIX", "default", "ucs_basic")
            .contains(cursor.readQualifiedName().getLast())
        ? value
        : Expression.ofOperation(value + " COLLATE" + cursor.copyFrom(start), () -> SqlType.TEXT)
            .withLabel(value.getLabel());
  }
}
