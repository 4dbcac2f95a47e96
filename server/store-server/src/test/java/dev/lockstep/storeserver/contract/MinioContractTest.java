package dev.lockstep.storeserver.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3RequestSigner;
import dev.lockstep.storeserver.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** Checks the contract against an independent S3 server, if its binary is given. */
@EnabledIfEnvironmentVariable(named = MinioContractTest.BINARY_VARIABLE, matches = ".+")
class MinioContractTest extends S3Contract {
  static final String BINARY_VARIABLE = "LOCKSTEP_MINIO_BINARY";

  private Process process;
  private URI endpoint;

  @BeforeAll
  void startMinio(@TempDir Path serverDirectory) throws IOException {
    endpoint = URI.create("http://127.0.0.1:" + TestCluster.findFreePorts(1).getFirst());
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getenv(BINARY_VARIABLE),
                "server",
                "--address=" + endpoint.getAuthority(),
                "--certs-dir=" + serverDirectory.resolve("certs"),
                serverDirectory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(serverDirectory.resolve("minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", TestCluster.CREDENTIALS.accessKeyId(),
                "MINIO_ROOT_PASSWORD", TestCluster.CREDENTIALS.secretAccessKey(),
                "MINIO_BROWSER", "off",
                "MINIO_UPDATE", "off",
                "MINIO_CALLHOME_ENABLE", "off"));
    process = builder.start();
    TestCluster.waitUntil("MinIO has created the bucket", this::tryCreateBucket);
  }

  @AfterAll
  void stopMinio() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Override
  List<URI> getEndpoints() {
    return List.of(endpoint);
  }

  @Test
  void signedPutNeitherCopiesNorExtracts() throws Exception {
    assertThat(sendSignedPut("plain", "Content-Type", "text/plain")).isEqualTo(200);
    assertThat(
            sendSignedPut(
                "chosen-etag",
                "x-minio-source-etag",
                "none",
                "x-minio-source-replication-request",
                "true"))
        .isEqualTo(200);

    for (String source : List.of("plain", "chosen-etag")) {
      assertThat(sendSignedPut("copy", "x-amz-copy-source", "/" + BUCKET + "/signed/" + source))
          .isEqualTo(412);
    }
    assertThat(sendSignedPut("archive", "x-amz-meta-snowball-auto-extract", "true")).isEqualTo(403);
  }

  private int sendSignedPut(String name, String... unsignedHeaders) throws Exception {
    URI uri = endpoint.resolve("/" + BUCKET + "/signed/" + name);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).PUT(BodyPublishers.noBody()).headers(unsignedHeaders);
    new S3RequestSigner(
            S3Config.forEndpoints("s3://" + BUCKET, getEndpoints(), TestCluster.CREDENTIALS),
            Optional::empty)
        .signRequest(new RequestSigner.Request("PUT", uri, S3Config.DEFAULT_REGION, Map.of()))
        .forEach((header, values) -> request.header(header, values.getFirst()));
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.build(), BodyHandlers.discarding()).statusCode();
    }
  }

  private boolean tryCreateBucket() {
    try (S3Client client = createSdkClient()) {
      client.createBucket(request -> request.bucket(BUCKET));
      return true;
    } catch (SdkException e) {
      return false;
    }
  }
}
