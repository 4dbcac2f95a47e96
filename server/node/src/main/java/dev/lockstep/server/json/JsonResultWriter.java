package dev.lockstep.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.query.QueryStats;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Encodes the {@code results} array of {@code POST /v1/query}, on the executing node. */
public final class JsonResultWriter {
  private final JsonGenerator json;

  private final boolean showsCosts;

  /** {@code showsCosts} must be false for a tenant, since costs depend on hidden rows. */
  public JsonResultWriter(OutputStream output, boolean showsCosts) throws IOException {
    this.showsCosts = showsCosts;
    json = Json.createGenerator(output);
    json.writeStartArray();
  }

  public void startResult(List<ResultColumn> columns) throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("columns");
    for (ResultColumn column : columns) {
      json.writeStartObject();
      json.writeStringField("name", column.name());
      json.writeStringField("type", column.type());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("rows");
  }

  public void writeRow(List<?> row) throws IOException {
    JsonValues.writeArray(json, row);
  }

  public void writeBatch(List<ValueType> types, Batch batch) throws IOException {
    for (int row = 0; row < batch.rowCount(); row++) {
      json.writeStartArray();
      for (int column = 0; column < types.size(); column++) {
        writeValue(types.get(column), batch.getVector(column), row);
      }
      json.writeEndArray();
    }
  }

  private void writeValue(ValueType type, Vector vector, int row) throws IOException {
    if (vector.isNull(row)) {
      json.writeNull();
      return;
    }
    switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> json.writeNumber(vector.getLongs()[row]);
      case DOUBLE -> json.writeNumber(vector.getDoubles()[row]);
      case VARCHAR, JSON -> json.writeString((String) vector.getObjects()[row]);
      default -> JsonValues.writeValue(json, type.toResultValue(vector.getValue(row)));
    }
  }

  public void finishResult(QueryStats stats) throws IOException {
    json.writeEndArray();
    writeStats(stats);
    json.writeEndObject();
  }

  public void finishResults() throws IOException {
    json.writeEndArray();
    json.close();
  }

  static double convertToMillis(Duration duration) {
    return (double) TimeUnit.MICROSECONDS.convert(duration) / 1000;
  }

  private void writeStats(QueryStats stats) throws IOException {
    json.writeObjectFieldStart("stats");
    json.writeStringField("executor", stats.getExecutor());
    if (showsCosts) {
      writeCosts(stats);
    }
    json.writeEndObject();
  }

  private void writeCosts(QueryStats stats) throws IOException {
    if (stats.fallbackReason() != null) {
      json.writeStringField("fallback_reason", stats.fallbackReason());
    }
    json.writeNumberField("file_count", stats.fileCount());
    json.writeNumberField("pruned_file_count", stats.prunedFileCount());
    json.writeNumberField("cache_hit_count", stats.cacheHitCount());
    json.writeNumberField("cache_miss_count", stats.cacheMissCount());
    json.writeNumberField("fetched_bytes", stats.fetchedBytes());
    json.writeNumberField("node_count", stats.nodeCount());
    json.writeObjectFieldStart("timing_ms");
    writeMillis("parse", stats.timings().parse());
    writeMillis("plan", stats.timings().plan());
    writeMillis("fetch", stats.timings().fetch());
    writeMillis("queue", stats.timings().queue());
    writeMillis("execute", stats.timings().execute());
    json.writeEndObject();
  }

  private void writeMillis(String name, Duration duration) throws IOException {
    json.writeNumberField(name, convertToMillis(duration));
  }
}
