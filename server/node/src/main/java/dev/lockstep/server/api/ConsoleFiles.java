package dev.lockstep.server.api;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import com.google.common.net.HttpHeaders;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The static files of the web console. They hold no data, so they need no token. */
final class ConsoleFiles {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.[a-z]+");
  private static final Map<String, String> MEDIA_TYPES_BY_EXTENSION =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  /** The page holds a token: it may reach only this node, and may turn no string into markup. */
  private static final String SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

  private ConsoleFiles() {}

  static List<Route> createRoutes() {
    return List.of(
        new Route("GET", "/ui", false, exchange -> sendFile(exchange, "index.html")),
        new Route("GET", "/ui/", false, exchange -> sendFile(exchange, "index.html")),
        new Route(
            "GET",
            "/ui/{file}",
            false,
            exchange -> sendFile(exchange, exchange.getPathParameter("file"))));
  }

  private static void sendFile(Exchange exchange, String name) throws IOException {
    String mediaType = MEDIA_TYPES_BY_EXTENSION.get(Files.getFileExtension(name));
    URL resource =
        FILE_NAME.matcher(name).matches()
            ? ConsoleFiles.class.getResource("console/" + name)
            : null;
    if (mediaType == null || resource == null) {
      throw new ApiException(
          HttpURLConnection.HTTP_NOT_FOUND,
          ErrorCode.INVALID_REQUEST,
          "the console has no such file",
          Json.createObject());
    }
    exchange.setHeader(HttpHeaders.CONTENT_SECURITY_POLICY, SECURITY_POLICY);
    exchange.setHeader(HttpHeaders.X_CONTENT_TYPE_OPTIONS, "nosniff");
    // After an upgrade, the browser must not mix the modules of two releases.
    exchange.setHeader(HttpHeaders.CACHE_CONTROL, "no-cache");
    exchange.sendBytes(mediaType, Resources.toByteArray(resource));
  }
}
