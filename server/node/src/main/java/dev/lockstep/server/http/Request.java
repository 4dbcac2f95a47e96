package dev.lockstep.server.http;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A request whose headers have arrived. */
final class Request {
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("^(?i)https?://[^/?]*");

  private final HttpRequest head;
  private final HttpConnection connection;
  private final QueryStringDecoder target;
  private final RequestBody body;

  Request(HttpRequest head, HttpConnection connection) {
    this.head = head;
    this.connection = connection;
    String uri = head.uri();
    this.target =
        QueryStringDecoder.builder()
            .semicolonIsNormalChar(true)
            .build(uri.startsWith("/") ? uri : SCHEME_AND_HOST.matcher(uri).replaceFirst(""));
    this.body = new RequestBody(head, connection);
  }

  HttpRequest getHead() {
    return head;
  }

  RequestBody getBody() {
    return body;
  }

  ClientConnection getConnection() {
    return connection;
  }

  String getRawPath() {
    return target.rawPath();
  }

  void checkWellFormed() {
    if (head.decoderResult().isFailure()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "malformed HTTP: " + head.decoderResult().cause().getMessage());
    }
  }

  /** Joins the values of a repeated header with commas. */
  Optional<String> findHeader(CharSequence name) {
    List<String> values = head.headers().getAll(name);
    return switch (values.size()) {
      case 0 -> Optional.empty();
      case 1 -> Optional.of(values.getFirst());
      default -> Optional.of(String.join(",", values));
    };
  }

  Optional<String> findQueryParameter(String name) {
    try {
      return target.parameters().getOrDefault(name, List.of()).stream().findFirst();
    } catch (IllegalArgumentException e) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "malformed percent-encoding", e);
    }
  }
}
