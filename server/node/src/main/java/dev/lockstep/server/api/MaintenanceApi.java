package dev.lockstep.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.http.ApiException;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.service.WriteTimeouts;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Cache eviction, verification and the preview of cleanup. The last two can run for hours, so they
 * stream NDJSON.
 */
final class MaintenanceApi {
  private static final String NDJSON_MEDIA_TYPE = "application/x-ndjson";
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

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
    runTask(exchange, progress -> maintenance.verify(progress::accept, tokens::verifyObjects));
  }

  private void previewCleanup(Exchange exchange) throws IOException {
    runTask(exchange, _ -> maintenance.listGarbage());
  }

  /** Runs {@code task}, whose progress and result are records. */
  private static void runTask(Exchange exchange, Function<Consumer<Record>, Record> task)
      throws IOException {
    exchange.getPrincipal().grants().checkAdmin();
    OutputStream output =
        exchange.openStream(
            NDJSON_MEDIA_TYPE, WriteTimeouts.getPauseTimeout(null), new Cancellation());
    AtomicLong lastProgressNanos = new AtomicLong(MonotonicClock.SYSTEM.getNanos());
    try {
      Record result =
          task.apply(
              progress -> {
                if (MonotonicClock.SYSTEM.hasElapsed(lastProgressNanos.get(), PROGRESS_INTERVAL)) {
                  lastProgressNanos.set(MonotonicClock.SYSTEM.getNanos());
                  writeLine(output, "progress", progress);
                }
              });
      writeLine(output, "result", result);
    } catch (LockstepException e) {
      writeLine(output, "error", ApiException.formatError(e.getCode(), e.getMessage()));
    }
    output.close();
  }

  private static void writeLine(OutputStream output, String name, Object value) {
    try {
      output.write((Json.MAPPER.writeValueAsString(Map.of(name, value)) + "\n").getBytes(UTF_8));
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
