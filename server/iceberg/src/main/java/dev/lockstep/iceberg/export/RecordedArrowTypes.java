package dev.lockstep.iceberg.export;

import dev.lockstep.input.parquet.RecordedArrowSchema;
import dev.lockstep.parquet.ParquetFooter;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/**
 * The Arrow types that a writer has recorded in a Parquet footer. pyarrow restores them in place of
 * the Parquet types, and PyIceberg fails on one that Iceberg lacks.
 */
final class RecordedArrowTypes {
  private static final int DECIMAL_BITS = 128;
  private static final Set<String> UTC_NAMES = Set.of("UTC", "+00:00");

  private RecordedArrowTypes() {}

  static boolean areSupported(ParquetFooter footer) {
    try {
      return RecordedArrowSchema.listFields(footer)
          .allMatch(field -> hasSupportedType(field) && !hasUnsupportedExtension(field));
    } catch (RuntimeException _) {
      // The file's writer chose these bytes, and FlatBuffers validates nothing.
      return false;
    }
  }

  private static boolean hasSupportedType(Field field) {
    return switch (field.typeType()) {
      case Type.Bool, Type.Int, Type.FloatingPoint, Type.Date, Type.FixedSizeBinary -> true;
      case Type.Utf8, Type.LargeUtf8, Type.Utf8View -> true;
      case Type.Binary, Type.LargeBinary, Type.BinaryView -> true;
      case Type.Decimal -> ((Decimal) field.type(new Decimal())).bitWidth() == DECIMAL_BITS;
      case Type.Timestamp -> {
        String zone = ((Timestamp) field.type(new Timestamp())).timezone();
        yield zone == null || zone.isEmpty() || UTC_NAMES.contains(zone);
      }
      default -> false;
    };
  }

  private static boolean hasUnsupportedExtension(Field field) {
    return IntStream.range(0, field.customMetadataLength())
        .mapToObj(field::customMetadata)
        .filter(entry -> entry.key().equals("ARROW:extension:name"))
        .map(KeyValue::value)
        .anyMatch(name -> !name.equals("arrow.uuid"));
  }
}
