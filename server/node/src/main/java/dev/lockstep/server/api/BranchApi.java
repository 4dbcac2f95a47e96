package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.query.Caller;
import dev.lockstep.transaction.branch.BranchStatus;
import java.io.IOException;
import java.util.List;

/** Lists branches. SQL creates, publishes and drops them. */
final class BranchApi {
  private final NodeServices services;

  BranchApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(new Route("GET", "/v1/branches", this::listBranches));
  }

  private void listBranches(Exchange exchange) throws IOException {
    Principal principal = exchange.getPrincipal();
    Caller caller = new Caller(principal, exchange.monitorConnection(), new Cancellation());
    ObjectNode body = Json.createObject();
    services
        .resolver()
        .runRead(
            new VersionSelector.Latest(),
            snapshot -> {
              // The checks read rows, so they are listed and can be cancelled like a statement.
              List<BranchStatus> statuses =
                  services
                      .statements()
                      .runWrite(
                          caller,
                          List.of("CHECK BRANCHES"),
                          /* timeout= */ null,
                          () ->
                              services
                                  .transactions()
                                  .getBranchMonitor()
                                  .listStatuses(
                                      snapshot,
                                      principal.grants().toAccessPolicy(),
                                      caller.cancellation()));
              ArrayNode branches = body.put("version", snapshot.getVersion()).putArray("branches");
              statuses.forEach(status -> formatStatus(status, branches.addObject()));
            });
    exchange.sendJson(body);
  }

  private void formatStatus(BranchStatus status, ObjectNode entry) {
    Branch branch = status.branch();
    entry
        .put("name", branch.id().name())
        .put("base_version", branch.id().baseVersion())
        .put("created_at", branch.createdAt().toString())
        .put(
            "age_seconds",
            Math.max(0, branch.createdAt().until(services.engine().readClock()).toSeconds()))
        .put("expires_at", branch.expiresAt().toString())
        .put("commit_count", branch.summary().commitCount())
        .put("new_row_count", status.newRowCount())
        .put("conflict", status.conflict());
    ArrayNode tables = entry.putArray("tables");
    for (BranchStatus.TableChanges table : status.tables()) {
      tables
          .addObject()
          .put("table", table.name().toString())
          .put("written_row_count", table.writtenRowCount())
          .put("delete_count", table.deleteCount())
          .put("changes_definition", table.changesDefinition());
    }
  }
}
