package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests enter at {@code gateway}, and queries run on {@code replica}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RoutedQueryTest {
  private static final String COUNT_SQL = "SELECT count(*), lockstep_version() FROM fleet.events";
  private static final String ENDLESS_SQL =
      "SELECT count(*) FROM fleet.events, range(1000000000000000) r WHERE hash(r.range + id) = 1";
  private static final String ARROW = "application/vnd.apache.arrow.stream";

  private TestCluster cluster;
  private TestClient replica;
  private TestClient gateway;
  private long firstVersion;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    replica = cluster.startNode();
    gateway = cluster.startNode(Duty.INGEST);
    TestCluster.waitForMembers(2, replica, gateway);
    gateway.commitSql("CREATE SCHEMA fleet", "CREATE TABLE fleet.events (id BIGINT)").expectOk();
    firstVersion = gateway.append("fleet.events", "[{\"id\": 1}]").expectVersion();
    gateway.send("PUT", "/v1/tags/first", "").expectOk();
    gateway.append("fleet.events", "[{\"id\": 2}]").expectOk();
  }

  @AfterEach
  void waitUntilNothingRuns() {
    TestCluster.waitUntil(() -> listQueries(replica).isEmpty());
    TestCluster.waitUntil(() -> replica.readMetric("lockstep_running_queries") == 0);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/* lockstep version=%2$d */ %1$s",
        "%s /*LOCKSTEP version = '%d'*/;",
        "-- lockstep version=%2$d\r\n%1$s",
        "%s; --lockstep tag = 'first'",
        "SELECT * FROM (/* lockstep tag='first' */ %s) panel",
        "/* lockstep min_version=1 */ %s; /* lockstep version=%d */"
      })
  void readsTheVersionThatACommentSelects(String template) {
    ApiResponse response = gateway.query(template.formatted(COUNT_SQL, firstVersion));

    assertThat(response.expectRows()).isEqualTo("[[1,%d]]", firstVersion);
    assertThat(response.getJson().path("node").asText()).isEqualTo("node-0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s WHERE '/* lockstep version=1 */' <> ''",
        "/* /* lockstep version=1 */ */ %s",
        "%s -- /* lockstep version=1 */",
        "-- Lockstep counts the rows.\n%s",
        "/* lockstep_version() */ %s"
      })
  void ignoresTextThatIsNoSelector(String template) {
    ApiResponse response = gateway.query(template.formatted(COUNT_SQL));

    assertThat(response.expectRows()).isEqualTo("[[2,%d]]", response.expectVersion());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "version=",
        "version=-1",
        "version=$v",
        "version=99999999999999999999",
        "vresion=1",
        "tag=first",
        "version=1 tag='first'",
        "timestamp='2027-01-08'"
      })
  void refusesAMalformedComment(String text) {
    gateway
        .query("/* lockstep " + text + " */ SELECT 1")
        .expectError(ErrorCode.INVALID_SQL, text, "must hold one of");
  }

  @ParameterizedTest
  @ValueSource(strings = {" vresion=1", " version=1 at noon", ": version=1", " tag=first"})
  void refusesAMalformedLineComment(String text) {
    gateway.query("SELECT 1 -- lockstep" + text).expectError(ErrorCode.INVALID_SQL, text);
  }

  @Test
  void refusesASelectorInAWrite() {
    gateway
        .commitSql("DELETE FROM fleet.events WHERE id = 9 /* lockstep tag='first' */")
        .expectError(ErrorCode.INVALID_SQL, "base_version");
  }

  @Test
  void refusesSelectorsThatDisagree() {
    gateway
        .query("/* lockstep version=1 */ SELECT 1 /* lockstep min_version=2 */")
        .expectError(ErrorCode.INVALID_SQL, "disagree");
    gateway
        .postQuery("{\"sql\": \"SELECT 1 /* lockstep version=1 */\", \"version\": 2}")
        .expectError(ErrorCode.INVALID_SQL, "version=2 and version=1");
  }

  @Test
  void forwardsALargeArrowResultUnchanged() {
    String body =
        formatQuery("SELECT r.range FROM fleet.events, range(1000000) r WHERE id = 1 ORDER BY 1");
    double forwardedCount = gateway.readMetric("lockstep_forwarded_queries_total");

    ApiResponse forwarded = gateway.send("POST", "/v1/query", body, "Accept", ARROW);

    assertThat(forwarded.response().body())
        .hasSizeGreaterThan(8_000_000)
        .isEqualTo(replica.send("POST", "/v1/query", body, "Accept", ARROW).response().body());
    assertThat(gateway.readMetric("lockstep_forwarded_queries_total"))
        .isEqualTo(forwardedCount + 1);
  }

  @Test
  void listsAndCancelsOnlyTheStatementsOfTheSameToken() {
    String token = createToken().path("token").asText();
    TestClient otherClient = replica.withToken(createToken().path("token").asText());
    var response =
        CompletableFuture.supplyAsync(
            () -> gateway.withToken(token).query(ENDLESS_SQL), Futures.VIRTUAL_THREADS);
    TestCluster.waitUntil(() -> replica.readMetric("lockstep_running_queries") == 1);

    JsonNode query = listQueries(replica.withToken(token)).required(0);
    String path = "/v1/queries/" + query.path("id").asText();

    assertThat(query.path("node").asText()).isEqualTo("node-0");
    assertThat(query.path("sql").asText()).isEqualTo(ENDLESS_SQL);
    assertThat(listQueries(gateway)).hasSize(1);
    assertThat(listQueries(otherClient)).isEmpty();
    assertThat(otherClient.send("DELETE", path, "").getStatus()).isEqualTo(404);
    assertThat(replica.withToken(token).send("DELETE", path, "").getStatus()).isEqualTo(204);
    response.join().expectError(ErrorCode.INVALID_REQUEST, "cancelled");
  }

  @Test
  void stopsTheQueriesAndWritesOfARevokedToken() {
    JsonNode token = createToken();
    TestClient client = gateway.withToken(token.path("token").asText());
    var query =
        CompletableFuture.supplyAsync(() -> client.query(ENDLESS_SQL), Futures.VIRTUAL_THREADS);
    var write =
        CompletableFuture.supplyAsync(
            () -> client.commitSql("INSERT INTO fleet.events " + ENDLESS_SQL),
            Futures.VIRTUAL_THREADS);
    TestCluster.waitUntil(() -> listQueries(gateway).size() == 2);

    replica.send("DELETE", "/v1/tokens/" + token.path("id").asText(), "");

    query.join().expectError(ErrorCode.UNAUTHENTICATED);
    write.join().expectError(ErrorCode.UNAUTHENTICATED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"application/json", ARROW})
  void stopsAQueryWhoseClientDisconnects(String mediaType) throws IOException {
    sendAndDisconnect("/v1/query", "Accept: " + mediaType, formatQuery(ENDLESS_SQL));
  }

  @Test
  void stopsAWriteWhoseClientDisconnectsAndLeavesItsKeyUnused() throws IOException {
    sendAndDisconnect(
        "/v1/commits",
        "Idempotency-Key: abandoned",
        "{\"operations\": [{\"op\": \"sql\", \"sql\": \"INSERT INTO fleet.events %s\"}]}"
            .formatted(ENDLESS_SQL));

    TestCluster.waitUntil(
        () ->
            gateway
                .get("/v1/commits/abandoned")
                .expectOk()
                .path("state")
                .asText()
                .equals("absent"));
  }

  private void sendAndDisconnect(String path, String header, String body) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.url().getPort())) {
      socket
          .getOutputStream()
          .write(
              "POST %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(path, gateway.token(), header, body.length(), body)
                  .getBytes(UTF_8));
      TestCluster.waitUntil(() -> listQueries(gateway).path(0).path("elapsed_ms").asLong() > 300);
    }
    waitUntilNothingRuns();
  }

  private JsonNode createToken() {
    return replica
        .send("POST", "/v1/tokens", "{\"name\": \"test\", \"write\": [\"fleet\"]}")
        .expectOk();
  }

  @Test
  void stopsAForwardedQueryWhenTheIssuerOfItsJwtIsDeleted() throws JOSEException {
    ECKey key = new ECKeyGenerator(Curve.P_256).generate();
    gateway
        .commitSql("CREATE POLICY p ON fleet.events USING (id = lockstep_claim('tenant'))")
        .expectOk();
    gateway
        .send(
            "POST",
            "/v1/issuers",
            "{\"name\": \"app\", \"read\": [\"fleet\"], \"public_keys\": [\"-----BEGIN PUBLIC KEY-----%s-----END PUBLIC KEY-----\"]}"
                .formatted(Base64.getEncoder().encodeToString(key.toPublicKey().getEncoded())))
        .expectOk();
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.ES256),
            new JWTClaimsSet.Builder()
                .issuer("app")
                .audience("lockstep")
                .claim("exp", Instant.now().getEpochSecond() + 300)
                .claim("tenant", 2)
                .build());
    jwt.sign(new ECDSASigner(key));
    TestClient tenant = gateway.withToken(jwt.serialize());
    assertThat(tenant.query("FROM fleet.events").expectRows()).isEqualTo("[[2]]");
    var response =
        CompletableFuture.supplyAsync(() -> tenant.query(ENDLESS_SQL), Futures.VIRTUAL_THREADS);
    TestCluster.waitUntil(() -> listQueries(tenant).size() == 1);

    assertThat(gateway.send("DELETE", "/v1/issuers/app", "").getStatus()).isEqualTo(204);

    response.join().expectError(ErrorCode.UNAUTHENTICATED, "deleted or changed");
  }

  private static JsonNode listQueries(TestClient client) {
    return client.get("/v1/queries").expectOk().path("queries");
  }

  private static String formatQuery(String sql) {
    return Json.createObject().put("sql", sql).toString();
  }
}
