package dev.lockstep.client;

import dev.lockstep.input.InputFormat;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/**
 * A streamed result. If the stream breaks off, {@code reader} throws instead of ending early.
 *
 * @param staleness see {@link QueryResult}
 */
public record ArrowResult(long version, ArrowReader reader, Duration staleness)
    implements Closeable {
  static ArrowResult open(Transport transport, Request request, BufferAllocator allocator) {
    HttpResponse<InputStream> response =
        transport.openStream(request, InputFormat.ARROW.getContentType());
    return new ArrowResult(
        response.headers().firstValueAsLong("Lockstep-Version").orElseThrow(),
        new ArrowStreamReader(new TruncationCheck(response.body()), allocator),
        Duration.ofMillis(response.headers().firstValueAsLong("Lockstep-Staleness-Ms").orElse(0)));
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /**
   * Arrow stops reading at the end-of-stream marker, but also accepts input that ends before it.
   */
  private static final class TruncationCheck extends FilterInputStream {
    TruncationCheck(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int readCount = super.read(buffer, offset, length);
      if (readCount < 0) {
        throw new IOException("the result stream ended before its last batch");
      }
      return readCount;
    }
  }
}
