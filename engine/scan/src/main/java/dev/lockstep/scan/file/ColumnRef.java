package dev.lockstep.scan.file;

import dev.lockstep.format.schema.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * A column to decode. An imported file may store a decimal with less than the table's {@code
 * scale}.
 */
public record ColumnRef(int id, int scale) {
  public static ColumnRef of(Column column) {
    return new ColumnRef(column.id(), column.type().scale());
  }

  public static List<ColumnRef> of(List<Column> columns) {
    List<ColumnRef> refs = new ArrayList<>(columns.size());
    columns.forEach(column -> refs.add(of(column)));
    return refs;
  }
}
