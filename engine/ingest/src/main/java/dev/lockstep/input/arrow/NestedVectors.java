package dev.lockstep.input.arrow;

import com.google.common.base.Strings;
import dev.lockstep.input.value.ExtensionNumber;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedBudget;
import dev.lockstep.parquet.read.NestedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.complex.FixedSizeListVector;
import org.apache.arrow.vector.complex.LargeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.jspecify.annotations.Nullable;

/** Decodes Arrow's structs, lists and maps. */
final class NestedVectors {
  interface Decoder {
    @Nullable Object decodeValue(int index, NestedBudget budget);
  }

  private NestedVectors() {}

  /** Returns null if {@code vector} is not nested. */
  static @Nullable Decoder findDecoder(FieldVector vector, DictionaryProvider dictionaries) {
    Decoder values =
        switch (vector) {
          case StructVector structs -> createStructDecoder(structs, dictionaries);
          case ListVector lists ->
              createListDecoder(
                  lists, lists::getElementStartIndex, lists::getElementEndIndex, dictionaries);
          case LargeListVector lists ->
              createListDecoder(
                  lists, lists::getElementStartIndex, lists::getElementEndIndex, dictionaries);
          case FixedSizeListVector lists ->
              createListDecoder(
                  lists, lists::getElementStartIndex, lists::getElementEndIndex, dictionaries);
          default -> null;
        };
    if (values == null) {
      return null;
    }
    String extensionName = ArrowCursor.findExtensionName(vector);
    if (extensionName != null && ExtensionNumber.appliesTo(extensionName)) {
      throw ExtensionNumber.createError(extensionName)
          .withPosition("field '%s'".formatted(vector.getName()));
    }
    return (index, budget) ->
        budget.countValue(vector.isNull(index) ? null : values.decodeValue(index, budget));
  }

  private static Decoder createElementDecoder(FieldVector vector, DictionaryProvider dictionaries) {
    Decoder nested = findDecoder(vector, dictionaries);
    if (nested != null) {
      return nested;
    }
    ArrowCursor.Decoder scalars = ArrowCursor.createDecoder(vector, dictionaries);
    boolean isJson = "arrow.json".equals(ArrowCursor.findExtensionName(vector));
    return (index, budget) -> {
      Object value = budget.countValue(scalars.decodeValue(index));
      return isJson && value instanceof String text ? new NestedValue.Json(text) : value;
    };
  }

  private static Decoder createStructDecoder(StructVector vector, DictionaryProvider dictionaries) {
    List<FieldVector> children = vector.getChildrenFromFields();
    List<String> names =
        children.stream().map(FieldVector::getName).map(Strings::nullToEmpty).toList();
    List<Decoder> fields =
        children.stream().map(child -> createElementDecoder(child, dictionaries)).toList();
    return (index, budget) -> {
      List<@Nullable Object> values = new ArrayList<>(fields.size());
      fields.forEach(field -> values.add(field.decodeValue(index, budget)));
      return new NestedValue.Struct(names, values);
    };
  }

  private static Decoder createListDecoder(
      FieldVector vector,
      IntToLongFunction startOffsets,
      IntToLongFunction endOffsets,
      DictionaryProvider dictionaries) {
    FieldVector child = vector.getChildrenFromFields().getFirst();
    Decoder decoder = createElementDecoder(child, dictionaries);
    return (index, budget) -> {
      long startOffset = startOffsets.applyAsLong(index);
      long endOffset = endOffsets.applyAsLong(index);
      if (startOffset < 0 || startOffset > endOffset || endOffset > child.getValueCount()) {
        throw new InvalidInputException(
            "a list has the invalid offsets %d and %d".formatted(startOffset, endOffset));
      }
      List<@Nullable Object> elements = new ArrayList<>();
      for (int offset = (int) startOffset; offset < endOffset; offset++) {
        elements.add(decoder.decodeValue(offset, budget));
      }
      return vector instanceof MapVector ? splitEntries(elements) : new NestedValue.Array(elements);
    };
  }

  private static NestedValue splitEntries(List<@Nullable Object> entries) {
    List<@Nullable Object> keys = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    for (Object entry : entries) {
      if (!(entry instanceof NestedValue.Struct pair) || pair.values().size() != 2) {
        throw new InvalidInputException("a map entry is not a key and a value");
      }
      keys.add(pair.values().getFirst());
      values.add(pair.values().getLast());
    }
    return new NestedValue.Entries(keys, values);
  }
}
