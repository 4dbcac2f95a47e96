package dev.lockstep.kafka;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.google.common.base.Ascii;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Routes records to their tables, and encodes their rows. Not thread-safe. */
final class RecordEncoder {
  /**
   * The tables of a route.
   *
   * @param keyColumnNames the distinct names in their primary keys
   */
  private record Route(List<TargetTable> tables, List<String> keyColumnNames) {}

  private static final Pattern JSON_OBJECT_START = Pattern.compile("\\s*\\{\\s*\"");

  private final SinkConfig config;
  private final TableCache tables;
  private final @Nullable String routeField;
  private final Map<String, Route> routes = new HashMap<>();
  private final CharArrayWriter rowText = new CharArrayWriter();

  /** Null while a row is incomplete, so that a failure leaves no open object behind. */
  private @Nullable JsonGenerator idleGenerator;

  RecordEncoder(SinkConfig config, TableCache tables) {
    this.config = config;
    this.tables = tables;
    this.routeField = config.getRouteField();
  }

  /** Throws {@link DataException} if {@code record} is invalid for any of its tables. */
  BufferEntry.Encoded encodeRecord(SinkRecord record, boolean keepsSource) {
    List<RecordField> fields =
        record.value() == null
            ? List.of()
            : RecordField.listFields(record.valueSchema(), record.value());
    Route route = routes.computeIfAbsent(selectRoute(record, fields), this::loadRoute);
    try {
      Map<String, TargetTable.Column> newColumns = findNewColumns(route, fields);
      List<TableWrite> writes = new ArrayList<>(route.tables.size());
      for (TargetTable table : route.tables) {
        List<Object> key = extractKey(record, fields, route, table);
        if (record.value() != null) {
          writes.add(
              new TableWrite(
                  table,
                  key,
                  encodeRow(table, key, fields, writes.isEmpty() ? newColumns : Map.of())));
        } else if (!key.isEmpty()) {
          writes.add(new TableWrite(table, key, null));
        }
      }
      if (writes.isEmpty()) {
        throw new DataException(
            "it is a tombstone, but none of the tables %s has a primary key"
                .formatted(route.tables));
      }
      return new BufferEntry.Encoded(
          writes, formatAddColumns(route.tables.get(0), newColumns), keepsSource ? record : null);
    } catch (DataException e) {
      tables.checkUnchanged(route.tables);
      throw e;
    }
  }

  private String selectRoute(SinkRecord record, List<RecordField> fields) {
    if (routeField == null) {
      return record.topic();
    }
    RecordField field = RecordField.findField(fields, routeField);
    if (field == null) {
      field = RecordField.findField(parseKeyFields(record).orElse(List.of()), routeField);
    }
    return field == null || field.value() == null ? record.topic() : field.value().toString();
  }

  /** Returns empty for a scalar key. Bytes are one unless they are a valid JSON object. */
  private static Optional<List<RecordField>> parseKeyFields(SinkRecord record) {
    Object key = record.key();
    if (key instanceof byte[] bytes
        && JSON_OBJECT_START.matcher(new String(bytes, StandardCharsets.ISO_8859_1)).lookingAt()) {
      try {
        return Optional.of(RecordField.listFields(null, bytes));
      } catch (DataException e) {
        return Optional.empty();
      }
    }
    return key instanceof Struct
            || key instanceof Map
            || (key instanceof String text && JSON_OBJECT_START.matcher(text).lookingAt())
        ? Optional.of(RecordField.listFields(record.keySchema(), key))
        : Optional.empty();
  }

  private Route loadRoute(String name) {
    List<TargetTable> targets = config.listTables(name).stream().map(tables::getTable).toList();
    if (targets.isEmpty()) {
      throw new DataException("%s has no route '%s'".formatted(SinkConfig.TABLES, name));
    }
    return new Route(
        targets,
        targets.stream()
            .flatMap(table -> table.getKeyColumns().stream())
            .map(column -> Ascii.toLowerCase(column.name()))
            .distinct()
            .toList());
  }

  /** Returns a column for each field that has a value which no table would store. */
  private Map<String, TargetTable.Column> findNewColumns(Route route, List<RecordField> fields) {
    Map<String, TargetTable.Column> columns = new LinkedHashMap<>();
    for (RecordField field : fields) {
      if (field.value() == null
          || hasColumn(route, field.name())
          || (routeField != null && Ascii.equalsIgnoreCase(field.name(), routeField))) {
        continue;
      }
      if (!config.addsColumns()) {
        throw new DataException(
            "none of the tables %s has a column '%s'; add it, or set %s=true"
                .formatted(route.tables, field.name(), SinkConfig.ADD_COLUMNS));
      }
      String type = ConnectValues.inferColumnType(field.schema(), field.value());
      if (type.equals("JSON") && route.tables.get(0).hasFieldColumns(field.name())) {
        throw new DataException(
            "a JSON column '%s' would take the structs of files from the existing columns of their fields; flatten the record, or add the column with ALTER TABLE"
                .formatted(field.name()));
      }
      columns.put(field.name(), new TargetTable.Column(field.name(), type, -1));
    }
    return columns;
  }

  private static boolean hasColumn(Route route, String name) {
    for (TargetTable table : route.tables) {
      if (table.findColumn(name) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * IF NOT EXISTS would accept another task's column of a type for which the row is not encoded.
   */
  private static List<String> formatAddColumns(
      TargetTable table, Map<String, TargetTable.Column> columns) {
    return columns.isEmpty()
        ? List.of()
        : columns.values().stream()
            .map(
                column ->
                    "ALTER TABLE %s ADD COLUMN %s %s"
                        .formatted(
                            table.getName().toSql(),
                            TableName.quoteIdentifier(column.name()),
                            column.type()))
            .toList();
  }

  /** Takes each column of the primary key from the record's value, or else from its key. */
  private static List<Object> extractKey(
      SinkRecord record, List<RecordField> fields, Route route, TargetTable table) {
    Object[] key = new Object[table.getKeyColumns().size()];
    for (TargetTable.Column column : table.getKeyColumns()) {
      RecordField field = RecordField.findField(fields, column.name());
      if (field == null) {
        field = findKeyField(record, route, column);
      } else {
        checkUnambiguousKey(record, column, field);
      }
      if (field == null || field.value() == null) {
        throw new DataException(
            "it has no value for key column '%s' of table %s".formatted(column.name(), table));
      }
      key[column.keyIndex()] = KeyValues.convertValue(column, field.schema(), field.value());
    }
    return List.of(key);
  }

  /**
   * A tombstone reads a key that is a JSON object by its fields. If the row's key is instead that
   * whole text, its tombstone would delete another row.
   */
  private static void checkUnambiguousKey(
      SinkRecord record, TargetTable.Column column, RecordField valueField) {
    if (!(record.key() instanceof String key)
        || !key.equals(valueField.value())
        || !JSON_OBJECT_START.matcher(key).lookingAt()) {
      return;
    }
    RecordField keyField;
    try {
      keyField = RecordField.findField(RecordField.listFields(null, key), column.name());
    } catch (DataException e) {
      // A tombstone with this key is invalid, so it deletes nothing.
      return;
    }
    if (keyField != null && keyField.value() instanceof String) {
      throw new DataException(
          "key column '%s' holds the whole record key, a JSON object with a field of that name, so a tombstone would delete another row; wrap the key with the HoistField$Key transform"
              .formatted(column.name()));
    }
  }

  /**
   * A scalar key has no name, so it is used only if one column can be meant. JSON bytes without the
   * field of a BLOB column are such a key.
   */
  private static @Nullable RecordField findKeyField(
      SinkRecord record, Route route, TargetTable.Column column) {
    Optional<List<RecordField>> fields = parseKeyFields(record);
    RecordField field = RecordField.findField(fields.orElse(List.of()), column.name());
    boolean isScalar =
        fields.isEmpty() || (record.key() instanceof byte[] && column.type().equals("BLOB"));
    return field == null && isScalar && route.keyColumnNames.size() == 1
        ? new RecordField(column.name(), record.keySchema(), record.key())
        : field;
  }

  /** Escapes let a node see, and refuse, an unpaired surrogate, which UTF-8 cannot carry. */
  private JsonGenerator createGenerator() throws IOException {
    return JsonText.FACTORY
        .createGenerator(rowText)
        .enable(JsonWriteFeature.ESCAPE_NON_ASCII.mappedFeature());
  }

  private String encodeRow(
      TargetTable table,
      List<Object> key,
      List<RecordField> fields,
      Map<String, TargetTable.Column> newColumns) {
    try {
      JsonGenerator generator = idleGenerator != null ? idleGenerator : createGenerator();
      idleGenerator = null;
      rowText.reset();
      generator.writeStartObject();
      for (TargetTable.Column column : table.getKeyColumns()) {
        ConnectValues.writeColumn(column, null, key.get(column.keyIndex()), generator);
      }
      for (RecordField field : fields) {
        TargetTable.Column column = table.findColumn(field.name());
        column = column != null ? column : newColumns.get(field.name());
        if (column != null && column.keyIndex() < 0) {
          ConnectValues.writeColumn(column, field.schema(), field.value(), generator);
        }
      }
      generator.writeEndObject();
      generator.flush();
      idleGenerator = generator;
      return rowText.toString();
    } catch (IOException e) {
      throw new DataException("it has no JSON form: " + e.getMessage(), e);
    }
  }
}
