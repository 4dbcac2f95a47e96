package dev.lockstep.sql.postgres.operator;

import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Casts;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Translates array constructors, subscripts, casts and operators to DuckDB's lists. */
public final class ArrayOperators {
  private ArrayOperators() {}

  /** The result keeps the original elements, since a cast of a constructor applies to each. */
  public static Expression createArray(Context context, List<Expression> elements) {
    List<Expression> values = context.unifyTypes(elements);
    return Expression.of(
            "[" + Expression.joinSql(values) + "]", Coercions.findCommonType(values).toArrayType())
        .withElements(elements);
  }

  public static Expression castArray(Context context, Expression array, SqlType target) {
    if (target.kind() != Kind.ARRAY || array.getSql().equals("[]")) {
      return Casts.renderCast(Numerics.replaceKeys(context, array), target);
    }
    SqlType source = array.getType().getElementType();
    // An array type of PostgreSQL has any number of dimensions.
    SqlType elementType =
        source.kind() == Kind.ARRAY && target.getElementType().kind() != Kind.ARRAY
            ? target
            : target.getElementType();
    UnaryOperator<Expression> cast = element -> context.cast(element, elementType);
    if (!array.getElements().isEmpty()) {
      return createArray(context, array.getElements().stream().map(cast).toList());
    }
    Expression element = cast.apply(Expression.of("array_element", source));
    return context.format(
        element.getType().toArrayType(),
        "list_transform(%s, lambda array_element: %s)",
        array,
        element);
  }

  public static Expression selectElement(Context context, Expression value, Expression index) {
    if (value.getType().isJson()) {
      return context.callFunction("->", value, index);
    }
    return value.getKind() == Kind.ARRAY
        ? context.format(
            value.getType().getElementType(), "(%s)[%s]", value, clampIndex(context, index, 0))
        : context.format("(%s)[%s]", value, Numerics.replaceKeys(context, index));
  }

  public static Expression selectSlice(
      Context context, Expression value, Expression lower, Expression upper) {
    if (value.getKind() != Kind.ARRAY) {
      return context.format(
          "(%s)[%s:%s]",
          value, Numerics.replaceKeys(context, lower), Numerics.replaceKeys(context, upper));
    }
    if (value.getType().getElementType().kind() == Kind.ARRAY) {
      throw DialectException.createUnsupported(
          "a slice of a multidimensional array", "use list_slice");
    }
    return context.format(
        value.getType(),
        "list_slice(%s, %s, %s)",
        value,
        clampIndex(context, lower, 1),
        clampIndex(context, upper, 0));
  }

  /** DuckDB counts a negative index from the end, where PostgreSQL finds no element. */
  private static Expression clampIndex(Context context, Expression index, int minimum) {
    Expression value = context.cast(index, SqlType.INTEGER);
    return value.findNumber().filter(number -> number.signum() > 0).isPresent()
        ? value
        : context.format(
            SqlType.INTEGER,
            "CASE WHEN %1$s < %2$s THEN %2$s ELSE %1$s END",
            value,
            Expression.ofInteger(minimum));
  }

  static Expression concatenateArrays(Context context, Expression left, Expression right) {
    List<Expression> arrays =
        context.unifyTypes(
            List.of(wrapElement(context, left, right), wrapElement(context, right, left)));
    return context.format(
        Coercions.findCommonType(arrays),
        "CASE WHEN %1$s IS NOT NULL OR %2$s IS NOT NULL THEN list_concat(%1$s, %2$s) END",
        arrays.getFirst(),
        arrays.getLast());
  }

  private static Expression wrapElement(Context context, Expression value, Expression other) {
    return value.getKind() != Kind.UNKNOWN
            && countDimensions(value.getType()) < countDimensions(other.getType())
        ? createArray(context, List.of(value))
        : value;
  }

  private static int countDimensions(SqlType type) {
    return type.kind() == Kind.ARRAY ? 1 + countDimensions(type.getElementType()) : 0;
  }

  /** Translates DuckDB's {@code value IN container}, for a list, a map or a string. */
  public static Expression testElement(Context context, Expression value, Expression container) {
    if (container.getKind() != Kind.ARRAY || container.getSql().equals("[]")) {
      OpaqueValues.checkTimeZone(context, List.of(value, container));
      return Expression.ofPredicate(Numerics.replaceKeys(context, value) + " IN " + container);
    }
    List<Expression> elements =
        container.getElements().isEmpty()
            ? List.of(Expression.of("array_element", container.getType().getElementType()))
            : container.getElements();
    List<Expression> values =
        context.unifyTypes(Stream.concat(Stream.of(value), elements.stream()).toList());
    Expression list =
        container.getElements().isEmpty()
            ? context.cast(container, Coercions.findCommonType(values).toArrayType())
            : createArray(context, values.subList(1, values.size()));
    return Expression.ofPredicate(values.getFirst() + " IN " + list);
  }

  /** In PostgreSQL no array contains a NULL element, whereas DuckDB ignores it. */
  static Expression testContainment(
      Context context, String operator, Expression left, Expression right) {
    List<Expression> arrays =
        context.unifyTypes(operator.equals("<@") ? List.of(right, left) : List.of(left, right));
    return context.format(
        SqlType.BOOLEAN,
        operator.equals("&&")
            ? "list_has_any(%s, %s)"
            : "CASE WHEN %1$s IS NOT NULL THEN list_has_all(%1$s, %2$s) AND list_count(%2$s) = len(%2$s) END",
        arrays.getFirst(),
        arrays.getLast());
  }
}
