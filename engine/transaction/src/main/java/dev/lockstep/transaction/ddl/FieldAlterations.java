package dev.lockstep.transaction.ddl;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.ColumnType.Field;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.sql.DdlStatement.AddColumn;
import dev.lockstep.transaction.sql.DdlStatement.Alteration;
import dev.lockstep.transaction.sql.DdlStatement.DropColumn;
import dev.lockstep.transaction.sql.DdlStatement.RenameColumn;
import dev.lockstep.transaction.sql.DdlStatement.SetColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Changes the fields of nested types. Each keeps its id, so that no file is written again. */
record FieldAlterations(SchemaDefinitions table) {
  /**
   * Applies {@code alteration} at {@code path} below {@code type}. An added field has no id yet.
   *
   * @param name the dotted path of {@code type}
   */
  ColumnType alterType(ColumnType type, String name, List<String> path, Alteration alteration) {
    if (path.isEmpty() && alteration instanceof SetColumnType change) {
      return replaceField(
          type,
          name,
          change.column(),
          field ->
              field.withType(widenType(field.type(), change.type(), name + "." + field.name())));
    }
    if (!path.isEmpty()) {
      return replaceField(
          type,
          name,
          path.getFirst(),
          field ->
              field.withType(
                  alterType(
                      field.type(),
                      name + "." + field.name(),
                      path.subList(1, path.size()),
                      alteration)));
    }
    if (type.kind() != TypeKind.STRUCT) {
      throw table.createError(
          "'%s' is no struct, but %s%s"
              .formatted(
                  name,
                  type,
                  type.isNested()
                      ? "; write %s.%s".formatted(name, type.fields().getLast().name())
                      : ""));
    }
    return switch (alteration) {
      case AddColumn addition -> addField(type, name, addition);
      case DropColumn drop -> dropField(type, name, drop);
      case RenameColumn(String oldName, String newName) -> {
        if (!Ascii.equalsIgnoreCase(oldName, newName)) {
          checkUnused(type, name, newName);
        }
        yield replaceField(
            type, name, oldName, field -> new Field(field.id(), newName, field.type()));
      }
      default -> throw table.createError("the fields of '%s' are always nullable".formatted(name));
    };
  }

  private ColumnType addField(ColumnType struct, String name, AddColumn addition) {
    DdlStatement.ColumnDefinition field = addition.column();
    if (addition.ifNotExists() && struct.findField(field.name()).isPresent()) {
      return struct;
    }
    checkUnused(struct, name, field.name());
    if (!field.nullable()) {
      throw table.createError("field '%s.%s' cannot be NOT NULL".formatted(name, field.name()));
    }
    List<Field> fields = new ArrayList<>(struct.fields());
    fields.add(new Field(0, field.name(), field.type()));
    return struct.withFields(fields);
  }

  private ColumnType dropField(ColumnType struct, String name, DropColumn drop) {
    if (drop.ifExists() && struct.findField(drop.column()).isEmpty()) {
      return struct;
    }
    List<Field> fields = new ArrayList<>(struct.fields());
    fields.remove(getField(struct, name, drop.column()));
    if (fields.isEmpty()) {
      throw table.createError("struct '%s' needs at least one field".formatted(name));
    }
    return struct.withFields(fields);
  }

  /** Returns {@code target} with the ids of {@code type}, whose fields it must have in order. */
  ColumnType widenType(ColumnType type, ColumnType target, String name) {
    boolean hasSameFields =
        type.kind() == target.kind()
            && Lists.transform(type.fields(), Field::name)
                .equals(Lists.transform(target.fields(), Field::name));
    if (type.isNested() ? !hasSameFields : !type.canWidenTo(target)) {
      throw table.createError(
          "'%s' cannot change from %s to %s; in a nested type, an integer can become a larger one, FLOAT can become DOUBLE, and a DECIMAL can get a higher precision; add, drop and rename fields one by one"
              .formatted(name, type, target));
    }
    List<Field> fields = new ArrayList<>();
    for (Field field : type.fields()) {
      fields.add(
          field.withType(
              widenType(
                  field.type(),
                  target.fields().get(fields.size()).type(),
                  name + "." + field.name())));
    }
    return target.withFields(fields);
  }

  private ColumnType replaceField(
      ColumnType type, String name, String fieldName, UnaryOperator<Field> replacement) {
    Field old = getField(type, name, fieldName);
    List<Field> fields = new ArrayList<>(type.fields());
    fields.set(fields.indexOf(old), replacement.apply(old));
    return type.withFields(fields);
  }

  private Field getField(ColumnType type, String name, String fieldName) {
    return type.findField(fieldName)
        .orElseThrow(
            () ->
                table.createError(
                    "'%s' has no field '%s'; its fields are %s"
                        .formatted(name, fieldName, Lists.transform(type.fields(), Field::name))));
  }

  private void checkUnused(ColumnType struct, String name, String fieldName) {
    if (struct.findField(fieldName).isPresent()) {
      throw table.createError("field '%s.%s' already exists".formatted(name, fieldName));
    }
  }
}
