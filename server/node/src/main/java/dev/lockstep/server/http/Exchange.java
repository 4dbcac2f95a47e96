package dev.lockstep.server.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request and its response, as a handler sees them. Not thread-safe. */
public final class Exchange {
  public static final String JSON_MEDIA_TYPE = "application/json";

  private final Request request;
  private final int protocolVersion;
  private final Response response;
  private final Map<String, String> pathParameters;
  private final @Nullable Principal principal;
  private final TokenStore tokens;
  private final MemoryBudget budget;
  private final MemoryBudget.Lease memory;

  Exchange(
      Request request,
      Response response,
      Map<String, String> pathParameters,
      @Nullable Principal principal,
      TokenStore tokens,
      MemoryBudget budget,
      MemoryBudget.Lease memory) {

    this.request = request;
    this.protocolVersion =
        request
            .findHeader(ProtocolVersion.HEADER)
            .map(ProtocolVersion::parseHeader)
            .orElse(ProtocolVersion.UNDECLARED);
    this.response = response;
    this.pathParameters = pathParameters;
    this.principal = principal;
    this.tokens = tokens;
    this.budget = budget;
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
    return request.findQueryParameter(name);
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

  public Optional<String> findHeader(String name) {
    return request.findHeader(name);
  }

  /** Parses the body as one JSON document. */
  public <T> T parseBody(JsonReader.ValueParser<T> valueParser) {
    T value = parseJson(openBody(Limits.MAX_JSON_BODY_BYTES), valueParser);
    checkNotRevoked();
    return value;
  }

  /** Parses a JSON part of the body. Its bytes count toward the node's memory budget. */
  public <T> T parseJson(InputStream input, JsonReader.ValueParser<T> valueParser) {
    BudgetedJsonStream stream =
        new BudgetedJsonStream(new LimitedInputStream(input, Limits.MAX_JSON_BODY_BYTES), memory);
    try (MemoryBudget.Lease tokenMemory = budget.openUnlimitedLease()) {
      return Json.parseDocument(
          stream,
          reader -> {
            stream.chargeLongTokens(reader.getParser(), tokenMemory);
            return valueParser.parseValue(reader);
          });
    }
  }

  /** Returns the body. A declared length above {@code limit} is refused before it is read. */
  public InputStream openBody(Limits limit) {
    return request.getBody().openStream(limit);
  }

  /** Ends the reading of the body, and returns the connection, whose closing it then detects. */
  public ClientConnection monitorConnection() {
    request.getBody().skipRest();
    checkNotRevoked();
    return request.getConnection();
  }

  /** Returns when the end of the body arrived. Call it after {@link #monitorConnection}. */
  public long getReceivedNanos() {
    return request.getBody().getEndNanos();
  }

  /** The client decides how long the request's body and the response take. */
  private void checkNotRevoked() {
    if (principal != null) {
      tokens.checkNotRevoked(principal);
    }
  }

  public void setHeader(String name, String value) {
    response.setHeader(name, value);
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
    response.sendContent(mediaType, body, this::checkNotRevoked, budget);
  }

  public void sendNoContent() {
    response.setStatus(HttpURLConnection.HTTP_NO_CONTENT);
  }

  /**
   * Returns the body of a chunked response. The status is sent with the first chunk, so an earlier
   * exception still becomes an error response. Close the stream only after success: after a later
   * exception the connection is closed without the last chunk, so that the client sees a failure.
   *
   * @param pauseTimeout how long a write may wait for the client, unless {@code cancellation} is
   *     set
   */
  public OutputStream openStream(
      String mediaType, Duration pauseTimeout, Cancellation cancellation) {
    return response.openStream(mediaType, pauseTimeout, cancellation, () -> {}, budget);
  }

  /** Opens a stream that no running statement covers, and that ends if the token is revoked. */
  public OutputStream openRevocableStream(String mediaType, Duration pauseTimeout) {
    return response.openStream(
        mediaType, pauseTimeout, new Cancellation(), this::checkNotRevoked, budget);
  }
}
