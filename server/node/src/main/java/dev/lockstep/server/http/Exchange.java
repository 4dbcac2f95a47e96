package dev.lockstep.server.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.ProtocolVersion;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonReader;
import dev.lockstep.server.service.Limits;
import dev.lockstep.server.service.WriteTimeouts;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.RoutingResponse;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request and its response, as a handler sees them. Not thread-safe. */
public final class Exchange {
  static final String JSON_MEDIA_TYPE = "application/json";
  private static final HeaderName PROTOCOL_HEADER = HeaderNames.create(ProtocolVersion.HEADER);

  private static final int MIN_DIRECT_CHUNK_BYTES = 64 << 10;
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  private final ServerRequest request;
  private final int protocolVersion;
  private final RequestBody requestBody;
  private final ServerResponse response;
  private final Map<String, String> pathParameters;
  private final @Nullable Principal principal;
  private final TokenStore tokens;
  private final MemoryBudget.Lease memory;
  private boolean isStreaming;

  Exchange(
      ServerRequest request,
      RequestBody requestBody,
      ServerResponse response,
      Map<String, String> pathParameters,
      @Nullable Principal principal,
      TokenStore tokens,
      MemoryBudget.Lease memory) {

    this.request = request;
    this.protocolVersion =
        request
            .headers()
            .value(PROTOCOL_HEADER)
            .map(ProtocolVersion::parseHeader)
            .orElse(ProtocolVersion.UNDECLARED);
    this.requestBody = requestBody;
    this.response = response;
    this.pathParameters = pathParameters;
    this.principal = principal;
    this.tokens = tokens;
    this.memory = memory;
  }

  public Principal getPrincipal() {
    return requireNonNull(principal, "the route does not require a token");
  }

  public MemoryBudget.Lease getMemory() {
    return memory;
  }

  public String getPathParameter(String name) {
    return requireNonNull(pathParameters.get(name), name);
  }

  public Optional<String> findQueryParameter(String name) {
    return request.query().first(name).asOptional();
  }

  public Optional<Long> findLongParameter(String name) {
    return findQueryParameter(name)
        .map(
            text -> {
              Long value = Longs.tryParse(text);
              if (value == null || value < 0) {
                throw new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "query parameter '%s' must be a non-negative integer".formatted(name));
              }
              return value;
            });
  }

  public int getProtocolVersion() {
    return protocolVersion;
  }

  public Optional<String> findHeader(HeaderName name) {
    return request.headers().value(name);
  }

  /** Parses the body as one JSON document. */
  public <T> T parseBody(JsonReader.ValueParser<T> valueParser) {
    T value = parseJson(openBody(Limits.MAX_JSON_BODY_BYTES), valueParser);
    checkNotRevoked();
    return value;
  }

  /** Parses a JSON part of the body. Its bytes count toward the node's memory budget. */
  public <T> T parseJson(InputStream input, JsonReader.ValueParser<T> valueParser) {
    return Json.parseDocument(
        new BudgetedJsonStream(new LimitedInputStream(input, Limits.MAX_JSON_BODY_BYTES), memory),
        valueParser);
  }

  /** Returns the body. A declared length above {@code limit} is refused before it is read. */
  public InputStream openBody(Limits limit) {
    return requestBody.openStream(limit);
  }

  /** Ends the reading of the body, and returns the connection, whose closing it then detects. */
  public ClientConnection monitorConnection() {
    requestBody.discardRest();
    checkNotRevoked();
    return requestBody.startMonitor();
  }

  /** The client decides how long after the headers its body ends. */
  private void checkNotRevoked() {
    tokens.checkNotRevoked(getPrincipal());
  }

  public void setHeader(HeaderName name, String value) {
    response.header(name, value);
  }

  public void sendJson(JsonNode body) throws IOException {
    sendJson(Json.MAPPER.writeValueAsBytes(body));
  }

  /** Sends an object whose only field, {@code name}, is the array of formatted elements. */
  public <T> void sendList(String name, Collection<T> elements, Function<T, JsonNode> formatter)
      throws IOException {
    ObjectNode body = Json.createObject();
    body.putArray(name).addAll(elements.stream().map(formatter).toList());
    sendJson(body);
  }

  public void sendJson(byte[] body) {
    sendBytes(JSON_MEDIA_TYPE, body);
  }

  public void sendBytes(String mediaType, byte[] body) {
    response.header(HeaderNames.CONTENT_TYPE, mediaType);
    if (body.length <= MAX_WRITE_BYTES) {
      WriteTimeouts.runWrite(WRITE_TIMEOUT, () -> false, () -> response.send(body));
      return;
    }
    // In parts, so that the timeout applies to a pause and not to the whole transfer.
    response.contentLength(body.length);
    isStreaming = true;
    OutputStream output = response.outputStream();
    try {
      for (int offset = 0; offset < body.length; offset += MAX_WRITE_BYTES) {
        int start = offset;
        int length = Math.min(MAX_WRITE_BYTES, body.length - start);
        WriteTimeouts.runWrite(WRITE_TIMEOUT, () -> false, () -> output.write(body, start, length));
      }
      WriteTimeouts.runWrite(WRITE_TIMEOUT, () -> false, () -> finishStream(output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void sendNoContent() {
    response.status(Status.NO_CONTENT_204).send();
  }

  /**
   * Returns the body of a chunked response. The status is sent with the first byte, so an earlier
   * exception still becomes an error response. Close the stream only after success: after a later
   * exception the connection is closed without the last chunk, so that the client sees a failure.
   *
   * @param pauseTimeout how long a write may wait for the client, unless {@code cancellation} is
   *     set
   */
  public OutputStream openStream(
      String mediaType, Duration pauseTimeout, Cancellation cancellation) {
    Supplier<OutputStream> body =
        Suppliers.memoize(
            () -> {
              isStreaming = true;
              return response.header(HeaderNames.CONTENT_TYPE, mediaType).outputStream();
            });
    ChunkWriter chunks = ChunkWriter.forCurrentRequest();
    return new OutputStream() {
      private boolean hasSentChunk;

      @Override
      public void write(int value) throws IOException {
        runWrite(() -> body.get().write(value));
      }

      @Override
      public void write(byte[] buffer, int offset, int length) throws IOException {
        runWrite(() -> writeBytes(buffer, offset, length));
      }

      private void writeBytes(byte[] buffer, int offset, int length) throws IOException {
        if (length < MIN_DIRECT_CHUNK_BYTES) {
          body.get().write(buffer, offset, length);
        } else if (hasSentChunk) {
          body.get().flush();
          chunks.writeChunk(buffer, offset, length);
        } else {
          body.get().write(buffer, offset, length);
          body.get().flush();
          hasSentChunk = true;
        }
      }

      @Override
      public void flush() throws IOException {
        runWrite(() -> body.get().flush());
      }

      @Override
      public void close() throws IOException {
        runWrite(() -> finishStream(body.get()));
      }

      private void runWrite(WriteTimeouts.Write<IOException> write) throws IOException {
        WriteTimeouts.runWrite(pauseTimeout, cancellation::isCancelled, write);
      }
    };
  }

  private void finishStream(OutputStream body) throws IOException {
    body.close();
    // Helidon would send the last chunk after the handler, which may wait for the client.
    ((RoutingResponse) response).commit();
  }

  boolean isStreaming() {
    return isStreaming;
  }
}
