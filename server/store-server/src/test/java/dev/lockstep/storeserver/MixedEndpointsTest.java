package dev.lockstep.storeserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client whose endpoints may belong to different stores. */
class MixedEndpointsTest {
  private static final String LOCATION = "s3://bucket/prefix";

  @TempDir private Path directory;

  @Test
  void sendsNoWriteToOtherStoreThatWasUnreachableAtVerification() throws IOException {
    try (TestCluster primary = new TestCluster(directory.resolve("primary"), 1);
        TestCluster backup = new TestCluster(directory.resolve("backup"), 1);
        ObjectStore backupStore = backup.openStore(LOCATION);
        ObjectStore store =
            openStore(List.of(primary.getUrls().getFirst(), backup.getUrls().getFirst()))) {
      backup.stopMember(0);
      store.verifyEndpoints();
      assertThat(store.listUnverifiedEndpoints()).isEqualTo(backup.getUrls());
      backup.startMember(0);
      primary.stopMember(0);

      assertThatThrownBy(() -> store.putIfAbsent("key", new byte[1]))
          .isInstanceOf(LockstepException.class);

      assertThat(backupStore.streamObjects("")).isEmpty();
    }
  }

  @Test
  void usesMemberThatWasUnreachableAtVerificationAndDeletesProbe() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3);
        ObjectStore store = cluster.openStore(LOCATION)) {
      cluster.stopMember(2);
      store.verifyEndpoints();
      cluster.startMember(2);
      cluster.waitUntilReady();
      cluster.stopMember(0);

      TestCluster.waitUntil(
          "all members have found the probe",
          () -> store.listObjects(ConditionalPutProbe.KEY_PREFIX, null).objects().isEmpty());

      store.putIfAbsent("key", new byte[] {1});
      assertThat(store.getObject("key")).containsExactly(1);
    }
  }

  private static ObjectStore openStore(List<URI> endpoints) {
    return S3ObjectStore.open(
        S3Config.forEndpoints(LOCATION, endpoints, TestCluster.CREDENTIALS), Duration.ofSeconds(3));
  }
}
