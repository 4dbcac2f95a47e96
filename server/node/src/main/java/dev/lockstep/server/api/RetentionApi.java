package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.lockstep.commit.retention.Pin;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonReader;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The retention period, pins and tags. */
final class RetentionApi {
  private final NodeServices services;

  RetentionApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/retention", this::getPeriod),
        new Route("PUT", "/v1/retention", this::setPeriod),
        new Route("GET", "/v1/pins", this::listRetainedRanges),
        new Route("POST", "/v1/pins", this::createPin),
        new Route("PUT", "/v1/pins/{id}", this::renewPin),
        new Route("GET", "/v1/tags", this::listTags),
        new Route("PUT", "/v1/tags/{name}", this::createTag),
        new Route("DELETE", "/v1/tags/{name}", this::deleteTag));
  }

  private void getPeriod(Exchange exchange) throws IOException {
    Long periodMillis = services.retention().readPeriod().map(Duration::toMillis).orElse(null);
    exchange.sendJson(Json.createObject().put("period_ms", periodMillis));
  }

  private void setPeriod(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkAdmin();
    services.retention().setPolicy(exchange.parseBody(RetentionApi::readPolicy));
    getPeriod(exchange);
  }

  private static RetentionPolicy readPolicy(JsonReader reader) throws IOException {
    Map<String, Long> fields = new HashMap<>();
    reader.readObject(
        name -> {
          if (!name.equals("period_ms")) {
            throw reader.createUnknownFieldError();
          }
          fields.put(name, reader.readNonNegativeLong());
        });
    return RetentionPolicy.ofMillis(reader.requireField(fields.get("period_ms"), "period_ms"));
  }

  private void listRetainedRanges(Exchange exchange) throws IOException {
    exchange.sendList(
        "ranges",
        services.retention().listRetainedRanges(),
        range ->
            Json.createObject()
                .put("first_version", range.firstVersion())
                .put("last_version", range.lastVersion())
                .put("reason", Ascii.toLowerCase(range.reason().name())));
  }

  private void createPin(Exchange exchange) throws IOException {
    pinVersion(exchange, exchange.parseBody(SelectorFields::readSelector));
  }

  private void renewPin(Exchange exchange) throws IOException {
    pinVersion(exchange, new VersionSelector.Pinned(exchange.getPathParameter("id")));
  }

  private void listTags(Exchange exchange) throws IOException {
    exchange.sendList(
        "tags",
        services.retention().listTags().entrySet(),
        tag -> formatTag(tag.getKey(), tag.getValue()));
  }

  private void createTag(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkWriteAll();
    String name = exchange.getPathParameter("name");
    long version =
        services.snapshots().resolveVersion(exchange.parseBody(SelectorFields::readSelector));
    services.retention().createTag(name, version);
    exchange.sendJson(formatTag(name, version));
  }

  private void deleteTag(Exchange exchange) {
    exchange.getPrincipal().grants().checkWriteAll();
    services.retention().deleteTag(exchange.getPathParameter("name"));
    exchange.sendNoContent();
  }

  private void pinVersion(Exchange exchange, VersionSelector selector) throws IOException {
    Grants grants = exchange.getPrincipal().grants();
    Pin pin =
        grants.canReadAll()
            ? services.resolver().createPin(selector)
            : services.resolver().createLimitedPin(selector, grants::canRead);
    exchange.sendJson(Json.createObject().put("pin", pin.getId()).put("version", pin.version()));
  }

  private static ObjectNode formatTag(String name, long version) {
    return Json.createObject().put("tag", name).put("version", version);
  }
}
