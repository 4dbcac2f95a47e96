package dev.lockstep.storage.s3;

import static dev.lockstep.storage.s3.ScriptedServer.respondWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import dev.lockstep.storage.CacheMisses;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.StoreLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Credentials, encryption and checksums that AWS accounts commonly require. */
final class AwsDeploymentTest {
  private static final String ROLE = "arn:aws:iam::123456789012:role/lockstep";
  private static final S3Credentials STATIC_KEY = new S3Credentials("key", "secret");

  @TempDir Path directory;
  private final Properties originalProperties = (Properties) System.getProperties().clone();
  private final List<Headers> requests = new CopyOnWriteArrayList<>();

  @AfterEach
  void restoreProperties() {
    System.setProperties(originalProperties);
  }

  @Test
  void signsWithTheCredentialsOfAWebIdentity() throws IOException {
    Path token = Files.writeString(directory.resolve("token"), "identity");
    System.setProperty("aws.webIdentityTokenFile", token.toString());
    System.setProperty("aws.roleArn", ROLE);

    assertSignsWithRole("AssumeRoleWithWebIdentity", "");
  }

  @Test
  void signsWithTheCredentialsOfAnAssumedRole() throws IOException {
    assertSignsWithRole(
        "AssumeRole",
        """
        [default]
        role_arn = %s
        source_profile = base
        [profile base]
        aws_access_key_id = key
        aws_secret_access_key = secret
        """
            .formatted(ROLE));
  }

  @Test
  void sendsTheChecksumThatObjectLockAndOlderStoresRequire() throws IOException {
    try (ScriptedServer server = new ScriptedServer(recordRequest("<DeleteResult/>"));
        ObjectStore store = openStore(server, STATIC_KEY, null)) {
      store.putIfAbsent("a", new byte[] {'a'});
      store.deleteObjects(List.of("a"));
    }

    assertThat(requests.getFirst().getFirst("Content-MD5")).isEqualTo("DMF1ucDxtqgxw5niaXcmYQ==");
    assertThat(requests).allMatch(headers -> headers.containsKey("Content-MD5"));
  }

  @Test
  void namesTheKmsKeyInSingleAndMultipartUploads() throws IOException {
    HttpHandler created = recordRequest("<Result><UploadId>u</UploadId><ETag>e</ETag></Result>");
    try (ScriptedServer server = new ScriptedServer(created);
        ObjectStore store = openStore(server, STATIC_KEY, "alias/warehouse")) {
      store.putIfAbsent("a", new byte[41 << 20]);
      store.putIfAbsent("b", new byte[3 << 20]);
    }

    assertThat(requests)
        .extracting(headers -> headers.getFirst("x-amz-server-side-encryption-aws-kms-key-id"))
        .containsExactly("alias/warehouse", null, null, null, "alias/warehouse");
    assertThat(requests.getLast().getFirst("x-amz-server-side-encryption")).isEqualTo("aws:kms");
    assertThat(requests.subList(1, 3)).allMatch(part -> part.containsKey("Content-MD5"));
  }

  @Test
  void marksOnlyTheReadsOfCacheMisses() throws IOException {
    try (ScriptedServer server = new ScriptedServer(recordRequest("content"));
        ObjectStore store = openStore(server, STATIC_KEY, null)) {
      var _ = CacheMisses.runAsMiss(() -> store.getRange("a", 0, 3));
      var _ = store.getRange("a", 0, 4);
    }

    assertThat(requests)
        .extracting(
            headers -> headers.getFirst("Range") + " " + headers.getFirst("x-lockstep-cache-miss"))
        .containsOnly("bytes=0-2 true", "bytes=0-3 null");
  }

  private void assertSignsWithRole(String action, String profiles) throws IOException {
    String response =
        """
        <%1$sResponse><%1$sResult><Credentials><AccessKeyId>role-key</AccessKeyId>
        <SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken>
        <Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></%1$sResult></%1$sResponse>
        """
            .formatted(action);
    try (ScriptedServer tokenService = new ScriptedServer(respondWith(200, response));
        ScriptedServer server = new ScriptedServer(recordRequest(""))) {
      Path config = Files.writeString(directory.resolve("config"), profiles);
      System.setProperty("aws.configFile", config.toString());
      System.setProperty("aws.sharedCredentialsFile", directory.resolve("absent").toString());
      System.setProperty("aws.endpointUrlSts", tokenService.getUrl().toString());
      System.setProperty("aws.region", S3Config.DEFAULT_REGION);
      System.setProperty("aws.disableEc2Metadata", "true");
      try (ObjectStore store = openStore(server, null, null)) {
        store.putIfAbsent("a", new byte[1]);
      }
    }

    assertThat(requests.getFirst().getFirst("Authorization")).contains("Credential=role-key/");
    assertThat(requests.getFirst().getFirst("X-Amz-Security-Token")).isEqualTo("session");
  }

  private HttpHandler recordRequest(String body) {
    return exchange -> {
      requests.add(exchange.getRequestHeaders());
      respondWith(200, body).handle(exchange);
    };
  }

  private static ObjectStore openStore(
      ScriptedServer server, S3Credentials credentials, String kmsKeyId) {
    return S3ObjectStore.open(
        new S3Config(
            StoreLocation.parse("s3://bucket/prefix"),
            List.of(server.getUrl()),
            S3Config.DEFAULT_REGION,
            credentials,
            null,
            kmsKeyId));
  }
}
