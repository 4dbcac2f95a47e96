package dev.lockstep.catalogserver;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * The framing of a witness connection: a 4-byte length, then the payload. The client starts with
 * the id that it expects, and a frame with the chroot of its warehouse. The server answers every
 * frame, in order; it answers the first frame and an empty one, which is a keep-alive, with an
 * empty frame.
 */
final class WitnessFrames {
  static final int MAX_PAYLOAD_BYTES = 32 << 10;
  static final byte[] EMPTY = {};
  static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(2);

  private WitnessFrames() {}

  /** Uses one write, and so one packet. */
  static void writeFrame(OutputStream output, byte[] payload) throws IOException {
    output.write(
        ByteBuffer.allocate(Integer.BYTES + payload.length)
            .putInt(payload.length)
            .put(payload)
            .array());
  }

  static byte[] readFrame(DataInputStream input) throws IOException {
    int length = input.readInt();
    if (length < 0 || length > MAX_PAYLOAD_BYTES) {
      throw new IOException("invalid witness frame: length=" + length);
    }
    byte[] payload = new byte[length];
    input.readFully(payload);
    return payload;
  }
}
