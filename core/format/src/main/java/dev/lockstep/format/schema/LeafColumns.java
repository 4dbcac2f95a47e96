package dev.lockstep.format.schema;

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

  private LeafColumns() {}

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
    for (int level = 0; level < depth; level++) {
      type = ColumnType.ofList(type);
    }
    Column leaf = new Column(field.id(), field.name(), type, field.nullable(), 0, role, parent);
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
