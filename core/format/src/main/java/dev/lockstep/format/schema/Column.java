package dev.lockstep.format.schema;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.proto.SchemaProtos;

/**
 * A column. Its {@code id} survives renames and is never reused within the table.
 *
 * @param maxLength the n of PostgreSQL's {@code varchar(n)}, which only that dialect enforces, or 0
 */
public record Column(int id, String name, ColumnType type, boolean nullable, int maxLength) {
  public Column(int id, String name, ColumnType type, boolean nullable) {
    this(id, name, type, nullable, 0);
  }

  public Column {
    checkArgument(id > 0, "column id=%s is not positive", id);
    checkArgument(!name.isEmpty(), "column name is empty: id=%s", id);
  }

  /** Returns the name of a column in the Parquet files that Lockstep writes and in predicates. */
  public static String getPhysicalName(int columnId) {
    return "c" + columnId;
  }

  public String getPhysicalName() {
    return getPhysicalName(id);
  }

  SchemaProtos.Column toProto() {
    return SchemaProtos.Column.newBuilder()
        .setId(id)
        .setName(name)
        .setType(type.toProto())
        .setNullable(nullable)
        .setMaxLength(maxLength)
        .build();
  }

  static Column fromProto(SchemaProtos.Column proto) {
    return new Column(
        proto.getId(),
        proto.getName(),
        ColumnType.fromProto(proto.getType()),
        proto.getNullable(),
        proto.getMaxLength());
  }
}
