package dev.lockstep.server.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.live.LiveRows;
import dev.lockstep.query.live.LiveTable;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The size of each table, and the query load of each dataset. */
final class UsageApi {
  private static final List<String> TABLE_COLUMNS =
      List.of(
          "stored_row_count",
          "stored_bytes",
          "file_count",
          "last_commit_version",
          "last_commit_time");

  private final NodeServices services;

  UsageApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/tables", this::listTables),
        new Route("GET", "/v1/datasets", this::listDatasets));
  }

  private void listTables(Exchange exchange) throws IOException {
    Grants grants = exchange.getPrincipal().grants();
    try (SnapshotLease lease = services.resolver().openSnapshot(new VersionSelector.Latest())) {
      Snapshot snapshot = lease.getSnapshot();
      Optional<String> name = exchange.findQueryParameter("dataset");
      List<Dataset> datasets =
          name.isPresent()
              ? List.of(getDataset(snapshot, grants, name.get()))
              : listReadableDatasets(snapshot, grants);
      Set<String> names = datasets.stream().map(Dataset::name).collect(Collectors.toSet());
      var selection = new LiveRows.Selection(snapshot.getVersion(), names::contains, _ -> true);
      var rows =
          services
              .systemTables()
              .readRows(exchange.getPrincipal(), LiveTable.TABLE_STORAGE, selection);
      ObjectNode body = Json.createObject().put("version", snapshot.getVersion());
      body.putArray("tables").addAll(Lists.transform(rows, UsageApi::formatTable));
      exchange.sendJson(body);
    }
  }

  private void listDatasets(Exchange exchange) throws IOException {
    Map<String, Double> loads = services.membership().readLoads();
    ClusterView view = services.membership().getView();
    try (SnapshotLease lease = services.resolver().openSnapshot(new VersionSelector.Latest())) {
      exchange.sendList(
          "datasets",
          listReadableDatasets(lease.getSnapshot(), exchange.getPrincipal().grants()),
          dataset -> {
            String name = Identifiers.normalize(dataset.name());
            return Json.createObject()
                .put("dataset", dataset.name())
                .put("query_cores", Math.round(loads.getOrDefault(name, 0.0) * 1e6) / 1e6)
                .putPOJO("nodes", Lists.transform(view.getOwners(name), Member::name));
          });
    }
  }

  private static Dataset getDataset(Snapshot snapshot, Grants grants, String name) {
    grants.checkRead(Identifiers.normalize(name));
    return snapshot
        .findDataset(name)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.TABLE_NOT_FOUND, "dataset %s does not exist".formatted(name)));
  }

  private static List<Dataset> listReadableDatasets(Snapshot snapshot, Grants grants) {
    return snapshot.listDatasets().stream()
        .filter(dataset -> grants.canRead(Identifiers.normalize(dataset.name())))
        .toList();
  }

  private static ObjectNode formatTable(List<@Nullable Object> row) {
    TableName name =
        new TableName((String) requireNonNull(row.get(0)), (String) requireNonNull(row.get(1)));
    ObjectNode table = Json.createObject().put("table", name.toString());
    for (String column : TABLE_COLUMNS) {
      Object value = row.get(LiveTable.TABLE_STORAGE.getColumnIndex(column));
      table.putPOJO(column, value instanceof Instant time ? time.toString() : value);
    }
    return table;
  }
}
