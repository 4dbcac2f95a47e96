package dev.lockstep.duckdb.protocol;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;

/** Messages on a blocking socket. One thread at a time uses it; any thread may close it. */
public final class MessageChannel implements AutoCloseable {
  /** Fits in the send buffer that Linux allows by default, and is no humongous object for G1. */
  public static final int BULK_MESSAGE_BYTES = 384 << 10;

  /** The JDK copies each transfer through a direct buffer of its size, which the thread keeps. */
  private static final int MAX_TRANSFER_BYTES = BULK_MESSAGE_BYTES;

  private final SocketChannel socket;

  /** Receives a small message with one system call. */
  private final ByteBuffer prefix = ByteBuffer.allocate(16 << 10).order(ByteOrder.nativeOrder());

  public MessageChannel(SocketChannel socket) throws IOException {
    socket.setOption(StandardSocketOptions.SO_SNDBUF, 2 * BULK_MESSAGE_BYTES);
    this.socket = socket;
  }

  public void sendMessage(Message message) throws IOException {
    ByteBuffer frame = message.toFrame();
    for (int size = frame.limit(); frame.position() < size; ) {
      socket.write(limitTransfer(frame, size));
    }
  }

  public Message receiveMessage() throws IOException {
    // The sides take turns, so no read goes past the end of the message.
    prefix.clear();
    while (prefix.position() < Message.HEADER_BYTES) {
      readBytes(prefix);
    }
    int size = prefix.getInt(0);
    ByteBuffer frame = ByteBuffer.allocate(size).put(prefix.flip());
    while (frame.position() < size) {
      readBytes(limitTransfer(frame, size));
    }
    return new Message(frame);
  }

  private static ByteBuffer limitTransfer(ByteBuffer frame, int size) {
    return frame.limit(Math.min(size, frame.position() + MAX_TRANSFER_BYTES));
  }

  private void readBytes(ByteBuffer target) throws IOException {
    if (socket.read(target) < 0) {
      throw new EOFException("the other process closed the connection");
    }
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
