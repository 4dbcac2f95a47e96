package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Builds the expressions that rules return. */
public final class Templates {
  /** Bounds the growth of nested calls that each repeat an operand. */
  private static final int MAX_REPEATED_LENGTH = 600;

  private static final Pattern VOLATILE_CALL = Pattern.compile("(random|uuid\\w*)\"?\\(");

  private Templates() {}

  /**
   * Substitutes {@code operands} in {@code template}. An operand that the template repeats as
   * {@code %1$s} is evaluated once, as a lambda's argument, if it is volatile or long.
   */
  public static Expression expandTemplate(SqlType type, String template, Expression... operands) {
    if (IntStream.range(0, operands.length)
        .noneMatch(index -> needsBinding(template, index, operands[index].getSql()))) {
      return Expression.of(template.formatted((Object[]) operands), type);
    }
    List<String> fields = new ArrayList<>();
    List<String> references = new ArrayList<>();
    for (Expression operand : operands) {
      if (operand.isConstant()) {
        references.add(operand.getSql());
      } else {
        String field = "'field_" + fields.size() + "'";
        fields.add(field + ": " + operand);
        references.add("bound_operands[" + field + "]");
      }
    }
    return Expression.of(
        "list_transform([{%s}], lambda bound_operands: %s)[1]"
            .formatted(String.join(", ", fields), template.formatted(references.toArray())),
        type);
  }

  private static boolean needsBinding(String template, int index, String sql) {
    String placeholder = "%" + (index + 1) + "$s";
    return template.indexOf(placeholder) != template.lastIndexOf(placeholder)
        && (sql.length() > MAX_REPEATED_LENGTH || isVolatile(sql));
  }

  /** Returns {@code template}, guarded by {@code error}, which starts with its SQLSTATE. */
  public static String failIf(String condition, String error, String template) {
    return "CASE WHEN "
        + condition
        + " THEN error("
        + ofString(error)
        + ") ELSE "
        + template
        + " END";
  }

  static Expression resolveArgument(Call call, int index, SqlType type) {
    return call.context().resolveUnknown(call.getArgument(index), type);
  }

  static List<Expression> resolveArguments(Call call, SqlType... parameterTypes) {
    return IntStream.range(0, call.arguments().size())
        .mapToObj(
            index ->
                index < parameterTypes.length
                    ? resolveArgument(call, index, parameterTypes[index])
                    : call.getArgument(index))
        .toList();
  }

  /**
   * Resolves the untyped {@code values} of an operation that has no form for dates. Beside only
   * dates, PostgreSQL prefers the form for timestamptz.
   */
  public static List<Expression> resolveBesideDates(Context context, List<Expression> values) {
    Set<SqlType.Kind> kinds = new HashSet<>(Lists.transform(values, Expression::getKind));
    kinds.removeAll(Set.of(SqlType.Kind.UNKNOWN, SqlType.Kind.INTERVAL));
    return kinds.equals(Set.of(SqlType.Kind.DATE))
        ? values.stream().map(value -> context.resolveUnknown(value, SqlType.TIMESTAMPTZ)).toList()
        : values;
  }

  static Expression renderResolved(Call call, SqlType... parameterTypes) {
    return call.render(call.name(), resolveArguments(call, parameterTypes));
  }

  static Expression castArgument(Call call, int index, SqlType type) {
    return call.context().cast(call.getArgument(index), type);
  }

  /** Returns DuckDB's own cast, which needs no lookup of the type of {@code value}. */
  static Expression castResult(Expression value, SqlType type) {
    return Expression.of("CAST(" + value + " AS " + type.engineName() + ")", type);
  }

  /** Returns a NULL that contains the arguments, since an aggregate among them groups the query. */
  public static Expression createNullResult(Call call, SqlType type) {
    String condition =
        call.arguments().stream().map(argument -> argument + " IS NULL").collect(joining(" AND "));
    return castResult(Expression.of("CASE WHEN " + condition + " THEN NULL END", type), type);
  }

  /** Returns the concatenation of {@code parts}, which is NULL if any part is. */
  static Expression concatenateParts(List<Expression> parts) {
    return Expression.of(
        parts.stream().map(Expression::getSql).collect(joining(" || ", "(", ")")), TEXT);
  }

  public static boolean isVolatile(String sql) {
    return VOLATILE_CALL.matcher(sql).find();
  }
}
