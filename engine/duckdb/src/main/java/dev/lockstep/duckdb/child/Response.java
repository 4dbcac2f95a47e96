package dev.lockstep.duckdb.child;

import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.duckdb.protocol.Message;
import dev.lockstep.duckdb.protocol.MessageChannel;
import dev.lockstep.duckdb.protocol.MessageType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The use of a socket during one request, which DuckDB's threads share. Exchanges run in the order
 * of the calls.
 */
final class Response implements AutoCloseable {
  private static final Executor TRANSFER_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("transfer").daemon().factory());

  private final MessageChannel channel;
  private final RequestCpuTimer timer;
  private CompletableFuture<?> lastExchange = CompletableFuture.completedFuture(true);

  /** Keeps a run of exchanges on one thread, which saves a wake-up for each. */
  private final Executor executor = MoreExecutors.newSequentialExecutor(TRANSFER_THREADS);

  private boolean closed;

  Response(MessageChannel channel, RequestCpuTimer timer) {
    this.timer = timer;
    this.channel = channel;
  }

  /** Sends {@code message} and returns the node's answer. */
  synchronized Message exchangeMessage(Message message) throws IOException {
    checkOpen();
    var _ = awaitExchange(lastExchange);
    return transferMessage(message);
  }

  /** Like {@link #exchangeMessage} on another thread, so that DuckDB can continue meanwhile. */
  synchronized CompletableFuture<Message> startExchange(Message message) throws IOException {
    checkOpen();
    CompletableFuture<Message> answer =
        lastExchange.thenApplyAsync(
            _ -> {
              try {
                return transferMessage(message);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            executor);
    lastExchange = answer;
    return answer;
  }

  static <T> T awaitExchange(CompletableFuture<T> answer) throws IOException {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new IOException("the connection to the node failed", e);
    }
  }

  private Message transferMessage(Message message) throws IOException {
    channel.sendMessage(
        message.getType() == MessageType.PART ? timer.appendCpuTime(message) : message);
    return channel.receiveMessage();
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("the request has ended");
    }
  }

  /** Waits for the started exchanges, which the last message of the response must follow. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    var _ = awaitExchange(lastExchange);
  }
}
