package dev.lockstep.input.arrow;

import com.google.common.base.Strings;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import java.util.HashSet;
import java.util.Set;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/**
 * Bounds a schema before Arrow converts it, because FlatBuffers fields can share their children.
 */
final class ArrowSchemaValidator {
  private static final int MAX_NESTED_FIELD_COUNT = 10_000;

  private int nestedFieldCount;

  private ArrowSchemaValidator() {}

  static void checkSchema(Schema schema) {
    // Arrow's Java reader ignores the byte order.
    if (schema.endianness() != Endianness.Little) {
      throw new InvalidInputException(
          "the Arrow data is big-endian; write it as little-endian, or as Parquet");
    }
    ArrowSchemaValidator validator = new ArrowSchemaValidator();
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      validator.checkField(field, Strings.nullToEmpty(field.name()), /* depth= */ 1);
    }
  }

  private void checkField(Field field, String columnName, int depth) {
    if (depth > NestedValue.MAX_DEPTH) {
      throw NestedValue.createDepthError(columnName);
    }
    boolean isSupported =
        switch (field.typeType()) {
          case Type.Struct_, Type.List, Type.LargeList, Type.FixedSizeList, Type.Map -> true;
          case Type.Union -> false;
          default -> field.childrenLength() == 0;
        };
    if (!isSupported) {
      throw new InvalidInputException(
          "column '%s' has the unsupported Arrow type %s; convert it to a struct, a list or JSON text"
              .formatted(columnName, Type.name(field.typeType())));
    }
    Set<String> names = new HashSet<>();
    for (int index = 0; index < field.childrenLength(); index++) {
      if (++nestedFieldCount > MAX_NESTED_FIELD_COUNT) {
        throw new InvalidInputException(
            "the schema exceeds the limit of %d nested fields".formatted(MAX_NESTED_FIELD_COUNT));
      }
      Field child = field.children(index);
      // Arrow would keep only the last of these fields.
      if (!names.add(Strings.nullToEmpty(child.name()))) {
        throw new InvalidInputException(
            "column '%s': field '%s' occurs twice".formatted(columnName, child.name()));
      }
      checkField(child, columnName, depth + 1);
    }
  }
}
