package dev.lockstep.iceberg.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.primitives.Ints;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.input.InputOptions;
import dev.lockstep.input.parquet.ParquetImporter;
import dev.lockstep.input.parquet.ParquetRows;
import dev.lockstep.input.reader.InputFile;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetField;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/** A local copy of a Parquet file, whose columns are found by field id. */
final class MappedFile {
  /** A file keeps the columns that its table has dropped. */
  private static final InputOptions OPTIONS =
      InputOptions.parse(Map.of("unknown_columns", "ignore"));

  private final ParquetRows rows;
  private final long rowCount;
  private final Map<?, ?> constantsById;
  private final Map<Integer, String> namesById = new HashMap<>();

  /** {@code constantsById} has the values of the columns that the file lacks, unless NULL. */
  MappedFile(Path path, String uri, String nameMapping, Map<?, ?> constantsById)
      throws IOException {
    // The directories of the URI are named like Hive's partitions, but hold no values.
    this.rows =
        new ParquetRows(new InputFile(path, uri.substring(uri.lastIndexOf('/') + 1)), OPTIONS);
    this.constantsById = constantsById;
    try (FileChannel channel = FileChannel.open(path)) {
      ParquetFooter footer = ParquetFooter.readNested(channel);
      this.rowCount = footer.getRowCount();
      List<ParquetField> fields = listFields(footer);
      addNames(fields);
      if (namesById.isEmpty() && nameMapping.isEmpty()) {
        throw new InvalidInputException(
            "the file has no field ids, and its table no schema.name-mapping.default");
      }
      if (namesById.isEmpty()) {
        addMappedNames(fields, NameMappingParser.fromJson(nameMapping).asMappedFields());
      }
    }
  }

  private static List<ParquetField> listFields(ParquetFooter footer) {
    return footer.hasNestedColumns()
        ? footer.getFields()
        : footer.getColumns().stream()
            .map(
                column ->
                    new ParquetField(
                        column.getElement(),
                        0,
                        0,
                        List.of(),
                        column.getIndex(),
                        column.getIndex() + 1))
            .toList();
  }

  private void addNames(List<ParquetField> fields) {
    for (ParquetField field : fields) {
      if (field.element().isSetField_id()) {
        namesById.put(field.element().getField_id(), field.getName());
      }
      addNames(field.children());
    }
  }

  private void addMappedNames(List<ParquetField> fields, MappedFields mapping) {
    for (ParquetField field : fields) {
      mapping.fields().stream()
          .filter(mapped -> mapped.id() != null && mapped.names().contains(field.getName()))
          .forEach(mapped -> addMappedName(field, mapped));
    }
  }

  private void addMappedName(ParquetField field, MappedField mapped) {
    namesById.put(mapped.id(), field.getName());
    MappedFields children = mapped.nestedMapping();
    if (children == null) {
      return;
    }
    if (!field.isList() && !field.isMap()) {
      addMappedNames(field.children(), children);
      return;
    }
    // Writers give the parts of lists and maps various names.
    ParquetField entry = field.children().getFirst();
    ParquetField part =
        field.isList() && field.isTwoLevelList() ? entry : entry.children().getLast();
    Integer partId = children.id(field.isList() ? "element" : "value");
    if (partId != null) {
      addMappedName(part, children.field(partId));
    }
  }

  long getRowCount() {
    return rowCount;
  }

  boolean hasColumns(List<Integer> fieldIds) {
    return namesById.keySet().containsAll(fieldIds);
  }

  /** Returns a reference to the object {@code key}, unless its rows need a conversion. */
  Optional<DataFile> referenceObject(String key, TableSchema schema) {
    boolean lacksValues =
        schema.declaredColumns().stream()
            .filter(column -> !namesById.containsKey(column.id()))
            .anyMatch(column -> !column.nullable() || constantsById.containsKey(column.id()));
    return lacksValues || !hasAnyColumn(schema)
        ? Optional.empty()
        : ParquetImporter.referenceObject(
            rows, key, renameColumns(schema), schema.id(), /* skipsUnknown= */ true);
  }

  private boolean hasAnyColumn(TableSchema schema) {
    return schema.declaredColumns().stream().map(Column::id).anyMatch(namesById::containsKey);
  }

  /**
   * Returns {@code schema} with the file's names. A missing field gets a name that matches none.
   */
  private TableSchema renameColumns(TableSchema schema) {
    List<Column> columns = new ArrayList<>();
    for (Column column : schema.declaredColumns()) {
      boolean isNullable = column.nullable() || !namesById.containsKey(column.id());
      columns.add(
          new Column(column.id(), getName(column.id()), renameFields(column.type()), isNullable));
    }
    return TableSchema.create(columns, List.of(), List.of());
  }

  private ColumnType renameFields(ColumnType type) {
    List<ColumnType.Field> fields = new ArrayList<>();
    for (ColumnType.Field field : type.fields()) {
      String name = type.kind() == TypeKind.STRUCT ? getName(field.id()) : field.name();
      fields.add(new ColumnType.Field(field.id(), name, renameFields(field.type())));
    }
    return new ColumnType(type.kind(), type.precision(), type.scale(), fields);
  }

  private String getName(int fieldId) {
    return namesById.getOrDefault(fieldId, "missing field " + fieldId);
  }

  /** Returns the rows whose positions are not in {@code deletedPositions}. */
  RowSource selectRows(BitSet deletedPositions) {
    return new RowSource() {
      @Override
      public RowReader openReader(TableSchema schema) {
        return new Reader(schema, deletedPositions);
      }

      @Override
      public void updateFingerprint(Hasher hasher) {
        rows.updateFingerprint(hasher);
        hasher.putBytes(deletedPositions.toByteArray());
      }
    };
  }

  /** Passes the values of {@code columns} in each row to {@code consumer}, in order. */
  void readRows(List<Column> columns, Consumer<@Nullable Object[]> consumer) {
    try (Reader reader =
        new Reader(TableSchema.create(columns, List.of(), List.of()), new BitSet())) {
      for (var row = reader.readRow(); row != null; row = reader.readRow()) {
        consumer.accept(row);
      }
    }
  }

  private final class Reader implements RowReader {
    private final BitSet deletedPositions;
    private final int columnCount;
    private final Map<Integer, Object> constantsByIndex = new HashMap<>();

    /** Null if the file has none of the columns. */
    private final @Nullable RowReader source;

    private long position;

    Reader(TableSchema schema, BitSet deletedPositions) {
      this.deletedPositions = deletedPositions;
      this.columnCount = schema.columns().size();
      ValueConverter converter = new ValueConverter(schema, InputOptions.DEFAULT);
      for (int index = 0; index < columnCount; index++) {
        Column column = schema.columns().get(index);
        Object constant = constantsById.get(column.id());
        if (!namesById.containsKey(column.id()) && constant != null) {
          constantsByIndex.put(index, converter.convertValue(constant, column));
        } else if (!namesById.containsKey(column.id()) && !column.nullable()) {
          throw new InvalidInputException(
              "the file lacks the required column '%s'".formatted(column.name()));
        }
      }
      this.source = hasAnyColumn(schema) ? rows.openReader(renameColumns(schema)) : null;
    }

    @Override
    public @Nullable Object @Nullable [] readRow() {
      while (position < rowCount) {
        @Nullable Object[] row =
            source == null ? new Object[columnCount] : requireNonNull(source.readRow());
        if (!deletedPositions.get(Ints.saturatedCast(position++))) {
          constantsByIndex.forEach((index, value) -> row[index] = value);
          return row;
        }
      }
      return null;
    }

    @Override
    public String describePosition() {
      return "row " + position;
    }

    @Override
    public void close() {
      if (source != null) {
        source.close();
      }
    }
  }
}
