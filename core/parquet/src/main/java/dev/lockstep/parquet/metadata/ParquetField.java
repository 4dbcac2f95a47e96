package dev.lockstep.parquet.metadata;

import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/**
 * A node of a Parquet schema.
 *
 * @param definitionLevel the level at which the field is present
 * @param firstColumnIndex the index of its first leaf column
 * @param endColumnIndex the index after that of its last leaf column
 */
@SuppressWarnings("NullAway")
public // Thrift marks every getter nullable, even for a required field.
record ParquetField(
    SchemaElement element,
    int definitionLevel,
    int repetitionLevel,
    List<ParquetField> children,
    int firstColumnIndex,
    int endColumnIndex) {

  /**
   * Builds fields from {@code elements} in depth-first order, and adds their leaves to {@code
   * columns}.
   */
  record Parser(
      Iterator<SchemaElement> elements,
      Map<String, String> properties,
      List<ParquetColumn> columns) {
    ParquetField parseField(
        String pathPrefix, int depth, int parentDefinitionLevel, int parentRepetitionLevel) {
      ParquetFooter.checkFooter(elements.hasNext(), "its schema is truncated");
      SchemaElement element = elements.next();
      String path = pathPrefix + element.getName();
      if (depth > NestedValue.MAX_DEPTH) {
        throw NestedValue.createDepthError(path);
      }
      FieldRepetitionType repetition = element.getRepetition_type();
      int definitionLevel =
          parentDefinitionLevel + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1);
      int repetitionLevel =
          parentRepetitionLevel + (repetition == FieldRepetitionType.REPEATED ? 1 : 0);
      int firstColumnIndex = columns.size();
      List<ParquetField> children = new ArrayList<>();
      for (int i = 0; i < element.getNum_children(); i++) {
        children.add(parseField(path + ".", depth + 1, definitionLevel, repetitionLevel));
      }
      if (children.isEmpty() && element.isSetType()) {
        columns.add(
            new ParquetColumn(
                columns.size(), element, properties, definitionLevel, repetitionLevel));
      }
      ParquetField field =
          new ParquetField(
              element,
              definitionLevel,
              repetitionLevel,
              children,
              firstColumnIndex,
              columns.size());
      if (!field.isSupported()) {
        throw new InvalidInputException(
            "field '%s' is a Parquet group, but not a valid struct, list or map; convert it to JSON text"
                .formatted(path));
      }
      return field;
    }
  }

  private boolean isSupported() {
    if (children.isEmpty()) {
      return element.isSetType();
    }
    if (!isList() && !isMap()) {
      return !element.isSetLogicalType()
          && (!element.isSetConverted_type()
              || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE);
    }
    ParquetField entry = children.getFirst();
    return children.size() == 1
        && entry.isRepeated()
        && (isList() || entry.children.size() == 1 || entry.children.size() == 2);
  }

  public String getName() {
    return element.getName();
  }

  public boolean isRequired() {
    return element.getRepetition_type() == FieldRepetitionType.REQUIRED;
  }

  public boolean isRepeated() {
    return element.getRepetition_type() == FieldRepetitionType.REPEATED;
  }

  public boolean isList() {
    return element.getConverted_type() == ConvertedType.LIST
        || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
  }

  /** Older writers put MAP_KEY_VALUE either on the map or on its repeated entry. */
  public boolean isMap() {
    return element.getConverted_type() == ConvertedType.MAP
        || (element.getConverted_type() == ConvertedType.MAP_KEY_VALUE && !isRepeated())
        || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
  }

  /**
   * Returns whether the repeated child is itself the element, by the format's compatibility rules.
   */
  public boolean isTwoLevelList() {
    ParquetField entry = children.getFirst();
    return entry.children.size() != 1
        || entry.children.getFirst().isRepeated()
        || entry.getName().equals("array")
        || entry.getName().equals(getName() + "_tuple");
  }
}
