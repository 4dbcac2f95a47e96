package dev.lockstep.parquet.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.LeafColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.SchemaElement;

/** The standard Parquet groups for the {@link LeafColumns} of whole nested columns. */
public final class NestedSchema {
  private final List<Column> leaves;
  private final List<SchemaElement> elements = new ArrayList<>();
  private final Map<Integer, List<String>> pathsByColumnId = new HashMap<>();

  public NestedSchema(List<Column> leaves) {
    this.leaves = leaves;
    List<Column> roots = leaves.stream().filter(leaf -> leaf.parent() == null).toList();
    elements.add(new SchemaElement("table").setNum_children(roots.size()));
    roots.forEach(root -> addField(root, root.getPhysicalName(), List.of()));
  }

  private void addField(Column leaf, String name, List<String> parentPath) {
    List<String> path = new ArrayList<>(parentPath);
    int listCount =
        leaf.type().getListDepth()
            - leaf.getParentListDepth()
            - (leaf.role() == Column.Role.MAP_KEY ? 1 : 0);
    for (int depth = 0; depth < listCount; depth++) {
      addElement(
          createGroup(1)
              .setConverted_type(ConvertedType.LIST)
              .setLogicalType(LogicalType.LIST(new ListType())),
          leaf,
          name,
          depth,
          path);
      addRepeatedGroup("list", 1, path);
    }
    List<Column> children =
        leaf.role() == Column.Role.VALUE ? List.of() : LeafColumns.listChildren(leaves, leaf);
    SchemaElement scalar = ParquetTypes.createSchemaElement(getElementColumn(leaf));
    switch (leaf.role()) {
      case VALUE -> {
        addElement(scalar, leaf, name, listCount, path);
        pathsByColumnId.put(leaf.id(), path);
      }
      case STRUCT_PRESENCE -> {
        addElement(createGroup(children.size()), leaf, name, listCount, path);
        children.forEach(child -> addField(child, child.getPhysicalName(), path));
      }
      case MAP_KEY -> {
        addElement(
            createGroup(1)
                .setConverted_type(ConvertedType.MAP)
                .setLogicalType(LogicalType.MAP(new MapType())),
            leaf,
            name,
            listCount,
            path);
        addRepeatedGroup("key_value", 2, path);
        elements.add(
            scalar
                .setName("key")
                .setField_id(LeafColumns.getElementId(leaf.id(), listCount + 1))
                .setRepetition_type(FieldRepetitionType.REQUIRED));
        pathsByColumnId.put(
            leaf.id(), ImmutableList.<String>builder().addAll(path).add("key").build());
        addField(children.getFirst(), "value", path);
      }
    }
  }

  /** Returns a column for the scalars in the lists of {@code leaf}. */
  public static Column getElementColumn(Column leaf) {
    return new Column(leaf.id(), leaf.name(), leaf.type().unwrapLists(), true);
  }

  private static SchemaElement createGroup(int childCount) {
    return new SchemaElement().setNum_children(childCount);
  }

  /** Adds the field of {@code leaf} itself, or its element inside {@code depth} lists. */
  private void addElement(
      SchemaElement element, Column leaf, String name, int depth, List<String> path) {
    path.add(depth == 0 ? name : "element");
    elements.add(
        element
            .setName(path.getLast())
            .setField_id(LeafColumns.getElementId(leaf.id(), depth))
            .setRepetition_type(
                depth > 0 || leaf.nullable()
                    ? FieldRepetitionType.OPTIONAL
                    : FieldRepetitionType.REQUIRED));
  }

  private void addRepeatedGroup(String name, int childCount, List<String> path) {
    path.add(name);
    elements.add(
        createGroup(childCount).setName(name).setRepetition_type(FieldRepetitionType.REPEATED));
  }

  /** Returns the root and all other elements, in depth-first order. */
  public List<SchemaElement> getElements() {
    return elements;
  }

  /** Returns the path of the chunks of {@code leaf}. A struct's presence has none. */
  public List<String> getPath(Column leaf) {
    return requireNonNull(pathsByColumnId.get(leaf.id()));
  }

  public int getChunkCount() {
    return pathsByColumnId.size();
  }
}
