package dev.lockstep.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.net.HttpURLConnection;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tells browsers which origins' scripts may call the node. It grants no right, and allows no
 * cookie.
 */
public record CorsPolicy(Set<String> origins) {
  public static final CorsPolicy NO_ORIGINS = new CorsPolicy(Set.of());

  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9.-]+|\\[[0-9a-f:]+])(:\\d+)?");

  public CorsPolicy {
    origins =
        origins.stream().map(CorsPolicy::normalizeOrigin).collect(Collectors.toUnmodifiableSet());
  }

  /** Returns {@code text} as a browser sends it. */
  private static String normalizeOrigin(String text) {
    String origin = Ascii.toLowerCase(text.strip());
    origin = origin.replaceFirst(origin.startsWith("https:") ? "(:443)?/?$" : "(:80)?/?$", "");
    checkArgument(
        ORIGIN.matcher(origin).matches(),
        "cors-origins has '%s', which is not of the form http(s)://host[:port]",
        text);
    return origin;
  }

  /** Returns the method that {@code request} asks about, if it is a preflight request. */
  static Optional<String> findPreflightMethod(Request request) {
    return request.getHead().method().equals(HttpMethod.OPTIONS)
        ? request.findHeader(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)
        : Optional.empty();
  }

  /** Lets the script of an allowed origin read {@code response}. Returns whether it is allowed. */
  @CanIgnoreReturnValue
  boolean shareResponse(Request request, Response response) {
    if (origins.isEmpty()) {
      return false;
    }
    response.setHeader(HttpHeaderNames.VARY, "Origin");
    String origin = request.findHeader(HttpHeaderNames.ORIGIN).orElse("");
    if (!origins.contains(origin)) {
      return false;
    }
    response.setHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    response.setHeader(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
    return true;
  }

  static void acceptPreflight(Response response, String method) {
    response.setHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, method);
    // The wildcard does not cover Authorization.
    response.setHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, *");
    response.setHeader(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "7200");
    response.setStatus(HttpURLConnection.HTTP_NO_CONTENT);
  }
}
