package dev.lockstep.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lockstep.query.QueryStats;
import dev.lockstep.server.query.PageSummary;
import dev.lockstep.server.query.PageWriter;
import dev.lockstep.server.query.RowCursor;
import dev.lockstep.server.service.Limits;
import dev.lockstep.server.service.MemoryBudget;
import dev.lockstep.sql.ResultColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Encodes a page as the response of {@code POST /v1/query}.
 *
 * <p>Rows go from the cursor straight to bytes, but are sent only when the page is complete. So a
 * failure in any statement gets an error status, and a slow client holds no engine resources.
 */
public final class JsonPageWriter implements PageWriter {
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream(1024);
  private final MemoryBudget.Lease memory;
  private final JsonGenerator json;
  private int reservedBytes;

  public JsonPageWriter(MemoryBudget.Lease memory) throws IOException {
    this.memory = memory;
    this.json = Json.MAPPER.createGenerator(buffer);
  }

  @Override
  public void startPage(long version) {
    try {
      json.writeStartObject();
      json.writeNumberField("version", version);
      json.writeArrayFieldStart("results");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void writeResult(RowCursor cursor) {
    try {
      json.writeStartObject();
      json.writeArrayFieldStart("columns");
      for (ResultColumn column : cursor.getColumns()) {
        json.writeStartObject();
        json.writeStringField("name", column.name());
        json.writeStringField("type", column.type());
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeArrayFieldStart("rows");
      for (var row = cursor.readRow(); row != null; row = cursor.readRow()) {
        JsonValues.writeArray(json, row);
        reserveBufferedBytes();
      }
      json.writeEndArray();
      writeStats(cursor.getStats());
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the whole response. */
  public byte[] finishPage(PageSummary summary) throws IOException {
    json.writeEndArray();
    json.writeStringField("node", summary.nodeName());
    json.writeObjectFieldStart("timing_ms");
    writeMillis("snapshot", summary.snapshotTime());
    writeMillis("total", summary.totalTime());
    json.writeEndObject();
    return closeDocument();
  }

  /** Returns the whole response, without a summary. */
  public byte[] finishPage() throws IOException {
    json.writeEndArray();
    return closeDocument();
  }

  private byte[] closeDocument() throws IOException {
    json.writeEndObject();
    json.close();
    return buffer.toByteArray();
  }

  private void reserveBufferedBytes() {
    if (buffer.size() > reservedBytes) {
      Limits.MAX_JSON_RESULT_BYTES.checkValue(buffer.size());
      // The buffer is copied once, when it grows or when the page is finished.
      memory.reserveBytes(2L * (buffer.size() - reservedBytes));
      reservedBytes = buffer.size();
    }
  }

  private void writeStats(QueryStats stats) throws IOException {
    json.writeObjectFieldStart("stats");
    json.writeNumberField("file_count", stats.fileCount());
    json.writeNumberField("pruned_file_count", stats.prunedFileCount());
    json.writeNumberField("cache_hit_count", stats.cacheHitCount());
    json.writeNumberField("cache_miss_count", stats.cacheMissCount());
    json.writeNumberField("fetched_bytes", stats.fetchedBytes());
    json.writeObjectFieldStart("timing_ms");
    writeMillis("parse", stats.timings().parse());
    writeMillis("plan", stats.timings().plan());
    writeMillis("fetch", stats.timings().fetch());
    writeMillis("queue", stats.timings().queue());
    writeMillis("execute", stats.timings().execute());
    json.writeEndObject();
    json.writeEndObject();
  }

  private void writeMillis(String name, Duration duration) throws IOException {
    json.writeNumberField(name, (double) TimeUnit.MICROSECONDS.convert(duration) / 1000);
  }
}
