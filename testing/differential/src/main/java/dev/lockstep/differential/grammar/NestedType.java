package dev.lockstep.differential.grammar;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A tree of structs, lists and maps. */
sealed interface NestedType {
  record Scalar(ColumnType type) implements NestedType {}

  record ListOf(NestedType element) implements NestedType {}

  record MapOf(boolean hasTextKeys, NestedType value) implements NestedType {
    String formatKey(int key) {
      return hasTextKeys ? "'" + key + "'" : String.valueOf(key);
    }
  }

  record Struct(Map<String, NestedType> fields) implements NestedType {}

  /** A value as SQL of exactly its type, and as the HTTP API takes it. */
  record Literal(String sql, JsonNode json) {}

  int KEY_COUNT = 3;

  /** Draws a type of at most {@code depth} levels, whose fields are named by {@code names}. */
  static NestedType drawType(Choices choices, int depth, Supplier<String> names) {
    Supplier<NestedType> children =
        () -> drawType(choices, choices.drawBoolean(45) ? 0 : depth - 1, names);
    if (depth == 0) {
      return new Scalar(choices.pickOne(List.of(ColumnType.values())));
    }
    return switch (choices.drawInt(0, 3)) {
      case 0 -> new ListOf(children.get());
      case 1 -> new MapOf(choices.drawBoolean(70), children.get());
      default -> {
        Map<String, NestedType> fields = new LinkedHashMap<>();
        choices.generateList(1, 3, children).forEach(child -> fields.put(names.get(), child));
        yield new Struct(fields);
      }
    };
  }

  default String toSql() {
    return switch (this) {
      case Scalar(var type) -> type.getSql();
      case ListOf(var element) -> element.toSql() + "[]";
      case MapOf(boolean hasTextKeys, var value) ->
          "MAP(%s, %s)".formatted(hasTextKeys ? "VARCHAR" : "INTEGER", value.toSql());
      case Struct(var fields) ->
          fields.entrySet().stream()
              .map(field -> field.getKey() + " " + field.getValue().toSql())
              .collect(joining(", ", "STRUCT(", ")"));
    };
  }

  /** Draws a value that is often NULL or empty, at each level. */
  default Literal drawValue(Choices choices) {
    if (choices.drawBoolean(18)) {
      return new Literal("NULL::" + toSql(), NullNode.getInstance());
    }
    List<String> parts = new ArrayList<>();
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    BiConsumer<String, Literal> addEntry =
        (key, value) -> {
          parts.add("'" + key + "': " + value.sql);
          // A missing field is NULL, but a missing key is absent.
          if (!value.json.isNull() || this instanceof MapOf || choices.drawBoolean(50)) {
            object.set(key, value.json);
          }
        };
    return switch (this) {
      case Scalar(var type) -> {
        Value value = type.drawValue(choices, 0);
        yield new Literal(value.toTypedSql(), value.toJson());
      }
      case ListOf(var element) -> {
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (Literal value : choices.generateList(0, 3, () -> element.drawValue(choices))) {
          parts.add(value.sql);
          array.add(value.json);
        }
        yield new Literal(parts + "::" + toSql(), array);
      }
      case MapOf(_, var value) -> {
        choices
            .pickSome(IntStream.range(0, KEY_COUNT).boxed().toList(), 0, KEY_COUNT)
            .forEach(key -> addEntry.accept(key.toString(), value.drawValue(choices)));
        yield new Literal("MAP {" + String.join(", ", parts) + "}::" + toSql(), object);
      }
      case Struct(var fields) -> {
        fields.forEach((name, type) -> addEntry.accept(name, type.drawValue(choices)));
        yield new Literal("{" + String.join(", ", parts) + "}", object);
      }
    };
  }
}
