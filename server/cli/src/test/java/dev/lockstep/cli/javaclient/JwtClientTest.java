package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.common.ErrorCode;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tenant with a JWT, on each interface of real nodes. */
class JwtClientTest extends JavaClientTestBase {
  private static final String ORIGIN = "https://app.example";

  private final String issuer = "https://portal.example/" + UUID.randomUUID();
  private String table;
  private ECKey key;

  @BeforeEach
  void createIssuer(@TempDir Path directory) throws Exception {
    table = createTable("id BIGINT");
    client.runTransaction(
        issuer,
        transaction -> {
          transaction.executeSql("INSERT INTO " + table + " VALUES (7), (8)");
          transaction.executeSql(
              "CREATE POLICY p ON " + table + " USING (id = lockstep_claim('tenant'))");
        });
    key = new ECKeyGenerator(Curve.P_256).generate();
    Path file =
        Files.writeString(
            directory.resolve("key.pem"),
            "-----BEGIN PUBLIC KEY-----\n%s\n-----END PUBLIC KEY-----\n"
                .formatted(Base64.getMimeEncoder().encodeToString(key.toPublicKey().getEncoded())));
    runCommand("issuer", "create", issuer, "--public-key", file, "--read", "other");
    runCommand(
        "issuer",
        "replace",
        issuer,
        "--public-key",
        file,
        "--read",
        "fleet",
        "--max-lifetime",
        "15m");
  }

  @Test
  void readsOnlyItsRowsUntilTheIssuerIsDeleted() throws Exception {
    String jwt = signJwt();
    int port =
        cluster.readClusterFile().processes().stream()
            .filter(process -> process.role() == Role.NODE)
            .findFirst()
            .orElseThrow()
            .pgPort();
    String url = "jdbc:postgresql://127.0.0.1:" + port + "/lockstep";
    assertThatThrownBy(() -> DriverManager.getConnection(url, "jwt", jwt + "AAAA"))
        .hasFieldOrPropertyWithValue("SQLState", "28P01");
    try (Connection connection = DriverManager.getConnection(url, "jwt", jwt);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT sum(id) FROM " + table)) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getLong(1)).isEqualTo(7);
      for (URI node : config.urls()) {
        try (LockstepClient tenant = LockstepClient.create(ClientConfig.of(List.of(node), jwt))) {
          assertThat(tenant.query(Query.of("FROM " + table)).getRows())
              .containsExactly(List.of(7L));
          assertThatThrownBy(() -> tenant.beginTransaction("key"))
              .satisfies(hasCode(ErrorCode.PERMISSION_DENIED));
        }
      }
      assertThat(runCommand("issuer", "list")).contains(issuer, "900000");

      runCommand("issuer", "delete", issuer);

      assertThatThrownBy(
              () ->
                  statement.executeQuery(
                      "SELECT count(*) FROM range(1000000000000000) WHERE hash(range) = 1"))
          .hasMessageContaining("deleted or changed");
    }
  }

  @Test
  void sharesOnlyQueriesWithOnlyTheConfiguredOrigin() throws Exception {
    HttpResponse<String> preflight = sendPreflight("/v1/query", ORIGIN);
    assertThat(preflight.statusCode()).isEqualTo(204);
    assertThat(preflight.headers().allValues("Access-Control-Allow-Origin"))
        .containsExactly(ORIGIN);
    assertThat(preflight.headers().firstValue("Access-Control-Allow-Headers").orElseThrow())
        .contains("Authorization");
    assertThat(sendPreflight("/v1/query", ORIGIN + ".other").statusCode()).isEqualTo(403);
    assertThat(sendPreflight("/v1/tokens", ORIGIN).statusCode()).isEqualTo(403);

    assertThat(queryAllowedOrigins(signJwt(), ORIGIN, 200)).containsExactly(ORIGIN);
    assertThat(queryAllowedOrigins("a.b.c", ORIGIN, 401)).containsExactly(ORIGIN);
    assertThat(queryAllowedOrigins(signJwt(), "null", 200)).isEmpty();
  }

  private List<String> queryAllowedOrigins(String jwt, String origin, int expectedStatus)
      throws Exception {
    HttpResponse<String> response =
        sendRequest(
            createNodeRequest(ClientConfig.of(config.urls(), jwt), "/v1/query")
                .header("Origin", origin)
                .POST(BodyPublishers.ofString("{\"sql\": \"FROM %s\"}".formatted(table))));
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    return response.headers().allValues("Access-Control-Allow-Origin");
  }

  private static HttpResponse<String> sendPreflight(String path, String origin) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(config.urls().getFirst().resolve(path))
            .method("OPTIONS", BodyPublishers.noBody())
            .headers("Origin", origin, "Access-Control-Request-Method", "POST"));
  }

  private static String runCommand(Object... arguments) {
    return CommandResult.runSuccessfully(clusterDirectory, arguments);
  }

  private String signJwt() throws JOSEException {
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.ES256),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("lockstep")
                .claim("exp", Instant.now().getEpochSecond() + 300)
                .claim("tenant", "7")
                .build());
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }
}
