package dev.lockstep.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.value.ValueConverter;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.staging.ColumnMatcher;
import dev.lockstep.staging.RowReader;
import dev.lockstep.staging.RowSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * JSON rows whose writer declares the types that JSON hides. A value is read as its declared type,
 * and then converted to the type of its column.
 */
public final class TypedRows implements RowSource {
  private static final List<String> TYPE_NAMES = List.of("BLOB", "FLOAT", "DOUBLE");

  private final RowSource rows;
  private final SortedMap<String, String> typesByName;
  private final SortedMap<String, BitSet> floatRowsByName;

  /**
   * Both maps have the names of fields as keys.
   *
   * @param typesByName the names of the declared types
   * @param floatRowsByName the indexes of the rows in which a field of mixed types is a float
   */
  public TypedRows(
      RowSource rows, Map<String, String> typesByName, Map<String, BitSet> floatRowsByName) {
    if (!TYPE_NAMES.containsAll(typesByName.values())) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "each type in value_types must be one of " + TYPE_NAMES);
    }
    this.rows = rows;
    this.typesByName = new TreeMap<>(typesByName);
    this.floatRowsByName = new TreeMap<>(floatRowsByName);
  }

  @Override
  public RowReader openReader(TableSchema schema) {
    ColumnMatcher matcher = new ColumnMatcher(schema);
    List<Column> declared = new ArrayList<>(schema.declaredColumns());
    Set<Integer> convertedIndexes = new TreeSet<>();
    typesByName.forEach(
        (name, typeName) -> {
          Integer index = matcher.findIndex(name);
          ColumnType type = ColumnType.of(TypeKind.valueOf(typeName));
          if (index == null
              || matcher.getColumn(index).type().equals(type)
              || matcher.getColumn(index).isNested()) {
            return;
          }
          Column column = matcher.getColumn(index);
          if (type.kind() == TypeKind.BLOB) {
            throw new InvalidInputException(
                "column '%s' has type=%s, and only BLOB can take bytes"
                    .formatted(column.name(), column.type()));
          }
          declared.set(
              declared.indexOf(column),
              new Column(column.id(), column.name(), type, column.nullable()));
          convertedIndexes.add(index);
        });
    // Every other type takes the shortest text of a float.
    Map<Integer, BitSet> widenedRowsByIndex = new TreeMap<>();
    floatRowsByName.forEach(
        (name, floatRows) -> {
          Integer index = matcher.findIndex(name);
          if (index != null && matcher.getColumn(index).type().kind() == TypeKind.DOUBLE) {
            widenedRowsByIndex.put(index, floatRows);
          }
        });
    return convertedIndexes.isEmpty() && widenedRowsByIndex.isEmpty()
        ? rows.openReader(schema)
        : new Reader(
            rows.openReader(
                TableSchema.create(declared, listUnconvertedKeys(schema, declared), List.of())),
            schema,
            convertedIndexes,
            widenedRowsByIndex);
  }

  /** The reader needs the key columns, which refuse fractions of a microsecond. */
  private static List<Integer> listUnconvertedKeys(TableSchema schema, List<Column> declared) {
    return schema.columns().stream()
        .filter(column -> schema.primaryKey().contains(column.id()) && declared.contains(column))
        .map(Column::id)
        .toList();
  }

  @Override
  public boolean mayIgnoreColumns() {
    return rows.mayIgnoreColumns();
  }

  @Override
  public void updateFingerprint(Hasher hasher) {
    rows.updateFingerprint(hasher);
    hasher.putString(typesByName.toString(), UTF_8);
    hasher.putString(floatRowsByName.toString(), UTF_8);
  }

  private static final class Reader implements RowReader {
    private final RowReader source;
    private final List<Column> columns;
    private final Set<Integer> convertedIndexes;
    private final Map<Integer, BitSet> widenedRowsByIndex;
    private final ValueConverter converter;
    private int rowIndex;

    Reader(
        RowReader source,
        TableSchema schema,
        Set<Integer> convertedIndexes,
        Map<Integer, BitSet> widenedRowsByIndex) {
      this.widenedRowsByIndex = widenedRowsByIndex;
      this.source = source;
      this.columns = schema.columns();
      this.convertedIndexes = convertedIndexes;
      this.converter = new ValueConverter(schema, InputOptions.DEFAULT);
    }

    @Override
    public @Nullable Object @Nullable [] readRow() {
      @Nullable Object[] row = source.readRow();
      if (row == null) {
        return null;
      }
      try {
        for (int index : convertedIndexes) {
          Object value = row[index];
          row[index] = value == null ? null : converter.convertValue(value, columns.get(index));
        }
        for (var widened : widenedRowsByIndex.entrySet()) {
          int index = widened.getKey();
          if (widened.getValue().get(rowIndex) && row[index] instanceof Double number) {
            // A cast to float would round a second time.
            row[index] = (double) Float.parseFloat(number.toString());
          }
        }
      } catch (InvalidInputException e) {
        throw e.withPosition(describePosition());
      }
      rowIndex++;
      return row;
    }

    @Override
    public String describePosition() {
      return source.describePosition();
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
