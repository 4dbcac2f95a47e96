package dev.lockstep.input.parquet;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import dev.lockstep.input.value.ExtensionNumber;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import dev.lockstep.staging.ColumnMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** The type of a column in a {@link RecordedArrowSchema}. */
record RecordedType(
    String name, List<RecordedType> children, byte typeId, @Nullable String extensionName) {
  private static final Set<Byte> NUMBER_TYPE_IDS =
      Set.of(Type.Int, Type.FloatingPoint, Type.Decimal);

  static RecordedType fromField(Field field, int depth, AtomicInteger remainingFieldCount) {
    checkState(
        depth <= NestedValue.MAX_DEPTH && remainingFieldCount.decrementAndGet() >= 0,
        "the recorded schema exceeds the Parquet schema");
    List<RecordedType> children = new ArrayList<>();
    for (int index = 0; index < field.childrenLength(); index++) {
      children.add(fromField(field.children(index), depth + 1, remainingFieldCount));
    }
    return new RecordedType(
        Strings.nullToEmpty(field.name()),
        children,
        field.typeType(),
        IntStream.range(0, field.customMetadataLength())
            .mapToObj(field::customMetadata)
            .filter(
                entry -> ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME.equals(entry.key()))
            .findFirst()
            .map(KeyValue::value)
            .orElse(null));
  }

  /** Checks the parts of the column or struct field at {@code path} that have a table column. */
  void checkLoadedFields(List<String> path, ColumnMatcher matcher) {
    String dottedName = String.join(".", path);
    List<String> names = List.of(dottedName, String.join("_", path));
    if (names.stream().anyMatch(matcher::hasColumn)) {
      checkLoadable(dottedName);
    } else if (typeId == Type.Struct_ && names.stream().anyMatch(matcher::hasFieldColumns)) {
      checkOwnType(dottedName);
      for (RecordedType child : children) {
        child.checkLoadedFields(
            ImmutableList.<String>builder().addAll(path).add(child.name).build(), matcher);
      }
    }
  }

  /** Throws if the Parquet values of {@code columnName} are meaningless without this type. */
  private void checkLoadable(String columnName) {
    checkOwnType(columnName);
    children.forEach(child -> child.checkLoadable(columnName + "." + child.name));
  }

  private void checkOwnType(String columnName) {
    if (typeId == Type.Duration) {
      throw new InvalidInputException(
          "column '%s' is a duration, whose unit would be lost; convert it to a number, such as its total seconds"
              .formatted(columnName));
    }
    if (extensionName != null
        && (NUMBER_TYPE_IDS.contains(typeId) || !children.isEmpty())
        && ExtensionNumber.appliesTo(extensionName)) {
      throw ExtensionNumber.createError(extensionName)
          .withPosition("column '%s'".formatted(columnName));
    }
  }
}
