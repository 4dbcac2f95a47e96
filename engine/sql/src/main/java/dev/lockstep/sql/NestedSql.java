package dev.lockstep.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Renders the conversions between nested values and their {@link LeafColumns}, for DuckDB. */
public final class NestedSql {
  private NestedSql() {}

  /** Returns the value of a declared {@code column}, from the physical names of its leaves. */
  public static String renderValue(Column column) {
    return renderValue(column, Column::getPhysicalName);
  }

  /** Like {@link #renderValue(Column)}, with an expression for each leaf. */
  public static String renderValue(Column column, Function<Column, String> leafValues) {
    List<Column> leaves = LeafColumns.listLeaves(column);
    return new Assembly(leaves, leafValues, Column::getFieldName).renderField(leaves.getFirst(), 0);
  }

  /** Returns a select list of the nested columns of {@code leaves}, under their declared names. */
  public static String renderColumns(List<Column> leaves) {
    Assembly assembly = new Assembly(leaves, Column::getPhysicalName, Column::getFieldName);
    return leaves.stream()
        .filter(leaf -> leaf.parent() == null)
        .map(root -> assembly.renderField(root, 0) + " AS " + Identifiers.quote(root.name()))
        .collect(joining(", "));
  }

  /** Returns the select list from which DuckDB writes a file with the groups of Lockstep's own. */
  public static String renderFileColumns(List<Column> columns) {
    Assembly assembly =
        new Assembly(
            columns,
            leaf -> SqlLiterals.cast(leaf.getPhysicalName(), leaf.type()),
            Column::getPhysicalName);
    return columns.stream()
        .filter(column -> column.parent() == null)
        .map(root -> assembly.renderField(root, 0) + " AS " + root.getPhysicalName())
        .collect(joining(", "));
  }

  /** Returns the content of the option FIELD_IDS for {@link #renderFileColumns}. */
  public static String renderFieldIds(List<Column> columns) {
    return columns.stream()
        .filter(column -> column.parent() == null)
        .map(root -> root.getPhysicalName() + ": " + renderFieldIds(columns, root, 0))
        .collect(joining(", "));
  }

  private static String renderFieldIds(List<Column> leaves, Column leaf, int depth) {
    int id = LeafColumns.getElementId(leaf.id(), depth);
    String children;
    if (leaf.getParentListDepth() + depth < getOuterListDepth(leaf)) {
      children = "element: " + renderFieldIds(leaves, leaf, depth + 1);
    } else if (leaf.role() == Column.Role.VALUE) {
      return String.valueOf(id);
    } else {
      boolean isMap = leaf.role() == Column.Role.MAP_KEY;
      children =
          LeafColumns.listChildren(leaves, leaf).stream()
              .map(
                  child ->
                      (isMap ? "value" : child.getPhysicalName())
                          + ": "
                          + renderFieldIds(leaves, child, 0))
              .collect(
                  joining(
                      ", ",
                      isMap ? "key: " + LeafColumns.getElementId(leaf.id(), depth + 1) + ", " : "",
                      ""));
    }
    return "{__duckdb_field_id: " + id + ", " + children + "}";
  }

  /** Returns the number of lists and maps around the scalar, struct or map of {@code leaf}. */
  private static int getOuterListDepth(Column leaf) {
    return leaf.type().getListDepth() - (leaf.role() == Column.Role.MAP_KEY ? 1 : 0);
  }

  private record Assembly(
      List<Column> leaves, Function<Column, String> values, Function<Column, String> names) {
    /** The lambdas around the result have defined an index into {@code depth} lists. */
    String renderField(Column leaf, int depth) {
      String value =
          values.apply(leaf)
              + IntStream.range(0, depth).mapToObj(level -> "[_i" + level + "]").collect(joining());
      if (leaf.role() == Column.Role.VALUE) {
        return value;
      }
      if (depth < getOuterListDepth(leaf)) {
        return renderLoop(value, leaf, depth);
      }
      List<Column> children = LeafColumns.listChildren(leaves, leaf);
      if (leaf.role() == Column.Role.MAP_KEY) {
        Column child = children.getFirst();
        // Padding costs less than a loop.
        String entries =
            child.role() == Column.Role.VALUE
                ? "list_resize(coalesce(%s, []), len(%s))"
                    .formatted(renderField(child, depth), value)
                : renderLoop(value, child, depth);
        return "map(%s, %s)".formatted(value, entries);
      }
      return children.stream()
          .map(child -> Identifiers.quote(names.apply(child)) + " := " + renderField(child, depth))
          .collect(joining(", ", "CASE WHEN " + value + " THEN struct_pack(", ") END"));
    }

    private String renderLoop(String list, Column element, int depth) {
      return "list_transform(%s, lambda _e%d, _i%2$d: %s)"
          .formatted(list, depth, renderField(element, depth + 1));
    }
  }

  /** Returns a select list of the leaves of the declared {@code columns}, under physical names. */
  public static String renderLeaves(List<Column> columns, Function<Column, String> values) {
    StringJoiner select = new StringJoiner(", ");
    for (Column column : columns) {
      for (Column leaf : LeafColumns.listLeaves(column)) {
        String value = renderLeaf(leaf, values.apply(column));
        int parentDepth = leaf.getParentListDepth();
        if (parentDepth > 0) {
          value =
              "CASE WHEN list_count(%s) > 0 THEN %s END"
                  .formatted(renderFlattening(value, parentDepth), value);
        }
        select.add(value + " AS " + leaf.getPhysicalName());
      }
    }
    return select.toString();
  }

  /** Returns a select list of {@code leaves} from a file of {@link #renderFileColumns}. */
  public static String renderFileLeaves(List<Column> leaves) {
    return renderLeaves(
        Lists.transform(
            LeafColumns.listDeclaredColumns(leaves),
            column -> column.withType(usePhysicalNames(column.type()))),
        Column::getPhysicalName);
  }

  private static ColumnType usePhysicalNames(ColumnType type) {
    return type.withFields(
        Lists.transform(
            type.fields(),
            field ->
                new ColumnType.Field(
                    field.id(),
                    type.kind() == TypeKind.STRUCT
                        ? Column.getPhysicalName(field.id())
                        : field.name(),
                    usePhysicalNames(field.type()))));
  }

  /** Returns one list of the elements of {@code listDepth} nested lists. */
  public static String renderFlattening(String lists, int listDepth) {
    return "flatten(".repeat(listDepth - 1) + lists + ")".repeat(listDepth - 1);
  }

  /** Returns the lists of {@code leaf} in {@code value}, which has the type of its column. */
  public static String renderLeaf(Column leaf, String value) {
    List<Column> path = new ArrayList<>();
    for (Column field = leaf; field != null; field = field.parent()) {
      path.addFirst(field);
    }
    return renderLeaf(path, value, 0);
  }

  private static String renderLeaf(List<Column> path, String value, int depth) {
    Column field = path.getFirst();
    List<Column> rest = path.subList(1, path.size());
    if (field.role() == Column.Role.VALUE) {
      return value;
    }
    String loop = "list_transform(%s, lambda _e" + depth + ": %s)";
    if (depth < getOuterListDepth(field)) {
      return loop.formatted(value, renderLeaf(path, "_e" + depth, depth + 1));
    }
    if (field.role() == Column.Role.MAP_KEY) {
      if (rest.isEmpty() || rest.getFirst().role() == Column.Role.VALUE) {
        return (rest.isEmpty() ? "map_keys(" : "map_values(") + value + ")";
      }
      return loop.formatted("map_values(" + value + ")", renderLeaf(rest, "_e" + depth, depth + 1));
    }
    return rest.isEmpty()
        ? "CASE WHEN " + value + " IS NOT NULL THEN true END"
        : renderLeaf(
            rest,
            "struct_extract(%s, %s)"
                .formatted(value, SqlLiterals.quote(rest.getFirst().getFieldName())),
            depth);
  }
}
