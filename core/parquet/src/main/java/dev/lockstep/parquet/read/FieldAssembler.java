package dev.lockstep.parquet.read;

import dev.lockstep.parquet.metadata.ParquetField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assembles one row's fields from the levels of their leaf columns. The first leaf of a field
 * determines its structure, and the levels of the other leaves must agree.
 */
final class FieldAssembler {
  private interface ElementReader {
    void readElement(int repetitionLevel) throws IOException;
  }

  private final List<ColumnChunkDecoder> chunks;
  private final NestedBudget budget = new NestedBudget();

  FieldAssembler(List<ColumnChunkDecoder> chunks) {
    this.chunks = chunks;
  }

  /** Reads a field of a present parent. The next entry of each leaf has {@code repetitionLevel}. */
  @Nullable Object readField(ParquetField field, int repetitionLevel) throws IOException {
    return budget.countValue(
        field.isRepeated()
            ? readRepeatedField(field, repetitionLevel)
            : skipIfAbsent(field, repetitionLevel)
                ? null
                : readPresentField(field, repetitionLevel));
  }

  private NestedValue readRepeatedField(ParquetField field, int repetitionLevel)
      throws IOException {
    List<@Nullable Object> elements = new ArrayList<>();
    readElements(
        field,
        repetitionLevel,
        level -> elements.add(budget.countValue(readPresentField(field, level))));
    return new NestedValue.Array(elements);
  }

  private Object readPresentField(ParquetField field, int repetitionLevel) throws IOException {
    if (field.children().isEmpty()) {
      return chunks.get(field.firstColumnIndex()).readElement(repetitionLevel);
    }
    if (field.isList() && field.isTwoLevelList()) {
      return readRepeatedField(field.children().getFirst(), repetitionLevel);
    }
    if (field.isList() || field.isMap()) {
      return readCollection(field.children().getFirst(), repetitionLevel);
    }
    List<@Nullable Object> values = new ArrayList<>(field.children().size());
    for (ParquetField child : field.children()) {
      values.add(readField(child, repetitionLevel));
    }
    return new NestedValue.Struct(
        field.children().stream().map(ParquetField::getName).toList(), values);
  }

  /** Reads a list, or a map if {@code entry} has a second field. A map without values is a list. */
  private NestedValue readCollection(ParquetField entry, int repetitionLevel) throws IOException {
    boolean hasValues = entry.children().size() == 2;
    List<@Nullable Object> elements = new ArrayList<>();
    List<@Nullable Object> values = new ArrayList<>();
    readElements(
        entry,
        repetitionLevel,
        level -> {
          elements.add(readField(entry.children().getFirst(), level));
          if (hasValues) {
            values.add(readField(entry.children().getLast(), level));
          }
        });
    return hasValues ? new NestedValue.Entries(elements, values) : new NestedValue.Array(elements);
  }

  private void readElements(ParquetField field, int repetitionLevel, ElementReader reader)
      throws IOException {
    if (skipIfAbsent(field, repetitionLevel)) {
      return;
    }
    reader.readElement(repetitionLevel);
    ColumnChunkDecoder firstChunk = chunks.get(field.firstColumnIndex());
    while (firstChunk.hasEntry() && firstChunk.peekRepetitionLevel() == field.repetitionLevel()) {
      reader.readElement(field.repetitionLevel());
    }
  }

  private boolean skipIfAbsent(ParquetField field, int repetitionLevel) throws IOException {
    if (field.isRequired()
        || chunks.get(field.firstColumnIndex()).peekDefinitionLevel() >= field.definitionLevel()) {
      return false;
    }
    for (int index = field.firstColumnIndex(); index < field.endColumnIndex(); index++) {
      chunks.get(index).consumeLevels(repetitionLevel, field.definitionLevel() - 1);
    }
    return true;
  }
}
