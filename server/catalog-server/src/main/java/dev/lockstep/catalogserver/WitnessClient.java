package dev.lockstep.catalogserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.TimeSlices;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node connected to the witnesses of its catalog, from their first use. Thread-safe. */
public final class WitnessClient implements WitnessTransport, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessClient.class);
  private static final Scheduler SCHEDULER = SystemScheduler.INSTANCE;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));

  private final ZooKeeperCatalog catalog;
  private final ZooKeeperCatalogConfig config;
  private final GuardClient.SocketSource sockets;
  private final Map<Integer, Link> linksById = new ConcurrentHashMap<>();
  private final Signal connected = new Signal(SCHEDULER);
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private volatile @Nullable MemberRegistry registry;

  /** The caller keeps ownership of {@code catalog}, which was opened with {@code config}. */
  public WitnessClient(ZooKeeperCatalog catalog, ZooKeeperCatalogConfig config) {
    this.catalog = catalog;
    this.config = config;
    this.sockets = GuardClient.createSocketSource(config);
  }

  @Override
  public List<Integer> discoverWitnesses(List<Integer> currentIds) {
    List<Integer> ids =
        refreshRegistry().map(found -> found.members().listIds()).orElse(currentIds);
    List<Link> addedLinks =
        ids.stream().filter(id -> !currentIds.contains(id)).map(this::getLink).toList();
    return connected.waitUntil(
            () -> addedLinks.stream().allMatch(link -> link.connection != null),
            GuardProtocol.HANDSHAKE_TIMEOUT)
        ? ids
        : currentIds;
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(int witnessId, byte[] request) {
    Link link = getLink(witnessId);
    WitnessConnection connection = link.connection;
    return connection == null
        ? CompletableFuture.failedFuture(link.failure)
        : connection.sendRequest(request);
  }

  @Override
  public void close() {
    closed.complete(true);
    linksById.values().forEach(Link::closeSocket);
  }

  private Link getLink(int witnessId) {
    Link link = linksById.get(witnessId);
    return link != null ? link : linksById.computeIfAbsent(witnessId, this::startLink);
  }

  private Link startLink(int witnessId) {
    Link link = new Link(witnessId);
    Thread.ofPlatform().name("witness-" + witnessId).daemon().start(link::runConnections);
    return link;
  }

  /** Also points the catalog's client to members that have replaced the configured ones. */
  private Optional<MemberRegistry> refreshRegistry() {
    Optional<MemberRegistry> latest = MemberRegistry.readStale(catalog);
    latest.ifPresent(found -> registry = found);
    latest
        .filter(MemberRegistry::haveMembersChanged)
        .ifPresent(found -> catalog.setServers(found.members().listClientAddresses()));
    return latest;
  }

  /** The successive connections to one witness, and the thread that opens and reads them. */
  private final class Link {
    private final int witnessId;
    private volatile @Nullable Socket socket;
    private volatile @Nullable WitnessConnection connection;
    private volatile IOException failure = new IOException("the witness is not connected yet");
    private int failureCount;

    Link(int witnessId) {
      this.witnessId = witnessId;
    }

    void closeSocket() {
      try (Socket _ = socket) {
        connection = null;
      } catch (IOException e) {
        LOG.debug("cannot close the connection to witness={}", witnessId, e);
      }
    }

    private void runConnections() {
      TimeSlices.requestShortSlice();
      do {
        try {
          runConnection();
        } catch (IOException | RuntimeException e) {
          recordFailure(e);
        } finally {
          closeSocket();
        }
      } while (!SCHEDULER.waitFor(closed, BACKOFF.getDelay(failureCount, SCHEDULER.getRandom()))
          && !isRemoved());
      // A further request starts another link.
      linksById.remove(witnessId);
    }

    private boolean isRemoved() {
      MemberRegistry known = registry;
      return known != null && !known.members().addressesById().containsKey(witnessId);
    }

    private void runConnection() throws IOException {
      MemberAddress address = findAddress();
      Socket opened = sockets.createSocket();
      socket = opened;
      if (closed.isDone()) {
        return;
      }
      DataInputStream input;
      try (MemberAuthentication authentication =
          new MemberAuthentication(Objects.requireNonNullElse(config.secret(), ""))) {
        input =
            new GuardClient(sockets, authentication)
                .sendRequest(opened, address, GuardProtocol.OPEN_WITNESS)
                .input();
      }
      WitnessConnection established = new WitnessConnection(opened, input);
      opened.getOutputStream().write(Ints.toByteArray(witnessId));
      WitnessFrames.writeFrame(opened.getOutputStream(), config.chroot().getBytes(UTF_8));
      var _ = WitnessFrames.readFrame(input);
      LOG.info("connected to witness={}", opened.getRemoteSocketAddress());
      failureCount = 0;
      connection = established;
      connected.wakeWaiters();
      established.receiveResponses();
    }

    /** A member may have moved. The known addresses stay in use while the catalog is down. */
    private MemberAddress findAddress() throws IOException {
      try {
        var _ = refreshRegistry();
      } catch (LockstepException e) {
        LOG.debug("cannot read the members", e);
      }
      return findKnownAddress().orElseThrow(() -> new IOException("its address is not known"));
    }

    private Optional<MemberAddress> findKnownAddress() {
      return Optional.ofNullable(registry)
          .map(found -> found.known().addressesById().get(witnessId));
    }

    private void recordFailure(Exception cause) {
      String witness =
          findKnownAddress()
              .map(address -> address.getGuardAddress().toString())
              .orElse(Integer.toString(witnessId));
      failure = new IOException("cannot reach witness=%s: %s".formatted(witness, cause), cause);
      if (failureCount++ == 0 && !closed.isDone()) {
        LOG.warn("{}", failure.getMessage());
      }
    }
  }
}
