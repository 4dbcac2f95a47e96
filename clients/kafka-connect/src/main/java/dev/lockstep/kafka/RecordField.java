package dev.lockstep.kafka;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** A top-level field of a record's key or value. */
record RecordField(String name, @Nullable Schema schema, @Nullable Object value) {
  /**
   * Returns the fields of a struct, a map, or a JSON object as text or bytes.
   *
   * @throws DataException for any other value
   */
  static List<RecordField> listFields(@Nullable Schema schema, Object value) {
    List<RecordField> fields = new ArrayList<>();
    if (value instanceof Struct struct) {
      for (Field field : struct.schema().fields()) {
        // Struct.get would replace an explicit null with the default value.
        Object fieldValue =
            field.schema().isOptional()
                ? struct.getWithoutDefault(field.name())
                : struct.get(field);
        fields.add(new RecordField(field.name(), field.schema(), fieldValue));
      }
    } else if (value instanceof Map<?, ?> map) {
      for (var entry : map.entrySet()) {
        if (!(entry.getKey() instanceof String name)) {
          throw new DataException("the field name %s is not a string".formatted(entry.getKey()));
        }
        fields.add(
            new RecordField(name, schema == null ? null : schema.valueSchema(), entry.getValue()));
      }
    } else if (value instanceof byte[] || value instanceof String) {
      JsonText.parseFields(value, fields);
    } else {
      throw new DataException(
          "expected a struct, a map or a JSON object, but got " + value.getClass().getSimpleName());
    }
    return fields;
  }

  /** Returns the field that has {@code name} in any letter case, or null. */
  static @Nullable RecordField findField(List<RecordField> fields, String name) {
    RecordField match = null;
    for (RecordField field : fields) {
      if (Ascii.equalsIgnoreCase(field.name, name)) {
        if (match != null) {
          throw new DataException("field '%s' occurs twice".formatted(name));
        }
        match = field;
      }
    }
    return match;
  }
}
