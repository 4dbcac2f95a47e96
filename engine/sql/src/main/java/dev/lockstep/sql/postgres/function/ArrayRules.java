package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.cast.RowValues;
import java.util.List;
import java.util.Optional;

/** Functions of arrays. An empty array has no dimensions in PostgreSQL. */
final class ArrayRules {
  private ArrayRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule("array_append", call -> addElement(call, 0, 1));
    rules.addRule("array_prepend", call -> addElement(call, 1, 0));
    rules.addRule(
        "array_cat",
        call -> {
          List<Expression> arrays =
              call.context().unifyTypes(List.of(call.getArgument(0), call.getArgument(1)));
          return expandTemplate(
              call.render("list_concat", arrays).getType(),
              "CASE WHEN %1$s IS NOT NULL OR %2$s IS NOT NULL THEN list_concat(%1$s, %2$s) END",
              arrays.getFirst(),
              arrays.getLast());
        });
    rules.addRule(
        "array_length array_upper",
        call -> describeDimension(call, "CAST(nullif(len(%1$s), 0) AS INTEGER)"));
    rules.addRule(
        "array_lower", call -> describeDimension(call, "CASE WHEN len(%1$s) > 0 THEN 1 END"));
    rules.addRule(
        "generate_subscripts",
        call ->
            call.arguments().size() != 2
                ? call.render()
                : expandTemplate(
                    INTEGER,
                    "unnest(CAST(generate_series(1, %s) AS INTEGER[]))",
                    describeDimension(call, "len(%1$s)")));
    rules.addRule(
        "cardinality",
        call ->
            call.getArgument(0).getKind() == Kind.ARRAY
                ? expandTemplate(
                    INTEGER, "CAST(len(%s) AS INTEGER)", flattenArray(call.getArgument(0)))
                : call.render());
    rules.addRule("unnest", ArrayRules::unnestArray);
    rules.addRule(
        "array_position",
        call ->
            call.arguments().size() == 2
                ? call.render("list_position", resolveArray(call, 0, 1), resolveElement(call, 0, 1))
                : call.render());
    rules.addRule("array_remove", ArrayRules::removeElement);
    rules.addRule("array_to_string", ArrayRules::translateJoin);
    rules.addRule("string_to_array", ArrayRules::translateSplit);
    rules.addRule(
        "string_to_table", call -> expandTemplate(TEXT, "unnest(%s)", translateSplit(call)));
  }

  private static boolean isNested(Expression array) {
    return array.getKind() == Kind.ARRAY && array.getType().getElementType().kind() == Kind.ARRAY;
  }

  private static Expression flattenArray(Expression array) {
    return isNested(array)
        ? flattenArray(expandTemplate(array.getType().getElementType(), "flatten(%s)", array))
        : array;
  }

  /** Returns the common type of the elements and the other argument, if that is a numeric. */
  private static Optional<SqlType> findNumericType(Call call, int arrayIndex, int elementIndex) {
    SqlType type = call.getArgumentType(arrayIndex).getElementType();
    if (!type.isNumber()) {
      return Optional.empty();
    }
    Expression value =
        call.context()
            .callFunction(
                "coalesce", Expression.of("array_element", type), call.getArgument(elementIndex));
    return Optional.of(value.getType()).filter(common -> common.kind() == Kind.NUMERIC);
  }

  /** DuckDB would round numerics, and convert a date or a timestamp to a timestamptz in UTC. */
  private static Expression resolveArray(Call call, int arrayIndex, int elementIndex) {
    Optional<SqlType> numericType = findNumericType(call, arrayIndex, elementIndex);
    if (numericType.isPresent()) {
      return Templates.castArgument(call, arrayIndex, numericType.get().toArrayType());
    }
    return call.getArgumentType(arrayIndex).getElementType().isDateOrTimestamp()
            && call.getArgumentType(elementIndex).equals(SqlType.TIMESTAMPTZ)
        ? Templates.castArgument(call, arrayIndex, SqlType.TIMESTAMPTZ.toArrayType())
        : call.getArgument(arrayIndex);
  }

  private static Expression resolveElement(Call call, int arrayIndex, int elementIndex) {
    Optional<SqlType> numericType = findNumericType(call, arrayIndex, elementIndex);
    if (numericType.isPresent()) {
      return Templates.castArgument(call, elementIndex, numericType.get());
    }
    SqlType type = call.getArgumentType(arrayIndex);
    if (type.holdsNumericKeys() || type.getElementType().equals(SqlType.TIMESTAMPTZ)) {
      return Templates.castArgument(call, elementIndex, type.getElementType());
    }
    if (call.getArgumentType(elementIndex).isUnscaled()) {
      throw DialectException.createUnsupported(
          call.name() + " with a numeric without a fixed scale",
          "cast it to the type of the elements");
    }
    return resolveArgument(
        call, elementIndex, type.kind() == Kind.ARRAY ? type.getElementType() : TEXT);
  }

  private static Expression addElement(Call call, int arrayIndex, int elementIndex) {
    Expression element = resolveElement(call, arrayIndex, elementIndex);
    Expression array =
        call.context()
            .resolveUnknown(
                resolveArray(call, arrayIndex, elementIndex), element.getType().toArrayType());
    return call.render(
        call.name(), arrayIndex == 0 ? List.of(array, element) : List.of(element, array));
  }

  private static Expression removeElement(Call call) {
    Expression element = resolveElement(call, 0, 1);
    // A scalar comparison of decimals is exact, so the remaining elements can keep their scale.
    Expression array =
        element.getType().isDecimal() && call.getArgumentType(0).getElementType().isDecimal()
            ? call.getArgument(0)
            : resolveArray(call, 0, 1);
    return expandTemplate(
        array.getType(),
        "list_filter(%s, lambda lockstep_array_element: lockstep_array_element IS DISTINCT FROM %s)",
        array,
        element);
  }

  private static Expression describeDimension(Call call, String template) {
    Expression dimension = resolveArgument(call, 1, INTEGER);
    if (call.getArgument(0).getKind() != Kind.ARRAY) {
      throw call.createUndefinedError();
    }
    StringBuilder branches = new StringBuilder();
    int index = 0;
    for (SqlType type = call.getArgumentType(0);
        type.kind() == Kind.ARRAY;
        type = type.getElementType()) {
      branches.append(
          " WHEN "
              + (index + 1)
              + " THEN "
              + template.replace("%1$s", "(%1$s)" + "[1]".repeat(index)));
      index++;
    }
    return expandTemplate(INTEGER, "CASE %2$s" + branches + " END", call.getArgument(0), dimension);
  }

  private static Expression translateJoin(Call call) {
    RowValues.checkPrintable(call.context(), call.getArgument(0));
    Expression array = flattenArray(resolveArgument(call, 0, TEXT.toArrayType()));
    if (array.getKind() != Kind.ARRAY) {
      throw call.createUndefinedError();
    }
    Expression text =
        call.context()
            .callFunction(
                "concat",
                Expression.of("lockstep_array_element", array.getType().getElementType()));
    return expandTemplate(
        TEXT,
        "CASE WHEN %1$s IS NOT NULL AND %2$s IS NOT NULL THEN coalesce(array_to_string(list_transform(%1$s, lambda lockstep_array_element: if(lockstep_array_element IS NULL, %3$s, "
            + text.getSql().replace("%", "%%")
            + ")), %2$s), '') END",
        array,
        resolveArgument(call, 1, TEXT),
        call.arguments().size() > 2 ? resolveArgument(call, 2, TEXT) : Expression.NULL);
  }

  private static Expression translateSplit(Call call) {
    SqlType type = TEXT.toArrayType();
    Expression parts =
        expandTemplate(
            type,
            "CASE WHEN %1$s = '' THEN [] WHEN %2$s = '' AND %1$s IS NOT NULL THEN [%1$s] ELSE string_split(%1$s, coalesce(%2$s, '')) END",
            resolveArgument(call, 0, TEXT),
            resolveArgument(call, 1, TEXT));
    return call.arguments().size() == 2
        ? parts
        : expandTemplate(
            type,
            "list_transform(%s, lambda lockstep_text_part: nullif(lockstep_text_part, %s))",
            parts,
            resolveArgument(call, 2, TEXT));
  }

  private static Expression unnestArray(Call call) {
    if (call.arguments().size() != 1) {
      return call.render();
    }
    Expression array = call.getArgument(0);
    if (isNested(array)) {
      return call.render("unnest", flattenArray(array));
    }
    SqlType type = array.getType().getElementType();
    return OidAliases.isAlias(type) ? call.render().withType(type) : call.render();
  }
}
