package dev.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.Futures;
import dev.lockstep.maintenance.backup.BackupLocations;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DuplicateNameTest {
  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final ObjectStore store = new InMemoryObjectStore();
  @TempDir private Path directory;

  @Test
  void delaysStartUntilTheNodeWithTheSameNameHasStopped() {
    CompletableFuture<Node> secondStart;
    try (Node first = startNode("first")) {
      waitUntilRegistered(first);

      secondStart =
          CompletableFuture.supplyAsync(() -> startNode("second"), Futures.VIRTUAL_THREADS);

      assertThatThrownBy(() -> secondStart.get(4, TimeUnit.SECONDS).close())
          .isInstanceOf(TimeoutException.class);
      assertThat(Membership.listRegisteredMembers(catalog)).containsExactly(getMember(first));
    }
    try (Node second = secondStart.join()) {
      waitUntilRegistered(second);
    }
  }

  @Test
  void replacesTheRegistrationOfADeadNodeAtAnotherAddress() {
    Entry registration;
    try (Node first = startNode("first")) {
      waitUntilRegistered(first);
      registration = catalog.read("/members/node").orElseThrow();
    }
    // As after a kill, whose catalog session has not expired yet.
    catalog.transact(new Operation.CreateEphemeral(registration.path(), registration.value()));

    try (Node second = startNode("second")) {
      waitUntilRegistered(second);
    }
  }

  private void waitUntilRegistered(Node node) {
    TestCluster.waitUntil(
        () -> Membership.listRegisteredMembers(catalog).contains(getMember(node)));
  }

  private static Member getMember(Node node) {
    return node.getServices().membership().getSelf();
  }

  private Node startNode(String directoryName) {
    return Node.start(
        TestCluster.createConfig(
            "node", directory.resolve(directoryName), Set.of(Duty.SEQUENCER, Duty.QUERY), null),
        new Backends(
            catalog.openSession(),
            WitnessTransport.NONE,
            store,
            List.of(),
            "region",
            null,
            Backends.NO_STORE_FACTORY,
            BackupLocations.NONE));
  }
}
