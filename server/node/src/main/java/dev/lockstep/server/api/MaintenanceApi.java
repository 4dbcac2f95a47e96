package dev.lockstep.server.api;

import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.maintenance.verification.VerificationCursor;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import java.io.IOException;
import java.util.List;

/**
 * Cache eviction, verification and the preview of cleanup. The last two can run for hours, so they
 * stream NDJSON.
 */
final class MaintenanceApi {
  private final Maintenance maintenance;

  private final QueryEngine engine;
  private final TokenStore tokens;

  MaintenanceApi(Maintenance maintenance, QueryEngine engine, TokenStore tokens) {
    this.tokens = tokens;
    this.engine = engine;
    this.maintenance = maintenance;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("POST", "/v1/verify", this::verify),
        new Route("POST", "/v1/gc", this::previewCleanup),
        new Route("POST", "/v1/cache/clear", this::clearCaches));
  }

  private void clearCaches(Exchange exchange) {
    exchange.getPrincipal().grants().checkAdmin();
    engine.clearCaches();
    exchange.sendNoContent();
  }

  private void verify(Exchange exchange) throws IOException {
    VerificationCursor resumed =
        exchange
            .findQueryParameter("resume")
            .map(VerificationCursor::parse)
            .orElse(VerificationCursor.START);
    TaskResponses.runTask(
        exchange, progress -> maintenance.verify(resumed, progress::accept, tokens::verifyObjects));
  }

  private void previewCleanup(Exchange exchange) throws IOException {
    TaskResponses.runTask(exchange, _ -> maintenance.listGarbage());
  }
}
