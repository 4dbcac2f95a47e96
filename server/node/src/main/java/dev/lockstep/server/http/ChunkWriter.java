package dev.lockstep.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.helidon.common.buffers.BufferData;
import io.helidon.common.buffers.DataWriter;
import io.helidon.webserver.ServerConnectionException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Writes chunks of a response whose headers and first chunk Helidon has sent. Helidon's own stream
 * allocates twice the size of every chunk; see journal/bulk-transfer.md. Not thread-safe.
 */
final class ChunkWriter {
  private static final byte[] LINE_END = "\r\n".getBytes(US_ASCII);

  private final DataWriter connection;
  private ByteBuffer frame = ByteBuffer.allocate(0);

  private ChunkWriter(DataWriter connection) {
    this.connection = connection;
  }

  /** Must be called on the thread of the request's handler. */
  static ChunkWriter forCurrentRequest() {
    return new ChunkWriter(CurrentConnection.getContext().dataWriter());
  }

  /** {@code length} must be positive, because an empty chunk ends the response. */
  void writeChunk(byte[] content, int offset, int length) {
    byte[] size = Integer.toHexString(length).getBytes(US_ASCII);
    int frameLength = size.length + length + 2 * LINE_END.length;
    if (frame.capacity() < frameLength) {
      frame = ByteBuffer.allocate(frameLength);
    }
    frame.clear().put(size).put(LINE_END).put(content, offset, length).put(LINE_END);
    try {
      connection.writeNow(BufferData.createReadOnly(frame.array(), 0, frameLength));
    } catch (UncheckedIOException e) {
      throw new ServerConnectionException("cannot send a chunk of the response", e);
    }
  }
}
