package dev.lockstep.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.lockstep.cluster.membership.ClusterView;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.table.EntrySummary;
import dev.lockstep.format.table.Table;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The size of each table, and the query load of each dataset. */
final class UsageApi {
  private static final int MAX_CONCURRENT_READS = 32;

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
      List<Table> tables =
          mapInBatches(datasets, snapshot::listTables).stream().flatMap(List::stream).toList();
      ObjectNode body = Json.createObject().put("version", snapshot.getVersion());
      VersionIndex versions = services.resolver().readVersionIndex();
      body.putArray("tables").addAll(mapInBatches(tables, table -> formatTable(table, versions)));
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

  private static ObjectNode formatTable(Table table, VersionIndex versions) {
    Optional<EntrySummary> summary = table.findSummary();

    return Json.createObject()
        .put("table", table.getName().toString())
        .put("stored_row_count", summary.map(EntrySummary::rowCount).orElse(0L))
        .put("stored_bytes", summary.map(EntrySummary::byteCount).orElse(0L))
        .put("file_count", table.countFiles())
        .put("last_commit_version", table.getContentVersion())
        .put(
            "last_commit_time",
            versions.findCommitTime(table.getContentVersion()).map(Instant::toString).orElse(null));
  }

  private static <T, R> List<R> mapInBatches(List<T> inputs, Function<T, R> reader) {
    List<R> results = new ArrayList<>();
    for (List<T> batch : Lists.partition(inputs, MAX_CONCURRENT_READS)) {
      results.addAll(Futures.mapConcurrently(batch, reader, Futures.VIRTUAL_THREADS));
    }
    return results;
  }
}
