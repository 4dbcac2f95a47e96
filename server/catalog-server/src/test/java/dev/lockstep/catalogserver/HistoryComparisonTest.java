package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.Record;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Member 0 is the most advanced, and has a snapshot at its end. */
class HistoryComparisonTest {
  private record Transaction(long zxid, int type, Record body) {}

  private static final List<Transaction> HISTORY =
      List.of(
          createInsert(1, 1, "/tokens"),
          createInsert(1, 2, "/tokens/revoked"),
          createInsert(1, 3, "/retention"),
          createInsert(1, 4, "/intents"),
          createInsert(1, 5, "/tokens/issued"),
          createDelete(1, 6, "/tokens/revoked"),
          createUpdate(1, 7, "/retention"),
          createInsert(2, 1, "/intents/first"),
          createInsert(2, 2, "/intents/second"),
          createDelete(3, 1, "/intents/first"),
          createUpdate(3, 2, "/intents/second"),
          createDelete(3, 3, "/intents/second"),
          createInsert(3, 4, "/intents/first"));

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void findsALostInsertDeleteOrUpdateAcrossAnElection(int lostIndex) throws IOException {
    List<Transaction> damaged = new ArrayList<>(HISTORY);
    damaged.remove(lostIndex);

    assertThat(findDivergentMembers(damaged, damaged, 8, 9)).containsExactly(0);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-catalog-log-without-majority.md",
      withExceptions = AssertionError.class)
  void findsALostInsertWhoseParentChangedAfterAnElection() throws IOException {
    List<Transaction> damaged = new ArrayList<>(HISTORY);
    damaged.remove(4);
    damaged.add(createInsert(3, 5, "/tokens/later"));

    assertThat(findDivergentMembers(damaged, damaged, 8, 9)).containsExactly(0);
  }

  @Test
  void acceptsAnIntactHistoryBesideAnyTwoOfItsPrefixes() throws IOException {
    for (int secondCount = 1; secondCount <= HISTORY.size(); secondCount++) {
      for (int thirdCount = secondCount; thirdCount <= HISTORY.size(); thirdCount++) {
        assertThat(findDivergentMembers(HISTORY, HISTORY, secondCount, thirdCount)).isEmpty();
      }
    }
  }

  @Test
  void acceptsAGapInTheLogThatALeadersSnapshotCovers() throws IOException {
    List<Transaction> logged = new ArrayList<>(HISTORY);
    logged.subList(5, 7).clear();

    assertThat(findDivergentMembers(HISTORY, logged, 5, 5)).isEmpty();
  }

  @Test
  void acceptsAHistoryWithoutTheUncommittedWriteOfOneMember() throws IOException {
    List<Transaction> truncated = new ArrayList<>(HISTORY);
    truncated.remove(6);

    assertThat(findDivergentMembers(truncated, truncated, 6, 7)).isEmpty();
  }

  /** The counts are the lengths of the prefixes of {@link #HISTORY} on the other members. */
  private Set<Integer> findDivergentMembers(
      List<Transaction> applied, List<Transaction> logged, int secondCount, int thirdCount)
      throws IOException {
    List<List<Transaction>> logs =
        List.of(logged, HISTORY.subList(0, secondCount), HISTORY.subList(0, thirdCount));
    Map<Integer, HistoryFiles> copies = new HashMap<>();
    Map<Integer, Long> lastZxids = new HashMap<>();
    for (int index = 0; index < logs.size(); index++) {
      copies.put(index, writeDisk(logs.get(index), index == 0 ? applied : List.of()));
      lastZxids.put(index, logs.get(index).getLast().zxid);
    }
    return HistoryComparison.findDivergentMembers(copies, lastZxids, logs.size());
  }

  private HistoryFiles writeDisk(List<Transaction> logged, List<Transaction> snapshotted)
      throws IOException {
    Path root = Files.createTempDirectory(directory, "member");
    FileTxnSnapLog log = new FileTxnSnapLog(root.toFile(), root.toFile());
    DataTree tree = new DataTree();
    snapshotted.forEach(
        transaction -> tree.processTxn(createHeader(transaction), transaction.body));
    var _ = log.save(tree, new ConcurrentHashMap<>(), false);
    for (Transaction transaction : logged) {
      log.append(
          new Request(
              1,
              0,
              transaction.type,
              createHeader(transaction),
              transaction.body,
              transaction.zxid));
    }
    log.commit();
    log.close();
    return new HistoryFiles(root);
  }

  private static TxnHeader createHeader(Transaction transaction) {
    return new TxnHeader(1, 0, transaction.zxid, 0, transaction.type);
  }

  private static Transaction createInsert(int epoch, int counter, String path) {
    return new Transaction(
        ZxidUtils.makeZxid(epoch, counter),
        OpCode.create,
        new CreateTxn(
            path,
            new byte[0],
            ZooDefs.Ids.OPEN_ACL_UNSAFE,
            /* ephemeral= */ false,
            /* parentCVersion= */ -1));
  }

  private static Transaction createUpdate(int epoch, int counter, String path) {
    return new Transaction(
        ZxidUtils.makeZxid(epoch, counter), OpCode.setData, new SetDataTxn(path, new byte[1], 1));
  }

  private static Transaction createDelete(int epoch, int counter, String path) {
    return new Transaction(ZxidUtils.makeZxid(epoch, counter), OpCode.delete, new DeleteTxn(path));
  }
}
