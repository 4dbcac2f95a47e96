package dev.lockstep.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.CommitInfo;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.json.Json;
import dev.lockstep.server.json.JsonValues;
import dev.lockstep.server.query.Caller;
import dev.lockstep.server.service.Limits;
import dev.lockstep.server.service.WriteTimeouts;
import dev.lockstep.transaction.branch.OpenBranch;
import dev.lockstep.transaction.history.CommitLog;
import dev.lockstep.transaction.history.RelationDiff;
import dev.lockstep.transaction.history.RowDiff;
import dev.lockstep.transaction.history.VersionComparator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Table descriptions, stream positions, the log and differences between versions. */
final class HistoryApi {
  private static final long DEFAULT_LIMIT = 100;

  /** A row of a diff is held as values, as text in a growing buffer, and as response bytes. */
  private static final long ROW_COPY_COUNT = 5;

  private static final long HEAP_BYTES_PER_VALUE = 48;

  private final NodeServices services;

  HistoryApi(NodeServices services) {
    this.services = services;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/tables/{dataset}/{table}", this::describeTable),
        new Route("GET", "/v1/positions", this::listPositions),
        new Route("GET", "/v1/log", this::listCommits),
        new Route("GET", "/v1/diff", exchange -> compareVersions(exchange, HistoryApi::sendDiff)),
        new Route(
            "GET",
            "/v1/diff/rows",
            exchange -> compareVersions(exchange, HistoryApi::streamDiffRows)));
  }

  private void listPositions(Exchange exchange) throws IOException {
    String name = exchange.findQueryParameter("dataset").orElse("");
    // A writer needs its positions to resume, even without the right to read rows.
    Grants grants = exchange.getPrincipal().grants();
    if (!grants.canWrite(name)) {
      grants.checkRead(name);
    }
    try (var opened =
        services.snapshots().openSnapshot(selectVersion(exchange, "version"), List.of(name))) {
      Snapshot snapshot = opened.snapshot();
      Dataset dataset =
          snapshot
              .findDataset(name)
              .orElseThrow(
                  () ->
                      new LockstepException(
                          ErrorCode.TABLE_NOT_FOUND,
                          "dataset='%s' does not exist".formatted(name)));
      // No limit bounds the positions, so they are streamed. Only success closes the stream.
      JsonGenerator body =
          Json.MAPPER.createGenerator(
              exchange.openRevocableStream(
                  Exchange.JSON_MEDIA_TYPE, WriteTimeouts.getPauseTimeout(null)));
      body.writeStartObject();
      body.writeNumberField("version", snapshot.getVersion());
      body.writeArrayFieldStart("positions");
      for (Relation.Position position : Relation.Position.listAll(snapshot.getReader(), dataset)) {
        body.writeStartObject();
        body.writeStringField("stream", position.name());
        body.writeNumberField("position", position.value());
        body.writeEndObject();
      }
      body.writeEndArray();
      body.writeEndObject();
      body.close();
    }
  }

  private void listCommits(Exchange exchange) throws IOException {
    CommitLog.Page page =
        new CommitLog(services.resolver())
            .listCommits(
                findTable(exchange).orElse(null),
                exchange.findLongParameter("max_version").orElse(Long.MAX_VALUE),
                getLimit(exchange),
                exchange.getPrincipal().grants().toAccessPolicy());
    ObjectNode body = Json.createObject();
    ArrayNode commits = body.putArray("commits");
    for (CommitInfo commit : page.commits()) {
      ObjectNode entry =
          commits
              .addObject()
              .put("version", commit.version())
              .put("timestamp", commit.timestamp().toString());
      OutcomeJson.putKey(entry, commit.key())
          .put("message", commit.message())
          .putPOJO("tables", Lists.transform(commit.changedTables(), TableName::toString));
    }
    page.nextMaxVersion().ifPresent(version -> body.put("next_max_version", version));
    exchange.sendJson(body);
  }

  private interface DiffSender {
    void sendDiff(Exchange exchange, VersionComparator comparator) throws IOException;
  }

  private void compareVersions(Exchange exchange, DiffSender sender) throws IOException {
    if (exchange.findQueryParameter("from_version").isEmpty()) {
      throw new LockstepException(ErrorCode.INVALID_REQUEST, "from_version is required");
    }
    SnapshotResolver resolver = services.resolver();
    resolver.runRead(
        selectVersion(exchange, "from_version"),
        before ->
            resolver.runRead(
                selectVersion(exchange, "to_version"),
                after -> runComparison(exchange, before, after, sender)));
  }

  private void runComparison(Exchange exchange, Snapshot before, Snapshot after, DiffSender sender)
      throws IOException {
    Caller caller =
        new Caller(exchange.getPrincipal(), exchange.monitorConnection(), new Cancellation());
    String description =
        "DIFF FROM VERSION %d TO %d".formatted(before.getVersion(), after.getVersion());
    Runnable deregistration = services.statements().registerQuery(caller, description, null);
    try {
      sender.sendDiff(
          exchange,
          new VersionComparator(
              services.engine(),
              before,
              after,
              exchange.getPrincipal().grants().toAccessPolicy(),
              caller.cancellation()));
    } finally {
      deregistration.run();
    }
  }

  private static void streamDiffRows(Exchange exchange, VersionComparator comparator)
      throws IOException {
    TableName table =
        findTable(exchange)
            .orElseThrow(
                () -> new LockstepException(ErrorCode.INVALID_REQUEST, "table is required"));
    JsonGenerator json =
        Json.MAPPER.createGenerator(
            exchange.openStream(
                DiffRowWriter.MEDIA_TYPE,
                WriteTimeouts.getPauseTimeout(null),
                comparator.cancellation()));
    comparator.streamRows(
        table,
        new DiffRowWriter(json, comparator.before().getVersion(), comparator.after().getVersion()));
    // After a failure it stays open, so that the response lacks its last chunk.
    json.close();
  }

  private static void sendDiff(Exchange exchange, VersionComparator comparator) throws IOException {
    Optional<TableName> table = findTable(exchange);
    ObjectNode body =
        Json.createObject()
            .put("from_version", comparator.before().getVersion())
            .put("to_version", comparator.after().getVersion());
    List<RelationDiff> diffs = comparator.compareRelations(table.orElse(null));
    body.putArray("tables").addAll(Lists.transform(diffs, HistoryApi::formatDiff));
    if (table.isPresent() && diffs.stream().anyMatch(diff -> !diff.view())) {
      AtomicLong resultBytes = new AtomicLong();
      RowDiff rows =
          comparator.compareRows(
              table.get(),
              getLimit(exchange),
              row -> {
                long rowBytes =
                    Utf8.encodedLength(JsonValues.encodeValue(row).rawValue().toString());
                Limits.MAX_JSON_RESULT_BYTES.checkValue(resultBytes.addAndGet(rowBytes));
                exchange
                    .getMemory()
                    .reserveBytes(ROW_COPY_COUNT * rowBytes + HEAP_BYTES_PER_VALUE * row.size());
              });
      body.set("rows", formatRows(rows));
    }
    exchange.sendJson(body);
  }

  private static ObjectNode formatDiff(RelationDiff diff) {
    ObjectNode object =
        Json.createObject()
            .put("table", diff.name().toString())
            .put("change", Ascii.toLowerCase(diff.kind().name()))
            .put("view", diff.view())
            .put("added_row_count", diff.addedRowCount())
            .put("removed_row_count", diff.removedRowCount())
            .putPOJO("schema_changes", diff.schemaChanges());
    return diff.previousName() == null
        ? object
        : object.put("previous_name", diff.previousName().toString());
  }

  private static ObjectNode formatRows(RowDiff diff) {
    return Json.createObject()
        .putPOJO("columns", Lists.transform(diff.columns(), Column::name))
        .putRawValue("added", JsonValues.encodeValue(diff.addedRows()))
        .putRawValue("removed", JsonValues.encodeValue(diff.removedRows()))
        .put("truncated", diff.truncated());
  }

  private static Optional<TableName> findTable(Exchange exchange) {
    return exchange.findQueryParameter("table").map(TableName::parse);
  }

  private static int getLimit(Exchange exchange) {
    return Ints.saturatedCast(exchange.findLongParameter("limit").orElse(DEFAULT_LIMIT));
  }

  private void describeTable(Exchange exchange) throws IOException {
    TableName name =
        new TableName(exchange.getPathParameter("dataset"), exchange.getPathParameter("table"));
    exchange.getPrincipal().grants().checkRead(name.dataset());
    VersionSelector selector = selectVersion(exchange, "version");
    String branchName = exchange.findQueryParameter("branch").orElse(null);
    try (var opened = services.snapshots().openSnapshot(selector, List.of(name.dataset()));
        OpenBranch branch =
            branchName == null
                ? null
                : services
                    .transactions()
                    .openBranch(
                        opened.snapshot(),
                        branchName,
                        exchange.getPrincipal().getDatasetRights())) {
      Table table = (branch == null ? opened.snapshot() : branch.snapshot()).getTable(name);
      TableSchema schema = table.getSchema();
      ObjectNode body =
          Json.createObject()
              .put("version", opened.snapshot().getVersion())
              .put("table", table.getName().toString())
              .put("table_id", table.getId())
              .put("schema_id", schema.id());
      schema.describeProperties().forEach(body::put);
      ArrayNode columns = body.putArray("columns");
      for (Column column : schema.declaredColumns()) {
        columns
            .addObject()
            .put("name", column.name())
            .put("type", column.type().toString())
            .put("nullable", column.nullable());
      }
      exchange.sendJson(
          body.putPOJO("primary_key", listColumnNames(schema, schema.primaryKey()))
              .putPOJO("clustering", listColumnNames(schema, schema.clustering()))
              .put("schema", schema.toProto().toByteArray()));
    }
  }

  private static VersionSelector selectVersion(Exchange exchange, String parameterName) {
    Optional<Long> version = exchange.findLongParameter(parameterName);
    return version.isPresent()
        ? new VersionSelector.Exact(version.get())
        : new VersionSelector.Latest();
  }

  private static List<String> listColumnNames(TableSchema schema, List<Integer> columnIds) {
    return columnIds.stream().map(id -> schema.getColumn(id).name()).toList();
  }
}
