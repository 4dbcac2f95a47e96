package dev.lockstep.sql.postgres;

import static java.util.stream.Collectors.joining;

import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.Operators;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A call of a function, an aggregate or an operator, with translated arguments.
 *
 * @param name in lower case, without {@code pg_catalog}
 */
public record Call(Context context, String name, List<Expression> arguments, Clauses clauses) {
  private static final Pattern COLUMN_REFERENCE = Pattern.compile("\"[^\"]*+\"(\\.\"[^\"]*+\")*+");

  private static final Set<String> COLLECTING_AGGREGATES =
      Set.of("array_agg", "list", "string_agg");

  /** DuckDB's functions whose result type depends on the value of a constant argument. */
  private static final Set<String> VALUE_TYPED_FUNCTIONS =
      Set.of(
          "aggregate",
          "array_aggregate",
          "date_part",
          "datepart",
          "from_json",
          "json_transform",
          "list_aggr",
          "list_aggregate",
          "round",
          "round_even",
          "strptime",
          "struct_extract",
          "trunc",
          "try_strptime",
          "union_extract");

  /**
   * The clauses of an aggregate or a window function.
   *
   * @param orderBy the keys of ORDER BY among the arguments
   * @param nullTreatment DuckDB's {@code " IGNORE NULLS"}, or empty
   * @param withinGroup the keys of WITHIN GROUP
   * @param window the SQL after OVER
   */
  public record Clauses(
      boolean isDistinct,
      List<SortKey> orderBy,
      String nullTreatment,
      List<SortKey> withinGroup,
      @Nullable Expression filter,
      @Nullable String window) {
    public static final Clauses NONE = new Clauses(false, List.of(), "", List.of(), null, null);
  }

  public Expression getArgument(int index) {
    if (index >= arguments.size()) {
      throw createUndefinedError();
    }
    return arguments.get(index);
  }

  public SqlType getArgumentType(int index) {
    return getArgument(index).getType();
  }

  /**
   * Returns the text of an argument that must be a literal or a parameter. While the statement is
   * only described, a parameter has no value, and {@code sampleValue} substitutes for it.
   */
  public String requireConstant(int index, String sampleValue) {
    Expression argument = getArgument(index);
    if (argument.isUnboundParameter()) {
      return sampleValue;
    }
    return argument
        .findConstant()
        .orElseThrow(
            () ->
                DialectException.createUnsupported(
                    "an expression as argument %d of %s".formatted(index + 1, name),
                    "write a literal or a parameter"));
  }

  public Call withClauses(Clauses newClauses) {
    return new Call(context, name, arguments, newClauses);
  }

  /** Returns the call of DuckDB's function with the same name and arguments. */
  public Expression render() {
    return render(name, arguments);
  }

  public Expression render(String function, Expression... newArguments) {
    return render(function, List.of(newArguments));
  }

  /** Returns a call of DuckDB's {@code function} with the clauses of this call. */
  public Expression render(String function, List<Expression> newArguments) {
    if (COLLECTING_AGGREGATES.contains(function) && needsListSort(newArguments)) {
      return renderSortedList(function, newArguments);
    }
    StringBuilder sql = new StringBuilder(function).append('(');
    sql.append(clauses.isDistinct() ? "DISTINCT " : "");
    sql.append(function.equals("count") && newArguments.isEmpty() ? "*" : "");
    sql.append(
        newArguments.stream()
            .map(argument -> guardInput(argument).getSql())
            .collect(joining(", ")));
    if (!clauses.orderBy().isEmpty()) {
      sql.append(' ').append(renderOrder(guardKeys(clauses.orderBy())));
    }
    sql.append(clauses.nullTreatment()).append(')');
    if (!clauses.withinGroup().isEmpty()) {
      sql.append(" WITHIN GROUP (")
          .append(renderOrder(guardKeys(clauses.withinGroup())))
          .append(')');
    }
    if (clauses.filter() != null) {
      sql.append(" FILTER (WHERE ").append(clauses.filter().getBareSql()).append(')');
    }
    if (clauses.window() != null) {
      sql.append(" OVER ").append(clauses.window());
    }
    return Expression.of(sql.toString(), () -> inferType(function, newArguments));
  }

  /** DuckDB cannot match the key of a DISTINCT aggregate that has an error call or a subquery. */
  private boolean needsListSort(List<Expression> newArguments) {
    if (!clauses.isDistinct() || clauses.orderBy().size() != 1 || newArguments.isEmpty()) {
      return false;
    }
    Expression value = newArguments.getFirst();
    String sql = guardInput(value).getSql();
    return clauses.orderBy().getFirst().expression().getSql().equals(value.getSql())
        && (sql.contains("error(") || sql.contains("(SELECT "));
  }

  /** Applies {@code function} to the sorted list of the distinct values of its first argument. */
  private Expression renderSortedList(String function, List<Expression> newArguments) {
    SortKey key = clauses.orderBy().getFirst();
    Clauses unsorted =
        new Clauses(true, List.of(), "", List.of(), clauses.filter(), clauses.window());
    String list =
        "list_sort(%s, '%s', 'NULLS %s')"
            .formatted(
                withClauses(unsorted).render("list", newArguments.getFirst()),
                key.isDescending() ? "DESC" : "ASC",
                key.hasNullsFirst() ? "FIRST" : "LAST");
    String otherArguments =
        newArguments.stream().skip(1).map(argument -> ", " + argument).collect(joining());
    return Expression.of(
        function.equals("string_agg")
            ? "list_aggregate(%s, 'string_agg'%s)".formatted(list, otherArguments)
            : list,
        () -> inferType(function, newArguments));
  }

  /** DuckDB also computes the inputs of the rows that FILTER excludes, which can fail. */
  private Expression guardInput(Expression input) {
    Expression filter = clauses.filter();
    return filter == null
            || input.isNamedArgument()
            || Operators.isConstantExpression(input)
            || COLUMN_REFERENCE.matcher(input.getSql()).matches()
            || Templates.isVolatile(filter.getSql())
        ? input
        : Expression.of(
            "CASE WHEN " + filter.getBareSql() + " THEN " + input + " END", input::getType);
  }

  private List<SortKey> guardKeys(List<SortKey> keys) {
    return keys.stream()
        .map(
            key ->
                new SortKey(guardInput(key.expression()), key.isDescending(), key.hasNullsFirst()))
        .toList();
  }

  private SqlType inferType(String function, List<Expression> newArguments) {
    TypeProbe probe = new TypeProbe(VALUE_TYPED_FUNCTIONS.contains(function));
    String sql =
        newArguments.stream().map(probe::addOperand).collect(joining(", ", function + "(", ")"));
    if (!clauses.withinGroup().isEmpty()) {
      sql +=
          " WITHIN GROUP (ORDER BY "
              + probe.addOperand(clauses.withinGroup().getFirst().expression())
              + ")";
    }
    return context.inferType(probe, clauses.window() == null ? sql : sql + " OVER ()");
  }

  public static String renderOrder(List<SortKey> keys) {
    return keys.stream().map(SortKey::getSql).collect(joining(", ", "ORDER BY ", ""));
  }

  /** Returns PostgreSQL's error for arguments that match no signature. */
  public DialectException createUndefinedError() {
    String types =
        arguments.stream()
            .map(argument -> argument.getType().getDisplayName())
            .collect(joining(", "));
    return new DialectException("42883", "function %s(%s) does not exist".formatted(name, types));
  }
}
