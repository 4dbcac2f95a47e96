package dev.lockstep.duckdb.child;

import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import java.io.IOException;

/** The use of a socket during one request, which DuckDB's threads share. */
final class Response implements AutoCloseable {
  private final MessageChannel channel;
  private boolean closed;

  Response(MessageChannel channel) {
    this.channel = channel;
  }

  /** Sends {@code message} and returns the node's answer. */
  synchronized Message exchangeMessage(Message message) throws IOException {
    if (closed) {
      throw new IOException("the request has ended");
    }
    channel.sendMessage(message);
    return channel.receiveMessage();
  }

  @Override
  public synchronized void close() {
    closed = true;
  }
}
