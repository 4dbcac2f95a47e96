package dev.lockstep.server.api;

import dev.lockstep.format.schema.TableName;
import dev.lockstep.server.json.JsonReader;
import dev.lockstep.server.json.JsonValues;
import dev.lockstep.transaction.DeclaredRead;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON of one entry of a commit's {@code reads}. */
final class ReadFields {
  private @Nullable String table;
  private @Nullable String where;
  private boolean isQuery;
  private @Nullable String sql;
  private List<@Nullable Object> parameters = List.of();
  private long operationCount;
  private boolean failed;

  private ReadFields() {}

  static DeclaredRead readEntry(JsonReader reader) throws IOException {
    ReadFields fields = new ReadFields();
    reader.readObject(name -> fields.readField(name, reader));
    return fields.toRead(reader);
  }

  private DeclaredRead toRead(JsonReader reader) {
    if (!isQuery) {
      return new DeclaredRead.Rows(TableName.parse(reader.requireField(table, "table")), where);
    }
    if (table != null || where != null) {
      throw reader.createError("has fields of a query, so it cannot have \"table\" or \"where\"");
    }
    return new DeclaredRead.Query(
        reader.requireField(sql, "sql"), parameters, operationCount, failed);
  }

  private void readField(String name, JsonReader reader) throws IOException {
    switch (name) {
      case "table" -> table = reader.readString();
      case "where" -> where = reader.readString();
      default -> readQueryField(name, reader);
    }
  }

  private void readQueryField(String name, JsonReader reader) throws IOException {
    isQuery = true;
    switch (name) {
      case "sql" -> sql = reader.readString();
      case "parameters" -> parameters = JsonValues.readParameters(reader);
      case "operation_count" -> operationCount = reader.readNonNegativeLong();
      case "failed" -> failed = reader.readBoolean();
      default -> throw reader.createUnknownFieldError();
    }
  }
}
