package dev.lockstep.format.change;

import dev.lockstep.format.proto.ChangeProtos;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;

/** A table as the writer saw it. The ids are checked when the change is applied. */
public record TableTarget(TableName name, long tableId, int schemaId) {
  public static TableTarget of(Table table) {
    return new TableTarget(table.getName(), table.getId(), table.getSchema().id());
  }

  ChangeProtos.TableTarget toProto() {
    return ChangeProtos.TableTarget.newBuilder()
        .setName(name.toProto())
        .setTableId(tableId)
        .setSchemaId(schemaId)
        .build();
  }

  static TableTarget fromProto(ChangeProtos.TableTarget proto) {
    return new TableTarget(
        TableName.fromProto(proto.getName()), proto.getTableId(), proto.getSchemaId());
  }
}
