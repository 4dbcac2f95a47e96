package dev.lockstep.storeserver.contract;

import dev.lockstep.storeserver.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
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

  private boolean tryCreateBucket() {
    try (S3Client client = createSdkClient()) {
      client.createBucket(request -> request.bucket(BUCKET));
      return true;
    } catch (SdkException e) {
      return false;
    }
  }
}
