package dev.lockstep.format.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.format.proto.SchemaProtos;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/**
 * A column type. {@code precision} and {@code scale} are zero for every kind except DECIMAL.
 *
 * @param fields those of a struct, the element of a list, or the key and the value of a map
 */
public record ColumnType(TypeKind kind, int precision, int scale, List<Field> fields) {
  public static final int MAX_DECIMAL_PRECISION = 38;
  public static final int MAX_NESTING_DEPTH = 8;

  /**
   * A part of a nested type.
   *
   * @param id in a table, a struct's field and a map's value have a column id; otherwise 0
   */
  public record Field(int id, String name, ColumnType type) {
    public Field withType(ColumnType newType) {
      return new Field(id, name, newType);
    }
  }

  public ColumnType(TypeKind kind, int precision, int scale) {
    this(kind, precision, scale, List.of());
  }

  public ColumnType {
    fields = List.copyOf(fields);
    checkArgument(
        kind.isNested() != fields.isEmpty(), "%s cannot have %s fields", kind, fields.size());
    checkFields(kind, fields);
    if (kind == TypeKind.DECIMAL) {
      checkArgument(
          precision >= 1 && precision <= MAX_DECIMAL_PRECISION && scale >= 0 && scale <= precision,
          "DECIMAL(%s,%s) needs 1 <= precision <= 38 and 0 <= scale <= precision",
          precision,
          scale);
    } else {
      checkArgument(precision == 0 && scale == 0, "%s takes no precision or scale", kind);
    }
  }

  public static ColumnType of(TypeKind kind) {
    return new ColumnType(kind, 0, 0);
  }

  public static ColumnType ofDecimal(int precision, int scale) {
    return new ColumnType(TypeKind.DECIMAL, precision, scale);
  }

  public static ColumnType ofList(ColumnType element) {
    return new ColumnType(TypeKind.LIST, 0, 0, List.of(new Field(0, "element", element)));
  }

  public static ColumnType ofMap(ColumnType key, ColumnType value) {
    return new ColumnType(
        TypeKind.MAP, 0, 0, List.of(new Field(0, "key", key), new Field(0, "value", value)));
  }

  public static ColumnType ofStruct(List<Field> fields) {
    return new ColumnType(TypeKind.STRUCT, 0, 0, fields);
  }

  private static void checkFields(TypeKind kind, List<Field> fields) {
    if (kind == TypeKind.MAP) {
      ColumnType key = fields.getFirst().type;
      checkArgument(
          !key.isNested() && key.kind != TypeKind.JSON, "the key of a map cannot be %s", key);
    } else if (kind == TypeKind.STRUCT) {
      Set<String> names = new HashSet<>();
      for (Field field : fields) {
        checkArgument(!field.name.isEmpty(), "a field of a struct has no name");
        checkArgument(
            names.add(Identifiers.normalize(field.name)), "field '%s' already exists", field.name);
      }
    }
  }

  public boolean isNested() {
    return kind.isNested();
  }

  /** Returns the type of a list's elements or of a map's values. */
  public ColumnType getElementType() {
    return fields.getLast().type;
  }

  public ColumnType getKeyType() {
    return fields.getFirst().type;
  }

  public Optional<Field> findField(String name) {
    return fields.stream().filter(field -> Ascii.equalsIgnoreCase(field.name, name)).findFirst();
  }

  public ColumnType withFields(List<Field> newFields) {
    return new ColumnType(kind, precision, scale, newFields);
  }

  /** Returns 0 for a scalar type, 1 for {@code INTEGER[]}, and so on. */
  public int getNestingDepth() {
    return fields.stream().mapToInt(field -> 1 + field.type.getNestingDepth()).max().orElse(0);
  }

  /** Returns the number of directly nested lists. */
  public int getListDepth() {
    return kind == TypeKind.LIST ? 1 + getElementType().getListDepth() : 0;
  }

  /** Returns the type inside all directly nested lists. */
  public ColumnType unwrapLists() {
    return kind == TypeKind.LIST ? getElementType().unwrapLists() : this;
  }

  /** Returns this type with an id from {@code ids} for each field that needs and lacks one. */
  public ColumnType assignIds(IntSupplier ids) {
    List<Field> assigned = new ArrayList<>();
    for (Field field : fields) {
      boolean needsId = kind == TypeKind.STRUCT || (kind == TypeKind.MAP && !assigned.isEmpty());
      int id = needsId && field.id == 0 ? ids.getAsInt() : field.id;
      assigned.add(new Field(id, field.name, field.type.assignIds(ids)));
    }
    return withFields(assigned);
  }

  /** Returns this type with the result of {@code mapper} for each scalar type in it. */
  public ColumnType mapScalars(UnaryOperator<ColumnType> mapper) {
    return isNested()
        ? withFields(
            Lists.transform(fields, field -> field.withType(field.type.mapScalars(mapper))))
        : mapper.apply(this);
  }

  /** Returns this type as SQL describes it, without field ids. */
  public ColumnType removeIds() {
    return withFields(
        Lists.transform(fields, field -> new Field(0, field.name, field.type.removeIds())));
  }

  /** Returns whether existing files, bounds and key hashes stay valid under {@code target}. */
  public boolean canWidenTo(ColumnType target) {
    return switch (kind) {
      case SMALLINT ->
          equals(target) || target.kind == TypeKind.INTEGER || target.kind == TypeKind.BIGINT;
      case INTEGER -> equals(target) || target.kind == TypeKind.BIGINT;
      case FLOAT -> equals(target) || target.kind == TypeKind.DOUBLE;
      case DECIMAL -> target.kind == kind && target.scale == scale && target.precision >= precision;
      case LIST -> target.kind == kind && getElementType().canWidenTo(target.getElementType());
      default -> equals(target);
    };
  }

  /** Returns the SQL spelling, such as {@code BIGINT} or {@code DECIMAL(18,2)}. */
  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
      case LIST -> getElementType() + "[]";
      case MAP -> "MAP(" + getKeyType() + ", " + getElementType() + ")";
      case STRUCT ->
          fields.stream()
              .map(field -> Identifiers.quoteIfNeeded(field.name) + " " + field.type)
              .collect(joining(", ", "STRUCT(", ")"));
      default -> kind.name();
    };
  }

  public SchemaProtos.ColumnType toProto() {
    var proto = SchemaProtos.ColumnType.newBuilder();
    for (Field field : fields) {
      proto.addFieldsBuilder().setId(field.id).setName(field.name).setType(field.type.toProto());
    }
    return proto.setKind(kind.getCode()).setPrecision(precision).setScale(scale).build();
  }

  public static ColumnType fromProto(SchemaProtos.ColumnType proto) {
    return new ColumnType(
        TypeKind.fromCode(proto.getKind()),
        proto.getPrecision(),
        proto.getScale(),
        Lists.transform(
            proto.getFieldsList(),
            field -> new Field(field.getId(), field.getName(), fromProto(field.getType()))));
  }
}
