package dev.lockstep.maintenance.backup;

import static java.util.function.UnaryOperator.identity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.StoreLocation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All in-memory stores report the same URI, so a restore into one is a restore in place. */
class RestoreInPlaceTest extends BackupFixture {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final BackupRestore.Selector FIRST = new BackupRestore.Selector(1L, null);

  private final InMemoryObjectStore target = new InMemoryObjectStore();
  private final InMemoryCatalog catalog = new InMemoryCatalog();

  /** Never calls {@code accept}, like a paused process. */
  private ServerSocket pausedNode;

  @BeforeEach
  void openPausedNode() throws IOException {
    pausedNode = new ServerSocket(0, 0, LOOPBACK);
    writeRow(0);
  }

  @AfterEach
  void closePausedNode() throws IOException {
    pausedNode.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesWhileANodeOfTheSelectedOrNewestBackupIsPaused(int backupId) throws IOException {
    String address = formatAddress(pausedNode.getLocalPort());
    for (int id = 1; id <= 2; id++) {
      nodeAddresses = id == backupId ? List.of(address) : List.of();
      createBackup();
    }

    assertThatThrownBy(() -> restoreWithShortTimeout(target)).hasMessageContaining(address);
    assertThat(target.streamObjects("")).isEmpty();

    pausedNode.close();
    assertThat(runRestore(FIRST, catalog, target, identity()).backupId()).isEqualTo(1);
  }

  @Test
  void restoresIntoAnotherPrefixWhileANodeIsPaused() {
    nodeAddresses = List.of(formatAddress(pausedNode.getLocalPort()));
    createBackup();
    ObjectStore otherPrefix =
        new ForwardingObjectStore(target) {
          @Override
          public StoreLocation getLocation() {
            return StoreLocation.parse("s3://other/prefix");
          }
        };

    assertThat(restoreWithShortTimeout(otherPrefix).backupId()).isEqualTo(1);
  }

  @Test
  void restoresWhileANodeResponds() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.start();
    try {
      nodeAddresses = List.of(formatAddress(server.getAddress().getPort()));
      createBackup();

      assertRestoredRowCount(1);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void restoresAnEarlierBackupIfTheNewestManifestIsLost() {
    createBackup();
    createBackup();
    String key = backups.listBackups(LOCATION).getLast().getManifestKey();
    var _ = openRepository().getStore().deleteObjects(List.of(key));

    assertThat(runRestore(FIRST, catalog, target, identity()).backupId()).isEqualTo(1);
  }

  private BackupRestore.Result restoreWithShortTimeout(ObjectStore store) {
    return new BackupRestore(
            openRepository(), catalog, store, SystemScheduler.INSTANCE, Duration.ofMillis(100))
        .restoreBackup(FIRST, _ -> {}, directory, _ -> {});
  }

  private static String formatAddress(int port) {
    return HostAndPort.fromParts(LOOPBACK.getHostAddress(), port).toString();
  }
}
