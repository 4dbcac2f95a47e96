package dev.lockstep.cli.role;

import static dev.lockstep.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.CommandResult;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.StoreProfile;
import dev.lockstep.storeserver.StoreServer;
import dev.lockstep.storeserver.StoreServerConfig;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore into another chroot, beside a node that commits nothing. */
final class RestoreConfigTest {
  @TempDir private Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("duties", "query,sequencer", "disable", "warm_up")));
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.stopAll();
  }

  @Test
  void endsProcessOfNodeOnReplacedCatalog() throws Exception {
    CommandResult result = restoreCatalog(cluster.getNodeConfig().get("store-endpoints"));
    assertThat(result.exitCode()).as(result.output()).isZero();

    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (cluster.probeState("node-0") != LocalCluster.State.STOPPED) {
      assertThat(MonotonicClock.SYSTEM.hasElapsed(startNanos, Duration.ofMinutes(2))).isFalse();
      Thread.sleep(100);
    }
    assertThat(cluster.getLogFile("node-0")).content().contains("has replaced this node's catalog");
  }

  @Test
  void refusesEndpointsOfTwoStores() throws Exception {
    Map<String, String> config = cluster.getNodeConfig();
    try (StoreServer other =
        StoreServer.start(
            new StoreServerConfig(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                URI.create("http://127.0.0.1:0"),
                List.of(),
                directory.resolve("other"),
                StoreProfile.NONE,
                config.get("store-access-key-id"),
                config.get("store-secret-access-key"),
                null,
                ""))) {
      CommandResult result = restoreCatalog(config.get("store-endpoints") + "," + other.getUrl());

      assertThat(result.exitCode()).isOne();
      assertThat(result.output()).contains("list the endpoints of one store only");
    }
  }

  private CommandResult restoreCatalog(String storeEndpoints) throws IOException {
    Properties config = new Properties();
    config.putAll(cluster.getNodeConfig());
    config.setProperty("catalog", config.getProperty("catalog") + "/restored");
    config.setProperty("store-endpoints", storeEndpoints);
    Path file = directory.resolve("restore.properties");
    try (Writer writer = Files.newBufferedWriter(file)) {
      config.store(writer, null);
    }
    return runCommand("catalog", "restore", "--node-config", file);
  }
}
