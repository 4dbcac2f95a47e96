package dev.lockstep.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.format.data.ExportPrefix;
import dev.lockstep.server.json.Json;
import dev.lockstep.storage.RequestType;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the protocol with Iceberg's Java REST client. */
final class IcebergApiTest {
  private static final Namespace FLEET = Namespace.of("fleet");
  private static final TableIdentifier EVENTS = TableIdentifier.of(FLEET, "events");
  private static final TableIdentifier ODD_NAME = TableIdentifier.of(FLEET, "Stra\u00dfe 1+1/2");
  private static final TableIdentifier SALARIES = TableIdentifier.of("payroll", "salaries");

  private static TestWarehouse warehouse;
  private static long emptyVersion;

  @BeforeAll
  static void startWarehouse(@TempDir Path directory) throws Exception {
    warehouse = new TestWarehouse(directory);
    emptyVersion =
        warehouse.commitSql(
            "CREATE SCHEMA fleet",
            "CREATE SCHEMA payroll",
            "CREATE TABLE fleet.events (id BIGINT)",
            "CREATE TABLE fleet.\"%s\" (id BIGINT)".formatted(ODD_NAME.name()),
            "CREATE VIEW fleet.recent AS SELECT * FROM fleet.events",
            "CREATE TABLE payroll.salaries (id BIGINT)");
  }

  @AfterAll
  static void stopWarehouse() throws Exception {
    warehouse.close();
  }

  @Test
  void listsDatasetsAndTablesButNoViews() {
    Catalog catalog = warehouse.openCatalog("latest");
    SupportsNamespaces namespaces = (SupportsNamespaces) catalog;

    assertThat(namespaces.listNamespaces()).containsExactly(FLEET, SALARIES.namespace());
    assertThat(namespaces.listNamespaces(FLEET)).isEmpty();
    assertThat(catalog.listTables(FLEET)).containsExactly(EVENTS, ODD_NAME);
    assertThat(catalog.loadTable(ODD_NAME).schema().findField("id")).isNotNull();
    assertThat(catalog.tableExists(TableIdentifier.of("FLEET", "Events"))).isTrue();
    assertThat(namespaces.namespaceExists(FLEET)).isTrue();
  }

  @Test
  void reportsMissingNamespacesAndTables() {
    Catalog catalog = warehouse.openCatalog("latest");
    SupportsNamespaces namespaces = (SupportsNamespaces) catalog;
    Namespace missing = Namespace.of("missing");

    assertThat(catalog.tableExists(TableIdentifier.of(FLEET, "recent"))).isFalse();
    assertThat(namespaces.namespaceExists(missing)).isFalse();
    assertThatThrownBy(() -> catalog.listTables(missing))
        .isInstanceOf(NoSuchNamespaceException.class)
        .hasMessageContaining("dataset 'missing' does not exist");
    assertThatThrownBy(() -> namespaces.listNamespaces(missing))
        .isInstanceOf(NoSuchNamespaceException.class);
    assertThatThrownBy(() -> catalog.loadTable(TableIdentifier.of(FLEET, "missing")))
        .isInstanceOf(NoSuchTableException.class);
  }

  @Test
  void resolvesLatestOnce() throws Exception {
    long version = warehouse.commitSql("INSERT INTO fleet.events VALUES (1)");
    Catalog catalog = warehouse.openCatalog("latest");
    warehouse.commitSql("INSERT INTO fleet.events VALUES (2)");

    assertThat(getVersion(catalog)).isEqualTo(version);
    assertThat(getVersion(warehouse.openCatalog("latest"))).isGreaterThan(version);
  }

  @Test
  void readsTheLatestVersionAtEachLoadOfALiveWarehouse() throws Exception {
    Catalog catalog = warehouse.openCatalog("live");
    long firstVersion = warehouse.commitSql("INSERT INTO fleet.events VALUES (4)");
    assertThat(getVersion(catalog)).isGreaterThanOrEqualTo(firstVersion);

    long secondVersion = warehouse.commitSql("INSERT INTO fleet.events VALUES (5)");

    assertThat(getVersion(catalog)).isGreaterThanOrEqualTo(secondVersion);
  }

  @Test
  void selectsVersionByNumberOrTag() throws Exception {
    warehouse.commitSql("INSERT INTO fleet.events VALUES (3)");
    warehouse.createTag("audit", emptyVersion);
    warehouse.createTag("2027", emptyVersion);
    warehouse.createTag("live", emptyVersion);

    for (String name : List.of(Long.toString(emptyVersion), "audit", "tag:2027", "tag:live")) {
      Catalog catalog = warehouse.openCatalog(name);
      assertThat(getVersion(catalog)).isEqualTo(emptyVersion);
      assertThat(catalog.loadTable(EVENTS).newScan().planFiles()).isEmpty();
    }
    assertThatThrownBy(() -> warehouse.openCatalog("missing"))
        .hasMessageContaining("tag 'missing' does not exist");
  }

  @Test
  void enforcesDatasetRights() {
    warehouse.openCatalog("latest").loadTable(SALARIES);
    Catalog catalog = warehouse.openCatalog(0, "latest", warehouse.createReadToken("fleet"));
    SupportsNamespaces namespaces = (SupportsNamespaces) catalog;

    assertThat(namespaces.listNamespaces()).containsExactly(FLEET);
    assertThat(catalog.loadTable(EVENTS)).isNotNull();
    warehouse.storeCounter.resetCounts();
    for (TableIdentifier table : List.of(SALARIES, TableIdentifier.of("missing", "salaries"))) {
      List<ThrowingCallable> requests =
          List.of(
              () -> catalog.loadTable(table),
              () -> catalog.tableExists(table),
              () -> catalog.listTables(table.namespace()),
              () -> namespaces.listNamespaces(table.namespace()),
              () -> namespaces.namespaceExists(table.namespace()),
              () -> namespaces.loadNamespaceMetadata(table.namespace()));
      requests.forEach(
          request -> assertThatThrownBy(request).isInstanceOf(ForbiddenException.class));
    }
    assertThat(warehouse.storeCounter.getRequestCount(RequestType.PUT, ExportPrefix.ROOT)).isZero();
    assertThatThrownBy(() -> warehouse.openCatalog(0, "latest", "wrong-token"))
        .isInstanceOf(NotAuthorizedException.class);
  }

  @Test
  void advertisesNoWriteEndpoint() {
    Catalog catalog = warehouse.openCatalog("latest");

    assertThatThrownBy(() -> catalog.dropTable(EVENTS))
        .isInstanceOf(UnsupportedOperationException.class);
    assertThatThrownBy(
            () -> catalog.loadTable(EVENTS).updateProperties().set("owner", "x").commit())
        .isInstanceOf(UnsupportedOperationException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "POST, 1/namespaces, 403, read-only",
    "POST, 1/namespaces/fleet/tables, 403, read-only",
    "POST, 1/namespaces/fleet/tables/events, 403, read-only",
    "DELETE, 1/namespaces/fleet/tables/events, 403, read-only",
    "POST, 1/transactions/commit, 403, read-only",
    "GET, latest/namespaces, 400, not a version number",
    "GET, -1/namespaces, 400, not a version number",
    "GET, 9223372036854775807/namespaces, 400, not a version number",
    "GET, 999999/namespaces, 400, 999999",
    "GET, 1/unknown, 404, no such operation"
  })
  void refusesRequestInIcebergErrorFormat(String method, String path, int status, String message)
      throws Exception {
    HttpResponse<String> response = warehouse.sendRequest(method, "/iceberg/v1/" + path, "");

    var error = Json.MAPPER.readTree(response.body()).required("error");
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(error.required("code").intValue()).isEqualTo(status);
    assertThat(error.required("type").asText()).isNotEmpty();
    assertThat(error.required("message").asText()).contains(message);
  }

  private static long getVersion(Catalog catalog) {
    return Long.parseLong(catalog.loadTable(EVENTS).properties().get("lockstep.version"));
  }
}
