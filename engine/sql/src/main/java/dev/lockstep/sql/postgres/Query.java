package dev.lockstep.sql.postgres;

import com.google.common.base.Suppliers;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A translated query, whose outputs a set operation or an INSERT can still convert.
 *
 * @param renderer returns the SQL with a conversion applied to the items of the select list
 * @param isValues whether the query is a bare VALUES list
 */
record Query(
    Function<Conversion, String> renderer, Supplier<List<Expression>> outputs, boolean isValues) {
  /** Converts the value of the output column at {@code index}. */
  @FunctionalInterface
  interface Conversion {
    Conversion NONE = (_, value) -> value;

    Expression convertValue(int index, Expression value);
  }

  Query {
    outputs = Suppliers.memoize(outputs::get);
  }

  String render() {
    return renderer.apply(Conversion.NONE);
  }

  /** Converts untyped literals in place, and other values after DISTINCT, grouping and sorting. */
  String render(Conversion conversion) {
    if (isValues) {
      return renderer.apply(conversion);
    }
    String sql =
        renderer.apply(
            (index, value) ->
                value.getKind() == Kind.UNKNOWN ? conversion.convertValue(index, value) : value);
    if (outputs.get().contains(Scope.OPAQUE_COLUMNS)) {
      return sql;
    }
    List<String> names = new ArrayList<>();
    List<String> items = new ArrayList<>();
    boolean isConverted = false;
    for (Expression output : outputs.get()) {
      Expression column = Expression.of("column_" + names.size(), output.getType());
      Expression converted =
          output.getKind() == Kind.UNKNOWN ? column : conversion.convertValue(names.size(), column);
      isConverted |= !converted.getSql().equals(column.getSql());
      names.add(column.getSql());
      items.add(converted + " AS " + Cursor.quoteName(output.getLabel()));
    }
    return isConverted
        ? "SELECT %s FROM (%s) AS unconverted%s"
            .formatted(String.join(", ", items), sql, Cursor.quoteNames(names))
        : sql;
  }

  /** Returns the output whose position or name is {@code key}. */
  static Optional<Expression> findOutput(List<Expression> outputs, Expression key) {
    return IntStream.range(0, outputs.size())
        .filter(
            index ->
                key.getSql().equals(Integer.toString(index + 1))
                    || key.getSql().equals(Cursor.quoteName(outputs.get(index).getLabel())))
        .mapToObj(outputs::get)
        .findFirst();
  }

  Query addText(String prefix, String suffix) {
    return prefix.isEmpty() && suffix.isEmpty()
        ? this
        : new Query(conversion -> prefix + renderer.apply(conversion) + suffix, outputs, isValues);
  }

  /** Returns the columns that an outer query sees, in which an untyped literal is text. */
  List<Expression> listColumns() {
    return outputs.get().stream()
        .map(
            output ->
                output.equals(Scope.OPAQUE_COLUMNS)
                    ? output
                    : Expression.of(
                            "",
                            () ->
                                output.getKind() == Kind.UNKNOWN ? SqlType.TEXT : output.getType())
                        .withLabelOf(output))
        .toList();
  }
}
