package dev.lockstep.storeserver.replication;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.lockstep.storeserver.Directories.deleteDirectory;
import static dev.lockstep.storeserver.Directories.replaceWithCopy;
import static dev.lockstep.storeserver.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TombstonePurgeTest {
  /** Three members have a single shard. */
  private static final int MEMBER_COUNT = 3;

  @TempDir private Path directory;
  private FaultyNetwork network;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new FaultyNetwork(directory, MEMBER_COUNT, 1);
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void purgesTombstonesAndKeepsObjects() throws IOException {
    putKey("live");
    for (int index = 0; index < 20; index++) {
      putKey("key-" + index);
      deleteKey("key-" + index);
    }

    purgeUntilEntryCount(1);

    assertKeysOnEveryMajority("live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotReviveObjectOfOldDisk(boolean isOtherDiskEmpty) throws IOException {
    putKey("deleted");
    putKey("live");
    backUpDisk(1);
    deleteKey("deleted");
    putKey("new");
    purgeUntilEntryCount(2);

    network.stopMember(1);
    replaceWithCopy(network.getDataDirectory(1), getBackup(1));
    if (isOtherDiskEmpty) {
      network.stopMember(2);
      deleteDirectory(network.getDataDirectory(2));
      // The old disk cannot fence this member, so it is copied before its own catch-up.
      loseMessagesTo(2);
      network.startMember(2);
    }
    network.startMember(1);
    LocalMember thirdMember = network.getMember(2);
    waitUntil("member 2 has caught up", thirdMember::isCaughtUp);
    network.setInterceptor(FaultyNetwork.RELIABLE);
    network.waitUntilCaughtUp();

    assertKeysOnEveryMajority("live", "new");
  }

  @Test
  void doesNotReviveObjectOfReplicaThatMissedItsDelete() throws IOException {
    putKey("deleted");
    backUpDisk(2);
    network.setInterceptor(
        (target, request, delivery) -> {
          if (target == 2 && (request.hasAccept() || request.hasRepair())) {
            throw new IOException("injected loss");
          }
          return delivery.deliver();
        });
    deleteKey("deleted");
    putKey("live");

    purgeTombstones();

    assertKeysOnEveryMajority("live");
  }

  @Test
  void refusesLateAcceptOfPurgedKey() throws IOException {
    List<FaultyNetwork.Delivery> accepts = new CopyOnWriteArrayList<>();
    network.setInterceptor(
        (_, request, delivery) -> {
          if (request.getAccept().getVersion().getExists()) {
            accepts.add(delivery);
          }
          return delivery.deliver();
        });
    putKey("deleted");
    deleteKey("deleted");
    purgeUntilEntryCount(0);

    assertThat(accepts.getFirst().deliver().getStatus()).isNotEqualTo(ReplicaResponse.Status.OK);
    assertKeysOnEveryMajority();
  }

  @Test
  void doesNotRepeatWriteWhoseSuccessorWasPurged() {
    WriteProposal proposal = new WriteProposal(createPut("key"));
    var _ = proposal.chooseVersion(ObjectVersion.getDefaultInstance(), 5, 0);

    assertThatThrownBy(() -> proposal.chooseVersion(ObjectVersion.getDefaultInstance(), 9, 8))
        .hasMessageContaining("unknown");
  }

  @Test
  void doesNotReviveObjectsOfOldDiskAfterSplit() throws IOException {
    for (int index = 0; index < 10; index++) {
      putKey("key-" + index);
    }
    backUpDisk(1);
    for (int index = 0; index < 10; index++) {
      deleteKey("key-" + index);
    }
    purgeUntilEntryCount(0);
    Placement.Builder split = network.getMember(0).getTopology().placement().toBuilder();
    split.setEpoch(1).getShardsBuilder(0).setEpoch(1);
    var _ = network.getMembership(0).proposePlacement(split.addShards(split.getShards(0)).build());

    network.stopMember(1);
    replaceWithCopy(network.getDataDirectory(1), getBackup(1));
    network.startMember(1);
    network.waitUntilCaughtUp();

    assertKeysOnEveryMajority("m/placement");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void equalsModelUnderConcurrentPurgesPartitionsAndOldDisks(long seed) throws IOException {
    Random random = new Random(seed);
    AtomicBoolean isStopped = new AtomicBoolean();
    Thread purger =
        Thread.startVirtualThread(
            () -> {
              while (!isStopped.get()) {
                // Faults abort a pass at any step.
                var _ = catchException(this::purgeTombstones);
                sleepUninterruptibly(Duration.ofMillis(2));
              }
            });
    Set<String> expectedKeys = new TreeSet<>();
    try {
      for (int stepIndex = 0; stepIndex < 15; stepIndex++) {
        for (int writeIndex = 0; writeIndex < 8; writeIndex++) {
          String key = "key-" + random.nextInt(12);
          boolean isPut = expectedKeys.add(key) || !expectedKeys.remove(key);
          waitUntil(
              "the write has a known outcome",
              () -> catchException(isPut ? () -> putKey(key) : () -> deleteKey(key)) == null);
        }
        network.setInterceptor(FaultyNetwork.RELIABLE);
        injectFault(random);
        assertThat(listKeys(random.nextInt(MEMBER_COUNT))).containsExactlyElementsOf(expectedKeys);
      }
    } finally {
      isStopped.set(true);
      joinUninterruptibly(purger);
    }
    network.setInterceptor(FaultyNetwork.RELIABLE);
    purgeUntilEntryCount(expectedKeys.size());
    assertKeysOnEveryMajority(expectedKeys.toArray(String[]::new));
  }

  private void injectFault(Random random) throws IOException {
    int index = random.nextInt(MEMBER_COUNT);
    int fault = random.nextInt(5);
    if (fault == 0 || !Files.exists(getBackup(index))) {
      backUpDisk(index);
    } else if (fault == 1) {
      loseMessagesTo(index);
    } else {
      network.stopMember(index);
      if (fault == 2) {
        deleteDirectory(network.getDataDirectory(index));
      } else {
        replaceWithCopy(network.getDataDirectory(index), getBackup(index));
      }
      network.startMember(index);
      network.waitUntilCaughtUp();
    }
  }

  /** The first restart gives the disk every write. */
  private void backUpDisk(int index) throws IOException {
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      network.stopMember(index);
      replaceWithCopy(getBackup(index), network.getDataDirectory(index));
      network.startMember(index);
      network.waitUntilCaughtUp();
    }
  }

  private Path getBackup(int index) {
    return directory.resolve("backup-" + index);
  }

  private void loseMessagesTo(int index) {
    network.setInterceptor(
        (target, _, delivery) -> {
          if (target == index) {
            throw new IOException("injected loss");
          }
          return delivery.deliver();
        });
  }

  private void purgeTombstones() throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      network.getMember(index).purgeTombstones();
    }
  }

  /** A key on which the replicas differ needs another pass. */
  private void purgeUntilEntryCount(int expectedCount) throws IOException {
    for (int passCount = 0; !countEntriesPerMember().equals(Set.of(expectedCount)); passCount++) {
      assertThat(passCount).as("entry counts %s", countEntriesPerMember()).isLessThan(100);
      purgeTombstones();
      sleepUninterruptibly(Duration.ofMillis(passCount));
    }
  }

  private Set<Integer> countEntriesPerMember() throws IOException {
    var scan = ReplicaRequest.newBuilder().setScan(ReplicaRequest.Scan.newBuilder().setLimit(100));
    Set<Integer> counts = new TreeSet<>();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      counts.add(network.getMember(index).sendRequest(scan.build()).getPage().getEntriesCount());
    }
    return counts;
  }

  private void assertKeysOnEveryMajority(String... expectedKeys) throws IOException {
    for (int index = 0; index < MEMBER_COUNT; index++) {
      loseMessagesTo((index + 1) % MEMBER_COUNT);
      assertThat(listKeys(index)).containsExactly(expectedKeys);
    }
  }

  private List<String> listKeys(int index) throws IOException {
    return Streams.stream(
            network.getMember(index).getKeyspace().listObjects(ByteString.EMPTY, ByteString.EMPTY))
        .map(object -> object.key().toStringUtf8())
        .toList();
  }

  private void putKey(String key) throws IOException {
    var _ = network.getMember(0).getKeyspace().applyWrite(createPut(key));
  }

  private void deleteKey(String key) throws IOException {
    var _ =
        network
            .getMember(0)
            .getKeyspace()
            .applyWrite(Write.createDelete(ByteString.copyFromUtf8(key)));
  }

  private static Write createPut(String name) {
    ByteString key = ByteString.copyFromUtf8(name);
    ObjectVersion version =
        ObjectVersion.newBuilder()
            .setId(ContentFiles.generateId())
            .setExists(true)
            .setSize(key.size())
            .setEtagBytes(key)
            .build();
    return new Write(key, version, new StagedContent.Inline(key), _ -> true);
  }
}
