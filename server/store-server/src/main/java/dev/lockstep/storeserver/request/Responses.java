package dev.lockstep.storeserver.request;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Response;

/** Blocking writes of response bodies. */
public final class Responses {
  private static final int BUFFER_BYTES = 256 << 10;

  private Responses() {}

  /**
   * Sends exactly {@code length} bytes. The declared length lets the client detect a failure.
   *
   * @param pacer called before each write with the total that the write will reach
   */
  public static void sendContent(
      Response response, InputStream input, long length, LongConsumer pacer) throws IOException {
    response.getHeaders().put(HttpHeader.CONTENT_LENGTH, length);
    byte[] buffer = new byte[(int) Math.min(length, BUFFER_BYTES)];
    for (long sentCount = 0; sentCount < length; ) {
      int count = input.readNBytes(buffer, 0, (int) Math.min(buffer.length, length - sentCount));
      if (count == 0) {
        throw new EOFException("content ended after %d of %d bytes".formatted(sentCount, length));
      }
      sentCount += count;
      pacer.accept(sentCount);
      Content.Sink.write(response, sentCount == length, ByteBuffer.wrap(buffer, 0, count));
    }
  }
}
