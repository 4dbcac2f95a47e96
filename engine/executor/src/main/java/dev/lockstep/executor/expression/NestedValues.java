package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.ListReader;
import dev.lockstep.format.schema.ListWriter;
import dev.lockstep.format.schema.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The values of one nested type in vectors. A list of scalars or of such lists is encoded as it is
 * stored. Any other value is the list of the values of its {@link LeafColumns}.
 */
public final class NestedValues {
  private static final Set<String> TYPE_IDS = Set.of("STRUCT", "LIST", "MAP");

  private final ValueType type;
  private final List<ColumnType> leafTypes;

  /** Those of the fields, of the element, or of the key and the value. */
  private final List<NestedValues> children;

  /** {@code type} may be scalar, and then has one leaf and no children. */
  public NestedValues(ValueType type) {
    this.type = type;
    this.leafTypes = listLeafTypes(type.findColumnType().orElseThrow());
    this.children =
        listFields().stream().map(field -> new NestedValues(ValueType.of(field.type()))).toList();
  }

  static List<ColumnType> listLeafTypes(ColumnType type) {
    ColumnType numbered = type.assignIds(new AtomicInteger()::incrementAndGet);
    return LeafColumns.listLeaves(new Column(1, "value", numbered, true)).stream()
        .map(Column::type)
        .toList();
  }

  /** Returns whether a type of DuckDB's serialized plan is a struct, list or map. */
  static boolean isNested(JsonNode type) {
    return TYPE_IDS.contains(type.path("id").asText());
  }

  /** Reads a type of DuckDB's serialized plan that a column can have. */
  static ColumnType readType(JsonNode type) {
    JsonNode element = type.path("type_info").path("child_type");
    String id = type.path("id").asText();
    try {
      return switch (id) {
        case "LIST" -> ColumnType.ofList(readType(element));
        case "MAP" -> {
          ColumnType entry = readType(element);
          yield ColumnType.ofMap(entry.getKeyType(), entry.getElementType());
        }
        case "STRUCT" ->
            ColumnType.ofStruct(
                type.path("type_info")
                    .path("child_types")
                    .valueStream()
                    .map(
                        field ->
                            new ColumnType.Field(
                                0, field.path("first").asText(), readType(field.path("second"))))
                    .toList());
        default ->
            ValueType.fromJson(type)
                .findColumnType()
                .orElseThrow(() -> new UnsupportedPlanException("nested " + id));
      };
    } catch (IllegalArgumentException _) {
      throw new UnsupportedPlanException("type " + id);
    }
  }

  public ValueType getType() {
    return type;
  }

  public List<ColumnType.Field> listFields() {
    return type.nested() == null ? List.of() : type.nested().fields();
  }

  public List<NestedValues> getChildren() {
    return children;
  }

  /** Returns a struct's fields, a list's elements, or a map's keys and values in turn. */
  public List<@Nullable Object> splitValue(Object value) {
    List<@Nullable Object> leaves = unpackLeaves(value);
    List<@Nullable Object> parts = new ArrayList<>();
    if (requireNonNull(type.nested()).kind() == TypeKind.STRUCT) {
      addChildren(leaves.subList(1, leaves.size()), parts);
      return parts;
    }
    List<ListReader> lists =
        leaves.stream()
            .map(leaf -> new ListReader(leaf == null ? ByteString.EMPTY : (ByteString) leaf))
            .toList();
    while (lists.getFirst().hasElement()) {
      for (int index = 0; index < leaves.size(); index++) {
        leaves.set(index, lists.get(index).readValue(leafTypes.get(index).getElementType().kind()));
      }
      addChildren(leaves, parts);
    }
    return parts;
  }

  private void addChildren(List<@Nullable Object> leaves, List<@Nullable Object> parts) {
    int start = 0;
    for (NestedValues child : children) {
      int end = start + child.leafTypes.size();
      parts.add(end - start == 1 ? leaves.get(start) : packLeaves(leaves.subList(start, end)));
      start = end;
    }
  }

  static @Nullable ByteString packLeaves(List<@Nullable Object> leaves) {
    return leaves.getFirst() == null ? null : ByteString.copyFrom(ListWriter.encodeList(leaves));
  }

  private List<@Nullable Object> unpackLeaves(Object value) {
    List<@Nullable Object> leaves = new ArrayList<>(leafTypes.size());
    ListReader reader = new ListReader((ByteString) value);
    for (ColumnType leafType : leafTypes) {
      leaves.add(leafTypes.size() == 1 ? value : reader.readValue(leafType.kind()));
    }
    return leaves;
  }

  /** Returns a Java list or map for a nested value, as the results of DuckDB have. */
  public @Nullable Object toResultValue(@Nullable Object value) {
    if (value == null || type.nested() == null) {
      return type.toResultValue(value);
    }
    List<@Nullable Object> parts = splitValue(value);
    for (int index = 0; index < parts.size(); index++) {
      parts.set(index, children.get(index % children.size()).toResultValue(parts.get(index)));
    }
    if (type.nested().kind() == TypeKind.LIST) {
      return parts;
    }
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      Object key =
          type.nested().kind() == TypeKind.MAP
              ? parts.get(index++)
              : listFields().get(index).name();
      entries.put(key, parts.get(index));
    }
    return entries;
  }
}
