package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HistoryFilesTest {
  /** The size of each record of {@link #writeLog}. */
  private static final int RECORD_BYTES = 49;

  private static final int SECOND_RECORD_OFFSET = 16 + RECORD_BYTES;

  @TempDir Path directory;

  /** The first log holds the zxids 100000001 and 100000002. All zxids are hexadecimal. */
  @ParameterizedTest
  @CsvSource({
    "100000003,          , true",
    "100000004,          , false",
    "200000001,          , true",
    "200000002,          , false",
    "200000001, 100000002, true",
    "200000001, 100000009, false",
    "200000001, 200000000, false",
    "300000001, 200000000, true",
    "200000001, 200000009, true"
  })
  void loadsOnlyAHistoryWithoutAGap(String nextZxid, String damagedSnapshotZxid, boolean isIntact)
      throws IOException {
    HistoryFiles files = new HistoryFiles(directory);
    files.writeInitialSnapshot("secret");
    writeLog(0x1_0000_0001L, 0x1_0000_0002L);
    writeLog(Long.parseLong(nextZxid, 16));
    if (damagedSnapshotZxid != null) {
      String name = Util.makeSnapshotName(Long.parseLong(damagedSnapshotZxid, 16));
      Files.writeString(directory.resolve("version-2").resolve(name), "corrupt contents");
    }

    assertThat(files.loadHistory().isPresent()).isEqualTo(isIntact);
  }

  @Test
  void refusesALogThatEndsInsideARecordBeforeTheNextEpoch() throws IOException {
    HistoryFiles files = writeLogsOfTwoEpochs();

    for (int size = SECOND_RECORD_OFFSET + RECORD_BYTES - 1; size > SECOND_RECORD_OFFSET; size--) {
      truncateFirstLog(size);
      assertThat(files.loadHistory()).as("size=%d", size).isEmpty();
    }
  }

  @Test
  void loadsALogWhoseLastRecordACrashHasTorn() throws IOException {
    HistoryFiles files = writeLogsOfTwoEpochs();
    long preallocatedSize = Files.size(getFirstLog());

    truncateFirstLog(SECOND_RECORD_OFFSET + RECORD_BYTES / 2);
    truncateFirstLog(preallocatedSize);

    assertThat(files.loadHistory()).isPresent();
  }

  @Test
  void loadsALogFromWhichALeaderHasRemovedUncommittedRecords() throws IOException {
    HistoryFiles files = new HistoryFiles(directory);
    files.writeInitialSnapshot("secret");
    writeLog(0x1_0000_0001L, 0x1_0000_0002L);
    try (FileTxnLog log = new FileTxnLog(getFirstLog().getParent().toFile())) {
      log.truncate(0x1_0000_0001L);
    }
    writeLog(0x2_0000_0001L);

    assertThat(getFirstLog()).hasSize(SECOND_RECORD_OFFSET);
    assertThat(files.loadHistory()).isPresent();
  }

  @Test
  void refusesAHistoryWithoutTheLogOfOneEpoch() throws IOException {
    HistoryFiles files = writeLinkedLogsOfTwoEpochs();
    writeLinkedLog(0x3_0000_0001L);
    assertThat(files.loadHistory()).isPresent();

    Files.delete(getFirstLog().resolveSibling(Util.makeLogName(0x2_0000_0001L)));

    assertThat(files.loadHistory()).isEmpty();
  }

  @Test
  void refusesALogThatIsCutOrZeroedBetweenTwoRecords() throws IOException {
    HistoryFiles files = writeLinkedLogsOfTwoEpochs();
    long preallocatedSize = Files.size(getFirstLog());

    truncateFirstLog(SECOND_RECORD_OFFSET);
    assertThat(files.loadHistory()).isEmpty();

    truncateFirstLog(preallocatedSize);
    assertThat(files.loadHistory()).isEmpty();
  }

  @Test
  void detectsAGapInACopyFromAnotherMember(@TempDir Path target) throws IOException {
    HistoryFiles files = writeLinkedLogsOfTwoEpochs();
    truncateFirstLog(SECOND_RECORD_OFFSET);
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    files.writeArchive(archive);
    HistoryFiles copy = new HistoryFiles(target);

    copy.extractArchive(new ByteArrayInputStream(archive.toByteArray()));

    assertThat(copy.loadHistory()).isEmpty();
  }

  @Test
  void linksAnEpochToWhatALeaderHasLeftOfTheLog() throws IOException {
    HistoryFiles files = new HistoryFiles(directory);
    files.writeInitialSnapshot("secret");
    FileTxnSnapLog log = openLinkedLog();
    appendTransactions(log, 0x1_0000_0001L, 0x1_0000_0002L);

    assertThat(new ZKDatabase(log).truncateLog(0x1_0000_0001L)).isTrue();
    appendTransactions(log, 0x2_0000_0001L);
    log.close();

    assertThat(files.loadHistory().orElseThrow().lastZxid()).isEqualTo(0x2_0000_0001L);
  }

  private HistoryFiles writeLogsOfTwoEpochs() throws IOException {
    HistoryFiles files = new HistoryFiles(directory);
    files.writeInitialSnapshot("secret");
    writeLog(0x1_0000_0001L, 0x1_0000_0002L);
    writeLog(0x2_0000_0001L);
    return files;
  }

  private HistoryFiles writeLinkedLogsOfTwoEpochs() throws IOException {
    HistoryFiles files = new HistoryFiles(directory);
    files.writeInitialSnapshot("secret");
    writeLinkedLog(0x1_0000_0001L, 0x1_0000_0002L);
    writeLinkedLog(0x2_0000_0001L);
    return files;
  }

  private Path getFirstLog() {
    return directory.resolve("version-2").resolve(Util.makeLogName(0x1_0000_0001L));
  }

  /** A {@code size} beyond the end appends zeros. */
  private void truncateFirstLog(long size) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(getFirstLog().toFile(), "rw")) {
      log.setLength(size);
    }
  }

  /** Writes a log without an epoch link, as earlier releases did. */
  private void writeLog(long... zxids) throws IOException {
    FileTxnSnapLog log = new FileTxnSnapLog(directory.toFile(), directory.toFile());
    appendTransactions(log, zxids);
    log.close();
  }

  private void writeLinkedLog(long... zxids) throws IOException {
    FileTxnSnapLog log = openLinkedLog();
    appendTransactions(log, zxids);
    log.close();
  }

  private FileTxnSnapLog openLinkedLog() throws IOException {
    FileTxnSnapLog log =
        new FailStopTxnLog(
            new FileTxnSnapLog(directory.toFile(), directory.toFile()), new CompletableFuture<>());
    var _ = new ZKDatabase(log).loadDataBase();
    return log;
  }

  private static void appendTransactions(FileTxnSnapLog log, long... zxids) throws IOException {
    int type = ZooDefs.OpCode.createSession;
    for (long zxid : zxids) {
      TxnHeader header = new TxnHeader(zxid, 0, zxid, 0, type);
      log.append(new Request(zxid, 0, type, header, new CreateSessionTxn(1000), zxid));
    }
    log.commit();
  }
}
