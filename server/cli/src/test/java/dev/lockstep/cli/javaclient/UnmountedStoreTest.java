package dev.lockstep.cli.javaclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A client's upload reaches a store of one member whose volume is not mounted. */
final class UnmountedStoreTest extends JavaClientTestBase {
  @Test
  void commitsAfterVolumeReturns() throws Exception {
    String table = createTable("id BIGINT, total BIGINT");
    try (LockstepClient lateClient =
        LockstepClient.create(
            config.withTimeouts(Duration.ofSeconds(10), Duration.ofSeconds(10)))) {
      try (Transaction transaction = (Transaction) lateClient.beginTransaction("during")) {
        transaction.append(table, createRow(1, 1));
        Path volume = unmountVolume();
        try {
          assertThatThrownBy(transaction::commit).isInstanceOf(LockstepException.class);
        } finally {
          mountVolume(volume);
        }
      }
      client.runRepeatableTransaction(
          "other", transaction -> transaction.append(table, createRow(2, 2)));

      lateClient.runRepeatableTransaction(
          "after", transaction -> transaction.append(table, createRow(3, 3)));

      assertThat(client.query(Query.of("SELECT id FROM " + table + " ORDER BY id")).getRows())
          .containsExactly(List.of(2L), List.of(3L));
    }
  }

  @Test
  void refusesUploadOfClientThatHasCommitted() throws Exception {
    String table = createTable("id BIGINT, total BIGINT");
    client.runRepeatableTransaction(
        "first", transaction -> transaction.append(table, createRow(1, 1)));
    try (Transaction transaction = (Transaction) client.beginTransaction("second")) {
      transaction.append(table, createRow(2, 2));
      Path volume = unmountVolume();
      try {
        assertThatThrownBy(transaction::commit)
            .isInstanceOfSatisfying(
                LockstepException.class,
                error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
      } finally {
        mountVolume(volume);
      }
    }
  }

  /** Restarts the store on an empty directory, and returns the path of its own one. */
  private static Path unmountVolume() throws Exception {
    Path dataDirectory = cluster.getDataDirectory("store-0");
    Path volume = dataDirectory.resolveSibling("volume-" + UUID.randomUUID());
    cluster.stopProcess("store-0");
    Files.move(dataDirectory, volume);
    startStore();
    return volume;
  }

  private static void mountVolume(Path volume) throws Exception {
    Path dataDirectory = cluster.getDataDirectory("store-0");
    cluster.stopProcess("store-0");
    Files.move(dataDirectory, dataDirectory.resolveSibling("mount-point-" + UUID.randomUUID()));
    Files.move(volume, dataDirectory);
    startStore();
  }

  private static void startStore() throws InterruptedException {
    cluster.startProcess("store-0");
    cluster.awaitReady("store-0");
  }
}
