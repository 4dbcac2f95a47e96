package dev.lockstep.sql.postgres.scope;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A translated query, whose outputs a set operation or an INSERT can still convert.
 *
 * @param renderer returns the SQL with a conversion applied to the items of the select list
 * @param isValues whether the query is a bare VALUES list
 * @param scales null if further outputs would change the rows, as they would with UNION
 */
public record Query(
    Function<Conversion, String> renderer,
    Supplier<List<Expression>> outputs,
    boolean isValues,
    @Nullable ScaleOutputs scales) {
  /**
   * The {@link Scales} that a query can return.
   *
   * @param isKnown tests the index of an output
   * @param appender returns the query with one more output for the scale at each given index
   */
  public record ScaleOutputs(IntPredicate isKnown, Function<List<Integer>, Query> appender) {}

  /** Converts the value of the output column at {@code index}. */
  @FunctionalInterface
  public interface Conversion {
    Conversion NONE = (_, value) -> value;

    Expression convertValue(int index, Expression value);
  }

  public Query {
    outputs = Suppliers.memoize(outputs::get);
  }

  public Query(
      Function<Conversion, String> renderer, Supplier<List<Expression>> outputs, boolean isValues) {
    this(renderer, outputs, isValues, null);
  }

  public String render() {
    return renderer.apply(Conversion.NONE);
  }

  /** Converts untyped literals in place, and other values after DISTINCT, grouping and sorting. */
  public String render(Conversion conversion) {
    if (isValues) {
      return renderer.apply(conversion);
    }
    String sql =
        renderer.apply(
            (index, value) ->
                value.getKind() == Kind.UNKNOWN ? conversion.convertValue(index, value) : value);
    if (outputs.get().contains(Scope.OPAQUE_COLUMNS)) {
      return renderUntyped();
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

  /** Returns the SQL for a consumer that cannot convert the outputs, since it cannot match them. */
  public String renderUntyped() {
    if (outputs.get().stream().anyMatch(output -> output.getType().holdsNumericKeys())) {
      throw new DialectException(
          "42601", "the query has another number of columns than its use needs");
    }
    return render();
  }

  /** Returns the names of the outputs, or throws if BY NAME cannot match them. */
  public List<String> listDistinctLabels() {
    if (outputs.get().contains(Scope.OPAQUE_COLUMNS)) {
      throw OpaqueValues.createError("BY NAME");
    }
    return outputs.get().stream()
        .map(
            output ->
                ColumnLists.findColumn(outputs.get(), output.getLabel()).orElseThrow().getLabel())
        .toList();
  }

  /** Returns the query with the outputs that have {@code names}, and NULL for each absent one. */
  public Query selectByName(List<String> names) {
    List<Expression> columns = outputs.get();
    return selectOutputs(
        names.stream()
            .map(name -> ColumnLists.findColumn(columns, name).map(columns::indexOf).orElse(-1))
            .toList(),
        names);
  }

  /** Selects the outputs at {@code positions}, where -1 stands for NULL, under {@code names}. */
  private Query selectOutputs(List<Integer> positions, List<String> names) {
    List<Expression> columns = outputs.get();
    List<Expression> selected =
        Streams.zip(
                positions.stream(),
                names.stream(),
                (position, name) ->
                    (position < 0 ? Expression.NULL : columns.get(position)).withAlias(name))
            .toList();
    List<String> aliases =
        IntStream.range(0, columns.size()).mapToObj(index -> "column_" + index).toList();
    return new Query(
        conversion -> {
          List<String> items = new ArrayList<>();
          for (Expression output : selected) {
            int index = positions.get(items.size());
            // An untyped literal reads no column, and takes its type from the other operand.
            Expression value =
                output.getKind() == Kind.UNKNOWN
                    ? output
                    : Expression.of(aliases.get(index), output.getType());
            items.add(
                conversion.convertValue(items.size(), value)
                    + " AS "
                    + Cursor.quoteName(output.getLabel()));
          }
          return "SELECT %s FROM (%s) AS lockstep_named%s"
              .formatted(String.join(", ", items), render(), Cursor.quoteNames(aliases));
        },
        () -> selected,
        false,
        scales == null
            ? null
            : new ScaleOutputs(
                index -> positions.get(index) < 0 || scales.isKnown().test(positions.get(index)),
                indexes -> selectWithScales(positions, names, indexes)));
  }

  private Query selectWithScales(
      List<Integer> positions, List<String> names, List<Integer> indexes) {
    List<Integer> scaledPositions = new ArrayList<>();
    List<Integer> allPositions = new ArrayList<>(positions);
    List<String> allNames = new ArrayList<>(names);
    for (int index : indexes) {
      int position = positions.get(index);
      allPositions.add(position < 0 ? position : outputs.get().size() + scaledPositions.size());
      allNames.add("lockstep_scale_" + index);
      if (position >= 0) {
        scaledPositions.add(position);
      }
    }
    return appendScales(scaledPositions).selectOutputs(allPositions, allNames);
  }

  /** Returns the output whose position or name is {@code key}. */
  public static Optional<Expression> findOutput(List<Expression> outputs, Expression key) {
    return IntStream.range(0, outputs.size())
        .filter(
            index ->
                key.getSql().equals(Integer.toString(index + 1))
                    || key.getSql().equals(Cursor.quoteName(outputs.get(index).getLabel())))
        .mapToObj(outputs::get)
        .findFirst();
  }

  public Query addText(String prefix, String suffix) {
    return prefix.isEmpty() && suffix.isEmpty() ? this : rewriteText(sql -> prefix + sql + suffix);
  }

  public Query rewriteText(UnaryOperator<String> rewriter) {
    return new Query(
        renderer.andThen(rewriter),
        outputs,
        isValues,
        scales == null
            ? null
            : new ScaleOutputs(
                scales.isKnown(), scales.appender().andThen(query -> query.rewriteText(rewriter))));
  }

  /** Returns the indexes of the keys whose scale an outer query can get. */
  public List<Integer> listScaledOutputs(Context context) {
    if (scales == null
        || !context.getColumnUsage().tracksScales()
        || outputs.get().contains(Scope.OPAQUE_COLUMNS)) {
      return List.of();
    }
    return IntStream.range(0, outputs.get().size())
        .filter(index -> outputs.get().get(index).getType().isUnscaled())
        .filter(scales.isKnown())
        .boxed()
        .toList();
  }

  /** Returns this query with one more output for the scale of the output at each index. */
  public Query appendScales(List<Integer> indexes) {
    return scales == null || indexes.isEmpty() ? this : scales.appender().apply(indexes);
  }

  /** Returns the columns that an outer query sees, in which an untyped literal is text. */
  public List<Expression> listColumns() {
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
