package dev.lockstep.server.http;

import com.google.common.net.HttpHeaders;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MemoryBudget;
import dev.lockstep.common.TenantShare;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.service.Admission;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Routes and admits each request on its event loop. Authentication and the handler may block, so
 * they run on a virtual thread.
 */
final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final AsciiString REQUEST_ID = AsciiString.cached("X-Request-Id");
  private static final AsciiString NODE_IMPAIRED = AsciiString.cached("Lockstep-Node-Impaired");
  private static final Pattern REQUEST_ID_PATTERN = Pattern.compile("[\\w.:-]{1,64}");
  private static final String BEARER_PREFIX = "Bearer ";
  private static final String UNMATCHED_ROUTE = "unmatched";

  /** All that a token with claims may call. */
  private static final Set<String> TENANT_OPERATIONS =
      Set.of("POST /v1/query", "GET /v1/queries", "DELETE /v1/queries/{id}");

  private record Match(Route route, Map<String, String> pathParameters, String operation) {
    Match(Route route, Map<String, String> pathParameters) {
      this(route, pathParameters, route.method() + " " + route.template());
    }
  }

  private final RouteGroup defaultGroup;
  private final List<RouteGroup> extensions;
  private final Map<String, Match> queryMatchesByPath = new HashMap<>();
  private final TokenStore tokens;
  private final CorsPolicy cors;
  private final Admission admission;
  private final NodeMetrics metrics;
  private final BooleanSupplier isImpaired;

  Dispatcher(
      List<Route> routes,
      List<RouteGroup> extensions,
      TokenStore tokens,
      CorsPolicy cors,
      Admission admission,
      NodeMetrics metrics,
      BooleanSupplier isImpaired) {
    this.isImpaired = isImpaired;
    this.defaultGroup = new RouteGroup("/", routes, ApiException::toJson);
    this.extensions = List.copyOf(extensions);
    this.tokens = tokens;
    this.cors = cors;
    this.admission = admission;
    this.metrics = metrics;
    routes.stream()
        .filter(Route::isQuery)
        .forEach(route -> queryMatchesByPath.put(route.template(), new Match(route, Map.of())));
  }

  /** Does not block. */
  void dispatchRequest(Request request, Response response) {
    new Call(request, response).admitRequest();
  }

  private RouteGroup selectGroup(String rawPath) {
    for (RouteGroup group : extensions) {
      if (rawPath.startsWith(group.pathPrefix())) {
        return group;
      }
    }
    return defaultGroup;
  }

  private Match matchRoute(List<Route> routes, String method, String rawPath) {
    Match queryMatch = queryMatchesByPath.get(rawPath);
    if (queryMatch != null && queryMatch.route().method().equals(method)) {
      return queryMatch;
    }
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
        isKnownPath ? HttpURLConnection.HTTP_BAD_METHOD : HttpURLConnection.HTTP_NOT_FOUND,
        ErrorCode.INVALID_REQUEST,
        "no such operation; GET /openapi.yaml lists the API",
        Json.createObject());
  }

  private static String getRequestId(Request request) {
    String id = request.findHeader(REQUEST_ID).orElse("");
    return !id.isEmpty() && REQUEST_ID_PATTERN.matcher(id).matches()
        ? id
        : HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }

  /** One request, from its arrival to its metrics. One thread at a time uses it. */
  private final class Call {
    private final long startNanos = System.nanoTime();
    private final Request request;
    private final Response response;
    private final RouteGroup group;
    private final String requestId;
    private String operation = UNMATCHED_ROUTE;
    private Admission.Ticket ticket = () -> {};

    Call(Request request, Response response) {
      this.request = request;
      this.response = response;
      this.group = selectGroup(request.getRawPath());
      this.requestId = getRequestId(request);
      response.setHeader(REQUEST_ID, requestId);
      if (isImpaired.getAsBoolean()) {
        response.setHeader(NODE_IMPAIRED, "true");
      }
    }

    void admitRequest() {
      Match match;
      try {
        request.checkWellFormed();
        Optional<String> preflightMethod = CorsPolicy.findPreflightMethod(request);
        match =
            matchRoute(
                group.routes(),
                preflightMethod.orElse(request.getHead().method().name()),
                request.getRawPath());
        boolean isShared =
            TENANT_OPERATIONS.contains(match.operation()) && cors.shareResponse(request, response);
        if (preflightMethod.isPresent()) {
          answerPreflight(preflightMethod.get(), isShared);
          return;
        }
        operation = match.operation();
        // Probes bypass admission, so that an overloaded node is not restarted as dead.
        if (match.route().requiresToken()) {
          admission.checkShare(() -> findToken().flatMap(tokens::findKnownHolder));
          ticket = admission.admitRequest();
        }
      } catch (LockstepException e) {
        refuseRequest(e);
        return;
      }
      if (match.route().isQuery()) {
        admission
            .getQueryQueue()
            .submitQuery(this::findShare, () -> runHandler(match), this::refuseQuery);
      } else if (match.route().queue() == Route.Queue.REQUESTS) {
        admission.getRequestQueue().submitRequest(() -> runHandler(match), this::refuseRequest);
      } else {
        Futures.VIRTUAL_THREADS.execute(() -> runHandler(match));
      }
    }

    private void answerPreflight(String method, boolean isAllowed) {
      operation = "OPTIONS";
      if (isAllowed) {
        CorsPolicy.acceptPreflight(response, method);
        finishCall();
      } else {
        refuseRequest(
            new LockstepException(
                ErrorCode.PERMISSION_DENIED,
                "browsers may only query, from the origins in the setting cors-origins"));
      }
    }

    private void refuseQuery(LockstepException error) {
      ErrorResponses.setError(response, error, group.errorFormatter());
      response.setHeader(
          HttpHeaders.RETRY_AFTER,
          Integer.toString(admission.getQueryQueue().drawRetryDelaySeconds()));
      finishCall();
    }

    private void refuseRequest(LockstepException error) {
      ErrorResponses.setError(response, error, group.errorFormatter());
      finishCall();
    }

    private void runHandler(Match match) {
      // The thread ends with the request, and its logging context with it.
      MDC.put(Admission.REQUEST_ID_KEY, requestId);
      try (MemoryBudget.Lease memory = admission.getMemoryBudget().openLease()) {
        Principal principal = match.route().requiresToken() ? authenticateRequest() : null;
        if (principal != null && match.route().isQuery()) {
          memory.setTenant(admission.getShare(principal));
        }
        match
            .route()
            .handler()
            .handleRequest(
                new Exchange(
                    request,
                    response,
                    match.pathParameters(),
                    principal,
                    tokens,
                    admission.getMemoryBudget(),
                    memory));
      } catch (IOException | RuntimeException | Error e) {
        if (response.isStreaming()) {
          // The message of a query error can quote a value, which must not reach the log.
          LOG.warn(
              "aborting a streamed response: {}",
              e instanceof LockstepException error ? error.getCode() : e.toString());
        } else {
          ErrorResponses.setError(response, e, group.errorFormatter());
        }
      } finally {
        finishCall();
      }
    }

    private Optional<String> findToken() {
      return request
          .findHeader(HttpHeaderNames.AUTHORIZATION)
          .filter(header -> header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length()))
          .map(header -> header.substring(BEARER_PREFIX.length()).strip());
    }

    private TenantShare findShare() {
      String token = findToken().orElse("");
      return tokens
          .findKnownHolder(token)
          .map(admission::getShare)
          .or(() -> TokenStore.findClaimedTenant(token).map(admission::getUnverifiedShare))
          .orElse(TenantShare.UNATTRIBUTED);
    }

    private Principal authenticateRequest() {
      Optional<String> token = findToken();
      if (token.isEmpty()) {
        throw new LockstepException(
            ErrorCode.UNAUTHENTICATED, "the header 'Authorization: Bearer TOKEN' is required");
      }
      Principal principal = tokens.authenticate(token.get());
      ticket = admission.attributeRequest(ticket, principal);
      if (!TENANT_OPERATIONS.contains(operation)) {
        principal.grants().checkUnrestricted(operation);
      }
      return principal;
    }

    private void finishCall() {
      metrics.recordRequest(operation, response.getStatus(), System.nanoTime() - startNanos);
      LOG.debug("request finished: operation=\"{}\" status={}", operation, response.getStatus());
      // A draining node keeps its connections until their responses are sent.
      response.finishResponse(ticket::close);
    }
  }
}
