package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HistoryFilesTest {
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

  private void writeLog(long... zxids) throws IOException {
    FileTxnSnapLog log = new FileTxnSnapLog(directory.toFile(), directory.toFile());
    int type = ZooDefs.OpCode.createSession;
    for (long zxid : zxids) {
      TxnHeader header = new TxnHeader(zxid, 0, zxid, 0, type);
      log.append(new Request(zxid, 0, type, header, new CreateSessionTxn(1000), zxid));
    }
    log.commit();
    log.close();
  }
}
