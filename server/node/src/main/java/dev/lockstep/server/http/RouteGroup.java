package dev.lockstep.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.Function;

/**
 * The routes of one protocol on the HTTP port.
 *
 * @param pathPrefix selects this group for a request; every route's template starts with it
 * @param errorFormatter returns the value of the {@code error} field of an error response
 */
public record RouteGroup(
    String pathPrefix, List<Route> routes, Function<ApiException, JsonNode> errorFormatter) {
  public RouteGroup {
    routes = List.copyOf(routes);
  }
}
