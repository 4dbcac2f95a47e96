package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.server.service.Admission;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shares, quotas and the query log, for queries that {@code gateway} forwards to {@code replica}.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TenantUsageTest {
  private static final String ENDLESS_SQL =
      "SELECT count(*) FROM fleet.events, range(1000000000000000) r WHERE hash(r.range + id) = 1";
  private static final String COUNT_SQL = "SELECT count(*) FROM fleet.events";

  private TestCluster cluster;
  private TestClient replica;
  private TestClient gateway;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    replica = cluster.startNode();
    gateway = cluster.startNode(Duty.INGEST);
    TestCluster.waitForMembers(2, replica, gateway);
    gateway
        .commitSql(
            "CREATE SCHEMA fleet", "CREATE TABLE fleet.events AS SELECT range AS id FROM range(3)")
        .expectOk();
    gateway.commitSql("CREATE POLICY shared ON fleet.events USING (true)").expectOk();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void runsADuckDbStatementBesideAnotherTenantsEndlessOnes() {
    TestClient flooding = createClient("\"read\": [\"*\"], \"claims\": {\"tenant\": \"flooding\"}");
    TestClient other = createClient("\"read\": [\"*\"], \"claims\": {\"tenant\": \"other\"}");
    var responses = Stream.generate(() -> startEndlessQuery(flooding)).limit(100).toList();
    TestCluster.waitUntil(() -> responses.stream().anyMatch(CompletableFuture::isDone));

    try {
      assertThat(other.query("SELECT approx_quantile(id, 0.5) FROM fleet.events").expectRows())
          .isEqualTo("[[1]]");
    } finally {
      cancelQueries(flooding, responses);
    }
  }

  @Test
  void limitsEachTenantOfAnIssuerUnlessItHasItsOwnQuota() throws JOSEException {
    ECKey key = new ECKeyGenerator(Curve.P_256).generate();
    gateway
        .send(
            "POST",
            "/v1/issuers",
            "{\"name\": \"app\", \"read\": [\"fleet\"], \"public_keys\": [\"-----BEGIN PUBLIC KEY-----%s-----END PUBLIC KEY-----\"]}"
                .formatted(Base64.getEncoder().encodeToString(key.toPublicKey().getEncoded())))
        .expectOk();
    setQuota("issuer:app", "{\"concurrent_statements\": 1}").expectOk();
    TestClient tenant = createJwtClient(key, 1);
    var response = startEndlessQuery(tenant);

    try {
      TestCluster.waitUntil(() -> replica.readMetric("lockstep_running_queries") == 1);
      tenant.query(COUNT_SQL).expectError(ErrorCode.OVERLOADED, "concurrent_statements=1");
      createJwtClient(key, 2).query(COUNT_SQL).expectOk();
      setQuota("issuer:app%20tenant:1", "{\"concurrent_statements\": 2}").expectOk();
      tenant.query(COUNT_SQL).expectOk();
    } finally {
      cancelQueries(tenant, List.of(response));
    }
  }

  @Test
  void refusesATenantThatHasUsedItsCoresWithoutBlamingTheReplica() {
    TestClient tenant = createClient("\"read\": [\"*\"], \"claims\": {\"tenant\": \"limited\"}");
    setQuota("tenant:limited", "{\"cores\": 0.001}").expectOk();
    double failedCount = gateway.readMetric("lockstep_failed_forwards_total");

    tenant.query("SELECT sum(hash(range + id)) FROM fleet.events, range(10000000)").expectOk();
    tenant.query(COUNT_SQL).expectError(ErrorCode.OVERLOADED, "cores=0.001");

    assertThat(gateway.readMetric("lockstep_failed_forwards_total")).isEqualTo(failedCount);
    assertThat(replica.send("DELETE", "/v1/quotas/tenant:limited", "").getStatus()).isEqualTo(204);
    tenant.query(COUNT_SQL).expectOk();
  }

  @Test
  void chargesAStatementThatTimesOut() {
    TestClient tenant = createClient("\"read\": [\"*\"], \"claims\": {\"tenant\": \"stopped\"}");
    setQuota("tenant:stopped", "{\"cores\": 0.05}").expectOk();
    String body = "{\"sql\": \"%s\", \"timeout_ms\": 3000}".formatted(ENDLESS_SQL);

    // On a loaded machine, a statement may time out before DuckDB starts it.
    assertThat(Stream.generate(() -> tenant.send("POST", "/v1/query", body).getText()).limit(5))
        .anyMatch(response -> response.contains("cores=0.05"));
  }

  @Test
  void admitsSequentialQueriesUnderAQuotaOfOneStatement() {
    // Several tenants keep the replica's threads busy, which delays the end of each page.
    List<TestClient> tenants = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      tenants.add(
          createClient(
              "\"read\": [\"*\"], \"claims\": {\"tenant\": \"serial%d\"}".formatted(index)));
      setQuota("tenant:serial" + index, "{\"concurrent_statements\": 1}").expectOk();
    }

    List<Long> refusalCounts =
        Futures.mapConcurrently(
            tenants,
            tenant ->
                Stream.generate(() -> tenant.query(COUNT_SQL).getText())
                    .limit(500)
                    .filter(response -> response.contains("quota exceeded"))
                    .count(),
            Futures.VIRTUAL_THREADS);

    assertThat(refusalCounts).containsOnly(0L);
  }

  @Test
  void leavesRequestPermitsToOthersWhileATenantSendsNoBodies() throws IOException {
    String token = createToken("\"read\": [\"*\"], \"claims\": {\"tenant\": \"stalled\"}");
    byte[] head =
        "POST /v1/query HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n"
            .formatted(token)
            .getBytes(UTF_8);
    Admission admission = cluster.getNode(1).getServices().admission();
    try (Closer sockets = Closer.create()) {
      for (int index = 0; index < Admission.MAX_CONCURRENT_REQUESTS; index++) {
        Socket socket =
            sockets.register(new Socket(gateway.url().getHost(), gateway.url().getPort()));
        socket.getOutputStream().write(head);
        if (RawHttpTest.readStatus(socket).endsWith("429")) {
          break;
        }
      }

      assertThat(admission.getActiveRequestCount())
          .isLessThanOrEqualTo(Admission.MAX_CONCURRENT_REQUESTS * 2 / 3);
      createClient("\"read\": [\"*\"], \"claims\": {\"tenant\": \"other\"}")
          .query(COUNT_SQL)
          .expectOk();
    }
    TestCluster.waitUntil(() -> admission.getActiveRequestCount() == 0);
  }

  @Test
  void refusesInvalidQuotasAndCallersThatAreNoAdmins() {
    setQuota("7", "{\"cores\": 1}").expectError(ErrorCode.INVALID_REQUEST, "subject must be");
    setQuota("tenant:typo", "{\"cores\": 1}")
        .expectError(ErrorCode.INVALID_REQUEST, "no stored token");
    setQuota("issuer:typo", "{\"cores\": 1}").expectError(ErrorCode.INVALID_REQUEST, "no issuer");
    for (String body :
        List.of(
            "{}",
            "{\"cores\": 0}",
            "{\"cores\": 1e999}",
            "{\"cores\": \"1\"}",
            "{\"concurrent_statements\": 0}")) {
      setQuota("token:admin", body).expectError(ErrorCode.INVALID_REQUEST);
    }
    TestClient writer = createClient("\"write\": [\"*\"]");
    writer.get("/v1/quotas").expectError(ErrorCode.PERMISSION_DENIED);
    writer
        .send("PUT", "/v1/quotas/token:admin", "{\"cores\": 1}")
        .expectError(ErrorCode.PERMISSION_DENIED);
    writer.send("DELETE", "/v1/quotas/token:admin", "").expectError(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void showsLoggedStatementsOnlyToTheirTokenAndToAdmins() {
    TestClient analyst = createClient("\"read\": [\"fleet\"], \"principal\": \"analyst\"");
    analyst.query("FROM fleet.events /* secret */ WHERE id < 2").expectOk();
    assertThat(
            analyst
                .send(
                    "POST",
                    "/v1/query",
                    "{\"sql\": \"FROM fleet.events\"}",
                    "Accept",
                    "application/vnd.apache.arrow.stream")
                .getStatus())
        .isEqualTo(200);
    analyst.query("SELECT 'secret' FROM fleet.missing").expectError(ErrorCode.TABLE_NOT_FOUND);
    String sql =
        "SELECT outcome, executor, row_count, execute_ms <= elapsed_ms, sql FROM information_schema.query_log"
            + " WHERE tenant = 'principal:analyst' AND dataset = 'fleet' ORDER BY row_count";
    String expectedRows =
        "[[\"OK\",\"java\",2,true,\"FROM fleet.events WHERE id < ?\"],[\"OK\",\"java\",3,true,\"FROM fleet.events\"],"
            + "[\"TABLE_NOT_FOUND\",null,null,null,\"SELECT ? FROM fleet.missing\"]]";

    assertThat(gateway.query(sql).expectRows()).isEqualTo(expectedRows);
    assertThat(analyst.query(sql).expectRows()).isEqualTo(expectedRows);
    assertThat(createClient("\"write\": [\"*\"]").query(sql).expectRows()).isEqualTo("[]");
    createClient("\"read\": [\"*\"], \"claims\": {\"tenant\": \"7\"}")
        .query(sql)
        .expectError(ErrorCode.PERMISSION_DENIED);
    gateway
        .commitSql("CREATE TABLE fleet.copy AS FROM information_schema.query_log")
        .expectError(ErrorCode.INVALID_SQL, "not by a write");
  }

  @Test
  void logsNoPartOfALiteralAsTheDataset() {
    TestClient client = createClient("\"read\": [\"fleet\"]");
    client.query("SELECT 'mail from first.last'").expectOk();
    client.query("SELECT 'mail from first.last' FROM \"Fleet\".events").expectOk();

    assertThat(
            client
                .query(
                    "SELECT dataset FROM information_schema.query_log WHERE sql NOT LIKE '%query_log%' ORDER BY 1")
                .expectRows())
        .isEqualTo("[[\"fleet\"],[null]]");
  }

  @Test
  void reportsTheQueriesAndLastCommitOfReadableDatasets() {
    Instant startTime = Instant.now().minusSeconds(1);
    long version =
        gateway
            .commitSql("CREATE SCHEMA sales", "CREATE TABLE sales.orders AS SELECT 1 AS id")
            .expectVersion();
    gateway.query("FROM sales.orders").expectOk();
    gateway.query("FROM sales.missing").expectError(ErrorCode.TABLE_NOT_FOUND);
    gateway.query("FROM nowhere.orders").expectError(ErrorCode.TABLE_NOT_FOUND);

    assertThat(replica.get("/metrics").getText())
        .contains(
            "lockstep_dataset_queries_total{dataset=\"sales\"} 1.0",
            "lockstep_dataset_failed_queries_total{dataset=\"sales\"} 1.0")
        .doesNotContain("nowhere");
    assertThat(replica.withToken(createToken("\"read\": [\"fleet\"]")).get("/metrics").getText())
        .contains("lockstep_version")
        .doesNotContain("sales");
    JsonNode table = gateway.get("/v1/tables?dataset=sales").expectOk().at("/tables/0");
    assertThat(table.path("last_commit_version").asLong()).isEqualTo(version);
    assertThat(Instant.parse(table.path("last_commit_time").asText()))
        .isBetween(startTime, Instant.now());
  }

  private ApiResponse setQuota(String subject, String body) {
    return replica.send("PUT", "/v1/quotas/" + subject, body);
  }

  private String createToken(String fields) {
    return replica
        .send("POST", "/v1/tokens", "{\"name\": \"test\", " + fields + "}")
        .expectOk()
        .path("token")
        .asText();
  }

  private TestClient createClient(String tokenFields) {
    return gateway.withToken(createToken(tokenFields));
  }

  private TestClient createJwtClient(ECKey key, int tenant) throws JOSEException {
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.ES256),
            new JWTClaimsSet.Builder()
                .issuer("app")
                .audience("lockstep")
                .claim("exp", Instant.now().getEpochSecond() + 300)
                .claim("tenant", tenant)
                .build());
    jwt.sign(new ECDSASigner(key));
    return gateway.withToken(jwt.serialize());
  }

  private static CompletableFuture<ApiResponse> startEndlessQuery(TestClient client) {
    return CompletableFuture.supplyAsync(() -> client.query(ENDLESS_SQL), Futures.VIRTUAL_THREADS);
  }

  private void cancelQueries(TestClient client, List<CompletableFuture<ApiResponse>> responses) {
    TestCluster.waitUntil(
        () -> {
          client
              .get("/v1/queries")
              .expectOk()
              .path("queries")
              .forEach(
                  query -> client.send("DELETE", "/v1/queries/" + query.path("id").asText(), ""));
          return responses.stream().allMatch(CompletableFuture::isDone)
              && replica.readMetric("lockstep_running_queries") == 0;
        });
  }
}
