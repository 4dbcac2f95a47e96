package dev.lockstep.duckdb;

import dev.lockstep.duckdb.process.ExitCause;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.MessageType;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * The use of one connection by one execution. One thread sends requests; any thread may close it,
 * which cancels the running request.
 */
final class Lease implements AutoCloseable {
  private final ChildConnection connection;
  private final ConnectionPool pool;
  private final SourceFeeder feeder;
  private final Runnable onUnstoppable;
  private final BooleanSupplier isOnlyUser;

  // Guarded by this.
  private boolean busy;
  private boolean reusable = true;
  private boolean closed;

  /** {@code onUnstoppable} runs if the cancellation of a request ends the process. */
  Lease(
      ChildConnection connection,
      ConnectionPool pool,
      SourceFeeder feeder,
      Runnable onUnstoppable) {
    this.onUnstoppable = onUnstoppable;
    this.isOnlyUser = connection.process().getUsage().addUser();
    this.connection = connection;
    this.pool = pool;
    this.feeder = feeder;
  }

  /** Returns the first message of the result. Discards the rest of the previous result. */
  Message sendRequest(Message request) throws IOException {
    while (isBusy()) {
      receiveResult(MessageType.STOP);
    }
    beginRequest(request.getType());
    connection.channel().sendMessage(request);
    return receiveResult(MessageType.CONTINUE);
  }

  private synchronized void beginRequest(MessageType type) throws IOException {
    if (closed) {
      throw new IOException("the connection has been released");
    }
    busy = true;
    reusable &= type != MessageType.EXECUTE;
  }

  private synchronized boolean isBusy() {
    return busy;
  }

  /**
   * Serves the child's row sources until a message of the result arrives. A part gets {@code
   * answer} at once, so that the child computes the next part while the caller consumes this one.
   */
  Message receiveResult(MessageType answer) throws IOException {
    MessageChannel channel = connection.channel();
    Message message = channel.receiveMessage();
    while (message.getType() == MessageType.PULL) {
      feeder.sendChunks(message, channel);
      message = channel.receiveMessage();
    }
    if (message.getType() == MessageType.PART) {
      channel.sendMessage(new Message(answer));
    } else {
      feeder.closePasses();
      synchronized (this) {
        busy = false;
        // A failed request may have left a result or a transaction open.
        reusable &= message.getType() != MessageType.ERROR;
      }
    }
    return message;
  }

  /** Returns whether another lease has used the process during this one. */
  boolean hasSharedProcess() {
    return !isOnlyUser.getAsBoolean();
  }

  /** Kills the process if a request is running, for a process that has no other user. */
  synchronized void killBusyProcess() {
    if (busy) {
      connection.process().kill(ExitCause.STOPPED);
    }
  }

  /** Call it at most once. */
  @Override
  public synchronized void close() {
    closed = true;
    if (!busy) {
      // A running request holds its memory, and so counts, until its cancellation is complete.
      connection.process().getUsage().removeUser();
    }
    if (reusable && !busy) {
      pool.addConnection(connection);
      return;
    }
    connection.channel().close();
    if (busy) {
      connection.process().cancelRequest(connection.id(), onUnstoppable);
      // The requesting thread may still be reading a source.
      Thread.startVirtualThread(feeder::close);
    }
  }
}
