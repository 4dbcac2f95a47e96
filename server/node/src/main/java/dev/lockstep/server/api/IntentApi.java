package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.intent.Intents;
import dev.lockstep.commit.intent.ScopedKey;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Intents, and the attempts of clients that upload their own files. */
final class IntentApi {
  private static final Duration RENEW_INTERVAL = Duration.ofSeconds(2);

  private final NodeServices services;

  IntentApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/intents", this::listIntents),
        new Route("POST", "/v1/intents", this::openAttempt),
        new Route("PUT", "/v1/intents/{attempt}", this::renewAttempt),
        new Route("POST", "/v1/intents/{attempt}/sign", this::signRequest),
        new Route("DELETE", "/v1/intents/{attempt}", this::abandonAttempt));
  }

  private void listIntents(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkAdmin();
    exchange.sendList(
        "intents",
        services.commits().listIntents(),
        intent ->
            OutcomeJson.putKey(Json.createObject(), intent.key())
                .put("attempt", intent.getAttemptId())
                .put("node", intent.ownerName())
                .put("created_at", intent.createdAt().toString()));
  }

  private void openAttempt(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkWriteAny();
    String key = OutcomeJson.getKey(exchange);
    OpenResult result = services.getCommitter(exchange.getPrincipal()).openClientAttempt(key);
    if (result instanceof OpenResult.Finished(Outcome.Committed(long version))) {
      services
          .transactions()
          .checkReplayRights(key, version, exchange.getPrincipal().getDatasetRights());
      OutdatedClients.checkIntentLookup(exchange, key, version);
    }
    exchange.sendJson(
        switch (result) {
          case OpenResult.Opened(Attempt attempt) -> formatAttempt(attempt);
          case OpenResult.Finished(Outcome outcome) ->
              OutcomeJson.formatOutcome(outcome, exchange.getPrincipal());
        });
  }

  private void renewAttempt(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkWriteAny();
    boolean isOpen =
        services
            .getCommitter(exchange.getPrincipal())
            .renewAttempt(OutcomeJson.getKey(exchange), exchange.getPathParameter("attempt"));
    exchange.sendJson(isOpen ? OutcomeJson.formatState("open") : readClosedState(exchange));
  }

  private void abandonAttempt(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkWriteAny();
    services
        .getCommitter(exchange.getPrincipal())
        .abandonAttempt(OutcomeJson.getKey(exchange), exchange.getPathParameter("attempt"));
    // An attempt whose commit was already submitted stays open until its outcome is published.
    renewAttempt(exchange);
  }

  /** It does not renew the attempt, which must expire with the process that opened it. */
  private void signRequest(Exchange exchange) throws IOException {
    Grants grants = exchange.getPrincipal().grants();
    grants.checkWriteAny();
    StoreRequest request = StoreRequest.parseBody(exchange, services.backends());
    String attemptId = exchange.getPathParameter("attempt");
    StagingPrefix prefix =
        Intents.findIntent(
                services.backends().catalog(),
                new ScopedKey(grants.principal(), OutcomeJson.getKey(exchange)))
            .filter(intent -> intent.getAttemptId().equals(attemptId))
            .filter(intent -> !intent.isDiscarded() && !intent.isRenewedByNode())
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.ATTEMPT_DISCARDED,
                        "attempt=%s is not open for uploads; begin the transaction again"
                            .formatted(attemptId)))
            .stagingPrefix();
    StoreRequest.checkAllowed(
        prefix.isGeneratedKey(request.getKey()), "the object is no staged file of the attempt");
    request.sendSignature(exchange);
  }

  private ObjectNode readClosedState(Exchange exchange) {
    return switch (services
        .getCommitter(exchange.getPrincipal())
        .findOutcome(OutcomeJson.getKey(exchange))) {
      case KeyState.Finished(Outcome outcome) ->
          OutcomeJson.formatOutcome(outcome, exchange.getPrincipal());
      case KeyState.Pending _, KeyState.Absent _ -> OutcomeJson.formatState("discarded");
    };
  }

  private ObjectNode formatAttempt(Attempt attempt) {
    ObjectNode body =
        OutcomeJson.formatState("open")
            .put("attempt", attempt.getId())
            .put("staging_prefix", attempt.getStagingPrefix().getPrefix())
            .put("version", services.commits().getHeadTracker().readLatest().version())
            .put("renew_interval_ms", RENEW_INTERVAL.toMillis());
    body.putObject("store")
        .put("location", services.backends().store().getLocation().toString())
        .putPOJO("endpoints", Lists.transform(services.backends().storeEndpoints(), URI::toString))
        .put("region", services.backends().storeRegion())
        .put("kms_key_id", services.backends().storeKmsKeyId());
    return body;
  }
}
