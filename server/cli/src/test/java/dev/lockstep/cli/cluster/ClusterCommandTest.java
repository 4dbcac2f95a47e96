package dev.lockstep.cli.cluster;

import static dev.lockstep.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterFile.ProcessInfo;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterCommandTest {
  private Path directory;

  @BeforeEach
  void chooseDirectory(@TempDir Path parent) {
    directory = parent.resolve("a cluster");
  }

  @AfterEach
  void stopCluster() {
    runCommand("cluster", "down", "--dir", directory);
  }

  @Test
  void startsRestartsStopsAndReopensACluster() throws Exception {
    assertSucceeds(runCommand("cluster", "up", "--dir", directory, "--nodes", 0));
    LocalCluster cluster = LocalCluster.open(directory);
    ClusterFile original = cluster.readClusterFile();
    assertSucceeds(runCommand("cluster", "status", "--dir", directory));
    assertKeepsSecrets(cluster);
    assertFails(runCommand("cluster", "start", "--dir", directory, "catalog-1"), "already running");
    assertFails(runCommand("cluster", "up", "--dir", directory, "--retention", "20s"), "down");

    cluster.killProcess("catalog-1");
    cluster.wipeProcess("catalog-1");
    assertFails(runCommand("cluster", "status", "--dir", directory), "catalog-1  stopped");
    assertSucceeds(runCommand("cluster", "start", "--dir", directory, "catalog-1"));
    cluster.awaitReady("catalog-1");
    assertThat(cluster.readClusterFile()).isNotEqualTo(original);

    cluster.pauseProcess("store-0");
    assertFails(runCommand("cluster", "status", "--dir", directory), "store-0    not ready");
    assertSucceeds(runCommand("cluster", "down", "--dir", directory));
    assertThat(cluster.isAnyProcessRunning()).isFalse();

    assertFails(runCommand("cluster", "up", "--dir", directory, "--catalog-nodes", 5), "change");
    assertSucceeds(runCommand("cluster", "up", "--dir", directory));
    assertThat(cluster.readClusterFile().token()).isEqualTo(original.token());
    assertThat(cluster.readClusterFile().getUrls(Role.STORE))
        .isEqualTo(original.getUrls(Role.STORE));
  }

  /** A command that is interrupted after it has spawned processes leaves their pids unrecorded. */
  @Test
  void findsProcessesWhosePidsWereNotRecorded() throws Exception {
    assertSucceeds(
        runCommand("cluster", "up", "--dir", directory, "--nodes", 0, "--catalog-nodes", 1));
    ClusterFile original = ClusterFile.read(directory);
    Path file = directory.resolve(ClusterFile.FILE_NAME);
    try {
      Files.delete(file);
      assertSucceeds(runCommand("cluster", "up", "--dir", directory));
      assertThat(ClusterFile.read(directory)).isEqualTo(original);

      Files.delete(file);
      assertSucceeds(runCommand("cluster", "down", "--dir", directory));
    } finally {
      PrivateFiles.writeJson(file, original);
    }
    assertThat(LocalCluster.open(directory).isAnyProcessRunning()).isFalse();
  }

  @Test
  void namesTheCauseOfBadOptions() {
    assertFails(runCommand("cluster", "up", "--dir", directory, "--catalog-nodes", 2), "1, 3 or 5");
    assertFails(runCommand("cluster", "up", "--dir", directory, "--retention", 20), "with a unit");
    assertFails(runCommand("cluster", "up", "--dir", directory, "--store-profile", "x"), "s3-slow");
    assertFails(runCommand("cluster", "status", "--dir", directory), "cluster up");
    assertThat(directory).doesNotExist();
  }

  @Test
  void startsNothingWhenAPortIsInUse() throws Exception {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = socket.getLocalPort();

      assertFails(
          runCommand("cluster", "up", "--dir", directory, "--base-port", port), "port " + port);
    }
    assertThat(LocalCluster.open(directory).isAnyProcessRunning()).isFalse();
  }

  @Test
  void reportsTheLogOfAProcessThatExitsAndStopsTheOthers() {
    CommandResult result =
        runCommand("cluster", "up", "--dir", directory, "--jvm-option=-XX:+NoSuchOption");

    assertFails(result, "NoSuchOption");
    assertThat(LocalCluster.open(directory).isAnyProcessRunning()).isFalse();
  }

  private void assertKeepsSecrets(LocalCluster cluster) throws Exception {
    ClusterSettings settings = cluster.getSettings();
    List<String> secrets =
        List.of(settings.token(), settings.catalogSecret(), settings.storeSecret());
    for (String name : List.of("cluster.json", "settings.json", "config/store-0.properties")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    for (ProcessInfo process : cluster.readClusterFile().processes()) {
      assertThat(ProcessHandle.of(process.pid()).orElseThrow().info().commandLine().orElseThrow())
          .contains("--config")
          .doesNotContain(secrets);
      assertThat(Files.readString(cluster.getLogFile(process.name()))).doesNotContain(secrets);
    }
  }

  private static void assertSucceeds(CommandResult result) {
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  private static void assertFails(CommandResult result, String expectedText) {
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.output()).contains(expectedText);
  }
}
