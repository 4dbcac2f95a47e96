package dev.lockstep.benchmark.targets;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests on time and notices their responses, on a thread that spins while it has any. A
 * sleeping thread wakes milliseconds late at its p99; see journal/time-slices.md. Thread-safe.
 */
public final class SocketPoller implements AutoCloseable {
  /** With fewer, the spinning thread would take a core from the generator or its target. */
  private static final int MIN_CORE_COUNT = 8;

  /** Each round costs one system call for each request that has been sent. */
  private static final int MAX_EXCHANGE_COUNT = 64;

  /** A wake-up adds little to a later response. */
  private static final long POLL_TIMEOUT_NANOS = Duration.ofMillis(20).toNanos();

  private final Queue<Exchange> newExchanges = new ConcurrentLinkedQueue<>();
  private final Semaphore permits;
  private final Thread thread =
      Thread.ofPlatform().name("socket-poller").daemon().unstarted(this::pollExchanges);
  private volatile boolean isClosed;

  private SocketPoller(int coreCount) {
    permits = new Semaphore(coreCount < MIN_CORE_COUNT ? 0 : MAX_EXCHANGE_COUNT);
  }

  public static SocketPoller start(int coreCount) {
    SocketPoller poller = new SocketPoller(coreCount);
    poller.thread.start();
    return poller;
  }

  /** Sends {@code bytes} and waits briefly for the response, or returns false without sending. */
  boolean tryExchange(RequestTimer timer, OutputStream output, InputStream input, byte[] bytes)
      throws IOException {
    if (bytes.length > HttpEndpoint.MAX_BUFFERED_BYTES || !permits.tryAcquire()) {
      return false;
    }
    Exchange exchange = new Exchange(timer, output, input, bytes);
    newExchanges.add(exchange);
    LockSupport.unpark(thread);
    Optional<IOException> failure = exchange.outcome.join();
    permits.release();
    if (failure.isPresent()) {
      throw failure.get();
    }
    return true;
  }

  private void pollExchanges() {
    List<Exchange> exchanges = new ArrayList<>();
    while (!isClosed) {
      Exchange added = newExchanges.poll();
      if (added != null) {
        exchanges.add(added);
      } else if (exchanges.isEmpty()) {
        LockSupport.park();
      }
      for (int index = exchanges.size() - 1; index >= 0; index--) {
        if (exchanges.get(index).pollSocket()) {
          exchanges.remove(index);
        }
      }
    }
  }

  /** Call it after the last request has ended. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private static final class Exchange {
    private final CompletableFuture<Optional<IOException>> outcome = new CompletableFuture<>();
    private final RequestTimer timer;
    private final OutputStream output;
    private final InputStream input;
    private byte @Nullable [] unsentBytes;
    private long lastPollNanos;

    Exchange(RequestTimer timer, OutputStream output, InputStream input, byte[] bytes) {
      this.timer = timer;
      this.output = output;
      this.input = input;
      this.unsentBytes = bytes;
    }

    /** Returns whether the exchange has ended. */
    boolean pollSocket() {
      long nowNanos = System.nanoTime();
      long elapsedNanos = nowNanos - timer.getScheduledNanos();
      if (elapsedNanos < 0) {
        return false;
      }
      try {
        byte[] bytes = unsentBytes;
        if (bytes != null) {
          unsentBytes = null;
          lastPollNanos = nowNanos;
          timer.recordSend();
          output.write(bytes);
        }
        int byteCount = input.available();
        if (byteCount > 0) {
          timer.recordArrival(byteCount, lastPollNanos);
        }
        lastPollNanos = nowNanos;
        return (byteCount > 0 || elapsedNanos > POLL_TIMEOUT_NANOS)
            && outcome.complete(Optional.empty());
      } catch (IOException e) {
        return outcome.complete(Optional.of(e));
      }
    }
  }
}
