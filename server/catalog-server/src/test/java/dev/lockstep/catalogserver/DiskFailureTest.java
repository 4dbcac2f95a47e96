package dev.lockstep.catalogserver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.junit.jupiter.api.Test;

final class DiskFailureTest extends EnsembleTest {
  @Test
  void failsAtTheFirstFailedLogWriteAndRecoversByARestart() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 1);
    writeEntry(0);
    CatalogServer member = ensemble.startMember(0);
    ZooKeeperServer server = member.getPeer().getServer().orElseThrow();
    CompletableFuture<Void> termination =
        CompletableFuture.runAsync(member::awaitTermination, Thread::startVirtualThread);

    try (Catalog catalog = connect(0)) {
      List<Path> blockedLogs = blockNextLogs(server);
      assertThat(catalog.transact(new Operation.Create("/lost", Fixtures.toBytes("x"))))
          .isInstanceOf(TransactionResult.Unknown.class);
      for (Path log : blockedLogs) {
        Files.delete(log);
      }
    }

    assertThatThrownBy(() -> termination.get(Fixtures.TIMEOUT.toSeconds(), SECONDS))
        .hasMessageContaining("the catalog member failed")
        .hasMessageContaining("log.");
    assertThatThrownBy(server.getTxnLogFactory()::commit).hasMessageContaining("earlier write");
    ensemble.stopAll();
    assertRecoversAllWrites();
  }

  @Test
  void exitsAfterAFailedSnapshotAlthoughAShutdownHookClosesTheMember() throws Exception {
    ensemble = new LoopbackEnsemble(directory, 1, null);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                FailingMember.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("member.log").toFile())
            .start();
    try {
      assertThat(process.waitFor(Fixtures.TIMEOUT)).as("the member exited").isTrue();
      assertThat(process.exitValue()).isEqualTo(ExitCode.TXNLOG_ERROR_TAKING_SNAPSHOT.getValue());
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void keepsEveryWriteAfterTheTruncationOfAnOlderLog() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 3);
    writeEntry(0);
    ensemble.stopAll();
    ensemble.startAll();
    writeEntry(0);
    for (int index = 0; index < 3; index++) {
      awaitQuorum(index);
    }
    // A leader's snapshot at its election already replaces the older log.
    ZooKeeperServer first = ensemble.startMember(0).getPeer().getServer().orElseThrow();
    int follower = first.getState().equals("leader") ? 1 : 0;
    ensemble.stopAll();
    // The same history on every disk makes a tie, which each member decides for its own copy.
    Path disk = backUpDisk(follower);
    for (int index = 0; index < 3; index++) {
      restoreDisk(index, disk);
    }
    Path oldestLog =
        new HistoryFiles(ensemble.getConfig(0).dataDirectory().resolve("current"))
            .listFiles().stream()
                .filter(file -> Util.isLogFileName(file.toFile().getName()))
                .findFirst()
                .orElseThrow();
    truncateBefore(oldestLog, "data.d/0");

    assertRecoversAllWrites();
  }

  /** ZooKeeper syncs a snapshot exactly if it renames it into place. */
  @Test
  void replacesASnapshotAtomicallyEvenIfZooKeeperAsksForNoSync() throws Exception {
    ensemble = LoopbackEnsemble.bootstrap(directory, 1);
    FileTxnSnapLog log =
        ensemble.startMember(0).getPeer().getServer().orElseThrow().getTxnLogFactory();
    Path snapshot = log.save(new DataTree(), new ConcurrentHashMap<>(), false).toPath();
    Path previous = Files.createLink(directory.resolve("previous"), snapshot);

    log.save(new DataTree(), new ConcurrentHashMap<>(), false);

    assertThat(Files.isSameFile(snapshot, previous)).isFalse();
  }

  /** Makes the creation of the next log fail, and returns the directories that cause it. */
  private static List<Path> blockNextLogs(ZooKeeperServer server) throws IOException {
    File logDirectory = server.getTxnLogFactory().getDataLogDir();
    long lastZxid = server.getZxid();
    List<Path> blockedLogs = new ArrayList<>();
    for (long zxid = lastZxid + 1; zxid <= lastZxid + 100; zxid++) {
      blockedLogs.add(Files.createDirectory(logDirectory.toPath().resolve(Util.makeLogName(zxid))));
    }
    server.getZKDatabase().rollLog();
    return blockedLogs;
  }

  private static void truncateBefore(Path log, String text) throws IOException {
    int offset = Files.readString(log, ISO_8859_1).indexOf(text);
    assertThat(offset).isPositive();
    try (FileChannel channel = FileChannel.open(log, StandardOpenOption.WRITE)) {
      channel.truncate(offset);
    }
  }

  /** Runs a member whose snapshot fails when it is elected again. */
  static final class FailingMember {
    private FailingMember() {}

    public static void main(String[] arguments) throws Exception {
      Path directory = Path.of(arguments[0]);
      CatalogServer member = LoopbackEnsemble.bootstrap(directory, 1).startMember(0);
      Runtime.getRuntime().addShutdownHook(new Thread(member::close));
      ZooKeeperServer server = member.getPeer().getServer().orElseThrow();
      Files.move(server.getTxnLogFactory().getSnapDir().toPath(), directory.resolve("moved"));
      server.shutdown();
      Thread.currentThread().join();
    }
  }
}
