package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.InMemoryObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A sequencer that writes heartbeats and answers pings, but whose request handlers never run. */
class StalledSequencerTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);

  /** Below two timeouts of a commit request, which is 30 s. */
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(25);

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
  private final Closer resources = Closer.create();

  @AfterEach
  void stopNodes() throws IOException {
    stallEnd.complete(true);
    resources.close();
  }

  @Test
  void standbyTakesOverBeforeCommitRequestsHaveTimedOutTwice() {
    CommitService stalled = startNode("stalled", stallEnd);
    assertThat(waitUntil(stalled::isSequencer)).isTrue();

    List<CommitService> standbys =
        List.of(
            startNode("first", CompletableFuture.completedFuture(true)),
            startNode("second", CompletableFuture.completedFuture(true)));

    assertThat(waitUntil(() -> standbys.stream().anyMatch(CommitService::isSequencer))).isTrue();
  }

  /** Starts a node whose handlers block until {@code handlerGate} completes. */
  private CommitService startNode(String name, CompletableFuture<Boolean> handlerGate) {
    RpcServer server =
        RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
    resources.register(server::close);
    RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
    resources.register(client::close);
    CommitService node =
        CommitService.start(
            CommitConfig.of(
                new NodeIdentity(name, "127.0.0.1:" + server.getPort()),
                SequencerRpc.createTransport(client)),
            catalog.openSession(),
            store,
            new NodeCache(store::getRange, 1 << 20));
    resources.register(node::close);
    SequencerRpc.registerService(
        server,
        request -> {
          handlerGate.join();
          return node.getSequencerService().handleRequest(request);
        });
    return node;
  }

  private static boolean waitUntil(BooleanSupplier condition) {
    long startNanos = SystemScheduler.INSTANCE.getNanos();
    while (!condition.getAsBoolean()) {
      if (SystemScheduler.INSTANCE.hasElapsed(startNanos, TAKEOVER_TIMEOUT)) {
        return false;
      }
      SystemScheduler.INSTANCE.sleep(Duration.ofMillis(20));
    }
    return true;
  }
}
