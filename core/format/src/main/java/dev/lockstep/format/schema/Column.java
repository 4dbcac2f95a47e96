package dev.lockstep.format.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.format.proto.SchemaProtos;
import org.jspecify.annotations.Nullable;

/**
 * A column. Its {@code id} survives renames and is never reused within the table.
 *
 * @param maxLength the n of PostgreSQL's {@code varchar(n)}, which only that dialect enforces, or 0
 * @param parent for one of the {@link LeafColumns}, that of the enclosing struct or map
 */
public record Column(
    int id,
    String name,
    ColumnType type,
    boolean nullable,
    int maxLength,
    Role role,
    @Nullable Column parent) {
  /** What the scalars of one of the {@link LeafColumns} mean. */
  public enum Role {
    VALUE,
    /** True where a struct is not NULL, and otherwise NULL. */
    STRUCT_PRESENCE,
    /** The keys of a map, whose entries are the innermost list. */
    MAP_KEY
  }

  public Column(int id, String name, ColumnType type, boolean nullable, int maxLength) {
    this(id, name, type, nullable, maxLength, Role.VALUE, null);
  }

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

  public Column withType(ColumnType newType) {
    return new Column(id, name, newType, nullable, maxLength, role, parent);
  }

  public Column toNullable() {
    return new Column(id, name, type, true, maxLength, role, parent);
  }

  /** Returns the name of a leaf column's field within its parent. */
  public String getFieldName() {
    return parent == null ? name : name.substring(parent.name.length() + 1);
  }

  /** Returns whether this is a column of a nested type, or a leaf column of one. */
  public boolean isNested() {
    return type.isNested() || parent != null || role != Role.VALUE;
  }

  /** Returns the number of lists and maps around the struct or map that this leaf column is in. */
  public int getParentListDepth() {
    return parent == null ? 0 : parent.type.getListDepth();
  }

  SchemaProtos.Column toProto() {
    checkState(parent == null && role == Role.VALUE, "leaf column '%s' is not declared", name);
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
