package dev.lockstep.storeserver;

import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.Directories.replaceWithCopy;
import static dev.lockstep.storeserver.TestCluster.waitUntil;
import static dev.lockstep.storeserver.TestData.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.lockstep.common.Futures;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real servers that are added, removed and replaced while a client writes and reads. */
class MemberChangeTest {
  private final Map<String, byte[]> expectedObjects = new ConcurrentSkipListMap<>();
  @TempDir private Path directory;
  private TestCluster cluster;
  private ObjectStore store;

  @AfterEach
  void stopCluster() {
    store.close();
    cluster.close();
  }

  @Test
  void replacesAllMembersWithoutAFailedRequest() throws IOException {
    startCluster(3, _ -> "");
    cluster.stopMember(1);
    replaceWithCopy(directory.resolve("old-disk"), cluster.getDataDirectory(1));
    cluster.startMember(1);
    cluster.waitUntilReady();
    List<Integer> added = IntStream.range(0, 4).mapToObj(_ -> cluster.startCandidate()).toList();
    store.close();
    store = cluster.openStore("s3://bucket");
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; !isStopped.get(); index++) {
                putObject("during/" + index);
                assertThat(store.deleteObjects(List.of(putObject("deleted/" + index)))).isEmpty();
                expectedObjects.remove("deleted/" + index);
                assertThat(store.streamObjects("before/")).hasSize(20);
              }
            });

    changeMembers(added, List.of(0));
    // This disk knows only the first placement.
    cluster.stopMember(1);
    replaceWithCopy(cluster.getDataDirectory(1), directory.resolve("old-disk"));
    waitUntil("member 1 has caught up", cluster.startMember(1)::isReady);
    changeMembers(List.of(), List.of(1, 2));
    isStopped.set(true);
    Futures.await(load);

    for (int index = 0; index < 3; index++) {
      Path objects = cluster.getDataDirectory(index).resolve("objects");
      waitUntil("a removed member has deleted its copies", () -> countFiles(objects) == 0);
      cluster.stopMember(index);
    }
    for (int index : added) {
      cluster.stopMember(index);
      deleteDirectory(cluster.getDataDirectory(index));
      waitUntil("an empty member has caught up", cluster.startMember(index)::isReady);
    }
    assertStoreHoldsExpectedObjects();
  }

  @Test
  void replacesAMemberThatIsDown() {
    startCluster(3, _ -> "");
    cluster.stopMember(0);
    putObject("while-down");

    changeMembers(List.of(cluster.startCandidate()), List.of(0));

    cluster.stopMember(1);
    store.close();
    store = cluster.openStore("s3://bucket");
    putObject("after");
    assertStoreHoldsExpectedObjects();
  }

  @Test
  void survivesTheLossOfAZoneOfNeighbors() {
    startCluster(6, index -> "zone-" + index / 2);
    try (StoreAdmin admin = cluster.openAdmin()) {
      waitUntil(
          "the copies have spread over the zones",
          () -> {
            StoreAdmin.Summary summary = admin.fetchSummary();
            return summary.isSettled()
                && summary.members().stream().noneMatch(member -> member.zone().isEmpty());
          });
    }

    cluster.stopMember(0);
    cluster.stopMember(1);

    putObject("after");
    assertStoreHoldsExpectedObjects();
  }

  @Test
  void refusesChangesThatWouldHarmTheStore() throws IOException {
    startCluster(3, _ -> "");
    List<URI> first = List.of(cluster.getUrls().getFirst());
    URI unused = URI.create("http://127.0.0.1:" + TestCluster.findFreePorts(1).getFirst());
    try (StoreAdmin admin = cluster.openAdmin();
        TestCluster other = new TestCluster(directory.resolve("other"), 3)) {
      assertThatThrownBy(() -> admin.changeMembers(List.of(), first))
          .hasMessageContaining("would go from 3 to 2");
      assertThatThrownBy(() -> admin.changeMembers(List.of(), List.of(unused)))
          .hasMessageContaining("is not among the members");
      assertThatThrownBy(() -> admin.changeMembers(List.of(unused), first))
          .hasMessageContaining("start it first");
      changeMembers(List.of(cluster.startCandidate()), List.of());
      assertThatThrownBy(() -> admin.changeMembers(other.getUrls(), first))
          .hasMessageContaining("is a member of another store");
      try (StoreAdmin otherAdmin = other.openAdmin()) {
        assertThat(otherAdmin.fetchSummary().members()).hasSize(3);
      }
    }
    assertStoreHoldsExpectedObjects();
  }

  private void startCluster(int memberCount, IntFunction<String> zones) {
    cluster = new TestCluster(directory, memberCount, null, zones);
    store = cluster.openStore("s3://bucket");
    IntStream.range(0, 20).forEach(index -> putObject("before/" + index));
  }

  private void changeMembers(List<Integer> addedIndexes, List<Integer> removedIndexes) {
    try (StoreAdmin admin = cluster.openAdmin()) {
      admin.changeMembers(
          addedIndexes.stream().map(cluster.getUrls()::get).toList(),
          removedIndexes.stream().map(cluster.getUrls()::get).toList());
      waitUntil("the shards have moved", () -> admin.fetchSummary().isSettled());
    }
  }

  private String putObject(String key) {
    byte[] content = createContent(key.endsWith("0") ? 600_000 : 2000, key.hashCode());
    store.putIfAbsent(key, content);
    expectedObjects.put(key, content);
    return key;
  }

  private static int countFiles(Path directory) {
    try {
      return MoreFiles.listFiles(directory).size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertStoreHoldsExpectedObjects() {
    assertThat(store.streamObjects("").map(ObjectSummary::key))
        .containsExactlyElementsOf(expectedObjects.keySet());
    expectedObjects.forEach((key, content) -> assertThat(store.getObject(key)).isEqualTo(content));
  }
}
