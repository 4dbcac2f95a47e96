package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.KeyState;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.server.Backends;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.transaction.TransactionManager;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Intents, and the attempts of clients that upload their own files. */
final class IntentApi {
  private static final Duration RENEW_INTERVAL = Duration.ofSeconds(2);

  private final CommitService commits;
  private final TransactionManager transactions;
  private final Backends backends;

  IntentApi(CommitService commits, TransactionManager transactions, Backends backends) {
    this.transactions = transactions;
    this.commits = commits;
    this.backends = backends;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/intents", this::listIntents),
        new Route("POST", "/v1/intents", this::openAttempt),
        new Route("PUT", "/v1/intents/{attempt}", this::renewAttempt),
        new Route("DELETE", "/v1/intents/{attempt}", this::abandonAttempt));
  }

  private void listIntents(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkAdmin();
    exchange.sendList(
        "intents",
        commits.listIntents(),
        intent ->
            Json.createObject()
                .put("key", intent.key())
                .put("attempt", intent.getAttemptId())
                .put("node", intent.ownerName())
                .put("created_at", intent.createdAt().toString()));
  }

  private void openAttempt(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkWriteAny();
    String key = OutcomeJson.getKey(exchange);
    OpenResult result = commits.getCommitter().openClientAttempt(key);
    if (result instanceof OpenResult.Finished(Outcome.Committed(long version))) {
      transactions.checkReplayRights(key, version, exchange.getPrincipal().getDatasetRights());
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
        commits
            .getCommitter()
            .renewAttempt(OutcomeJson.getKey(exchange), exchange.getPathParameter("attempt"));
    exchange.sendJson(isOpen ? OutcomeJson.formatState("open") : readClosedState(exchange));
  }

  private void abandonAttempt(Exchange exchange) throws IOException {
    exchange.getPrincipal().grants().checkWriteAny();
    commits
        .getCommitter()
        .abandonAttempt(OutcomeJson.getKey(exchange), exchange.getPathParameter("attempt"));
    // An attempt whose commit was already submitted stays open until its outcome is published.
    renewAttempt(exchange);
  }

  private ObjectNode readClosedState(Exchange exchange) {
    return switch (commits.getCommitter().findOutcome(OutcomeJson.getKey(exchange))) {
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
            .put("version", commits.getHeadTracker().readLatest().version())
            .put("renew_interval_ms", RENEW_INTERVAL.toMillis());
    body.putObject("store")
        .put("location", backends.store().getLocation().toString())
        .putPOJO("endpoints", Lists.transform(backends.storeEndpoints(), URI::toString))
        .put("region", backends.storeRegion())
        .put("kms_key_id", backends.storeKmsKeyId());
    return body;
  }
}
