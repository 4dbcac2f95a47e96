package dev.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One operation of the HTTP API.
 *
 * @param template a path in OpenAPI syntax, in which <code>{name}</code> matches one segment
 */
public record Route(
    String method, String template, boolean requiresToken, Queue queue, Handler handler) {
  /** Where requests wait while the node is busy. */
  public enum Queue {
    /** For probes and metrics, whose late answer is worth more than a refusal. */
    NONE,
    QUERIES,
    REQUESTS
  }

  /** Sends the response, or throws a LockstepException that becomes the response. */
  @FunctionalInterface
  public interface Handler {
    void handleRequest(Exchange exchange) throws IOException;
  }

  /** Creates a route that requires a token. */
  public Route(String method, String template, Handler handler) {
    this(method, template, true, handler);
  }

  public Route(String method, String template, boolean requiresToken, Handler handler) {
    this(method, template, requiresToken, requiresToken ? Queue.REQUESTS : Queue.NONE, handler);
  }

  boolean isQuery() {
    return queue == Queue.QUERIES;
  }

  static List<String> splitPath(String path) {
    return Splitter.on('/').splitToList(path);
  }

  /**
   * Returns the decoded path parameters, or empty if the path does not match. It matches before
   * decoding, so that a key or a name can contain an encoded slash.
   */
  Optional<Map<String, String>> matchPath(List<String> rawSegments) {
    List<String> templateSegments = splitPath(template);
    if (templateSegments.size() != rawSegments.size()) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < rawSegments.size(); index++) {
      String expected = templateSegments.get(index);
      String actual = rawSegments.get(index);
      if (expected.startsWith("{") && !actual.isEmpty()) {
        parameters.put(expected.substring(1, expected.length() - 1), decodeSegment(actual));
      } else if (!expected.equals(actual)) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }

  private static String decodeSegment(String segment) {
    try {
      // Unlike in a form, '+' in a path is not a space.
      return URLDecoder.decode(segment.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "malformed percent-encoding", e);
    }
  }
}
