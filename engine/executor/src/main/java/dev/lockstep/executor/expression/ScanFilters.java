package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.column.KeyBitmap;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** Derives the filter of a scan from predicates whose constants are folded. */
public final class ScanFilters {
  private static final Map<String, String> FLIPPED =
      Map.of("=", "=", "!=", "!=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");
  private static final Map<String, String> NEGATED =
      Map.of(
          "=",
          "!=",
          "!=",
          "=",
          "<",
          ">=",
          "<=",
          ">",
          ">",
          "<=",
          ">=",
          "<",
          "is_null",
          "is_not_null",
          "is_not_null",
          "is_null");

  /** A row satisfies the predicates if it satisfies {@code filter} and all of {@code residual}. */
  public record Split(Filter filter, List<Expression> residual) {}

  /** A necessary condition, which is also sufficient if it is exact. */
  private record Translation(Filter filter, boolean isExact) {
    static final Translation UNKNOWN = new Translation(Filter.all(), false);
  }

  private final List<Column> columns;

  private ScanFilters(List<Column> columns) {
    this.columns = columns;
  }

  /** Splits {@code conjuncts}, whose column indexes refer to {@code columns}. */
  public static Split split(List<Expression> conjuncts, List<Column> columns) {
    ScanFilters translator = new ScanFilters(columns);
    List<Filter> filters = new ArrayList<>();
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Translation translation = translator.translate(conjunct);
      filters.add(translation.filter());
      if (!translation.isExact()) {
        residual.add(conjunct);
      }
    }
    return new Split(Filter.and(filters), residual);
  }

  /** Returns a predicate that only serves to narrow a scan: {@code key} is in {@code bitmap}. */
  public static Expression createBitmapTest(Expression key, KeyBitmap bitmap) {
    return Expression.createPredicate("in_bitmap", key, new Constant(bitmap, key.type()));
  }

  /** Narrows {@code scan} if {@code predicate} is a bitmap test of one of its {@code columns}. */
  public static void applyBitmapTest(Expression predicate, List<Column> columns, Scan scan) {
    if (predicate instanceof Call call
        && call.arguments().getLast() instanceof Constant(KeyBitmap bitmap, _)
        && removeCasts(call.arguments().getFirst()) instanceof ColumnRef column
        && !column.type().isWide()) {
      scan.narrowToKeys(columns.get(column.index()), bitmap);
    }
  }

  /** Encodes a value of {@link Vector#getValue} for a filter on a column of its type. */
  public static Value toValue(Object value) {
    return switch (value) {
      case Long number -> Value.ofLong(number);
      case Double number -> Value.ofDouble(number);
      case String text -> Value.ofString(text);
      case ByteString bytes -> new Value(bytes);
      case UUID uuid -> Value.ofUuid(uuid);
      default -> Value.ofUnscaled((BigInteger) value);
    };
  }

  private Translation translate(Expression predicate) {
    if (predicate instanceof Constant constant) {
      return new Translation(
          Long.valueOf(1).equals(constant.value()) ? Filter.all() : Filter.none(), true);
    }
    if (!(predicate instanceof Call call)) {
      return translateComparison("=", predicate, new Constant(1L, ValueType.BOOLEAN));
    }
    List<Expression> arguments = call.arguments();
    Expression first = arguments.getFirst();
    return switch (call.name()) {
      case "and" -> combine(arguments, this::translate, Filter::and);
      case "or" -> combine(arguments, this::translate, Filter::or);
      case "in" ->
          combine(
              arguments.subList(1, arguments.size()),
              candidate -> translateComparison("=", first, candidate),
              Filter::or);
      case "not" ->
          first instanceof Call inner && NEGATED.containsKey(inner.name())
              ? translate(
                  new Call(
                      requireNonNull(NEGATED.get(inner.name())), inner.arguments(), inner.type()))
              : translateComparison("=", first, new Constant(0L, ValueType.BOOLEAN));
      case "is_null", "is_not_null" ->
          removeCasts(first) instanceof ColumnRef column
              ? new Translation(
                  call.name().equals("is_null")
                      ? new Filter.IsNull(getId(column))
                      : Filter.isNotNull(getId(column)),
                  true)
              : Translation.UNKNOWN;
      case "=", "!=", "<", "<=", ">", ">=" ->
          first instanceof Constant
              ? translateComparison(
                  requireNonNull(FLIPPED.get(call.name())), arguments.get(1), first)
              : translateComparison(call.name(), first, arguments.get(1));
      case "is_not_distinct" ->
          arguments.get(1) instanceof Constant constant && constant.value() != null
              ? translateComparison("=", first, constant)
              : Translation.UNKNOWN;
      case "~~", "starts_with", "like_escape" -> translatePrefix(call);
      default -> Translation.UNKNOWN;
    };
  }

  private static Translation combine(
      List<Expression> operands,
      Function<Expression, Translation> translator,
      Function<List<Filter>, Filter> combiner) {
    List<Filter> filters = new ArrayList<>();
    boolean isExact = true;
    for (Expression operand : operands) {
      Translation translation = translator.apply(operand);
      filters.add(translation.filter());
      isExact &= translation.isExact();
    }
    return new Translation(combiner.apply(filters), isExact);
  }

  private Translation translateComparison(String operator, Expression input, Expression operand) {
    if (!(operand instanceof Constant constant)) {
      return Translation.UNKNOWN;
    }
    Object value = constant.value();
    if (value == null) {
      return new Translation(Filter.none(), true);
    }
    if (!(removeCasts(input) instanceof ColumnRef column)) {
      return operator.equals("!=")
          ? Translation.UNKNOWN
          : translateFunction(operator, input, value);
    }
    int id = getId(column);
    Value bound = toValue(value);
    boolean isInclusive = operator.equals("<=") || operator.equals(">=");
    Filter below = new Filter.Range(id, null, false, bound, isInclusive);
    Filter above = new Filter.Range(id, bound, isInclusive, null, false);
    return new Translation(
        switch (operator) {
          case "=" -> Filter.equalTo(id, bound);
          case "!=" -> Filter.or(List.of(below, above));
          case "<", "<=" -> below;
          default -> above;
        },
        true);
  }

  private Translation translateFunction(String operator, Expression function, Object value) {
    if (operator.equals("=")
        && value instanceof String text
        && function instanceof Call call
        && call.name().equals("cast")
        && call.getArgumentType(0).isExact()
        && call.getArgumentType(0).scale() == 0
        && !call.getArgumentType(0).isWide()) {
      Long number = Longs.tryParse(text);
      return translateComparison(
          "=",
          call.arguments().getFirst(),
          new Constant(
              String.valueOf(number).equals(text) ? number : null, call.getArgumentType(0)));
    }
    ColumnRef column = MonotonicBounds.findColumn(function).orElse(null);
    if (column == null) {
      return Translation.UNKNOWN;
    }
    Filter filter = MonotonicBounds.createFilter(getId(column), column, function, operator, value);
    boolean hasAllBounds =
        filter instanceof Filter.Range range
            && (range.lower() != null || operator.startsWith("<"))
            && (range.upper() != null || operator.startsWith(">"));
    return new Translation(filter, hasAllBounds && MonotonicBounds.isTotal(function));
  }

  /** Bounds a string by the letters and digits with which its pattern starts. */
  private Translation translatePrefix(Call call) {
    if (!(call.arguments().getFirst() instanceof ColumnRef column)
        || !(call.arguments().get(1) instanceof Constant constant)
        || !(constant.value() instanceof String pattern)) {
      return Translation.UNKNOWN;
    }
    if (call.arguments().size() > 2
        && !call.arguments().get(2).equals(new Constant("\\", ValueType.VARCHAR))) {
      return Translation.UNKNOWN;
    }
    int length =
        (int)
            pattern
                .chars()
                .takeWhile(character -> character < 0x7F && Character.isLetterOrDigit(character))
                .count();
    if (length == 0) {
      return Translation.UNKNOWN;
    }
    String end = pattern.substring(0, length - 1) + (char) (pattern.charAt(length - 1) + 1);
    return new Translation(
        new Filter.Range(
            getId(column),
            Value.ofString(pattern.substring(0, length)),
            true,
            Value.ofString(end),
            false),
        false);
  }

  /** Strips the casts that change neither a value's representation nor its order. */
  public static Expression removeCasts(Expression expression) {
    return expression instanceof Call call
            && call.name().equals("cast")
            && Casts.keepsRepresentation(call.getArgumentType(0), call.type())
        ? removeCasts(call.arguments().getFirst())
        : expression;
  }

  private int getId(ColumnRef column) {
    return columns.get(column.index()).id();
  }
}
