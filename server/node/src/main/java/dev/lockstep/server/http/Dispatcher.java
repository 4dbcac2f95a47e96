package dev.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.service.Admission;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.http.Method;
import io.helidon.http.RequestException;
import io.helidon.http.Status;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Takes each request through routing, admission, authentication, its handler and metrics. */
final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final HeaderName REQUEST_ID = HeaderNames.create("X-Request-Id");
  private static final Pattern REQUEST_ID_PATTERN = Pattern.compile("[\\w.:-]{1,64}");
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String UNMATCHED_ROUTE = "unmatched";

  private final RouteGroup defaultGroup;
  private final List<RouteGroup> extensions;
  private final TokenStore tokens;
  private final Admission admission;
  private final NodeMetrics metrics;

  Dispatcher(
      List<Route> routes,
      List<RouteGroup> extensions,
      TokenStore tokens,
      Admission admission,
      NodeMetrics metrics) {
    this.defaultGroup = new RouteGroup("/", routes, ApiException::toJson);
    this.extensions = List.copyOf(extensions);
    this.tokens = tokens;
    this.admission = admission;
    this.metrics = metrics;
  }

  void dispatchRequest(ServerRequest request, ServerResponse response) {
    long startNanos = System.nanoTime();
    String requestId = getRequestId(request);
    response.header(REQUEST_ID, requestId);
    String method = request.prologue().method().text();
    String rawPath = request.prologue().uriPath().rawPath();
    RouteGroup group = selectGroup(rawPath);
    String operation = UNMATCHED_ROUTE;
    RequestBody body = new RequestBody(request);
    try (var _ = MDC.putCloseable(Admission.REQUEST_ID_KEY, requestId)) {
      try {
        Match match = matchRoute(group.routes(), method, rawPath);
        operation = method + " " + match.route().template();
        runHandler(match, request, body, response);
      } catch (CloseConnectionException e) {
        throw e;
      } catch (IOException | RuntimeException e) {
        sendError(request, body, response, e, group.errorFormatter());
      } finally {
        int status = response.status().code();
        metrics.recordRequest(operation, status, System.nanoTime() - startNanos);
        LOG.debug("request finished: operation=\"{}\" status={}", operation, status);
      }
    }
    // After an exception Helidon closes the socket, which ends the monitor's read.
    body.stopMonitor();
  }

  private record Match(Route route, Map<String, String> pathParameters) {}

  private RouteGroup selectGroup(String rawPath) {
    return extensions.stream()
        .filter(group -> rawPath.startsWith(group.pathPrefix()))
        .findFirst()
        .orElse(defaultGroup);
  }

  private static Match matchRoute(List<Route> routes, String method, String rawPath) {
    List<String> segments = Route.splitPath(rawPath);
    boolean isKnownPath = false;
    for (Route route : routes) {
      Optional<Map<String, String>> parameters = route.matchPath(segments);
      if (parameters.isPresent() && route.method().equals(method)) {
        return new Match(route, parameters.get());
      }
      isKnownPath |= parameters.isPresent();
    }
    throw new ApiException(
        isKnownPath ? Status.METHOD_NOT_ALLOWED_405.code() : Status.NOT_FOUND_404.code(),
        ErrorCode.INVALID_REQUEST,
        "no such operation; GET /openapi.yaml lists the API",
        Json.createObject());
  }

  private void runHandler(
      Match match, ServerRequest request, RequestBody body, ServerResponse response)
      throws IOException {
    boolean requiresToken = match.route().requiresToken();
    // Probes bypass admission, so that an overloaded node is not restarted as dead.
    try (Admission.Ticket _ = requiresToken ? admission.admitRequest() : null;
        MemoryBudget.Lease memory = admission.getMemoryBudget().openLease()) {
      Principal principal = requiresToken ? authenticate(request) : null;
      Exchange exchange =
          new Exchange(request, body, response, match.pathParameters(), principal, tokens, memory);
      try {
        match.route().handler().handleRequest(exchange);
      } catch (IOException | RuntimeException e) {
        if (exchange.isStreaming()) {
          // The message of a query error can quote a value, which must not reach the log.
          LOG.warn(
              "aborting a streamed response: {}",
              e instanceof LockstepException error ? error.getCode() : e.toString());
          throw new CloseConnectionException("the streamed response failed", e);
        }
        throw e;
      }
    }
  }

  private Principal authenticate(ServerRequest request) {
    String header = request.headers().value(HeaderNames.AUTHORIZATION).orElse("");
    if (!header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new LockstepException(
          ErrorCode.UNAUTHENTICATED, "the header 'Authorization: Bearer TOKEN' is required");
    }
    return tokens.authenticate(header.substring(BEARER_PREFIX.length()).strip());
  }

  static void sendError(
      ServerRequest request,
      RequestBody body,
      ServerResponse response,
      Exception cause,
      Function<ApiException, JsonNode> errorFormatter) {
    ApiException error = toApiException(cause);
    if (error.getCode().isRetryable()) {
      response.header(HeaderNames.RETRY_AFTER, "1");
    }
    if (error.getCode() == ErrorCode.UNAUTHENTICATED) {
      response.header(HeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    if (!body.isShort()) {
      response.header(HeaderValues.CONNECTION_CLOSE);
    }
    response.status(error.getHttpStatus());
    if (request.prologue().method().equals(Method.HEAD)) {
      // Helidon would send a body, which the client would parse as the start of its next response.
      response.send();
    } else {
      response
          .header(HeaderNames.CONTENT_TYPE, Exchange.JSON_MEDIA_TYPE)
          .send(
              Json.createObject()
                  .set("error", errorFormatter.apply(error))
                  .toString()
                  .getBytes(UTF_8));
    }
    body.discardRest();
  }

  private static ApiException toApiException(Exception exception) {
    return switch (exception) {
      case ApiException e -> e;
      case LockstepException e -> {
        if (e.getCode().getHttpStatus() == Status.INTERNAL_SERVER_ERROR_500.code()) {
          LOG.error("request failed", e);
        }
        yield new ApiException(e, Json.createObject());
      }
      case UncheckedIOException e -> {
        LOG.error("request failed", e);
        yield toApiException(LockstepException.createIoError(e));
      }
      case RequestException e ->
          new ApiException(
              new LockstepException(ErrorCode.INVALID_REQUEST, "malformed HTTP: " + e.getMessage()),
              Json.createObject());
      default -> {
        LOG.error("request failed", exception);
        yield new ApiException(
            new LockstepException(
                ErrorCode.INTERNAL, "internal error; search the node's log for the X-Request-Id"),
            Json.createObject());
      }
    };
  }

  private static String getRequestId(ServerRequest request) {
    String id = request.headers().value(REQUEST_ID).orElse("");
    return REQUEST_ID_PATTERN.matcher(id).matches()
        ? id
        : HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }
}
