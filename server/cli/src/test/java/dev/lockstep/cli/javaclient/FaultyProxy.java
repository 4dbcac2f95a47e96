package dev.lockstep.cli.javaclient;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards requests to a node, and drops the connection at chosen steps. */
public final class FaultyProxy implements AutoCloseable {
  /** Decides whether to drop a request, such as {@code POST /v1/commits}, or its response. */
  public interface Fault {
    boolean drops(String request, boolean isResponse);
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Platform threads, because jobs on virtual threads could delay renewals past the lease. */
  private final ExecutorService executor = Executors.newCachedThreadPool();

  private final HttpServer server;
  private final URI node;
  private final Fault fault;

  public FaultyProxy(URI node, Fault fault) throws IOException {
    this.node = node;
    this.fault = fault;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(executor);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    String name = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.resolve(exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    for (String header :
        List.of("Authorization", "Content-Type", "Idempotency-Key", "Lockstep-Protocol")) {
      exchange
          .getRequestHeaders()
          .getOrDefault(header, List.of())
          .forEach(value -> request.header(header, value));
    }
    try (exchange) {
      if (fault.drops(name, false)) {
        return;
      }
      HttpResponse<byte[]> response =
          Futures.await(http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()));
      if (!fault.drops(name, true)) {
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(
            response.statusCode(), response.body().length == 0 ? -1 : response.body().length);
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
    executor.shutdownNow();
  }
}
