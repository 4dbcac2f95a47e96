package dev.lockstep.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.server.json.JsonValues;
import dev.lockstep.transaction.history.VersionComparator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a diff as NDJSON, after a line that describes them. */
record DiffRowWriter(JsonGenerator json, long fromVersion, long toVersion)
    implements VersionComparator.RowWriter {
  static final String MEDIA_TYPE = "application/x-ndjson";

  @Override
  public void writeColumns(List<Column> columns) throws IOException {
    json.setRootValueSeparator(null);
    json.writeStartObject();
    json.writeNumberField("from_version", fromVersion);
    json.writeNumberField("to_version", toVersion);
    finishLine("columns", Lists.transform(columns, Column::name));
  }

  @Override
  public void writeRow(boolean isAdded, List<@Nullable Object> row) throws IOException {
    json.writeStartObject();
    json.writeStringField("change", isAdded ? "added" : "removed");
    finishLine("row", row);
  }

  private void finishLine(String fieldName, List<?> values) throws IOException {
    json.writeFieldName(fieldName);
    JsonValues.writeArray(json, values);
    json.writeEndObject();
    json.writeRaw('\n');
  }
}
