package dev.lockstep.storeserver;

import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.Directories.replaceWithCopy;
import static dev.lockstep.storeserver.TestData.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Real servers that stop, freeze, and return with old, empty or damaged disks. */
class RecoveryTest {
  private final Map<String, byte[]> expectedObjects = new TreeMap<>();
  @TempDir private Path directory;
  private TestCluster cluster;
  private ObjectStore store;

  @AfterEach
  void stopCluster() {
    store.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void losesNothingWhenEveryDiskIsWipedInTurn(int memberCount) throws IOException {
    startCluster(memberCount);
    for (int index = 0; index < memberCount; index++) {
      cluster.stopMember(index);
      putObjects("while-down-" + index);
      deleteDirectory(cluster.getDataDirectory(index));
      cluster.startMember(index);
      cluster.waitUntilReady();
    }

    assertStoreHoldsExpectedObjects();
  }

  @Test
  void neitherLosesWritesNorResurrectsDeletesWithAnOldDisk() throws IOException {
    startCluster(3);
    List<String> deletedKeys = putObjects("deleted");
    cluster.stopMember(0);
    replaceWithCopy(directory.resolve("backup"), cluster.getDataDirectory(0));
    cluster.startMember(0);
    cluster.waitUntilReady();

    // Only members 0 and 1 see these changes, and member 0 then forgets them.
    cluster.stopMember(2);
    putObjects("new");
    assertThat(store.deleteObjects(deletedKeys)).isEmpty();
    deletedKeys.forEach(expectedObjects::remove);
    cluster.stopMember(0);
    cluster.stopMember(1);
    replaceWithCopy(cluster.getDataDirectory(0), directory.resolve("backup"));

    StoreServer staleMember = cluster.startMember(0);
    cluster.startMember(2);
    assertReadIsUnavailable("new/0");
    assertThat(staleMember.isReady()).isFalse();

    cluster.startMember(1);
    cluster.waitUntilReady();
    cluster.stopMember(1);
    assertStoreHoldsExpectedObjects();
    assertThatThrownBy(() -> store.putIfAbsent("new/0", new byte[1]))
        .isInstanceOf(ObjectAlreadyExistsException.class);
  }

  @Test
  @ExpectedToFail("journal/bugs/only-copy-on-old-disk-loses-writes.md")
  void keepsWritesIfTheOnlyMemberRestartsOnAnOldDisk() throws IOException {
    startCluster(1);
    cluster.stopMember(0);
    replaceWithCopy(directory.resolve("backup"), cluster.getDataDirectory(0));
    cluster.startMember(0);
    cluster.waitUntilReady();
    putObjects("new");
    cluster.stopMember(0);
    replaceWithCopy(cluster.getDataDirectory(0), directory.resolve("backup"));

    cluster.startMember(0);
    cluster.waitUntilReady();
    // The first client has seen the newer disk, and refuses this one.
    store.close();
    store = cluster.openStore("s3://bucket");

    assertStoreHoldsExpectedObjects();
  }

  @ParameterizedTest
  @CsvSource({"test-key,other-secret", "other-key,test-secret"})
  void keepsWorkingWhileAMemberHasOtherCredentials(String accessKeyId, String secret)
      throws IOException {
    startCluster(3);
    putObjects("before");
    cluster.stopMember(1);
    var credentials = new S3Credentials(accessKeyId, secret);
    StoreServer member = cluster.startMember(1, credentials);
    store.close();
    store = cluster.openStore("s3://bucket");

    putObjects("during");

    assertStoreHoldsExpectedObjects();
    assertThat(member.isReady()).isFalse();
    // The healthy members still refuse a client's wrong credentials for good.
    var config = S3Config.forEndpoints("s3://bucket", cluster.getUrls(), credentials);
    try (ObjectStore deniedStore = S3ObjectStore.open(config)) {
      assertThatThrownBy(() -> deniedStore.getObject("before/1"))
          .hasMessageContaining("check the store credentials");
    }
  }

  @Test
  void keepsWorkingWhileAMemberIsFrozen() throws IOException {
    startCluster(3);
    putObjects("before");
    cluster.stopMember(1);
    // Like a stopped process, this socket completes connections but never reads or answers.
    try (ServerSocket frozenMember = new ServerSocket()) {
      int port = cluster.getUrls().get(1).getPort();
      frozenMember.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 1024);
      putObjects("during");

      assertStoreHoldsExpectedObjects();
    }
  }

  @Test
  void readsFromAnotherReplicaIfAFileIsTruncated() throws IOException {
    startCluster(3);
    putObjects("a");
    cluster.stopMember(1);
    cluster.startMember(1);
    cluster.waitUntilReady();
    cluster.stopMember(2);
    cluster.startMember(2);
    cluster.waitUntilReady();
    for (Path file : MoreFiles.listFiles(cluster.getDataDirectory(0).resolve("objects"))) {
      Files.write(file, new byte[1]);
    }

    assertStoreHoldsExpectedObjects();
  }

  @Test
  void keepsObjectsAndDropsOrphanFilesAcrossARestart() throws IOException {
    startCluster(1);
    putObjects("a");
    cluster.stopMember(0);
    Path orphan = Files.createFile(cluster.getDataDirectory(0).resolve("objects/orphan"));
    cluster.startMember(0);

    assertStoreHoldsExpectedObjects();
    assertThat(orphan).doesNotExist();
    assertThat(store.deleteObjects(expectedObjects.keySet())).isEmpty();
    assertThat(cluster.getDataDirectory(0).resolve("objects")).isEmptyDirectory();
  }

  @Test
  void reportsATruncatedFileWithoutReplicasAsAnError() throws IOException {
    startCluster(1);
    putObjects("a");
    for (Path file : MoreFiles.listFiles(cluster.getDataDirectory(0).resolve("objects"))) {
      Files.write(file, new byte[1]);
    }

    assertReadIsUnavailable("a/0");
  }

  @Test
  void refusesADiskOfAnotherMemberList() throws IOException {
    startCluster(3);
    cluster.stopMember(0);
    var singleMember = StoreServerConfig.forLoopback(cluster.getDataDirectory(0), "key", "secret");

    assertThatThrownBy(() -> StoreServer.start(singleMember)).hasMessageContaining("member 0 of 3");
  }

  private void startCluster(int memberCount) throws IOException {
    cluster = new TestCluster(directory, memberCount);
    store = cluster.openStore("s3://bucket");
  }

  /** Writes one object that is stored as a file and several that are stored inline. */
  private List<String> putObjects(String prefix) {
    List<String> keys = IntStream.range(0, 6).mapToObj(index -> prefix + "/" + index).toList();
    for (String key : keys) {
      byte[] content = createContent(key.endsWith("/0") ? 600_000 : 2000, key.hashCode());
      store.putIfAbsent(key, content);
      expectedObjects.put(key, content);
    }
    return keys;
  }

  private void assertStoreHoldsExpectedObjects() {
    assertThat(store.streamObjects("").map(ObjectSummary::key))
        .containsExactlyElementsOf(expectedObjects.keySet());
    expectedObjects.forEach((key, content) -> assertThat(store.getObject(key)).isEqualTo(content));
  }

  private void assertReadIsUnavailable(String key) {
    try (S3Client client =
        SdkClients.createBuilder(cluster.getUrls().getFirst())
            .overrideConfiguration(config -> config.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .build()) {
      assertThatThrownBy(() -> client.getObjectAsBytes(get -> get.bucket("bucket").key(key)))
          .isInstanceOfSatisfying(
              S3Exception.class, error -> assertThat(error.statusCode()).isEqualTo(503));
    }
  }
}
