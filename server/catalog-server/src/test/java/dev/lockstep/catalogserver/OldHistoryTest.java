package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.zookeeper.DigestAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Full restarts on disks of an earlier release, which have no epoch links. Each transaction creates
 * one znode, and the first epoch had three.
 */
final class OldHistoryTest extends EnsembleTest {
  private static final int FIRST_EPOCH_COUNT = 3;

  /** Member 0 has lost the end of the first epoch. The counts are those of the second epoch. */
  @ParameterizedTest
  @CsvSource({"2, 2, 2", "3, 2, 1", "2, 1, 2", "1, 2, 2"})
  void replacesAHistoryThatLostWholeRecords(int damagedCount, int secondCount, int thirdCount)
      throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, null);
    writeDisk(0, FIRST_EPOCH_COUNT - 1, damagedCount);
    writeDisk(1, FIRST_EPOCH_COUNT, secondCount);
    writeDisk(2, FIRST_EPOCH_COUNT, thirdCount);

    assertRecoversTransactions(2);
  }

  /** Member 0 has no log of the second epoch, and is the most advanced in the third. */
  @Test
  void replacesAHistoryWithoutTheLogOfOneEpoch() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, null);
    for (int index = 0; index < 3; index++) {
      writeDisk(index, FIRST_EPOCH_COUNT, index == 0 ? 0 : 2);
      writeLog(getHistoryRoot(index), listZxids(3, index == 0 ? 2 : 1));
      new HistoryFiles(getHistoryRoot(index)).writeEpochs(3, 3);
    }

    assertRecoversTransactions(2);
  }

  @Test
  void replacesAHistoryThatLostWholeRecordsAlthoughAnotherDiskIsOld() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 5, null);
    writeDisk(0, FIRST_EPOCH_COUNT - 1, 3);
    writeDisk(1, 1, 0);
    for (int index = 2; index < 5; index++) {
      writeDisk(index, FIRST_EPOCH_COUNT, 2);
    }

    assertRecoversTransactions(2);
  }

  @Test
  void copiesNoDamagedHistoryToMembersThatWereUpgradedEarlier() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, null);
    writeDisk(0, FIRST_EPOCH_COUNT - 1, 3);
    for (int index = 1; index < 3; index++) {
      writeDisk(index, FIRST_EPOCH_COUNT, 2);
      Files.createFile(ensemble.getConfig(index).dataDirectory().resolve("members-3"));
    }

    assertRecoversTransactions(2);
  }

  @Test
  void keepsTheMostAdvancedOfIntactHistories() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, null);
    writeDisk(0, FIRST_EPOCH_COUNT, 3);
    writeDisk(1, FIRST_EPOCH_COUNT, 1);
    writeDisk(2, FIRST_EPOCH_COUNT, 1);

    assertRecoversTransactions(3);
  }

  /** A snapshot is written during later transactions, so it can hold more than its zxid says. */
  @ParameterizedTest
  @CsvSource({"1", "3"})
  void keepsAnIntactHistoryWhoseSnapshotHoldsLaterTransactions(int snapshotCounter)
      throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, null);
    writeDisk(0, FIRST_EPOCH_COUNT, 3);
    writeSnapshot(0, snapshotCounter);
    writeDisk(1, FIRST_EPOCH_COUNT, 1);
    writeDisk(2, FIRST_EPOCH_COUNT, 1);

    assertRecoversTransactions(3);
  }

  @Test
  void replacesADamagedHistoryWhoseSnapshotIsNewerThanTheEndOfAnother() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 3, null);
    writeDisk(0, FIRST_EPOCH_COUNT - 1, 3);
    writeSnapshot(0, 3);
    writeDisk(1, FIRST_EPOCH_COUNT, 2);
    writeDisk(2, FIRST_EPOCH_COUNT, 2);

    assertRecoversTransactions(2);
  }

  /** Checks that every member has the first epoch, and {@code count} transactions of the second. */
  private void assertRecoversTransactions(int count) throws InterruptedException {
    ensemble.startAll();
    List<String> expectedNames =
        LongStream.concat(listZxids(1, FIRST_EPOCH_COUNT), listZxids(2, count))
            .mapToObj(OldHistoryTest::getZnodeName)
            .toList();
    for (int index = 0; index < ensemble.getConfig(0).members().size(); index++) {
      DataTree tree =
          ensemble
              .startMember(index)
              .getPeer()
              .getServer()
              .orElseThrow()
              .getZKDatabase()
              .getDataTree();
      assertThat(tree.getNode("/").getChildren()).containsAll(expectedNames);
    }
  }

  private void writeDisk(int memberIndex, int firstEpochCount, int secondEpochCount)
      throws IOException {
    Path root = Files.createDirectories(getHistoryRoot(memberIndex));
    HistoryFiles files = new HistoryFiles(root);
    files.writeInitialSnapshot(ensemble.getConfig(0).secret());
    writeLog(root, listZxids(1, firstEpochCount));
    writeLog(root, listZxids(2, secondEpochCount));
    int epoch = secondEpochCount == 0 ? 1 : 2;
    files.writeEpochs(epoch, epoch);
  }

  private void writeLog(Path root, LongStream zxids) throws IOException {
    int type = ZooDefs.OpCode.create;
    FileTxnSnapLog log = new FileTxnSnapLog(root.toFile(), root.toFile());
    for (long zxid : zxids.toArray()) {
      var transaction =
          new CreateTxn(
              "/" + getZnodeName(zxid),
              new byte[0],
              DigestAccess.createAcl(ensemble.getConfig(0).secret()),
              /* ephemeral= */ false,
              /* parentCVersion= */ -1);
      log.append(new Request(1, 0, type, new TxnHeader(1, 0, zxid, 0, type), transaction, zxid));
    }
    log.commit();
    log.close();
  }

  /** Saves all transactions of the disk under the zxid {@code counter} of the second epoch. */
  private void writeSnapshot(int memberIndex, int counter) throws IOException {
    Path root = getHistoryRoot(memberIndex);
    FileTxnSnapLog log = new FileTxnSnapLog(root.toFile(), root.toFile());
    DataTree tree = new DataTree();
    var _ = log.restore(tree, new ConcurrentHashMap<>(), (_, _, _) -> {});
    tree.lastProcessedZxid = ZxidUtils.makeZxid(2, counter);
    var _ = log.save(tree, new ConcurrentHashMap<>(), true);
    log.close();
  }

  private Path getHistoryRoot(int memberIndex) {
    return ensemble.getConfig(memberIndex).dataDirectory().resolve("current");
  }

  private static LongStream listZxids(int epoch, int count) {
    return LongStream.rangeClosed(1, count).map(counter -> ZxidUtils.makeZxid(epoch, counter));
  }

  private static String getZnodeName(long zxid) {
    return "write-" + Long.toHexString(zxid);
  }
}
