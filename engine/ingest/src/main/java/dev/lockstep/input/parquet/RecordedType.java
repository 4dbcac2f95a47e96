package dev.lockstep.input.parquet;

import dev.lockstep.input.value.ExtensionNumber;
import dev.lockstep.parquet.InvalidInputException;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** The type of a column in a {@link RecordedArrowSchema}. */
record RecordedType(byte typeId, @Nullable String extensionName) {
  private static final Set<Byte> NUMBER_TYPE_IDS =
      Set.of(Type.Int, Type.FloatingPoint, Type.Decimal);

  static RecordedType fromField(Field field) {
    return new RecordedType(
        field.typeType(),
        IntStream.range(0, field.customMetadataLength())
            .mapToObj(field::customMetadata)
            .filter(
                entry -> ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME.equals(entry.key()))
            .findFirst()
            .map(KeyValue::value)
            .orElse(null));
  }

  /** Throws if the Parquet values of {@code columnName} are meaningless without this type. */
  void checkLoadable(String columnName) {
    if (typeId == Type.Duration) {
      throw new InvalidInputException(
          "column '%s' is a duration, whose unit would be lost; convert it to a number, such as its total seconds"
              .formatted(columnName));
    }
    if (extensionName != null
        && NUMBER_TYPE_IDS.contains(typeId)
        && ExtensionNumber.appliesTo(extensionName)) {
      throw ExtensionNumber.createError(extensionName)
          .withPosition("column '%s'".formatted(columnName));
    }
  }
}
