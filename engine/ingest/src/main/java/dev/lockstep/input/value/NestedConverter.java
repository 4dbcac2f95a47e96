package dev.lockstep.input.value;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.ListWriter;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of one nested column to those of its {@link LeafColumns}. Not thread-safe.
 */
public final class NestedConverter {
  /**
   * A part of the column's type.
   *
   * @param firstLeaf the index of the first leaf column in it, which holds its presence or its keys
   * @param scalar the column as which a scalar or a map's key is converted
   */
  private record Node(
      ColumnType type, int firstLeaf, int endLeaf, List<Node> children, Column scalar) {}

  private final ValueConverter converter;
  private final Column column;
  private final Node root;
  private final ListWriter[] writers;
  private final int[] parentListDepths;

  /** Whether a leaf has a value other than NULL below the lists of its parent. */
  private final boolean[] hasOwnValue;

  private final @Nullable Object[] scalars;

  /** The fields, indexes and keys that lead to an invalid value, from the innermost. */
  private final List<String> failedPath = new ArrayList<>();

  public NestedConverter(ValueConverter converter, Column column) {
    List<Column> leaves = LeafColumns.listLeaves(column);
    this.converter = converter;
    this.column = column;
    this.root = createNode(column.type(), 0);
    this.writers = leaves.stream().map(_ -> new ListWriter()).toArray(ListWriter[]::new);
    this.parentListDepths = leaves.stream().mapToInt(Column::getParentListDepth).toArray();
    this.hasOwnValue = new boolean[leaves.size()];
    this.scalars = new Object[leaves.size()];
  }

  /**
   * Returns a converter for each nested column of {@code schema}, by the index of its first leaf.
   */
  public static Map<Integer, NestedConverter> createAll(
      TableSchema schema, ValueConverter converter) {
    Map<Integer, NestedConverter> converters = new HashMap<>();
    for (Column column : schema.declaredColumns()) {
      if (column.isNested()) {
        converters.put(
            schema.columns().indexOf(schema.getColumn(column.id())),
            new NestedConverter(converter, column));
      }
    }
    return converters;
  }

  private Node createNode(ColumnType type, int firstLeaf) {
    List<Node> children = new ArrayList<>();
    int endLeaf = type.kind() == TypeKind.LIST ? firstLeaf : firstLeaf + 1;
    boolean isMap = type.kind() == TypeKind.MAP;
    for (ColumnType.Field field : type.fields().subList(isMap ? 1 : 0, type.fields().size())) {
      children.add(createNode(field.type(), endLeaf));
      endLeaf = children.getLast().endLeaf;
    }
    return new Node(
        type, firstLeaf, endLeaf, children, column.withType(isMap ? type.getKeyType() : type));
  }

  public int getLeafCount() {
    return writers.length;
  }

  /**
   * Sets the values of the leaf columns in {@code row}, from {@code offset} on.
   *
   * @param input JSON as text, a {@link NestedValue}, or a Java list or map
   */
  public void convertValue(@Nullable Object input, @Nullable Object[] row, int offset) {
    Arrays.fill(hasOwnValue, false);
    Arrays.fill(scalars, null);
    for (ListWriter writer : writers) {
      writer.clear();
    }
    try {
      addValue(
          root, input instanceof String json ? JsonText.parseDocument(json, root.type) : input, 0);
    } catch (InvalidInputException e) {
      String path = column.name() + String.join("", failedPath.reversed());
      failedPath.clear();
      throw e.withPosition("column '%s'".formatted(path));
    }
    for (int leaf = 0; leaf < writers.length; leaf++) {
      row[offset + leaf] =
          !hasOwnValue[leaf]
              ? null
              : scalars[leaf] != null ? scalars[leaf] : writers[leaf].toByteArray();
    }
  }

  /** Adds a value that is inside {@code depth} lists or maps. */
  private void addValue(Node node, @Nullable Object input, int depth) {
    Object value = node.type.isNested() ? parseInput(input, node.type) : input;
    if (value == null) {
      for (int leaf = node.firstLeaf; depth > 0 && leaf < node.endLeaf; leaf++) {
        writers[leaf].addNull();
      }
    } else if (node.type.kind() == TypeKind.STRUCT) {
      addStruct(node, value, depth);
    } else if (node.type.isNested()) {
      addCollection(node, value, depth);
    } else {
      addScalar(
          node.firstLeaf,
          converter.convertScalar(
              value instanceof NestedValue.Json json ? json.text() : value, node.scalar),
          depth);
    }
  }

  private static @Nullable Object parseInput(@Nullable Object input, ColumnType type) {
    return switch (input) {
      case JsonText json -> JsonText.parseDocument(json.text(), type);
      case NestedValue.Json json -> JsonText.parseDocument(json.text(), type);
      case List<?> elements -> new NestedValue.Array(new ArrayList<>(elements));
      case Map<?, ?> map ->
          new NestedValue.Entries(new ArrayList<>(map.keySet()), new ArrayList<>(map.values()));
      case null, default -> input;
    };
  }

  private void addScalar(int leaf, Object value, int depth) {
    hasOwnValue[leaf] = true;
    if (depth == 0) {
      scalars[leaf] = value;
    } else {
      writers[leaf].addObject(value);
    }
  }

  private void addStruct(Node node, Object value, int depth) {
    NestedValue.Entries entries = toEntries(value, node.type);
    List<ColumnType.Field> fields = node.type.fields();
    @Nullable Object[] values = new Object[fields.size()];
    boolean[] isSupplied = new boolean[fields.size()];
    for (int entry = 0; entry < entries.keys().size(); entry++) {
      String name = String.valueOf(entries.keys().get(entry));
      int index =
          entry < fields.size() && fields.get(entry).name().equals(name)
              ? entry
              : node.type.findField(name).map(fields::indexOf).orElse(-1);
      if (index < 0 && !converter.ignoresUnknownFields()) {
        throw new InvalidInputException(
            "the struct has no field %s; its fields are %s; add it with ALTER TABLE, or set unknown_columns=ignore"
                .formatted(quoteValue(name), Lists.transform(fields, ColumnType.Field::name)));
      }
      if (index >= 0) {
        if (isSupplied[index]) {
          throw new InvalidInputException("field %s occurs twice".formatted(quoteValue(name)));
        }
        isSupplied[index] = true;
        values[index] = entries.values().get(entry);
      }
    }
    addScalar(node.firstLeaf, true, depth);
    for (int index = 0; index < values.length; index++) {
      try {
        addValue(node.children.get(index), values[index], depth);
      } catch (InvalidInputException e) {
        failedPath.add("." + fields.get(index).name());
        throw e;
      }
    }
  }

  private void addCollection(Node node, Object value, int depth) {
    int[] starts = new int[node.endLeaf - node.firstLeaf];
    for (int leaf = node.firstLeaf; leaf < node.endLeaf; leaf++) {
      hasOwnValue[leaf] |= depth >= parentListDepths[leaf];
      starts[leaf - node.firstLeaf] = depth == 0 ? 0 : writers[leaf].startList();
    }
    if (node.type.kind() == TypeKind.MAP) {
      addEntries(node, toEntries(value, node.type), depth + 1);
    } else if (value instanceof NestedValue.Array(var elements)) {
      addElements(node.children.getFirst(), elements, depth + 1);
    } else {
      throw createShapeError(value, node.type, "an array");
    }
    for (int leaf = node.firstLeaf; depth > 0 && leaf < node.endLeaf; leaf++) {
      writers[leaf].endList(starts[leaf - node.firstLeaf]);
    }
  }

  private void addElements(Node element, List<@Nullable Object> elements, int depth) {
    for (int index = 0; index < elements.size(); index++) {
      try {
        addValue(element, elements.get(index), depth);
      } catch (InvalidInputException e) {
        failedPath.add("[" + (index + 1) + "]");
        throw e;
      }
    }
  }

  private void addEntries(Node map, NestedValue.Entries entries, int depth) {
    Set<Value> keys = new HashSet<>();
    for (int index = 0; index < entries.keys().size(); index++) {
      Object input = entries.keys().get(index);
      if (input == null) {
        throw new InvalidInputException("the key of entry %d is NULL".formatted(index + 1));
      }
      try {
        Object key = converter.convertScalar(input, map.scalar);
        if (!keys.add(Value.of(map.scalar.type(), key))) {
          throw new InvalidInputException("the key occurs twice");
        }
        addScalar(map.firstLeaf, key, depth);
        addValue(map.children.getFirst(), entries.values().get(index), depth);
      } catch (InvalidInputException e) {
        failedPath.add(
            "[" + Ascii.truncate(input.toString(), ValueConverter.MAX_QUOTED_LENGTH, "...") + "]");
        throw e;
      }
    }
  }

  private static NestedValue.Entries toEntries(Object value, ColumnType type) {
    return switch (value) {
      case NestedValue.Struct struct ->
          new NestedValue.Entries(Collections.unmodifiableList(struct.names()), struct.values());
      case NestedValue.Entries entries -> entries;
      case NestedValue.Array(var pairs) when type.kind() == TypeKind.MAP -> splitPairs(pairs, type);
      default -> throw createShapeError(value, type, "an object");
    };
  }

  /** Kafka Connect and pyarrow write a map as an array of pairs of key and value. */
  private static NestedValue.Entries splitPairs(List<@Nullable Object> pairs, ColumnType map) {
    NestedValue.Entries entries = new NestedValue.Entries(new ArrayList<>(), new ArrayList<>());
    for (Object pair : pairs) {
      if (!(parseInput(pair, ColumnType.ofList(map.getKeyType()))
              instanceof NestedValue.Array(var parts))
          || parts.size() != 2) {
        throw new InvalidInputException(
            "a %s is an object, or an array of pairs of key and value".formatted(map));
      }
      entries.keys().add(parts.getFirst());
      entries.values().add(parts.getLast());
    }
    return entries;
  }

  private static InvalidInputException createShapeError(
      Object value, ColumnType type, String expected) {
    InvalidInputException reason = new InvalidInputException("expected " + expected);
    return value instanceof NestedValue
        ? reason.withPosition("the value is not a valid " + type)
        : ValueConverter.describeFailure(value, type, reason);
  }

  private static String quoteValue(String text) {
    return "'" + Ascii.truncate(text, ValueConverter.MAX_QUOTED_LENGTH, "...") + "'";
  }
}
