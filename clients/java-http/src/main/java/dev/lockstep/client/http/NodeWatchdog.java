package dev.lockstep.client.http;

import com.google.common.io.Closeables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.lockstep.common.MonotonicClock;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends one request, and aborts it if its node stops answering {@code GET /health}. A timeout on
 * the request itself could not tell a frozen node from a long query or load.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks do not throw.
public final class NodeWatchdog {
  public static final int PROBES_PER_TIMEOUT = 10;

  /**
   * Java 17 has no virtual threads, so only a request that outlasts one probe interval gets a
   * thread.
   */
  static final Executor PROBE_EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("lockstep-probe-%d").build());

  /** The node answered no health check within the timeout. */
  static final class UnresponsiveNodeException extends IOException {
    private static final long serialVersionUID = 1;

    UnresponsiveNodeException(Duration timeout) {
      super(
          "the node answered no health check within --node-timeout=%dms"
              .formatted(timeout.toMillis()));
    }
  }

  private final HttpClient httpClient;
  private final HttpRequest request;
  private final Duration timeout;
  private final Duration probeInterval;
  private final CompletableFuture<UnresponsiveNodeException> expiry = new CompletableFuture<>();

  /** False if the exchange ends before the first probe, which cancels the timer. */
  private final CompletableFuture<Boolean> needsProbes = new CompletableFuture<>();

  private final FutureTask<Boolean> prober = new FutureTask<>(this::probeUntilExpiry, true);

  NodeWatchdog(HttpClient httpClient, HttpRequest request, Duration timeout) {
    this.httpClient = httpClient;
    this.request = request;
    this.timeout = timeout;
    this.probeInterval = timeout.dividedBy(PROBES_PER_TIMEOUT);
  }

  /** Returns the response. The health checks continue until its body is closed. */
  HttpResponse<InputStream> sendRequest(BodyHandler<InputStream> handler, Duration requestTimeout)
      throws IOException {
    CompletableFuture<HttpResponse<InputStream>> response =
        httpClient.sendAsync(
            request, info -> BodySubscribers.mapping(handler.apply(info), Body::new));
    expiry.thenRun(() -> response.cancel(true));
    needsProbes
        .completeOnTimeout(true, probeInterval.toNanos(), TimeUnit.NANOSECONDS)
        .thenAccept(
            isRunning -> {
              if (isRunning) {
                PROBE_EXECUTOR.execute(prober);
              }
            });
    try {
      return awaitResponse(response, requestTimeout);
    } catch (IOException e) {
      stopProbes();
      throw translateFailure(e);
    }
  }

  /** Waits without health checks. An interrupt is an {@link InterruptedIOException}. */
  static <T> T awaitResponse(CompletableFuture<T> response, Duration timeout) throws IOException {
    try {
      return response.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | CancellationException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      response.cancel(true);
      throw new IOException("no response within " + timeout, e);
    } catch (InterruptedException e) {
      response.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void stopProbes() {
    needsProbes.complete(false);
    prober.cancel(true);
  }

  private void probeUntilExpiry() {
    try {
      do {
        TimeUnit.NANOSECONDS.sleep(probeInterval.toNanos());
      } while (isResponsive());
      expiry.complete(new UnresponsiveNodeException(timeout));
    } catch (InterruptedException e) {
      // The exchange has ended.
    }
  }

  /** Any status counts, because a draining node answers 503 while it finishes its requests. */
  private boolean isResponsive() throws InterruptedException {
    URI healthUrl = request.uri().resolve("/health");
    HttpRequest probe = HttpRequest.newBuilder(healthUrl).timeout(timeout).build();
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    do {
      try {
        httpClient.send(probe, BodyHandlers.discarding());
        return true;
      } catch (IOException e) {
        TimeUnit.NANOSECONDS.sleep(probeInterval.toNanos());
      }
    } while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, timeout));
    return false;
  }

  private IOException translateFailure(IOException failure) {
    return expiry.isDone() ? expiry.join() : failure;
  }

  /** A response body that expiry closes, which fails a blocked read. */
  private final class Body extends FilterInputStream {
    Body(InputStream input) {
      super(input);
      expiry.thenRun(this::close);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        return super.read(buffer, offset, length);
      } catch (IOException e) {
        throw translateFailure(e);
      }
    }

    @Override
    public void close() {
      stopProbes();
      Closeables.closeQuietly(in);
    }
  }
}
