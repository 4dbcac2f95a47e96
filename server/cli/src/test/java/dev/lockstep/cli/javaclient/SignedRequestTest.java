package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.Role;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a client with only a token can and cannot do in a real store. */
class SignedRequestTest extends JavaClientTestBase {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String FILE_NAME = "0123456789abcdef.parquet";
  private static final String WRITE = "\"write\": [\"fleet\"]";
  private static final Map<String, List<String>> CONDITION = Map.of("If-None-Match", List.of("*"));

  /** An endpoint that signs, and what a client sends to it. */
  private record Signer(ClientConfig sender, String path, String key) {
    HttpResponse<String> signRequest(
        String method, String objectKey, Map<String, List<String>> headers) throws Exception {
      String uri =
          cluster.readClusterFile().getUrls(Role.STORE).getFirst()
              + objectKey.substring("s3:/".length());
      return postJson(
          sender,
          path,
          key,
          JSON.writeValueAsString(
              Map.of("method", method, "uri", uri, "region", "us-east-1", "headers", headers)));
    }

    int getStatus(String method, String objectKey) throws Exception {
      return signRequest(method, objectKey, CONDITION).statusCode();
    }
  }

  @Test
  void uploadsInPartsWithOnlyAToken() throws Exception {
    String table = createTable("body BLOB");
    Random random = new Random(1);
    List<Object[]> rows = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      byte[] body = new byte[1 << 20];
      random.nextBytes(body);
      rows.add(new Object[] {body});
    }

    try (LockstepClient writer =
        LockstepClient.create(createTokenConfig(WRITE + ", \"principal\": \"job\""))) {
      writer.runTransaction(
          "parts", transaction -> transaction.append(table, MemoryRows.of(List.of("body"), rows)));
    }

    assertThat(client.query(Query.of("SELECT count(DISTINCT body) FROM " + table)).getRows())
        .containsExactly(List.of(20L));
  }

  @Test
  void uploadsWithOwnCredentialsWithoutSignatures() throws Exception {
    String table = createTable("id BIGINT, total BIGINT");
    try (FaultyProxy proxy =
            new FaultyProxy(config.urls().getFirst(), (request, _) -> request.endsWith("/sign"));
        LockstepClient writer =
            LockstepClient.create(
                config
                    .withUrls(List.of(proxy.getUrl()))
                    .withStoreCredentials(cluster.readClusterFile().storeCredentials()))) {
      writer.runTransaction("direct", transaction -> transaction.append(table, createRow(1, 2)));
    }

    assertThat(readRows(table)).containsExactly(List.of(1L, 2L));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/store-enforces-its-own-rights.md",
      withExceptions = AssertionError.class)
  void hidesOtherFilesFromAWriterWithOwnCredentials() throws Exception {
    client.runTransaction(
        "unrelated",
        transaction -> {
          transaction.executeSql("CREATE SCHEMA unrelated");
          transaction.executeSql(
              "CREATE TABLE unrelated.t AS SELECT md5(range::TEXT) AS text FROM range(200000)");
        });
    JsonNode attempt =
        JSON.readTree(postJson(createTokenConfig(WRITE), "/v1/intents", "listing", "{}").body());
    ClusterFile file = cluster.readClusterFile();

    try (ObjectStore store =
        S3ObjectStore.open(
            S3Config.forEndpoints(
                attempt.requiredAt("/store/location").asText(),
                file.getUrls(Role.STORE),
                file.storeCredentials()))) {
      // The attempt has staged nothing, so every file is another writer's.
      assertThat(store.streamObjects("data/").map(object -> store.getObject(object.key()).length))
          .isEmpty();
    }
  }

  @Test
  void limitsSignaturesToNewObjectsOfAnOpenAttempt() throws Exception {
    ClientConfig writer = createTokenConfig(WRITE);
    JsonNode attempt = JSON.readTree(postJson(writer, "/v1/intents", "own", "{}").body());
    JsonNode other = JSON.readTree(postJson(writer, "/v1/intents", "other", "{}").body());
    String location = attempt.requiredAt("/store/location").asText();
    String prefix = location + attempt.required("staging_prefix").asText();
    String attemptPath = "/v1/intents/" + attempt.required("attempt").asText();
    Signer signer = new Signer(writer, attemptPath + "/sign", "own");

    HttpResponse<String> signature = signer.signRequest("PUT", prefix + FILE_NAME, CONDITION);
    HttpResponse<String> readSignature = signer.signRequest("GET", prefix + FILE_NAME, Map.of());
    assertThat(signer.signRequest("PUT", prefix + FILE_NAME, Map.of()).statusCode()).isEqualTo(403);
    assertThat(signer.getStatus("PUT", prefix + "0.pack")).isEqualTo(403);
    assertThat(
            signer.getStatus(
                "PUT", location + other.required("staging_prefix").asText() + FILE_NAME))
        .isEqualTo(403);
    assertThat(signer.getStatus("GET", location + "access/log/0000000000000001")).isEqualTo(403);
    for (Signer stranger :
        List.of(
            new Signer(writer, signer.path(), "other"),
            new Signer(
                createTokenConfig(WRITE + ", \"principal\": \"x\""), signer.path(), "own"))) {
      assertThat(stranger.signRequest("GET", prefix + FILE_NAME, Map.of()).body())
          .contains("ATTEMPT_DISCARDED");
    }
    assertThat(
            new Signer(createTokenConfig("\"read\": [\"*\"]"), signer.path(), "own")
                .getStatus("GET", prefix + FILE_NAME))
        .isEqualTo(403);

    assertThat(sendSigned(signature, "PUT", "first", "If-None-Match", "*").statusCode())
        .isEqualTo(200);
    assertThat(sendSigned(signature, "PUT", "second", "If-None-Match", "*").statusCode())
        .isEqualTo(412);
    assertThat(sendSigned(signature, "PUT", "second", "If-Match", "*").statusCode()).isEqualTo(403);
    assertThat(
            sendSigned(signature, "PUT", "second", "If-None-Match", "*", "If-Match", "*")
                .statusCode())
        .isNotEqualTo(200);
    assertThat(
            sendSigned(
                    signature,
                    "PUT",
                    "",
                    "If-None-Match",
                    "*",
                    "x-amz-copy-source",
                    location.substring("s3:/".length()) + "warehouse-id")
                .statusCode())
        .isEqualTo(403);
    assertThat(sendSigned(readSignature, "GET", "", "Range", "bytes=0-").body()).isEqualTo("first");

    var _ =
        sendRequest(
            createNodeRequest(writer, attemptPath).header("Idempotency-Key", "own").DELETE());
    assertThat(signer.signRequest("GET", prefix + FILE_NAME, Map.of()).body())
        .contains("ATTEMPT_DISCARDED");
  }

  @Test
  void endsAReadSignatureWithinTheTimeOfARevocation() throws Exception {
    ClientConfig writer = createTokenConfig(WRITE);
    JsonNode attempt = JSON.readTree(postJson(writer, "/v1/intents", "expiry", "{}").body());
    String key =
        attempt.requiredAt("/store/location").asText()
            + attempt.required("staging_prefix").asText()
            + FILE_NAME;
    HttpResponse<String> signature =
        new Signer(
                writer, "/v1/intents/" + attempt.required("attempt").asText() + "/sign", "expiry")
            .signRequest("GET", key, Map.of());
    assertThat(sendSigned(signature, "GET", "", "Range", "bytes=0-").statusCode()).isEqualTo(404);

    Thread.sleep(Duration.ofSeconds(30));

    assertThat(sendSigned(signature, "GET", "", "Range", "bytes=0-").body())
        .contains("RequestTimeTooSkewed");
    assertThat(signature.headers().firstValue("Cache-Control")).contains("no-cache");
  }

  @Test
  void signsOnlyReadsOfTheFilesOfAnExport() throws Exception {
    String rows = " AS SELECT range AS id, md5(range::TEXT) AS text FROM range(200000)";
    long version =
        client
            .runTransaction(
                "tables",
                transaction ->
                    List.of(
                            "CREATE SCHEMA open",
                            "CREATE TABLE open.t" + rows,
                            "CREATE TABLE fleet.hidden" + rows,
                            "INSERT INTO open.t VALUES (1, 'packed')",
                            "INSERT INTO fleet.hidden VALUES (1, 'packed')")
                        .forEach(transaction::executeSql))
            .version();
    ClientConfig reader = createTokenConfig("\"read\": [\"open\"]");
    String path = "/iceberg/v1/" + version + "/namespaces/open/tables/t";
    String hiddenPath = "/iceberg/v1/" + version + "/namespaces/fleet/tables/hidden";
    String hiddenMetadata =
        JSON.readTree(sendRequest(createNodeRequest(config, hiddenPath)).body())
            .required("metadata-location")
            .asText();
    String directory =
        JSON.readTree(sendRequest(createNodeRequest(reader, path)).body())
                .requiredAt("/metadata/location")
                .asText()
            + "/";
    String location = directory.substring(0, directory.indexOf("exports/"));
    Signer signer = new Signer(reader, path + "/sign", "unused");

    List<String> signedKeys = new ArrayList<>();
    ClusterFile file = cluster.readClusterFile();
    try (ObjectStore store =
        S3ObjectStore.open(
            S3Config.forEndpoints(location, file.getUrls(Role.STORE), file.storeCredentials()))) {
      for (String key : store.streamObjects("").map(object -> location + object.key()).toList()) {
        assertThat(signer.getStatus("PUT", key)).isEqualTo(403);
        if (signer.getStatus("GET", key) != 403) {
          signedKeys.add(key);
          assertThat(
                  sendSigned(
                          signer.signRequest("GET", key, Map.of()), "GET", "", "Range", "bytes=0-3")
                      .statusCode())
              .isEqualTo(206);
        }
      }
    }

    assertThat(signedKeys).anyMatch(key -> key.startsWith(directory));
    assertThat(signedKeys)
        .filteredOn(key -> !key.startsWith(directory))
        .singleElement()
        .asString()
        .endsWith(".parquet");
    assertThat(
            new Signer(config, hiddenPath + "/sign", "unused")
                .getStatus("GET", signedKeys.getFirst()))
        .isEqualTo(403);
    assertThat(new Signer(reader, hiddenPath + "/sign", "unused").getStatus("GET", hiddenMetadata))
        .isEqualTo(403);
  }

  private static HttpResponse<String> sendSigned(
      HttpResponse<String> signature, String method, String body, String... headers)
      throws Exception {
    assertThat(signature.statusCode()).as(signature.body()).isEqualTo(200);
    JsonNode fields = JSON.readTree(signature.body());
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(fields.required("uri").asText()))
            .method(method, BodyPublishers.ofString(body))
            .headers(headers);
    fields
        .required("headers")
        .forEachEntry((name, values) -> request.header(name, values.required(0).asText()));
    return sendRequest(request);
  }
}
