package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.server.auth.Issuer;
import dev.lockstep.server.auth.IssuerStore;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Management of the applications that sign JWTs. */
final class IssuerApi {
  private final IssuerStore issuers;

  IssuerApi(IssuerStore issuers) {
    this.issuers = issuers;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/issuers", this::listIssuers),
        new Route("POST", "/v1/issuers", this::createIssuer),
        new Route("PUT", "/v1/issuers/{name}", this::replaceIssuer),
        new Route("POST", "/v1/issuers/{name}/enable", this::enableIssuer),
        new Route("DELETE", "/v1/issuers/{name}", this::deleteIssuer));
  }

  private void listIssuers(Exchange exchange) throws IOException {
    exchange.sendList(
        "issuers", issuers.listIssuers(exchange.getPrincipal()), IssuerApi::formatIssuer);
  }

  private void createIssuer(Exchange exchange) throws IOException {
    Issuer issuer = exchange.parseBody(new IssuerFields("")::readIssuer);
    issuers.createIssuer(exchange.getPrincipal(), issuer);
    exchange.sendJson(formatIssuer(issuer));
  }

  private void replaceIssuer(Exchange exchange) throws IOException {
    String name = exchange.getPathParameter("name");
    Issuer issuer = exchange.parseBody(new IssuerFields(name)::readIssuer);
    if (!issuer.name().equals(name)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "name differs from the name in the path");
    }
    issuers.replaceIssuer(exchange.getPrincipal(), issuer);
    exchange.sendJson(formatIssuer(issuer));
  }

  private void enableIssuer(Exchange exchange) {
    issuers.enableIssuer(exchange.getPrincipal(), exchange.getPathParameter("name"));
    exchange.sendNoContent();
  }

  private void deleteIssuer(Exchange exchange) {
    issuers.deleteIssuer(exchange.getPrincipal(), exchange.getPathParameter("name"));
    exchange.sendNoContent();
  }

  private static ObjectNode formatIssuer(Issuer issuer) {
    return Json.createObject()
        .put("name", issuer.name())
        .put("audience", issuer.audience())
        .putPOJO("read", issuer.read())
        .put("max_lifetime_ms", issuer.maxLifetime().toMillis())
        .put("max_staleness_ms", issuer.maxStaleness().toMillis())
        .put("disabled", issuer.disabled())
        .putPOJO("public_keys", issuer.publicKeys());
  }

  private static final class IssuerFields {
    private String name;
    private List<String> publicKeys = List.of();
    private String audience = "lockstep";
    private List<String> read = List.of();
    private Duration maxLifetime = Duration.ofHours(1);
    private Duration maxStaleness = Duration.ZERO;

    IssuerFields(String defaultName) {
      this.name = defaultName;
    }

    Issuer readIssuer(JsonReader reader) throws IOException {
      reader.readObject(
          field -> {
            switch (field) {
              case "name" -> name = reader.readString();
              case "public_keys" -> publicKeys = reader.readStrings();
              case "audience" -> audience = reader.readString();
              case "read" -> read = reader.readStrings();
              case "max_lifetime_ms" ->
                  maxLifetime = Duration.ofMillis(reader.readNonNegativeLong());
              case "max_staleness_ms" ->
                  maxStaleness = Duration.ofMillis(reader.readNonNegativeLong());
              default -> throw reader.createUnknownFieldError();
            }
          });
      return new Issuer(
          name, publicKeys, audience, read, maxLifetime, maxStaleness, /* disabled= */ false);
    }
  }
}
