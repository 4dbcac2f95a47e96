package dev.lockstep.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback HTTP server that gives its responses in order, and repeats the last one. */
final class ScriptedServer implements AutoCloseable {
  private final HttpServer server;
  private final List<String> methods = new CopyOnWriteArrayList<>();

  ScriptedServer(HttpHandler... responses) throws IOException {
    this(HttpServer.create(), responses);
  }

  ScriptedServer(HttpServer server, HttpHandler... responses) throws IOException {
    this.server = server;
    AtomicInteger nextIndex = new AtomicInteger();
    server.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(Futures.VIRTUAL_THREADS);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            methods.add(exchange.getRequestMethod());
            responses[Math.min(nextIndex.getAndIncrement(), responses.length - 1)].handle(exchange);
          }
        });
    server.start();
  }

  static HttpHandler respondWith(int status, String body) {
    return exchange -> {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    };
  }

  static HttpHandler failWith(int status, String code) {
    return respondWith(status, "<Error><Code>" + code + "</Code></Error>");
  }

  URI getUrl() {
    return URI.create(
        (server instanceof HttpsServer ? "https" : "http")
            + "://127.0.0.1:"
            + server.getAddress().getPort());
  }

  List<String> getMethods() {
    return methods;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
