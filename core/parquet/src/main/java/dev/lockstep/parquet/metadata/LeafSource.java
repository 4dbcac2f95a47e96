package dev.lockstep.parquet.metadata;

import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.InvalidInputException;
import java.util.ArrayList;
import java.util.List;

/**
 * How one of the {@link LeafColumns} is derived from a column below Parquet groups.
 *
 * @param stored the column whose levels, and unless this is a struct's presence values, are read
 * @param listLevels for each list, from the outermost, the definition level at which it is empty
 * @param valueLevel the definition level at which the scalar or the struct is not NULL
 */
public record LeafSource(
    ParquetColumn stored,
    Column.Role role,
    List<Integer> listLevels,
    int parentListDepth,
    int valueLevel) {
  /** Returns whether the rows are not simply the values of {@link #stored}. */
  public boolean needsAssembly() {
    return role != Column.Role.VALUE || !listLevels.isEmpty();
  }

  /**
   * Returns the leaf columns of {@code fields}. They are named as {@link LeafColumns} names them,
   * except that a column of Lockstep's own files has the physical names of its ids.
   */
  static List<ParquetColumn> listLeaves(List<ParquetField> fields, List<ParquetColumn> stored) {
    List<ParquetColumn> leaves = new ArrayList<>();
    for (ParquetField field : fields) {
      if (field.children().isEmpty() && !field.isRepeated()) {
        leaves.add(stored.get(field.firstColumnIndex()));
      } else {
        new Builder(stored, leaves, hasPhysicalNames(field))
            .addField(field, field.getName(), List.of(), field.isRequired() || field.isRepeated());
      }
    }
    return leaves;
  }

  /** Such a field has no names of a user, so none of them is replaced. */
  private static boolean hasPhysicalNames(ParquetField field) {
    return field.element().isSetField_id()
        && field.getName().equals(Column.getPhysicalName(field.element().getField_id()));
  }

  private record Builder(List<ParquetColumn> stored, List<ParquetColumn> leaves, boolean usesIds) {
    void addField(ParquetField field, String name, List<Integer> parentLevels, boolean isRequired) {
      List<Integer> levels = new ArrayList<>(parentLevels);
      ParquetField inner = unwrapLists(field, levels);
      Column.Role role =
          inner.children().isEmpty() ? Column.Role.VALUE : Column.Role.STRUCT_PRESENCE;
      List<ParquetField> children = inner.children();
      if (inner.isMap()) {
        levels.add(inner.definitionLevel());
        List<ParquetField> entry = children.getFirst().children();
        inner = entry.getFirst();
        children = entry.subList(1, entry.size());
        role = children.isEmpty() ? Column.Role.VALUE : Column.Role.MAP_KEY;
        if (!inner.children().isEmpty() || inner.isRepeated()) {
          throw new InvalidInputException("the key of map '%s' is nested".formatted(name));
        }
      }
      LeafSource source =
          new LeafSource(
              stored.get(inner.firstColumnIndex()),
              role,
              List.copyOf(levels),
              parentLevels.size(),
              inner.definitionLevel());
      leaves.add(
          new ParquetColumn(
              usesIds ? Column.getPhysicalName(field.element().getField_id()) : name,
              field.element(),
              source,
              isRequired));
      for (ParquetField child : children) {
        addField(
            child,
            name + "." + (role == Column.Role.MAP_KEY ? "value" : child.getName()),
            levels,
            false);
      }
    }

    /**
     * Adds the levels of the lists that {@code field} directly nests, and returns their element.
     */
    private static ParquetField unwrapLists(ParquetField field, List<Integer> levels) {
      if (field.isRepeated()) {
        levels.add(field.definitionLevel() - 1);
      }
      if (!field.isList()) {
        return field;
      }
      ParquetField entry = field.children().getFirst();
      if (field.isTwoLevelList()) {
        return unwrapLists(entry, levels);
      }
      levels.add(field.definitionLevel());
      return unwrapLists(entry.children().getFirst(), levels);
    }
  }
}
