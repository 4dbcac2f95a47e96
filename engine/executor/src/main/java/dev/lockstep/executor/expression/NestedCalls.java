package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.format.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Rewrites DuckDB's functions of nested values as calls of {@link NestedKernels} on their leaves.
 * For example, {@code sensors['rpm']} becomes {@code element(values, position(keys, 'rpm'))}.
 */
public final class NestedCalls {
  private NestedCalls() {}

  /** Returns whether {@code call} has a nested argument or result. */
  static boolean isNested(Call call) {
    return call.type().isNested()
        || call.arguments().stream().anyMatch(argument -> argument.type().isNested());
  }

  /** Refuses each function that would compare or convert the encoded values. */
  static Expression rewriteCall(Call call) {
    List<Expression> arguments = call.arguments();
    if (Set.of("case", "coalesce").contains(call.name())) {
      return call;
    }
    ColumnType type = arguments.isEmpty() ? null : call.getArgumentType(0).nested();
    if (type == null) {
      checkSupported(
          call.name().equals("cast")
              && arguments.getFirst() instanceof Constant(Object value, _)
              && value == null,
          describeType(call));
      return new Constant(null, call.type());
    }
    List<Expression> leaves = listLeaves(arguments.getFirst());
    Expression first = leaves.getFirst();
    Expression result =
        switch (type.kind() + " " + call.name() + " " + arguments.size()) {
          case "STRUCT struct_extract 2", "STRUCT array_extract 2" ->
              selectField(type, leaves, call);
          case "LIST array_extract 2", "LIST list_extract 2", "LIST list_element 2" ->
              selectElement(leaves, arguments.getLast(), call.type());
          case "MAP map_extract_value 2" ->
              selectElement(
                  leaves.subList(1, leaves.size()),
                  createSearch(
                      NestedKernels.POSITION, first, arguments.getLast(), ValueType.BIGINT),
                  call.type());
          case "LIST list_contains 2",
              "LIST contains 2",
              "LIST array_contains 2",
              "LIST list_has 2",
              "LIST array_has 2",
              "MAP map_contains 2",
              "MAP contains 2" ->
              createSearch(NestedKernels.CONTAINS, first, arguments.getLast(), ValueType.BOOLEAN);
          case "LIST len 1",
              "LIST length 1",
              "LIST array_length 1",
              "LIST cardinality 1",
              "MAP cardinality 1" ->
              new Call(NestedKernels.LENGTH, List.of(first), ValueType.BIGINT);
          case "MAP map_keys 1" -> first;
          case "MAP map_values 1" -> {
            List<Expression> values = new ArrayList<>(leaves.subList(1, leaves.size()));
            values.set(
                0,
                new Call(
                    NestedKernels.ALIGN,
                    List.of(first, values.getFirst()),
                    values.getFirst().type()));
            yield packLeaves(values, call.type());
          }
          default ->
              switch (call.name()) {
                case "is_null", "is_not_null" -> new Call(call.name(), List.of(first), call.type());
                case "cast" -> {
                  checkSupported(
                      Casts.keepsRepresentation(call.getArgumentType(0), call.type()),
                      describeType(call));
                  yield call;
                }
                default ->
                    throw new UnsupportedPlanException(
                        "function " + call.name() + " of a " + type.kind());
              };
        };
    call.checkSignature(result.type().equals(call.type()));
    return result;
  }

  private static String describeType(Call call) {
    Expression nested =
        Iterables.find(call.arguments(), argument -> argument.type().isNested(), call);
    return "type " + requireNonNull(requireNonNull(nested).type().nested()).kind();
  }

  private static Expression selectField(ColumnType struct, List<Expression> leaves, Call call) {
    String name = call.getConstant(1, String.class);
    int start = 1;
    for (ColumnType.Field field : struct.fields()) {
      int end = start + NestedValues.listLeafTypes(field.type()).size();
      if (Ascii.equalsIgnoreCase(field.name(), name)) {
        return packLeaves(leaves.subList(start, end), ValueType.of(field.type()));
      }
      start = end;
    }
    throw new UnsupportedPlanException("field " + name);
  }

  private static Expression selectElement(
      List<Expression> lists, Expression index, ValueType type) {
    checkSupported(index.type().equals(ValueType.BIGINT), "index of type " + index.type());
    return packLeaves(
        Lists.transform(
            lists,
            list -> new Call(NestedKernels.ELEMENT, List.of(list, index), getElementType(list))),
        type);
  }

  /** Returns {@code value = ANY (list)}, which is false for a NULL list as for an empty one. */
  public static Expression createAnyEquality(Expression list, Expression value) {
    checkSupported(listLeafTypes(list.type()).size() == 1, "comparison of nested values");
    return createSearch(NestedKernels.EQUALS_ANY, list, value, ValueType.BOOLEAN);
  }

  private static Expression createSearch(
      String name, Expression list, Expression value, ValueType type) {
    Call search = new Call(name, List.of(list, value), type);
    search.checkSignature(
        !value.type().isNested()
            && value.type().equals(getElementType(list))
            && value.type().kind() != ValueType.Kind.JSON);
    return search;
  }

  public static ValueType getElementType(Expression list) {
    return ValueType.of(requireNonNull(list.type().nested()).getElementType());
  }

  /** Returns the type of each leaf of {@code type}, which may be scalar. */
  public static List<ValueType> listLeafTypes(ValueType type) {
    return type.nested() == null
        ? List.of(type)
        : NestedValues.listLeafTypes(type.nested()).stream().map(ValueType::of).toList();
  }

  /** Returns an expression for each leaf of {@code value}, which may be scalar. */
  public static List<Expression> listLeaves(Expression value) {
    if (value instanceof Call call && call.name().equals(NestedKernels.PACK)) {
      return call.arguments();
    }
    List<ValueType> types = listLeafTypes(value.type());
    return types.size() == 1
        ? List.of(value)
        : IntStream.range(0, types.size())
            .<Expression>mapToObj(
                index ->
                    new Call(
                        NestedKernels.LEAF,
                        List.of(value, new Constant((long) index, ValueType.BIGINT)),
                        types.get(index)))
            .toList();
  }

  /** Returns the value of {@code type} that has {@code leaves}. */
  public static Expression packLeaves(List<? extends Expression> leaves, ValueType type) {
    return leaves.size() == 1
        ? leaves.getFirst()
        : new Call(NestedKernels.PACK, List.copyOf(leaves), type);
  }

  /** Replaces the columns of {@code expression}, and takes no leaf from a value that it packs. */
  public static Expression substituteColumns(Expression expression, List<Expression> definitions) {
    if (!(expression instanceof Call call)) {
      return expression.replaceColumns(column -> definitions.get(column.index()));
    }
    List<Expression> arguments =
        call.arguments().stream()
            .map(argument -> substituteColumns(argument, definitions))
            .toList();
    return call.name().equals(NestedKernels.LEAF)
        ? listLeaves(arguments.getFirst()).get(Math.toIntExact(call.getConstant(1, Long.class)))
        : new Call(call.name(), arguments, call.type());
  }
}
