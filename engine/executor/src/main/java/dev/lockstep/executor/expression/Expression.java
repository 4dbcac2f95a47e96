package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.lockstep.scan.vector.Vector;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An immutable, typed and deterministic scalar expression. */
public sealed interface Expression {
  ValueType type();

  /** The column at {@code index} of the input batch. */
  record ColumnRef(int index, ValueType type) implements Expression {}

  /** A value in the form of {@link Vector#getValue}. */
  record Constant(@Nullable Object value, ValueType type) implements Expression {}

  /** A value that {@link Constants#fold} supplies. {@code $1} has index 0. */
  record Parameter(int index, ValueType type) implements Expression {}

  /**
   * A function or operator under DuckDB's name, or one of: {@code and}, {@code or}, {@code not},
   * {@code in}, {@code is_null}, {@code is_not_null}, {@code is_distinct}, {@code is_not_distinct},
   * {@code cast}, {@code try_cast}, {@code coalesce}, and {@code case}, whose arguments are pairs
   * of condition and result, and then the default.
   */
  record Call(String name, List<Expression> arguments, ValueType type) implements Expression {
    public Call {
      arguments = List.copyOf(arguments);
    }

    ValueType getArgumentType(int index) {
      return arguments.get(index).type();
    }

    /** Returns the value of an argument that must be a constant other than NULL. */
    <T> T getConstant(int index, Class<T> valueClass) {
      if (arguments.get(index) instanceof Constant constant
          && valueClass.isInstance(constant.value())) {
        return valueClass.cast(requireNonNull(constant.value()));
      }
      throw new UnsupportedPlanException("variable argument of " + name);
    }

    void checkSignature(boolean isSupported) {
      if (!isSupported) {
        throw new UnsupportedPlanException(
            "function "
                + name
                + arguments.stream().map(Expression::type).toList()
                + " returning "
                + type);
      }
    }
  }

  static Expression createPredicate(String name, Expression... arguments) {
    return new Call(name, List.of(arguments), ValueType.BOOLEAN);
  }

  static Expression combineConjuncts(List<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> new Constant(1L, ValueType.BOOLEAN);
      case 1 -> conjuncts.getFirst();
      default -> new Call("and", conjuncts, ValueType.BOOLEAN);
    };
  }

  default List<Expression> splitConjuncts() {
    return this instanceof Call call && call.name.equals("and")
        ? call.arguments.stream().flatMap(argument -> argument.splitConjuncts().stream()).toList()
        : List.of(this);
  }

  /** Returns the indexes of the columns that it reads. */
  default BitSet listColumns() {
    BitSet columns = new BitSet();
    if (this instanceof ColumnRef column) {
      columns.set(column.index);
    } else if (this instanceof Call call) {
      call.arguments.forEach(argument -> columns.or(argument.listColumns()));
    }
    return columns;
  }

  default Expression replaceColumns(Function<ColumnRef, Expression> replacement) {
    return switch (this) {
      case ColumnRef column -> replacement.apply(column);
      case Call call -> {
        Expression[] arguments = new Expression[call.arguments.size()];
        for (int i = 0; i < arguments.length; i++) {
          arguments[i] = call.arguments.get(i).replaceColumns(replacement);
        }
        yield new Call(call.name, List.of(arguments), call.type);
      }
      case Constant _, Parameter _ -> this;
    };
  }

  default Expression remapColumns(IntUnaryOperator mapping) {
    return replaceColumns(column -> new ColumnRef(mapping.applyAsInt(column.index), column.type));
  }

  /** Returns false only if evaluation succeeds on every row. */
  default boolean canFail() {
    if (!(this instanceof Call call)) {
      return false;
    }
    boolean isTotal =
        switch (call.name) {
          case "and",
              "or",
              "not",
              "in",
              "is_null",
              "is_not_null",
              "is_distinct",
              "is_not_distinct",
              "=",
              "!=",
              "<",
              "<=",
              ">",
              ">=",
              "case",
              "coalesce",
              "~~",
              "!~~" ->
              true;
          case "cast" -> Casts.isTotal(call.getArgumentType(0), call.type);
          case "+", "-", "*", "/" -> call.type.isFloating();
          default -> NestedKernels.isDefined(call.name);
        };
    return !isTotal || call.arguments.stream().anyMatch(Expression::canFail);
  }

  /** Like {@link #canFail}, but also for a LIKE, whose strings may exceed {@link TextBudget}. */
  default boolean canNeedDuckDb() {
    return canFail() || containsLike();
  }

  private boolean containsLike() {
    return this instanceof Call call
        && (call.name.endsWith("~~") || call.arguments.stream().anyMatch(Expression::containsLike));
  }
}
