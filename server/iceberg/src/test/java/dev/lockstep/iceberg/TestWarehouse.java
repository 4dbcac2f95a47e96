package dev.lockstep.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.iceberg.importer.ImportApi;
import dev.lockstep.server.Backends;
import dev.lockstep.server.Node;
import dev.lockstep.server.NodeConfig;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.json.Json;
import dev.lockstep.storage.CountingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;

/** Two nodes without maintenance over in-memory backends, and Iceberg clients of them. */
public final class TestWarehouse implements AutoCloseable {
  static final String ADMIN_TOKEN = "admin-token-for-tests";
  static final String IMPORT_PREFIX = "s3://archive/";

  final InMemoryObjectStore store = new InMemoryObjectStore();
  final CountingObjectStore storeCounter = new CountingObjectStore(store);
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Node> nodes = new ArrayList<>();
  private final List<RESTSessionCatalog> clients = new ArrayList<>();

  public TestWarehouse(Path directory) {
    InMemoryCatalog catalog = new InMemoryCatalog();
    for (String name : List.of("node-0", "node-1")) {
      nodes.add(
          Node.start(
              createConfig(name, directory.resolve(name)),
              new Backends(catalog.openSession(), storeCounter, List.of(), "us-east-1"),
              services ->
                  List.of(
                      IcebergApi.createRouteGroup(services),
                      ImportApi.createRouteGroup(services))));
    }
  }

  private static NodeConfig createConfig(String name, Path directory) {
    return new NodeConfig(
        name,
        directory,
        new NodeConfig.Network(
            InetAddress.getLoopbackAddress(),
            "127.0.0.1",
            0,
            0,
            0,
            new RpcSecurity("cluster-secret-for-tests", null)),
        EnumSet.complementOf(EnumSet.of(Duty.MAINTENANCE)),
        ADMIN_TOKEN,
        Duration.ofHours(1),
        List.of(IMPORT_PREFIX),
        new NodeConfig.Resources(256 << 20, 512 << 20, 2),
        NodeConfig.Tuning.EMBEDDED);
  }

  public NodeServices getServices() {
    return nodes.getFirst().getServices();
  }

  Catalog openCatalog(String warehouse) {
    return openCatalog(0, warehouse, ADMIN_TOKEN);
  }

  Catalog openCatalog(int nodeIndex, String warehouse, String token) {
    String uri = nodes.get(nodeIndex).getUrl().resolve("/iceberg").toString();
    RESTSessionCatalog client =
        new RESTSessionCatalog(
            properties -> HTTPClient.builder(properties).uri(uri).build(),
            (_, _) -> new StoreReader());
    clients.add(client);
    client.initialize(
        "lockstep",
        Map.of(
            "uri",
            uri,
            "warehouse",
            warehouse,
            "token",
            token,
            "rest.client.socket-timeout-ms",
            "30000"));
    return client.asCatalog(SessionContext.createEmpty());
  }

  String createReadToken(String dataset) {
    TokenStore tokens = nodes.getFirst().getServices().tokens();
    return tokens
        .createToken(
            tokens.authenticate(ADMIN_TOKEN), dataset, new Grants(false, Set.of(dataset), Set.of()))
        .token();
  }

  void createTag(String name, long version) {
    nodes.getFirst().getServices().retention().createTag(name, version);
  }

  /** Commits {@code statements} together and returns the version. */
  public long commitSql(String... statements) throws Exception {
    List<JsonNode> operations = new ArrayList<>();
    for (String sql : statements) {
      operations.add(Json.createObject().put("op", "sql").put("sql", sql));
    }
    return commit(operations);
  }

  void importFile(String table, String uri) throws Exception {
    ObjectNode operation = Json.createObject().put("op", "import").put("table", table);
    operation.putArray("uris").add(uri);
    commit(List.of(operation));
  }

  public void appendRow(String table, JsonNode row) throws Exception {
    ObjectNode operation = Json.createObject().put("op", "append").put("table", table);
    operation.putArray("rows").add(row);
    commit(List.of(operation));
  }

  private long commit(List<JsonNode> operations) throws Exception {
    ObjectNode request = Json.createObject();
    request.putArray("operations").addAll(operations);
    HttpResponse<String> response = sendRequest("POST", "/v1/commits", request.toString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body()).required("version").asLong();
  }

  HttpResponse<String> sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    return httpClient.send(
        HttpRequest.newBuilder(nodes.getFirst().getUrl().resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + ADMIN_TOKEN)
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() throws IOException {
    for (RESTSessionCatalog client : clients) {
      client.close();
    }
    nodes.reversed().forEach(Node::close);
    httpClient.shutdownNow();
  }

  private final class StoreReader implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      return new InMemoryInputFile(location, store.getObject(location));
    }

    @Override
    public OutputFile newOutputFile(String location) {
      throw new UnsupportedOperationException("unexpected write: " + location);
    }

    @Override
    public void deleteFile(String location) {
      throw new UnsupportedOperationException("unexpected delete: " + location);
    }
  }
}
