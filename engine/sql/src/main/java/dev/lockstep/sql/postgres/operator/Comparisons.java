package dev.lockstep.sql.postgres.operator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Lists;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.Slots;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.cast.RowValues;
import dev.lockstep.sql.postgres.scope.Query;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Translates comparisons. A column stays bare wherever possible, so that scans can be pruned. */
public final class Comparisons {
  private static final Set<String> ORDER_OPERATORS = Set.of("<", "<=", ">", ">=");
  private static final Pattern ARITHMETIC_OPERATOR = Pattern.compile(" [-+*] ");

  /** Matches the end of {@code x / n * n}, which cannot overflow. */
  private static final Pattern BUCKET_SUFFIX = Pattern.compile(" // (\\d+)\\) \\* \\1\\)$");

  private record BareInteger() implements Slots.Conversion {
    @Override
    public Expression convertConstant(Context context, Expression constant) {
      String digits = constant.findConstant().orElseThrow();
      return Expression.ofConstant(digits, constant.getType(), digits);
    }
  }

  private Comparisons() {}

  /** Converts values that are compared with each other. */
  public static List<Expression> coerceOperands(Context context, List<Expression> operands) {
    OpaqueValues.checkTimeZone(context, operands);
    boolean hasInteger = operands.stream().anyMatch(value -> value.getType().isInteger());
    List<Expression> values =
        Coercions.resolveNumerics(
            context, hasInteger ? OidAliases.convertToOids(context, operands) : operands);
    SqlType type = Coercions.findCommonType(values);
    checkComparable(type);
    boolean hasOneKey = values.stream().filter(value -> value.getType().isUnscaled()).count() == 1;
    // PostgreSQL compares a real with any other number in double precision.
    return values.stream()
        .map(value -> hasOneKey ? Numerics.allowRoundedKey(context, value) : value)
        .map(
            value ->
                type.kind() == Kind.REAL
                        && value.getType().isNumber()
                        && value.getKind() != Kind.REAL
                    ? context.cast(value, SqlType.DOUBLE)
                    : Coercions.coerceOperand(context, preserveOverflow(value), type))
        .toList();
  }

  /** Keeps DuckDB from rewriting {@code x + 7 = 12} to {@code x = 5}, which cannot overflow. */
  private static Expression preserveOverflow(Expression value) {
    String sql = value.getSql();
    boolean canOverflow =
        sql.startsWith("(")
            && value.getType().isInteger()
            && ARITHMETIC_OPERATOR.matcher(sql).find()
            && !BUCKET_SUFFIX.matcher(sql).find()
            && !Operators.isConstantExpression(value);
    return canOverflow ? Expression.of("(" + sql + " | 0)", value.getType()) : value;
  }

  public static void checkComparable(SqlType type) {
    if (type.isJson()) {
      throw DialectException.createUnsupported(
          "a comparison of JSON values", "compare the text that ->> extracts");
    }
  }

  /** Equal jsonb values can differ in their text, as 1 and 1.0 do. */
  public static void checkGroupable(Expression value) {
    if (value.getKind() == Kind.JSONB) {
      checkComparable(value.getType());
    }
  }

  public static Expression compareValues(
      Context context, String operator, Expression left, Expression right) {
    if (left.isRow() && right.isRow()) {
      return compareRows(context, operator, left.getElements(), right.getElements());
    }
    if (left.isRow() && right.getSql().startsWith("(SELECT ")) {
      throw createRowQueryError(operator);
    }
    if ((operator.equals("=") || operator.equals("<>"))
        && !left.getType().isInteger()
        && Coercions.findCommonType(List.of(left, right)).equals(SqlType.JSONB)) {
      Expression isEqual = context.callFunction("jsonb_eq", left, right);
      return operator.equals("=") ? isEqual : negateCondition(isEqual);
    }
    Optional<List<Expression>> exact =
        Numerics.findExactOperands(context, left, right, ORDER_OPERATORS.contains(operator));
    List<Expression> operands =
        exact.isPresent() ? exact.get() : coerceOperands(context, List.of(left, right));
    if (ORDER_OPERATORS.contains(operator)) {
      operands = Lists.transform(operands, value -> OidAliases.convertSortKey(context, value));
    }
    return Expression.ofPredicate(operands.getFirst() + " " + operator + " " + operands.getLast());
  }

  /** DuckDB treats NULL fields as equal values, so rows are compared field by field. */
  private static Expression compareRows(
      Context context, String operator, List<Expression> left, List<Expression> right) {
    if (left.size() != right.size() || left.isEmpty()) {
      throw new DialectException("42601", "unequal number of entries in row expressions");
    }
    if (!ORDER_OPERATORS.contains(operator)) {
      return joinConditions(
          operator.equals("=") || operator.contains("NOT") ? "AND" : "OR",
          IntStream.range(0, left.size())
              .mapToObj(
                  index -> compareValues(context, operator, left.get(index), right.get(index)))
              .toList());
    }
    Expression result = compareValues(context, operator, left.getLast(), right.getLast());
    for (int index = left.size() - 2; index >= 0; index--) {
      Expression tie =
          joinConditions(
              "AND",
              List.of(compareValues(context, "=", left.get(index), right.get(index)), result));
      result =
          joinConditions(
              "OR",
              List.of(
                  compareValues(
                      context, operator.substring(0, 1), left.get(index), right.get(index)),
                  tie));
    }
    return result;
  }

  public static Expression joinConditions(String keyword, List<Expression> conditions) {
    return conditions.isEmpty()
        ? Expression.of(Boolean.toString(keyword.equals("AND")), SqlType.BOOLEAN)
        : Expression.ofOperation(
            conditions.stream()
                .map(Expression::getConjunctSql)
                .collect(joining(" " + keyword + " ")),
            () -> SqlType.BOOLEAN);
  }

  public static Expression negateCondition(Expression condition) {
    return Expression.ofPredicate("NOT " + condition);
  }

  public static Expression testNull(Context context, Expression value, boolean isNegated) {
    String test = isNegated ? " IS NOT NULL" : " IS NULL";
    if (!value.isRow() && !value.isWholeRow()) {
      RowValues.checkScalarNullTest(context, value);
      return Expression.ofPredicate(value + test);
    }
    return joinConditions(
        "AND",
        Stream.concat(
                value.getElements().stream().map(field -> Expression.ofPredicate(field + test)),
                RowValues.testLaterColumns(context, value, isNegated).stream())
            .toList());
  }

  public static Expression testRange(
      Context context, Expression value, Expression lower, Expression upper) {
    List<Expression> first = coerceOperands(context, List.of(value, lower));
    List<Expression> second = coerceOperands(context, List.of(value, upper));
    return value.isRow()
            || OidAliases.isAlias(value.getType())
            || !first.getFirst().getSql().equals(second.getFirst().getSql())
        ? joinConditions(
            "AND",
            List.of(
                compareValues(context, ">=", value, lower),
                compareValues(context, "<=", value, upper)))
        : Expression.ofPredicate(
            first.getFirst() + " BETWEEN " + first.getLast() + " AND " + second.getLast());
  }

  /** Translates {@code value IN (candidates)}. */
  public static Expression testMembership(
      Context context, Expression value, List<Expression> candidates) {
    List<Expression> operands = Stream.concat(Stream.of(value), candidates.stream()).toList();
    return testGroups(context, operands, groupCandidates(operands));
  }

  /**
   * Compares the first of {@code operands} with the others, whose indexes are in {@code groups}.
   */
  private static Expression testGroups(
      Context context, List<Expression> operands, List<List<Integer>> groups) {
    return VolatileOperands.applyRepeatingRule(
        context,
        operands,
        values -> {
          List<Expression> tests =
              groups.stream()
                  .map(group -> group.stream().map(values::get).toList())
                  .map(group -> renderMembership(context, values.getFirst(), group))
                  .toList();
          return tests.size() == 1 ? tests.getFirst() : joinConditions("OR", tests);
        });
  }

  /**
   * Returns the indexes of the {@code operands} after the first, in groups that each take a common
   * type with the first. PostgreSQL compares a candidate that reads a column separately.
   */
  private static List<List<Integer>> groupCandidates(List<Expression> operands) {
    List<Integer> indexes = IntStream.range(1, operands.size()).boxed().toList();
    if (operands.getFirst().isRow()
        || operands.stream()
                .map(Expression::getKind)
                .filter(kind -> kind != Kind.UNKNOWN)
                .distinct()
                .count()
            <= 1) {
      return List.of(indexes);
    }
    Map<Boolean, List<Integer>> indexesByColumnUse =
        indexes.stream().collect(partitioningBy(index -> readsColumn(operands.get(index))));
    List<Integer> constants = requireNonNull(indexesByColumnUse.get(false));
    return constants.size() <= 1
        ? Lists.partition(indexes, 1)
        : Stream.concat(
                Stream.of(constants),
                requireNonNull(indexesByColumnUse.get(true)).stream().map(List::of))
            .toList();
  }

  /** The columns of a subquery are assumed to be its own. */
  private static boolean readsColumn(Expression value) {
    return !value.isConstant()
        && !Operators.isConstantExpression(value)
        && !value.getSql().contains("(SELECT ");
  }

  private static Expression renderMembership(
      Context context, Expression value, List<Expression> candidates) {
    List<Expression> values = Stream.concat(Stream.of(value), candidates.stream()).toList();
    if (value.isRow() || candidates.size() == 1) {
      return joinConditions(
          "OR",
          Lists.transform(candidates, candidate -> compareValues(context, "=", value, candidate)));
    }
    // A list takes the common type, even if that is real.
    List<Expression> operands =
        value.getKind() == Kind.REAL ? context.unifyTypes(values) : coerceOperands(context, values);
    return Expression.ofPredicate(
        operands.getFirst()
            + " IN ("
            + operands.stream()
                .skip(1)
                .map(candidate -> renderCandidate(context, candidate))
                .collect(joining(", "))
            + ")");
  }

  /** Pruning evaluates a limited number of casts, so an integer parameter is written bare. */
  private static String renderCandidate(Context context, Expression value) {
    if (!value.isConstant() || !value.getType().isInteger()) {
      return value.getBareSql();
    }
    Optional<Expression> slot =
        value
            .findSlot()
            .flatMap(input -> input.convertSlot(context, value.getType(), new BareInteger()));
    return (slot.isPresent() ? slot.get() : new BareInteger().convertConstant(context, value))
        .getBareSql();
  }

  /** {@code operator} is IN, or a comparison with ANY or ALL. */
  public static Expression compareWithQuery(
      Context context, Expression value, String operator, Query query) {
    List<Expression> fields = value.isRow() ? value.getElements() : List.of(value);
    if (fields.size() > 1 && !Set.of("IN", "= ANY", "<> ALL").contains(operator)) {
      throw createRowQueryError(operator);
    }
    List<Expression> columns = query.listColumns();
    if (fields.size() != columns.size()) {
      return Expression.ofPredicate(value + " " + operator + " (" + query.renderUntyped() + ")");
    }
    List<Expression> operands =
        IntStream.range(0, fields.size())
            .mapToObj(
                index ->
                    coerceWithColumn(context, fields.get(index), columns.get(index)).getFirst())
            .toList();
    if (ORDER_OPERATORS.contains(operator.replaceFirst(" .*", ""))) {
      OidAliases.checkSortable(operands.getFirst().getType());
    }
    String sql =
        query.render(
            (index, output) -> coerceWithColumn(context, fields.get(index), output).getLast());
    return Expression.ofPredicate(
        "(" + Expression.joinSql(operands) + ") " + operator + " (" + sql + ")");
  }

  /** DuckDB converts a value and a subquery's column as it does the branches of a CASE. */
  private static List<Expression> coerceWithColumn(
      Context context, Expression value, Expression column) {
    List<Expression> operands = coerceOperands(context, List.of(value, column));
    return Coercions.isWidestDecimal(Coercions.findCommonType(operands))
        ? context.unifyTypes(operands)
        : operands;
  }

  /** DuckDB would compare structs, in which NULL is the greatest value. */
  private static DialectException createRowQueryError(String operator) {
    return DialectException.createUnsupported(
        operator + " of a row and a subquery", "compare the rows within EXISTS");
  }

  public static Expression compareWithArray(
      Context context,
      Expression value,
      String operator,
      boolean isAll,
      Expression operand,
      boolean allowsSubquery) {
    SqlType valueType = value.getKind() == Kind.NUMERIC ? SqlType.STORED_NUMERIC : value.getType();
    Expression array = context.resolveUnknown(operand, valueType.toArrayType());
    List<Expression> elements = array.getElements();
    if (array.getKind() == Kind.ARRAY && array.getType().getElementType().kind() == Kind.ARRAY) {
      return compareWithArray(
          context, value, operator, isAll, context.format("flatten(%s)", array), allowsSubquery);
    }
    if (!elements.isEmpty()) {
      return operator.equals("=") && !isAll && value.getKind() != Kind.REAL
          ? testGroups(
              context,
              Stream.concat(Stream.of(value), elements.stream()).toList(),
              List.of(IntStream.rangeClosed(1, elements.size()).boxed().toList()))
          : joinConditions(
              isAll ? "AND" : "OR",
              Lists.transform(
                  elements, element -> context.applyOperator(operator, value, element)));
    }
    Expression element = Expression.of("unnest(" + array + ")", array.getType().getElementType());
    if (!allowsSubquery || !Operators.COMPARISONS.contains(operator)) {
      Expression test =
          context.applyOperator(
              operator, value, Expression.of("lockstep_array_element", element.getType()));
      return context.format(
          SqlType.BOOLEAN,
          "list_reduce(list_transform(%s, lambda lockstep_array_element: %s), lambda first_test, next_test: first_test "
              + (isAll ? "AND next_test, true)" : "OR next_test, false)"),
          array,
          test);
    }
    Expression result =
        compareWithQuery(
            context,
            value,
            operator + (isAll ? " ALL" : " ANY"),
            new Query(_ -> "SELECT " + element, () -> List.of(element), false));
    return array.isConstant()
        ? result
        : context.format(SqlType.BOOLEAN, "CASE WHEN %s IS NOT NULL THEN %s END", array, result);
  }
}
