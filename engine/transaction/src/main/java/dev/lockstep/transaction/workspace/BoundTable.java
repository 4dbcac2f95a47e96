package dev.lockstep.transaction.workspace;

import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import java.util.List;

/** What a name resolved to: all that is needed to write to a table without reading it. */
public record BoundTable(TableName name, long id, TableSchema schema) {
  public static BoundTable of(Table table) {
    return new BoundTable(table.getName(), table.getId(), table.getSchema());
  }

  public TableTarget toTarget() {
    return new TableTarget(name, id, schema.id());
  }

  /** Returns the declared columns by which a row is deleted: the primary key, else all of them. */
  public List<Column> getIdentityColumns() {
    return schema.hasPrimaryKey() ? schema.getKeyColumns() : schema.declaredColumns();
  }
}
