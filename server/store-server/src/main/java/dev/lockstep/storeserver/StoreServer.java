package dev.lockstep.storeserver;

import com.google.common.io.Closer;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.membership.Membership;
import dev.lockstep.storeserver.peer.HttpPeerNetwork;
import dev.lockstep.storeserver.peer.PeerHandler;
import dev.lockstep.storeserver.replication.LocalMember;
import dev.lockstep.storeserver.request.SignatureVerifier;
import dev.lockstep.storeserver.s3.S3Handler;
import dev.lockstep.storeserver.s3.StoreMatcher;
import dev.lockstep.storeserver.traffic.RequestCounters;
import dev.lockstep.storeserver.traffic.TrafficShaper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** One process of the S3 stand-in. See docs/operations/object-store.md. */
public final class StoreServer implements AutoCloseable {
  private static final int ACCEPT_QUEUE_SIZE = 4096;
  private static final int MAX_HEADER_BYTES = 32 << 10;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private final Closer resources;
  private final LocalMember member;
  private final URI url;
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  private StoreServer(StoreServerConfig config, Closer resources) throws IOException {
    this.resources = resources;
    MonotonicClock clock = MonotonicClock.SYSTEM;
    InstantSource wallClock = InstantSource.system();
    RandomGenerator random = () -> ThreadLocalRandom.current().nextLong();
    SSLContext sslContext = config.createSslContext();

    Disk disk = Disk.open(config.dataDirectory());
    resources.register(disk::close);
    var _ = disk.getFatalError().thenAccept(termination::completeExceptionally);
    HttpPeerNetwork network = resources.register(config.createPeerNetwork());
    member = new LocalMember(config.getMemberConfig(), disk, network, clock, wallClock, random);
    resources.register(member::close);
    Membership membership = new Membership(member, random);
    resources.register(membership::close);

    RequestCounters counters = new RequestCounters();
    TrafficShaper shaper = new TrafficShaper(config.profile().getLimits(), clock, random);
    var verifier = new SignatureVerifier(config.accessKeyId(), config.secretAccessKey(), wallClock);
    Handler handler =
        new Handler.Sequence(
            new PeerHandler(member, membership, config.createPeerProtocol()),
            new AdminHandler(member, disk, counters, shaper, config.secretAccessKey()),
            new S3Handler(
                new StoreMatcher(disk, member),
                member.getKeyspace(),
                disk.getFiles(),
                verifier,
                shaper,
                counters,
                wallClock));
    int port = startHttpServer(config, sslContext, handler);
    URI advertisedUrl = config.advertisedUrl();
    url =
        advertisedUrl.getPort() == 0
            ? URI.create(advertisedUrl.getScheme() + "://" + advertisedUrl.getHost() + ":" + port)
            : advertisedUrl;
    membership.start();
  }

  /**
   * Returns once the server is listening. A replicated member then catches up in the background.
   */
  public static StoreServer start(StoreServerConfig config) {
    Closer resources = Closer.create();
    try {
      try {
        return new StoreServer(config, resources);
      } catch (IOException | RuntimeException e) {
        resources.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start %s: %s".formatted(config, e.getMessage()), e);
    }
  }

  public URI getUrl() {
    return url;
  }

  /** Returns whether all replicas on this member have caught up. */
  public boolean isReady() {
    return member.isCaughtUp();
  }

  /**
   * Blocks until the server is closed. Throws instead if a disk error has left it unable to write,
   * which only a restart repairs.
   */
  public void awaitTermination() {
    Futures.await(termination);
  }

  @Override
  public void close() {
    try {
      resources.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      termination.complete(true);
    }
  }

  private int startHttpServer(
      StoreServerConfig config, @Nullable SSLContext sslContext, Handler handler)
      throws IOException {
    QueuedThreadPool threadPool = new QueuedThreadPool();
    threadPool.setName("store-http");
    threadPool.setVirtualThreadsExecutor(Futures.VIRTUAL_THREADS);
    Server server = new Server(threadPool);
    server.setHandler(handler);

    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setRequestHeaderSize(MAX_HEADER_BYTES);
    // Keys are opaque and never become file paths, so "//", "%2F" and ".." are all valid.
    http.setUriCompliance(UriCompliance.UNSAFE);
    // Signatures cover header values exactly as sent.
    http.setHeaderCacheCaseSensitive(true);
    SslContextFactory.Server tls = null;
    if (sslContext != null) {
      tls = new SslContextFactory.Server();
      tls.setSslContext(sslContext);
      http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    }
    ServerConnector connector = new ServerConnector(server, tls, new HttpConnectionFactory(http));
    connector.setHost(config.listenAddress().getHostString());
    connector.setPort(config.listenAddress().getPort());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    server.addConnector(connector);
    connector.open();
    resources.register(() -> LifeCycle.stop(server));
    LifeCycle.start(server);
    return connector.getLocalPort();
  }
}
