package dev.lockstep.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.common.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills and freezes the leader of a catalog whose members are real processes. */
final class CatalogFailoverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_WRITE_ATTEMPTS = 20;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withNodeOptions(Map.of("store", "s3://unused"))
                .withProcessCounts(0, 3, 0));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopAll();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsWritesAndSessionsWhenTheLeaderFails(boolean freeze) throws Exception {
    String directory = "/" + UUID.randomUUID();
    String leader = awaitLeader();
    try (Catalog catalog = connect(List.of(0, 1, 2))) {
      catalog.transact(new Operation.CreateEphemeral(directory + "/member", ByteString.EMPTY));
      List<String> names = new ArrayList<>(List.of("member", writeEntry(catalog, directory)));

      if (freeze) {
        cluster.pauseProcess(leader);
      } else {
        cluster.killProcess(leader);
      }
      names.add(writeEntry(catalog, directory));
      if (freeze) {
        cluster.resumeProcess(leader);
      } else {
        cluster.startProcess(leader);
      }

      for (int index = 0; index < 3; index++) {
        try (Catalog reader = connect(List.of(index))) {
          assertThat(reader.list(directory)).containsAll(names);
        }
      }
    }
  }

  @Test
  void frozenLeaderNeverAnswersWithItsOldState() throws Exception {
    String leader = awaitLeader();
    int leaderIndex = cluster.getProcessNames(Role.CATALOG).indexOf(leader);
    List<Integer> followers = IntStream.range(0, 3).filter(i -> i != leaderIndex).boxed().toList();
    try (Catalog reader = connect(List.of(leaderIndex));
        Catalog writer = connect(followers)) {
      assertThat(reader.list("/frozen")).isEmpty();
      cluster.pauseProcess(leader);
      String name = writeEntry(writer, "/frozen");

      CompletableFuture<List<String>> read =
          CompletableFuture.supplyAsync(() -> reader.list("/frozen"), Futures.VIRTUAL_THREADS);
      // Lets the request reach the socket buffer, where the waking leader finds it.
      Thread.sleep(200);
      cluster.resumeProcess(leader);

      assertThat(read.get()).contains(name);
    }
  }

  /** Returns the name of an entry whose creation was acknowledged. */
  private static String writeEntry(Catalog catalog, String directory) {
    for (int attempt = 0; attempt < MAX_WRITE_ATTEMPTS; attempt++) {
      String name = UUID.randomUUID().toString();
      if (catalog.transact(new Operation.Create(directory + "/" + name, ByteString.EMPTY))
          instanceof TransactionResult.Applied) {
        return name;
      }
    }
    throw new AssertionError("the catalog did not fail over");
  }

  private static String awaitLeader() throws InterruptedException {
    for (String member : cluster.getProcessNames(Role.CATALOG)) {
      cluster.awaitReady(member);
    }
    return cluster.findCatalogLeader().orElseThrow();
  }

  private static Catalog connect(List<Integer> memberIndexes) {
    List<String> members = Splitter.on(',').splitToList(cluster.getNodeConfig().get("catalog"));
    return ZooKeeperCatalog.connect(
        ZooKeeperCatalogConfig.of(
                String.join(",", memberIndexes.stream().map(members::get).toList()))
            .withSecret(cluster.getSettings().catalogSecret())
            .withTimeouts(TIMEOUT, TIMEOUT));
  }
}
