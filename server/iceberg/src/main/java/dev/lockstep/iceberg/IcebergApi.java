package dev.lockstep.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.escape.Escaper;
import com.google.common.net.UrlEscapers;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.iceberg.export.ExportedFiles;
import dev.lockstep.iceberg.export.TableExport;
import dev.lockstep.iceberg.export.TableExporter;
import dev.lockstep.server.Backends;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.api.StoreRequest;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.http.RouteGroup;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The operations of the Iceberg REST catalog. A namespace is a dataset, and the path prefix is a
 * version number or {@code live}, so any node can serve any request without session state.
 */
public final class IcebergApi {
  private static final String BASE_PATH = "/iceberg";
  private static final String PREFIX = "/v1/{prefix}";
  private static final String NAMESPACES = PREFIX + "/namespaces";
  private static final String NAMESPACE = NAMESPACES + "/{namespace}";
  private static final String TABLES = NAMESPACE + "/tables";
  private static final String TABLE = TABLES + "/{table}";

  /** Tells the signer which of the two exports of a version the reader has. */
  private static final String PADDED_PARAMETER = "padded";

  @FunctionalInterface
  private interface SnapshotHandler {
    void handleRequest(Exchange exchange, Snapshot snapshot) throws IOException;
  }

  private final NodeServices services;
  private final TableExporter exporter;
  private final ExportedFiles exportedFiles;
  private final List<Route> readRoutes;

  private IcebergApi(NodeServices services) {
    this.services = services;
    this.exporter = TableExporter.start(services);
    this.exportedFiles = new ExportedFiles(services.backends().store(), new SecureRandom());
    this.readRoutes =
        List.of(
            createReadRoute("GET", NAMESPACES, IcebergApi::listNamespaces),
            createReadRoute("GET", NAMESPACE, IcebergApi::loadNamespace),
            createReadRoute("HEAD", NAMESPACE, IcebergApi::checkNamespaceExists),
            createReadRoute("GET", TABLES, IcebergApi::listTables),
            createReadRoute("GET", TABLE, this::loadTable),
            createReadRoute("POST", TABLE + "/sign", this::signRequest),
            createReadRoute("HEAD", TABLE, IcebergApi::checkTableExists));
  }

  public static RouteGroup createRouteGroup(NodeServices services) {
    IcebergApi api = new IcebergApi(services);
    Route configRoute = new Route("GET", BASE_PATH + "/v1/config", api::sendConfig);
    return new RouteGroup(
        BASE_PATH + "/",
        Stream.of(List.of(configRoute), api.readRoutes, createWriteRoutes())
            .flatMap(List::stream)
            .toList(),
        IcebergErrors::formatError);
  }

  // Opening an exact version also renews its pin.
  private Route createReadRoute(String method, String template, SnapshotHandler handler) {
    return new Route(
        method,
        BASE_PATH + template,
        exchange -> {
          try {
            services
                .resolver()
                .runRead(
                    Warehouses.parsePrefix(exchange.getPathParameter("prefix")),
                    snapshot -> handler.handleRequest(exchange, snapshot));
          } catch (LockstepException e) {
            // Clients take any 404 of these routes for a missing table or namespace.
            throw e.getCode() == ErrorCode.VERSION_NOT_FOUND
                ? new LockstepException(ErrorCode.INVALID_REQUEST, e.getMessage(), e)
                : e;
          }
        });
  }

  /** Refuses the writes of clients that ignore the advertised endpoints. */
  private static List<Route> createWriteRoutes() {
    Stream<String> postTemplates =
        Stream.of(
            NAMESPACES,
            NAMESPACE + "/properties",
            NAMESPACE + "/register",
            NAMESPACE + "/views",
            TABLES,
            TABLE,
            PREFIX + "/tables/rename",
            PREFIX + "/transactions/commit");
    return Stream.concat(
            postTemplates.map(template -> createWriteRoute("POST", template)),
            Stream.of(NAMESPACE, TABLE).map(template -> createWriteRoute("DELETE", template)))
        .toList();
  }

  private static Route createWriteRoute(String method, String template) {
    return new Route(
        method,
        BASE_PATH + template,
        _ -> {
          throw createWriteRefusal();
        });
  }

  private static LockstepException createWriteRefusal() {
    return new LockstepException(
        ErrorCode.PERMISSION_DENIED,
        "the Iceberg catalog is read-only; write through SQL, the HTTP API or a client");
  }

  private void sendConfig(Exchange exchange) throws IOException {
    String warehouse = exchange.findQueryParameter("warehouse").orElse(Warehouses.LATEST);
    String prefix =
        warehouse.equals(Warehouses.LIVE)
            ? warehouse
            : Long.toString(
                services.resolver().createPin(Warehouses.parseWarehouse(warehouse)).version());

    ObjectNode config = Json.createObject();
    config.putObject("overrides").put("prefix", prefix);
    Backends backends = services.backends();
    ObjectNode defaults = config.putObject("defaults").put("client.region", backends.storeRegion());
    // PyIceberg uses s3.signer only if its user selects fsspec, which may not be installed.
    defaults.put("s3.remote-signing-enabled", "true").put("s3.signer", "S3V4RestSigner");
    if (backends.storeEndpoints().isEmpty()) {
      // Nodes follow the bucket's region, so store-region need not name it.
      defaults.put("s3.cross-region-access-enabled", "true");
    } else {
      defaults
          .put("s3.endpoint", backends.storeEndpoints().getFirst().toString())
          .put("s3.path-style-access", "true");
    }
    readRoutes.stream()
        .map(route -> route.method() + " " + route.template().substring(BASE_PATH.length()))
        .forEach(config.putArray("endpoints")::add);
    exchange.sendJson(config);
  }

  private static void listNamespaces(Exchange exchange, Snapshot snapshot) throws IOException {
    Optional<String> parent = exchange.findQueryParameter("parent").filter(name -> !name.isEmpty());
    List<Dataset> datasets;
    if (parent.isPresent()) {
      // Datasets do not nest, but a missing or unreadable parent is still an error.
      getReadableDataset(exchange, snapshot, parent.get());
      datasets = List.of();
    } else {
      Grants grants = exchange.getPrincipal().grants();
      datasets =
          snapshot.listDatasets().stream()
              .filter(dataset -> grants.canRead(dataset.name()))
              .toList();
    }
    exchange.sendList("namespaces", datasets, IcebergApi::formatNamespace);
  }

  private static void loadNamespace(Exchange exchange, Snapshot snapshot) throws IOException {
    ObjectNode body = Json.createObject();
    body.set("namespace", formatNamespace(getRequestedDataset(exchange, snapshot)));
    body.putObject("properties")
        .put(TableExport.VERSION_PROPERTY, Long.toString(snapshot.getVersion()));
    exchange.sendJson(body);
  }

  private static void checkNamespaceExists(Exchange exchange, Snapshot snapshot) {
    getRequestedDataset(exchange, snapshot);
    exchange.sendNoContent();
  }

  private static void listTables(Exchange exchange, Snapshot snapshot) throws IOException {
    Dataset dataset = getRequestedDataset(exchange, snapshot);
    exchange.sendList(
        "identifiers",
        snapshot.listRelations(dataset).stream()
            .filter(Relation.TableLink.class::isInstance)
            .filter(table -> !snapshot.isArchive(new TableName(dataset.name(), table.name())))
            .toList(),
        table ->
            Json.createObject()
                .put("name", table.name())
                .set("namespace", formatNamespace(dataset)));
  }

  private void loadTable(Exchange exchange, Snapshot snapshot) throws IOException {
    Table table = getRequestedTable(exchange, snapshot);
    // PyIceberg takes `column != value` for true in every row of a file without the column.
    boolean padsColumns =
        exchange.findHeader("User-Agent").filter(agent -> agent.contains("PyIceberg")).isPresent();
    TableExport export = exporter.exportTable(snapshot, table, padsColumns);
    Escaper escaper = UrlEscapers.urlPathSegmentEscaper();
    // The path has the export's version, which the prefix of a live warehouse lacks.
    String signerPath =
        "v1/%d/namespaces/%s/tables/%s/sign%s"
            .formatted(
                snapshot.getVersion(),
                escaper.escape(table.getName().dataset()),
                escaper.escape(table.getName().name()),
                padsColumns ? "?" + PADDED_PARAMETER + "=true" : "");
    exchange.sendJson(
        Json.createObject()
            .putPOJO(
                "config", Map.of("s3.signer.endpoint", signerPath, "signer.endpoint", signerPath))
            .put("metadata-location", export.metadataLocation())
            .putRawValue("metadata", new RawValue(export.metadataJson())));
  }

  private void signRequest(Exchange exchange, Snapshot snapshot) throws IOException {
    Table table = getRequestedTable(exchange, snapshot);
    StoreRequest request =
        StoreRequest.parseRead(exchange, services.backends(), IcebergApi::createWriteRefusal);
    StoreRequest.checkAllowed(
        exportedFiles.containsKey(
            new ExportPrefix(snapshot.getVersion(), table.getId()),
            () ->
                exporter.exportTable(
                    snapshot, table, exchange.findQueryParameter(PADDED_PARAMETER).isPresent()),
            request.getKey()),
        "it does not read a file of the export of %s at version=%d"
            .formatted(table.getName(), snapshot.getVersion()));
    request.sendSignature(exchange);
  }

  private static void checkTableExists(Exchange exchange, Snapshot snapshot) {
    getRequestedTable(exchange, snapshot);
    exchange.sendNoContent();
  }

  private static Table getRequestedTable(Exchange exchange, Snapshot snapshot) {
    String dataset = exchange.getPathParameter("namespace");
    exchange.getPrincipal().grants().checkRead(dataset);
    return snapshot.getTable(new TableName(dataset, exchange.getPathParameter("table")));
  }

  private static Dataset getRequestedDataset(Exchange exchange, Snapshot snapshot) {
    return getReadableDataset(exchange, snapshot, exchange.getPathParameter("namespace"));
  }

  // The right is checked first, so that the error does not reveal whether the dataset exists.
  private static Dataset getReadableDataset(Exchange exchange, Snapshot snapshot, String name) {
    exchange.getPrincipal().grants().checkRead(name);
    return snapshot
        .findDataset(name)
        .orElseThrow(() -> IcebergErrors.createNamespaceNotFound(name, snapshot.getVersion()));
  }

  private static JsonNode formatNamespace(Dataset dataset) {
    return Json.MAPPER.createArrayNode().add(dataset.name());
  }
}
