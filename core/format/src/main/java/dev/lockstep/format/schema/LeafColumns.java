package dev.lockstep.format.schema;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns that store a nested column, one for each of its ids. Each holds scalars, inside one
 * list for each list or map around them. See journal/nested-columns.md.
 *
 * <pre>
 * gps STRUCT(lat DOUBLE)        gps BOOLEAN, gps.lat DOUBLE
 * codes VARCHAR[]               codes VARCHAR[]
 * sensors MAP(VARCHAR, DOUBLE)  sensors VARCHAR[], sensors.value DOUBLE[]
 * stops STRUCT(name VARCHAR)[]  stops BOOLEAN[], stops.name VARCHAR[]
 * </pre>
 *
 * <p>The first has the id of the nested column, and is NULL where that is. A leaf column has the
 * lists of its parent, with the same lengths, unless they would hold only NULLs. Then it is NULL,
 * as it is in a file that was written before its field was added. So a value has one encoding.
 */
public final class LeafColumns {
  private static final ColumnType PRESENCE = ColumnType.of(TypeKind.BOOLEAN);

  /** Column ids stay below this power of two. */
  private static final int ELEMENT_ID_SHIFT = 24;

  private LeafColumns() {}

  /**
   * Returns the field id, in Parquet and Iceberg, of the element or key that is {@code depth} lists
   * or maps below the field {@code columnId}.
   */
  public static int getElementId(int columnId, int depth) {
    return columnId + (depth << ELEMENT_ID_SHIFT);
  }

  /** Returns the columns whose parent is {@code parent}. */
  public static List<Column> listChildren(List<Column> leaves, Column parent) {
    return leaves.stream()
        .filter(leaf -> leaf.parent() != null && leaf.parent().id() == parent.id())
        .toList();
  }

  /** Returns whether {@code leaves} include a nested column, and no mere part of one. */
  public static boolean formNestedColumns(List<Column> leaves) {
    if (!Iterables.any(leaves, Column::isNested)) {
      return false;
    }
    List<Column> ancestors = new ArrayList<>();
    for (Column leaf : leaves) {
      Column parent = leaf.parent();
      int depth =
          parent == null ? 0 : Lists.transform(ancestors, Column::id).indexOf(parent.id()) + 1;
      if ((parent != null && depth == 0) || isChildless(ancestors, depth)) {
        return false;
      }
      ancestors.subList(depth, ancestors.size()).clear();
      ancestors.add(leaf);
    }
    return !isChildless(ancestors, 0);
  }

  private static boolean isChildless(List<Column> ancestors, int nextDepth) {
    return nextDepth < ancestors.size() && ancestors.getLast().role() != Column.Role.VALUE;
  }

  /** Returns the leaf columns of {@code columns}, in depth-first order. A leaf is its own leaf. */
  public static List<Column> listLeaves(List<Column> columns) {
    if (columns.stream().noneMatch(LeafColumns::hasFields)) {
      return columns;
    }
    return columns.stream().flatMap(column -> listLeaves(column).stream()).toList();
  }

  public static List<Column> listLeaves(Column column) {
    if (!hasFields(column)) {
      return List.of(column);
    }
    List<Column> leaves = new ArrayList<>();
    addLeaves(column, null, leaves);
    return leaves;
  }

  /** Returns the columns whose leaves are {@code leaves}. */
  public static List<Column> listDeclaredColumns(List<Column> leaves) {
    return leaves.stream()
        .filter(leaf -> leaf.parent() == null)
        .map(
            root ->
                new Column(
                    root.id(),
                    root.name(),
                    getDeclaredType(leaves, root),
                    root.nullable(),
                    root.maxLength()))
        .toList();
  }

  private static ColumnType getDeclaredType(List<Column> leaves, Column leaf) {
    List<ColumnType.Field> fields = new ArrayList<>();
    int listCount = leaf.type().getListDepth() - leaf.getParentListDepth();
    ColumnType type = leaf.type().unwrapLists();
    if (leaf.role() != Column.Role.VALUE) {
      boolean isMap = leaf.role() == Column.Role.MAP_KEY;
      if (isMap) {
        fields.add(new ColumnType.Field(0, "key", type));
        listCount--;
      }
      listChildren(leaves, leaf)
          .forEach(
              child ->
                  fields.add(
                      new ColumnType.Field(
                          child.id(), child.getFieldName(), getDeclaredType(leaves, child))));
      type = new ColumnType(isMap ? TypeKind.MAP : TypeKind.STRUCT, 0, 0, fields);
    }
    return wrapInLists(type, listCount);
  }

  private static ColumnType wrapInLists(ColumnType type, int listCount) {
    return listCount == 0 ? type : ColumnType.ofList(wrapInLists(type, listCount - 1));
  }

  private static boolean hasFields(Column column) {
    return column.type().unwrapLists().isNested();
  }

  private static void addLeaves(Column field, @Nullable Column parent, List<Column> leaves) {
    ColumnType inner = field.type().unwrapLists();
    Column.Role role =
        switch (inner.kind()) {
          case STRUCT -> Column.Role.STRUCT_PRESENCE;
          case MAP -> Column.Role.MAP_KEY;
          default -> Column.Role.VALUE;
        };
    ColumnType type =
        switch (role) {
          case STRUCT_PRESENCE -> PRESENCE;
          case MAP_KEY -> ColumnType.ofList(inner.getKeyType());
          case VALUE -> inner;
        };
    int depth = field.type().getListDepth() + (parent == null ? 0 : parent.type().getListDepth());

    Column leaf =
        new Column(
            field.id(), field.name(), wrapInLists(type, depth), field.nullable(), 0, role, parent);
    leaves.add(leaf);
    for (ColumnType.Field child :
        inner.fields().subList(role == Column.Role.MAP_KEY ? 1 : 0, inner.fields().size())) {
      addLeaves(
          new Column(child.id(), field.name() + "." + child.name(), child.type(), true),
          leaf,
          leaves);
    }
  }
}
