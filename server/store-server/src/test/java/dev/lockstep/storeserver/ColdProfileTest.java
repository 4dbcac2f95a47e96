package dev.lockstep.storeserver;

import static dev.lockstep.storeserver.TestCluster.CREDENTIALS;
import static dev.lockstep.storeserver.TestCluster.waitUntil;

import dev.lockstep.common.Futures;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

class ColdProfileTest {
  @Test
  void countsEachDeletedKeyAgainstTheRateOfItsBucket(@TempDir Path directory) {
    StoreServerConfig config =
        new StoreServerConfig(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            URI.create("http://127.0.0.1:0"),
            List.of(),
            directory,
            StoreProfile.parse("s3-cold"),
            CREDENTIALS.accessKeyId(),
            CREDENTIALS.secretAccessKey(),
            null,
            "");
    List<ObjectIdentifier> objects =
        IntStream.range(0, 1_000)
            .mapToObj(index -> ObjectIdentifier.builder().key(index + "/key").build())
            .toList();
    DeleteObjectsRequest request =
        DeleteObjectsRequest.builder().bucket("bucket").delete(all -> all.objects(objects)).build();

    try (StoreServer server = StoreServer.start(config);
        S3Client client = SdkClients.createBuilder(server.getUrl()).build()) {
      waitUntil(
          "a key is throttled",
          () ->
              Futures.mapConcurrently(
                      Collections.nCopies(20, request),
                      copy -> hasThrottledKey(client, copy),
                      Futures.VIRTUAL_THREADS)
                  .contains(true));
    }
  }

  private static boolean hasThrottledKey(S3Client client, DeleteObjectsRequest request) {
    try {
      return client.deleteObjects(request).errors().stream()
          .anyMatch(error -> error.code().equals("SlowDown"));
    } catch (S3Exception e) {
      if (e.statusCode() != 503) {
        throw e;
      }
      return false;
    }
  }
}
