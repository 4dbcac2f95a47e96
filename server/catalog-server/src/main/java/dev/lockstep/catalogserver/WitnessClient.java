package dev.lockstep.catalogserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TimeSlices;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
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
  private final SocketFactory socketFactory;
  private final List<Link> links;
  private final Signal connected = new Signal(SCHEDULER);
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** The caller keeps ownership of {@code catalog}, which was opened with {@code config}. */
  public WitnessClient(ZooKeeperCatalog catalog, ZooKeeperCatalogConfig config) {
    this.catalog = catalog;
    this.config = config;
    this.socketFactory =
        config.tls() == null
            ? SocketFactory.getDefault()
            : PemFiles.createClientSslContext(config.tls().trustedCertificate()).getSocketFactory();
    this.links =
        IntStream.range(0, Collections.max(CatalogServerConfig.MEMBER_COUNTS))
            .mapToObj(Link::new)
            .toList();
  }

  @Override
  public int discoverWitnesses() {
    int memberCount = WitnessRegistry.findMembers(catalog, 0).map(List::size).orElse(0);
    List<Link> memberLinks = links.subList(0, memberCount);
    memberLinks.forEach(Link::startOnce);
    return connected.waitUntil(
            () -> memberLinks.stream().allMatch(link -> link.connection != null),
            GuardProtocol.HANDSHAKE_TIMEOUT)
        ? memberCount
        : 0;
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request) {
    Link link = links.get(witnessIndex);
    WitnessConnection connection = link.connection;
    if (connection != null) {
      return connection.sendRequest(request);
    }
    link.startOnce();
    return CompletableFuture.failedFuture(link.failure);
  }

  @Override
  public void close() {
    closed.complete(true);
    links.forEach(Link::closeSocket);
  }

  private Socket createSocket() throws IOException {
    Socket socket = socketFactory.createSocket();
    if (socket instanceof SSLSocket tlsSocket) {
      SSLParameters parameters = tlsSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
    }
    return socket;
  }

  /** The successive connections to one witness, and the thread that opens and reads them. */
  private final class Link {
    private final int witnessIndex;
    private final AtomicBoolean started = new AtomicBoolean();
    private volatile @Nullable Socket socket;
    private volatile @Nullable WitnessConnection connection;
    private volatile IOException failure = new IOException("the witness is not connected yet");
    private List<MemberAddress> members = List.of();
    private int failureCount;

    Link(int witnessIndex) {
      this.witnessIndex = witnessIndex;
    }

    void startOnce() {
      if (started.compareAndSet(false, true)) {
        Thread.ofPlatform().name("witness-" + witnessIndex).daemon().start(this::runConnections);
      }
    }

    void closeSocket() {
      try (Socket _ = socket) {
        connection = null;
      } catch (IOException e) {
        LOG.debug("cannot close the connection to witness={}", witnessIndex, e);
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
      } while (!SCHEDULER.waitFor(closed, BACKOFF.getDelay(failureCount, SCHEDULER.getRandom())));
    }

    private void runConnection() throws IOException {
      refreshMembers();
      Socket opened = createSocket();
      socket = opened;
      if (closed.isDone()) {
        return;
      }
      DataInputStream input;
      try (MemberAuthentication authentication =
          new MemberAuthentication(Objects.requireNonNullElse(config.secret(), ""))) {
        input =
            GuardClient.sendRequest(
                opened, authentication, members, witnessIndex, GuardProtocol.OPEN_WITNESS);
      }
      WitnessConnection established = new WitnessConnection(opened, input);
      WitnessFrames.writeFrame(opened.getOutputStream(), config.chroot().getBytes(UTF_8));
      var _ = WitnessFrames.readFrame(input);
      LOG.info("connected to witness={}", opened.getRemoteSocketAddress());
      failureCount = 0;
      connection = established;
      connected.wakeWaiters();
      established.receiveResponses();
    }

    /** A member may have moved. The known addresses stay in use while the catalog is down. */
    private void refreshMembers() throws IOException {
      try {
        members =
            WitnessRegistry.findMembers(catalog, witnessIndex)
                .orElseThrow(() -> new IOException("the catalog member has no witness"));
      } catch (LockstepException e) {
        if (members.isEmpty()) {
          throw e;
        }
      }
    }

    private void recordFailure(Exception cause) {
      Object witness =
          members.isEmpty() ? witnessIndex : members.get(witnessIndex).getGuardAddress();
      failure = new IOException("cannot reach witness=%s: %s".formatted(witness, cause), cause);
      if (failureCount++ == 0 && !closed.isDone()) {
        LOG.warn("{}", failure.getMessage());
      }
    }
  }
}
