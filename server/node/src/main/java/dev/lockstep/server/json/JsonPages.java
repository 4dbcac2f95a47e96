package dev.lockstep.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import dev.lockstep.server.query.Page;
import dev.lockstep.server.service.Limits;
import dev.lockstep.server.service.MemoryBudget;
import java.io.IOException;
import java.io.OutputStream;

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
    json.writeStringField("node", page.getNodeName());
    json.writeObjectFieldStart("timing_ms");
    json.writeNumberField("snapshot", JsonResultWriter.convertToMillis(page.getSnapshotTime()));
    json.writeNumberField("total", JsonResultWriter.convertToMillis(page.getElapsedTime()));
    json.writeEndObject();
    json.writeEndObject();
    json.close();
    return buffer.content.toByteString().toByteArray();
  }

  private static final class BudgetedBuffer extends OutputStream {
    private final ByteString.Output content = ByteString.newOutput();
    private final MemoryBudget.Lease memory;

    BudgetedBuffer(MemoryBudget.Lease memory) {
      this.memory = memory;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      Limits.MAX_JSON_RESULT_BYTES.checkValue((long) content.size() + length);
      // The content is copied once, when the page is complete.
      memory.reserveBytes(2L * length);
      content.write(bytes, offset, length);
    }
  }
}
