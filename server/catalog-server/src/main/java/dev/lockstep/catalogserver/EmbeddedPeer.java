package dev.lockstep.catalogserver;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;

/** One ZooKeeper quorum peer. */
final class EmbeddedPeer implements AutoCloseable {
  /** Settings that ZooKeeper reads only from system properties. */
  private static final Map<String, String> SYSTEM_PROPERTIES =
      Map.ofEntries(
          // A member with an empty directory cannot vote. The start-up guard depends on this.
          Map.entry("zookeeper.db.autocreate", "false"),
          Map.entry("zookeeper.admin.enableServer", "false"),
          Map.entry("zookeeper.jmx.log4j.disable", "true"),
          // The tree digest reports false mismatches once a child counter has overflowed.
          Map.entry("zookeeper.digest.enabled", "false"),
          // A member must notice a healed partition quickly; the default backs off to 60 s.
          Map.entry("zookeeper.fastleader.maxNotificationInterval", "1000"),
          Map.entry("zookeeper.electionPortBindRetry", "30"),
          // Closing a TLS socket to a frozen peer blocks, which would delay the election.
          Map.entry("zookeeper.leader.closeSocketAsync", "true"),
          Map.entry("zookeeper.learner.closeSocketAsync", "true"),
          // Snapshots are small, so short logs cost little and keep the guard's replay short.
          Map.entry("zookeeper.snapCount", "50000"),
          Map.entry("zookeeper.preAllocSize", "16384"));

  private static final int TICK_MILLIS = 200;

  /** A silent leader is replaced after 1.6 s. */
  private static final int SYNC_LIMIT_TICKS = 8;

  /** A follower has 5 s to receive a snapshot. */
  private static final int INIT_LIMIT_TICKS = 25;

  /**
   * A member that can send but not receive can win an election. The others elect again after 0.8 s
   * without a connection to it; the default is the whole init limit.
   */
  private static final int LEADER_CONNECT_LIMIT_TICKS = 4;

  private static final int MAX_SESSION_TIMEOUT_MILLIS = 60_000;

  /** Room for every client of a 1,000-node cluster to reconnect at once. */
  private static final int LISTEN_BACKLOG = 2048;

  // Set before the peer starts, so that isInQuorum() never misses a leader or follower.
  private volatile @Nullable QuorumPeer peer;

  private final CompletableFuture<Throwable> logFailure = new CompletableFuture<>();

  /** Must run before any ZooKeeper server class is initialized. */
  static void setSystemProperties() {
    SYSTEM_PROPERTIES.forEach(System::setProperty);
    // ZooKeeper exits on its own threads, which a shutdown hook that closes the peer would join.
    ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
  }

  /** Returns once the peer has loaded {@code dataDirectory} and begun its election. */
  void start(CatalogServerConfig config, Path dataDirectory, String loginContext)
      throws IOException {
    Files.createDirectories(dataDirectory);
    HistoryFiles.syncPath(config.dataDirectory());
    Files.writeString(dataDirectory.resolve("myid"), Integer.toString(config.memberIndex() + 1));
    QuorumPeerConfig peerConfig = new QuorumPeerConfig();
    try {
      peerConfig.parseProperties(createProperties(config, dataDirectory, loginContext));
    } catch (QuorumPeerConfig.ConfigException e) {
      throw new IOException("ZooKeeper rejected " + config, e);
    }
    // Only the Netty transport supports TLS.
    System.setProperty(
        ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY,
        (config.tls() == null ? NIOServerCnxnFactory.class : NettyServerCnxnFactory.class)
            .getName());
    Launcher launcher = new Launcher();
    Thread.ofPlatform().name("catalog-peer").daemon().start(() -> launcher.runPeer(peerConfig));
    // join() ignores interrupts, which must not abandon a peer that is about to run.
    try {
      launcher.started.join();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot start ZooKeeper on %s: %s".formatted(config.getOwnAddress(), e.getCause()), e);
    }
  }

  /**
   * Completes with the first failed write to the log, after which the peer acknowledges nothing.
   */
  CompletableFuture<Throwable> getLogFailure() {
    return logFailure;
  }

  /** Saves the tree, and returns false if the peer is not serving. */
  boolean takeSnapshot() throws IOException {
    ZooKeeperServer server = getServer().orElse(null);
    if (server == null) {
      return false;
    }
    // Delays a shutdown of the server, after which the next leader may replace the tree.
    synchronized (server) {
      if (!server.isRunning()) {
        return false;
      }
      var _ = server.takeSnapshot(/* syncSnap= */ true, /* isSevere= */ false);
      return true;
    }
  }

  boolean isInQuorum() {
    return getPeer().filter(p -> p.getPeerState() != QuorumPeer.ServerState.LOOKING).isPresent();
  }

  boolean isServing() {
    return getServer().filter(ZooKeeperServer::isRunning).isPresent();
  }

  boolean isAlive() {
    return getPeer().filter(QuorumPeer::isAlive).isPresent();
  }

  Optional<ZooKeeperServer> getServer() {
    return getPeer().map(QuorumPeer::getActiveServer);
  }

  @Override
  public void close() {
    getPeer().ifPresent(QuorumPeer::shutdown);
    getPeer().ifPresent(Uninterruptibles::joinUninterruptibly);
  }

  private Optional<QuorumPeer> getPeer() {
    return Optional.ofNullable(peer);
  }

  private static Properties createProperties(
      CatalogServerConfig config, Path dataDirectory, String loginContext) throws IOException {
    Properties properties = new Properties();
    String clientPortKey = config.tls() == null ? "clientPort" : "secureClientPort";
    boolean listenOnAllAddresses = InetAddress.getByName(config.listenHost()).isAnyLocalAddress();
    Map.ofEntries(
            Map.entry("dataDir", dataDirectory),
            Map.entry(clientPortKey, config.getOwnAddress().clientPort()),
            Map.entry(clientPortKey + "Address", config.listenHost()),
            Map.entry("clientPortListenBacklog", LISTEN_BACKLOG),
            Map.entry("quorumListenOnAllIPs", listenOnAllAddresses),
            Map.entry("sslQuorum", config.tls() != null),
            Map.entry("standaloneEnabled", false),
            Map.entry("tickTime", TICK_MILLIS),
            Map.entry("syncLimit", SYNC_LIMIT_TICKS),
            Map.entry("initLimit", INIT_LIMIT_TICKS),
            Map.entry("connectToLearnerMasterLimit", LEADER_CONNECT_LIMIT_TICKS),
            Map.entry("maxSessionTimeout", MAX_SESSION_TIMEOUT_MILLIS),
            Map.entry("maxClientCnxns", 0),
            Map.entry(QuorumAuth.QUORUM_SASL_AUTH_ENABLED, true),
            Map.entry(QuorumAuth.QUORUM_SERVER_SASL_AUTH_REQUIRED, true),
            Map.entry(QuorumAuth.QUORUM_LEARNER_SASL_AUTH_REQUIRED, true),
            Map.entry(QuorumAuth.QUORUM_SERVER_SASL_LOGIN_CONTEXT, loginContext),
            Map.entry(QuorumAuth.QUORUM_LEARNER_SASL_LOGIN_CONTEXT, loginContext))
        .forEach((key, value) -> properties.setProperty(key, value.toString()));
    for (int index = 0; index < config.members().size(); index++) {
      MemberAddress member = config.members().get(index);
      properties.setProperty(
          "server." + (index + 1),
          HostAndPort.fromParts(member.host(), member.getQuorumPort())
              + ":"
              + member.getElectionPort());
    }
    return properties;
  }

  /** Exposes the peer, which {@link QuorumPeerMain} creates inside a blocking call. */
  private final class Launcher extends QuorumPeerMain {
    final CompletableFuture<Boolean> started = new CompletableFuture<>();

    void runPeer(QuorumPeerConfig config) {
      try {
        runFromConfig(config);
      } catch (IOException | AdminServerException | RuntimeException | Error e) {
        started.completeExceptionally(e);
      }
    }

    @Override
    protected QuorumPeer getQuorumPeer() throws SaslException {
      return new QuorumPeer() {
        @Override
        public void setTxnFactory(FileTxnSnapLog log) {
          try {
            super.setTxnFactory(new FailStopTxnLog(log, logFailure));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }

        @Override
        public synchronized void start() {
          peer = this;
          super.start();
          started.complete(true);
        }
      };
    }
  }
}
