package dev.lockstep.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * The definition of a table.
 *
 * @param primaryKey its column names, or empty
 */
public record TableDescription(
    long tableId, long schemaId, List<Column> columns, List<String> primaryKey) {
  /** A column and its SQL type. */
  public record Column(String name, String type, boolean nullable) {}

  public TableDescription {
    columns = List.copyOf(columns);
    primaryKey = List.copyOf(primaryKey);
  }

  static TableDescription fromJson(JsonNode response) {
    return new TableDescription(
        response.required("table_id").asLong(),
        response.required("schema_id").asLong(),
        response.required("columns").valueStream().map(TableDescription::decodeColumn).toList(),
        response.required("primary_key").valueStream().map(JsonNode::asText).toList());
  }

  private static Column decodeColumn(JsonNode column) {
    return new Column(
        column.required("name").asText(),
        column.required("type").asText(),
        column.required("nullable").asBoolean());
  }
}
