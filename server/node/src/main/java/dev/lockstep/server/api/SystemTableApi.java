package dev.lockstep.server.api;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.query.live.LiveRows;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonValues;
import dev.lockstep.server.system.SystemTables;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The system tables without SQL. The console reads them here, because it is needed most while
 * queries queue or are refused.
 */
final class SystemTableApi {
  private final NodeServices services;

  SystemTableApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            "GET",
            "/v1/system/{table}",
            /* requiresToken= */ true,
            Route.Queue.NONE,
            this::sendRows));
  }

  private void sendRows(Exchange exchange) throws IOException {
    String name = exchange.getPathParameter("table");
    LiveTable table =
        LiveTable.findTable(name)
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.TABLE_NOT_FOUND,
                        "system table '%s' does not exist; GET /openapi.yaml lists them"
                            .formatted(name)));
    List<List<@Nullable Object>> rows = readRows(exchange, table);
    exchange.getMemory().reserveBytes(rows.size() * LiveRows.HEAP_BYTES_PER_ROW);
    exchange.sendJson(
        Json.createObject()
            .put("time", InstantSource.system().instant().toString())
            .putPOJO("columns", Lists.transform(table.getColumns(), Column::name))
            .putRawValue("rows", JsonValues.encodeValue(rows)));
  }

  private List<List<@Nullable Object>> readRows(Exchange exchange, LiveTable table) {
    SystemTables tables = services.systemTables();
    Principal principal = exchange.getPrincipal();
    Instant startTime = Instant.ofEpochMilli(exchange.findLongParameter("start_ms").orElse(0L));
    Optional<Long> slowestCount = exchange.findLongParameter("slowest");
    if (table == LiveTable.QUERY_LOG && slowestCount.isPresent()) {
      return tables.readSlowestQueries(
          principal, startTime, Ints.saturatedCast(slowestCount.get()));
    }
    if (table == LiveTable.REQUEST_HISTORY) {
      return tables.readRequestHistory(principal, startTime);
    }
    // The nodes must be listed even while no version can be confirmed.
    long version =
        table.isVersioned() ? services.commits().getHeadTracker().readLatest().version() : 0;
    boolean omitsSizes = exchange.findQueryParameter("sizes").equals(Optional.of("false"));
    return tables.readRows(
        principal, table, new LiveRows.Selection(version, _ -> true, _ -> !omitsSizes));
  }
}
