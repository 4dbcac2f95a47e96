package dev.lockstep.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcSecurity;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedStoreCheckTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);
  private static final byte[] REQUEST = {1};

  private final Closer resources = Closer.create();
  private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  private final ObjectStore store = new InMemoryObjectStore();
  private final ObjectStore copy = new InMemoryObjectStore();

  @AfterEach
  void stopNodes() throws IOException {
    client.close();
    resources.close();
  }

  @Test
  void sendsRequestToSequencerWithSameStore() {
    String sequencer = startPeer(startServer(), store, /* isSequencer= */ true);

    assertThat(createTransport(store).sendRequest(sequencer, REQUEST)).isEqualTo(REQUEST);
    assertThat(store.streamObjects("")).isEmpty();
  }

  @Test
  void sendsNoRequestToSequencerAfterContactWithStandbyOnSameCopy() {
    String standby = startPeer(startServer(), copy, /* isSequencer= */ false);
    String sequencer = startPeer(startServer(), store, /* isSequencer= */ true);
    SequencerTransport transport = createTransport(copy);

    assertThatThrownBy(() -> transport.sendRequest(standby, REQUEST))
        .hasMessageContaining("not the sequencer");
    assertThatThrownBy(() -> transport.sendRequest(sequencer, REQUEST))
        .hasMessageContaining("store endpoint");
  }

  @Test
  void skipsCheckOnlyWhileSequencerLacksMethod() {
    RpcServer server = startServer();
    SequencerTransport transport = createTransport(copy);
    assertThat(transport.sendRequest(getAddress(server), REQUEST)).isEqualTo(REQUEST);

    String sequencer = startPeer(server, store, /* isSequencer= */ true);

    assertThatThrownBy(() -> transport.sendRequest(sequencer, REQUEST))
        .hasMessageContaining("store endpoint");
  }

  @Test
  void repeatsCheckOnlyAfterStoreRestart() {
    AtomicLong startCount = new AtomicLong();
    AtomicInteger probeCount = new AtomicInteger();
    String sequencer = startPeer(startServer(), store, /* isSequencer= */ true);
    SequencerTransport transport =
        createTransport(
            new ForwardingObjectStore(store) {
              @Override
              public long getServerStartCount() {
                return startCount.get();
              }

              @Override
              public void putIfAbsent(String key, byte[] content) {
                probeCount.incrementAndGet();
                // The second restart is on a copy.
                (startCount.get() < 2 ? store : copy).putIfAbsent(key, content);
              }
            });
    for (int expectedCount = 1; expectedCount <= 2; expectedCount++) {
      assertThat(transport.sendRequest(sequencer, REQUEST)).isEqualTo(REQUEST);
      assertThat(transport.sendRequest(sequencer, REQUEST)).isEqualTo(REQUEST);
      assertThat(probeCount).hasValue(expectedCount);
      startCount.incrementAndGet();
    }

    assertThatThrownBy(() -> transport.sendRequest(sequencer, REQUEST))
        .hasMessageContaining("store endpoint");
  }

  /** Returns a guarded transport that echoes the requests that pass. */
  private SequencerTransport createTransport(ObjectStore nodeStore) {
    RpcServer server = startServer();
    return new SharedStoreCheck(nodeStore, server, client, getAddress(server))
        .guardTransport((_, request) -> request);
  }

  private String startPeer(RpcServer server, ObjectStore nodeStore, boolean isSequencer) {
    new SharedStoreCheck(nodeStore, server, client, getAddress(server))
        .setSequencerStatus(() -> isSequencer);
    return getAddress(server);
  }

  private RpcServer startServer() {
    RpcServer server =
        RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);
    resources.register(server::close);
    return server;
  }

  private static String getAddress(RpcServer server) {
    return "127.0.0.1:" + server.getPort();
  }
}
