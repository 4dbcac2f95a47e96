package dev.lockstep.catalogserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.commit.witness.Witness;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.TimeSlices;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this member's {@link Witness} of each warehouse. It does not depend on the member's
 * ZooKeeper server, so it keeps answering during an election. Thread-safe.
 */
final class WitnessServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessServer.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final CatalogServerConfig config;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  // Guarded by this.
  private final Map<String, Witness> witnessesByChroot = new HashMap<>();
  private final List<ZooKeeperCatalog> catalogs = new ArrayList<>();
  private int id = -1;
  private List<MemberAddress> members = List.of();
  private boolean closed;

  WitnessServer(CatalogServerConfig config) {
    this.config = config;
  }

  /** Until this call, the member does not know which witness it is, and refuses connections. */
  synchronized void start(int memberId, MemberList memberList) {
    id = memberId;
    setMembers(memberList);
  }

  synchronized void setMembers(MemberList memberList) {
    members = memberList.listAddresses();
    catalogs.forEach(catalog -> catalog.setServers(memberList.listClientAddresses()));
  }

  /** Takes ownership of an authenticated connection. */
  void adoptConnection(Socket socket, DataInputStream input) {
    sockets.add(socket);
    // The kernel wakes a platform thread directly. See journal/witnesses.md.
    Thread.ofPlatform().name("witness").daemon().start(() -> serveConnection(socket, input));
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (Socket socket : sockets) {
      socket.close();
    }
    catalogs.forEach(Catalog::close);
  }

  private void serveConnection(Socket socket, DataInputStream input) {
    TimeSlices.requestShortSlice();
    try (socket) {
      socket.setSoTimeout((int) IDLE_TIMEOUT.toMillis());
      OutputStream output = socket.getOutputStream();
      Witness witness =
          getWitness(input.readInt(), new String(WitnessFrames.readFrame(input), UTF_8));
      WitnessFrames.writeFrame(output, WitnessFrames.EMPTY);
      while (true) {
        byte[] request = WitnessFrames.readFrame(input);
        WitnessFrames.writeFrame(
            output, request.length == 0 ? request : witness.handleRequest(request));
      }
    } catch (IOException | LockstepException e) {
      LOG.debug("witness connection ended: peer={}", socket.getInetAddress(), e);
    } finally {
      sockets.remove(socket);
    }
  }

  private synchronized Witness getWitness(int expectedId, String chroot) throws IOException {
    if (expectedId != id) {
      throw new IOException("the member has id=%d, not %d".formatted(id, expectedId));
    }
    if (closed) {
      throw new IOException("the member is stopping");
    }
    return witnessesByChroot.computeIfAbsent(
        chroot,
        _ -> {
          catalogs.add(ZooKeeperCatalog.connect(config.createClientConfig(members, chroot)));
          return new Witness(
              catalogs.getLast(), new SecureRandom().nextLong(), MonotonicClock.SYSTEM);
        });
  }
}
