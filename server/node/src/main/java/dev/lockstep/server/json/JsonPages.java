package dev.lockstep.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.service.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * Builds the response of {@code POST /v1/query}. It is sent only when the page is complete, so a
 * failure in any statement gets an error status, and a slow client holds no engine resources.
 */
public final class JsonPages {
  private JsonPages() {}

  public static byte[] encodePage(Page page, MemoryBudget.Lease memory) throws IOException {
    BudgetedBuffer buffer = new BudgetedBuffer(memory);
    JsonGenerator json = Json.createGenerator(buffer);
    json.writeStartObject();
    json.writeNumberField("version", page.getVersion());
    json.writeRaw(",\"results\":");
    json.flush();
    page.writeResults(buffer);
    OptionalLong stalenessMillis = page.findStalenessMillis();
    if (stalenessMillis.isPresent()) {
      json.writeNumberField("staleness_ms", stalenessMillis.getAsLong());
    }
    json.writeStringField("node", page.getNodeName());
    json.writeObjectFieldStart("timing_ms");
    json.writeNumberField("snapshot", JsonResultWriter.convertToMillis(page.getSnapshotTime()));
    json.writeNumberField("total", JsonResultWriter.convertToMillis(page.getElapsedTime()));
    json.writeEndObject();
    json.writeEndObject();
    json.close();
    return buffer.toByteArray();
  }

  private static final class BudgetedBuffer extends ByteArrayOutputStream {
    private static final int INITIAL_BYTES = 2048;

    private final MemoryBudget.Lease memory;

    BudgetedBuffer(MemoryBudget.Lease memory) {
      super(INITIAL_BYTES);
      this.memory = memory;
    }

    @Override
    public synchronized void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      Limits.MAX_JSON_RESULT_BYTES.checkValue((long) size() + length);
      // The buffer is copied once, when it grows or when the page is complete.
      memory.reserveBytes(2L * length);
      super.write(bytes, offset, length);
    }
  }
}
