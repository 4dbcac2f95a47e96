package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.TokenInfo;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonReader;
import dev.lockstep.server.query.SnapshotSource;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Token management. */
final class TokenApi {
  private final TokenStore tokens;
  private final SnapshotSource snapshots;

  TokenApi(TokenStore tokens, SnapshotSource snapshots) {
    this.tokens = tokens;
    this.snapshots = snapshots;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/tokens", this::listTokens),
        new Route("POST", "/v1/tokens", this::createToken),
        new Route("POST", "/v1/tokens/{id}/enable", this::enableToken),
        new Route("DELETE", "/v1/tokens/{id}", this::revokeToken));
  }

  private void listTokens(Exchange exchange) throws IOException {
    exchange.sendList("tokens", tokens.listTokens(exchange.getPrincipal()), TokenApi::formatToken);
  }

  private void createToken(Exchange exchange) throws IOException {
    TokenFields fields = exchange.parseBody(new TokenFields()::readFields);
    if (fields.claims != null && fields.read == null) {
      exchange.getPrincipal().grants().checkAdmin();
      fields.read = List.of(findTenantDataset());
    }
    TokenStore.IssuedToken issued =
        tokens.createToken(
            exchange.getPrincipal(), fields.name, fields.toGrants(), fields.expiresAt);
    exchange.sendJson(formatToken(issued.info()).put("token", issued.token()));
  }

  /** One value of a claim can mean different customers in different datasets. */
  private String findTenantDataset() {
    Snapshot snapshot = snapshots.readLatest(List.of());
    List<Dataset> datasets = snapshot.listDatasets();
    List<Dataset> withPolicies =
        datasets.stream()
            .filter(
                dataset ->
                    snapshot.listPolicies(dataset).stream()
                        .anyMatch(policies -> !policies.conditionsByName().isEmpty()))
            .toList();
    List<Dataset> candidates = withPolicies.isEmpty() ? datasets : withPolicies;
    if (candidates.size() != 1) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "a token with claims needs read (--read) with its datasets, or * for all of them, unless exactly one dataset has policies; the candidates are %s"
              .formatted(Lists.transform(candidates, Dataset::name)));
    }
    return candidates.getFirst().name();
  }

  private void enableToken(Exchange exchange) {
    tokens.enableToken(exchange.getPrincipal(), exchange.getPathParameter("id"));
    exchange.sendNoContent();
  }

  private void revokeToken(Exchange exchange) {
    tokens.revokeToken(exchange.getPrincipal(), exchange.getPathParameter("id"));
    exchange.sendNoContent();
  }

  private static ObjectNode formatToken(TokenInfo info) {
    ObjectNode token =
        Json.createObject()
            .put("id", info.id())
            .put("name", info.name())
            .put("admin", info.grants().admin())
            .putPOJO("read", info.grants().read())
            .putPOJO("write", info.grants().write())
            .put("created_at", info.createdAt().toString());
    if (!info.grants().principal().isEmpty()) {
      token.put("principal", info.grants().principal());
    }
    if (!info.grants().importPrefixes().isEmpty()) {
      token.putPOJO("import", info.grants().importPrefixes());
    }
    if (info.grants().hasClaims()) {
      token.putPOJO("claims", info.grants().claims());
    }
    if (info.grants().maxStaleness().isPositive()) {
      token.put("max_staleness_ms", info.grants().maxStaleness().toMillis());
    }
    if (info.expiresAt() != null) {
      token.put("expires_at", info.expiresAt().toString());
    }
    return info.disabled() ? token.put("disabled", true) : token;
  }

  private static final class TokenFields {
    private String name = "";
    private @Nullable String principal;
    private boolean admin;
    private @Nullable Map<String, String> claims;
    private @Nullable Instant expiresAt;
    private @Nullable List<String> read;
    private Duration maxStaleness = Duration.ZERO;
    private List<String> write = List.of();
    private List<String> importPrefixes = List.of();

    Grants toGrants() {
      Grants grants =
          new Grants(admin, Set.copyOf(read == null ? List.of() : read), Set.copyOf(write))
              .withImportPrefixes(importPrefixes)
              .withMaxStaleness(maxStaleness);
      if (claims != null) {
        grants = grants.withClaims(claims);
      }
      return principal == null ? grants : grants.withPrincipal(principal);
    }

    TokenFields readFields(JsonReader reader) throws IOException {
      // A token without claims ignores policies, so an unset variable must not create one.
      reader.readObject(
          field -> !field.equals("claims"),
          field -> {
            switch (field) {
              case "name" -> name = reader.readString();
              case "principal" -> principal = reader.readString();
              case "claims" -> claims = reader.readStringMap();
              case "expires_at" -> expiresAt = reader.readTimestamp();
              case "max_staleness_ms" ->
                  maxStaleness = Duration.ofMillis(reader.readNonNegativeLong());
              case "admin" -> admin = reader.readBoolean();
              case "read" -> read = reader.readStrings();
              case "write" -> write = reader.readStrings();
              case "import" -> importPrefixes = reader.readStrings();
              default -> throw reader.createUnknownFieldError();
            }
          });
      return this;
    }
  }
}
