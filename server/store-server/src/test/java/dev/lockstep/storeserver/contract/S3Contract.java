package dev.lockstep.storeserver.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lockstep.storage.MultipartUpload;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import dev.lockstep.storeserver.SdkClients;
import dev.lockstep.storeserver.TestCluster;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** The contract for {@link S3ObjectStore}, with one server per class and a prefix per test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class S3Contract extends ObjectStoreContract {
  static final String BUCKET = "contract";

  abstract List<URI> getEndpoints();

  @Override
  ObjectStore openStore() {
    String location = "s3://" + BUCKET + "/" + UUID.randomUUID();
    return S3ObjectStore.open(
        S3Config.forEndpoints(location, getEndpoints(), TestCluster.CREDENTIALS));
  }

  @Override
  String createForeignObject(byte[] content) {
    String key = "foreign/" + UUID.randomUUID();
    try (S3Client client = createSdkClient()) {
      client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
    }
    return "s3://" + BUCKET + "/" + key;
  }

  S3Client createSdkClient() {
    return SdkClients.createBuilder(getEndpoints().getFirst()).build();
  }

  @Test
  @Timeout(120)
  void estimatesServerTimeFromListing() {
    // A slow response does not count.
    while (store.estimateServerTime().isEmpty()) {
      var _ = store.listObjects("", null);
    }

    assertThat(store.estimateServerTime().orElseThrow())
        .isCloseTo(Instant.now(), within(Duration.ofMinutes(1)));
  }

  @Test
  void copiesAnObjectOnTheServer() {
    byte[] content = {1, 2, 3};
    String sourceKey = createForeignObject(content);

    assertThat(store.tryCopyObject(sourceKey, "copy of+it")).isTrue();
    assertThat(store.getObject("copy of+it")).isEqualTo(content);
    assertThat(store.tryCopyObject(sourceKey + "-absent", "other")).isFalse();
    assertThat(store.findSize("other")).isEmpty();
  }

  @Test
  void listsAndAbortsUnfinishedUploads() {
    try (S3Client client = createSdkClient()) {
      String key = store.getLocation().prefix() + "unfinished";
      client.createMultipartUpload(request -> request.bucket(BUCKET).key(key));
    }

    List<MultipartUpload> uploads = store.listMultipartUploads("unfinished");
    assertThat(uploads).extracting(MultipartUpload::key).containsExactly("unfinished");
    assertThat(store.listObjects("", null).objects()).isEmpty();

    store.abortMultipartUpload(uploads.getFirst());
    store.abortMultipartUpload(uploads.getFirst());
    assertThat(store.listMultipartUploads("unfinished")).isEmpty();
  }
}
