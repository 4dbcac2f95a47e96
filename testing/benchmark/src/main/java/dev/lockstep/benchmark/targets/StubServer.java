package dev.lockstep.benchmark.targets;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.impl.bootstrap.HttpServer;
import org.apache.hc.core5.http.impl.bootstrap.ServerBootstrap;
import org.apache.hc.core5.http.io.HttpRequestHandler;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;

/**
 * A loopback server that answers every query at once, so that its latency is the generator's own.
 */
public final class StubServer implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int ROW_COUNT = 8;
  private static final byte[] RESPONSE =
      "{\"version\":1,\"results\":[{\"rows\":%s}]}"
          .formatted(Collections.nCopies(ROW_COUNT, "[\"2027-01-07T02:00:00\",12345,67890123]"))
          .getBytes(StandardCharsets.UTF_8);

  private final HttpServer server;
  private final LockstepTarget target;

  public StubServer() {
    HttpRequestHandler handler =
        (_, response, _) ->
            response.setEntity(new ByteArrayEntity(RESPONSE, ContentType.APPLICATION_JSON));
    server =
        ServerBootstrap.bootstrap()
            .setLocalAddress(InetAddress.ofLiteral(HOST))
            .setCanonicalHostName(HOST)
            .setRequestRouter((_, _) -> handler)
            .create();
    try {
      server.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<URI> urls = List.of(URI.create("http://%s:%d".formatted(HOST, server.getLocalPort())));
    target = new LockstepTarget(urls, urls, "unused", false, QueryProtocol.JSON);
  }

  public Target getTarget() {
    return target;
  }

  @Override
  public void close() {
    target.close();
    server.close(CloseMode.IMMEDIATE);
  }
}
