package dev.lockstep.duckdb;

import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageType;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** A started query whose result is an Arrow IPC stream. */
public final class ArrowStream {
  private final RemoteSession session;
  private final Message firstPart;

  ArrowStream(RemoteSession session, Message firstPart) {
    this.session = session;
    this.firstPart = firstPart;
  }

  /** Writes the whole stream. The end marker follows only a complete result. */
  public void writeTo(OutputStream output) throws IOException {
    for (Message part = firstPart; ; part = session.receivePart()) {
      ByteBuffer bytes = part.getBuffer();
      output.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
      if (part.getType() == MessageType.DONE) {
        return;
      }
    }
  }
}
