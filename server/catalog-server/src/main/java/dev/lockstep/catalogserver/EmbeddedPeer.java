package dev.lockstep.catalogserver;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.ForwardingMap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.proto.ReconfigRequest;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.RequestRecord;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.server.quorum.flexible.QuorumVerifier;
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

  /** A leader that has resigned leaves the others this long for their election. */
  private static final Duration ELECTION_DELAY = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Room for every client of a 1,000-node cluster to reconnect at once. */
  private static final int LISTEN_BACKLOG = 2048;

  // Set before the peer starts, so that isInQuorum() never misses a leader or follower.
  private volatile @Nullable QuorumPeer peer;

  private final AtomicLong finishedElectionCount = new AtomicLong();
  private volatile @Nullable Ensemble ensemble;
  private volatile Deadline electionStart =
      Deadline.createAfter(MonotonicClock.SYSTEM, Duration.ZERO);
  private final CompletableFuture<Throwable> logFailure = new CompletableFuture<>();

  /** Must run before any ZooKeeper server class is initialized. */
  static void setSystemProperties() {
    SYSTEM_PROPERTIES.forEach(System::setProperty);
    // ZooKeeper exits on its own threads, which a shutdown hook that closes the peer would join.
    ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
  }

  /** Returns once the peer has loaded {@code dataDirectory} and begun its election. */
  void start(
      CatalogServerConfig config, StartupGuard.Start start, Path dataDirectory, String loginContext)
      throws IOException {
    Files.createDirectories(dataDirectory);
    HistoryFiles.syncPath(config.dataDirectory());
    Files.writeString(dataDirectory.resolve("myid"), Integer.toString(start.id() + 1));
    ensemble = start.ensemble();
    QuorumPeerConfig peerConfig = new QuorumPeerConfig();
    try {
      Properties properties = createProperties(config, dataDirectory, loginContext);
      MemberList members = start.ensemble().committed();
      // A server must be in its first list. It then takes the real one, and follows without a vote.
      boolean isVoter = members.addressesById().containsKey(start.id());
      properties.putAll(
          (isVoter ? members : members.addMembers(Map.of(start.id(), config.getOwnAddress())))
              .toProperties());
      properties.remove("version");
      peerConfig.parseProperties(properties);
    } catch (QuorumPeerConfig.ConfigException e) {
      throw new IOException("ZooKeeper rejected " + config, e);
    }
    // Only the Netty transport supports TLS.
    System.setProperty(
        ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY,
        (config.tls() == null ? NIOServerCnxnFactory.class : NettyServerCnxnFactory.class)
            .getName());
    Launcher launcher = new Launcher(start, new HistoryFiles(dataDirectory));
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

  /** Call it only after {@link #start}. */
  Ensemble getEnsemble() {
    return requireNonNull(ensemble);
  }

  boolean isLeader() {
    return findLeader().isPresent() && isServing();
  }

  private Optional<Leader> findLeader() {
    return getPeer().map(running -> running.leader);
  }

  /** Returns whether this peer leads, and the member {@code id} follows it without a backlog. */
  boolean isFollowerSynced(int id) {
    return findLeader().stream()
        .flatMap(leader -> leader.getForwardingFollowers().stream())
        .filter(LearnerHandler::synced)
        .map(LearnerHandler::getLearnerHandlerInfo)
        // A follower's packets are counted only after its synchronization.
        .anyMatch(
            info ->
                Long.valueOf(id + 1L).equals(info.get("sid"))
                    && !Long.valueOf(0).equals(info.get("packets_received")));
  }

  /** Makes this leader propose {@code members}, unless they have changed since {@code previous}. */
  void proposeMembers(MemberList previous, MemberList members) {
    Properties servers = members.toProperties();
    servers.remove("version");
    ReconfigRequest request =
        new ReconfigRequest(
            null,
            null,
            Joiner.on(',').withKeyValueSeparator('=').join(servers),
            previous.version());
    // Only ZooKeeper's superuser may do this, so the request comes from within the server.
    getServer()
        .ifPresent(
            server ->
                server.submitRequest(
                    new Request(
                        null,
                        server.getSessionTracker().createSession(MAX_SESSION_TIMEOUT_MILLIS),
                        0,
                        ZooDefs.OpCode.reconfig,
                        RequestRecord.fromRecord(request),
                        List.of(new Id("super", "")))));
  }

  /** Ends this leader's epoch as a failed thread would, and stays out of the next election. */
  void resignLeadership() {
    electionStart = Deadline.createAfter(MonotonicClock.SYSTEM, ELECTION_DELAY);
    getServer()
        .ifPresent(
            server -> server.getZooKeeperServerListener().notifyStopping("a slow leader", 0));
  }

  /** The clients resume their sessions on the next member. */
  void disconnectClients() {
    getPeer().ifPresent(QuorumPeer::closeAllConnections);
  }

  /** It increases after {@link #isInQuorum} has become true, and before it is false again. */
  long countFinishedElections() {
    return finishedElectionCount.get();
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
    return properties;
  }

  /**
   * Has an entry for every id. ZooKeeper opens an election connection from the higher id, and
   * authenticates it only if it finds the target among the voters. So a member that is added again
   * could not join.
   */
  private static final class AuthenticatedServers
      extends ForwardingMap<Long, QuorumPeer.QuorumServer> {
    private final Map<Long, QuorumPeer.QuorumServer> voters;

    AuthenticatedServers(Map<Long, QuorumPeer.QuorumServer> voters) {
      this.voters = voters;
    }

    @Override
    protected Map<Long, QuorumPeer.QuorumServer> delegate() {
      return voters;
    }

    /** The caller reads only the host name, which only Kerberos uses. */
    @Override
    public QuorumPeer.QuorumServer get(@Nullable Object id) {
      return voters.getOrDefault(id, voters.values().iterator().next());
    }
  }

  /** Exposes the peer, which {@link QuorumPeerMain} creates inside a blocking call. */
  private final class Launcher extends QuorumPeerMain {
    final CompletableFuture<Boolean> started = new CompletableFuture<>();
    private final StartupGuard.Start start;
    private final HistoryFiles files;

    Launcher(StartupGuard.Start start, HistoryFiles files) {
      this.start = start;
      this.files = files;
    }

    /** ZooKeeper relies on the lists being durable before it acknowledges their change. */
    private synchronized void storeEnsemble(QuorumPeer source) {
      Ensemble previous = getEnsemble();
      MemberList committed = MemberList.fromVerifier(source.getQuorumVerifier());
      MemberList latest = MemberList.fromVerifier(source.getLastSeenQuorumVerifier());
      List<Integer> previousIds = previous.committed().listIds();
      boolean isChanged =
          previous.isChanged()
              || !committed.listIds().equals(previousIds)
              || !latest.listIds().equals(previousIds);
      if (!isChanged) {
        MemberList configured =
            new MemberList(committed.version(), previous.committed().addressesById());
        ensemble = new Ensemble(configured, configured, /* isChanged= */ false);
        return;
      }
      Ensemble next = new Ensemble(committed, latest, /* isChanged= */ true);
      try {
        files.writeEnsemble(next);
      } catch (IOException e) {
        logFailure.complete(e);
        throw new UncheckedIOException(e);
      }
      ensemble = next;
    }

    /** Gives {@code target} the versions of the stored lists, which its options cannot have. */
    private void restoreEnsemble(QuorumPeer target) {
      Ensemble stored = start.ensemble();
      if (stored.isChanged() || !stored.committed().addressesById().containsKey(start.id())) {
        if (stored.committed().addressesById().containsKey(start.id())) {
          target.getQuorumVerifier().setVersion(stored.committed().version());
          target.setLastSeenQuorumVerifier(createVerifier(stored.latest()), false);
        }
        storeEnsemble(target);
      }
    }

    private static QuorumVerifier createVerifier(MemberList members) {
      try {
        return new QuorumMaj(members.toProperties());
      } catch (QuorumPeerConfig.ConfigException e) {
        throw new IllegalStateException("ZooKeeper rejected " + members, e);
      }
    }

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

        // The option would also make ZooKeeper back up a config file, which does not exist.
        @Override
        public boolean isReconfigEnabled() {
          return true;
        }

        @Override
        public Map<Long, QuorumServer> getView() {
          boolean isAuthenticating =
              StackWalker.getInstance()
                  .walk(frames -> frames.skip(1).findFirst())
                  .filter(caller -> caller.getMethodName().equals("startConnection"))
                  .isPresent();
          return isAuthenticating ? new AuthenticatedServers(super.getView()) : super.getView();
        }

        @Override
        public QuorumVerifier setQuorumVerifier(QuorumVerifier verifier, boolean writesToDisk) {
          QuorumVerifier previous = super.setQuorumVerifier(verifier, false);
          if (writesToDisk) {
            storeEnsemble(this);
          }
          return previous;
        }

        @Override
        public void setLastSeenQuorumVerifier(QuorumVerifier verifier, boolean writesToDisk) {
          super.setLastSeenQuorumVerifier(verifier, false);
          if (writesToDisk) {
            storeEnsemble(this);
          }
        }

        @Override
        public synchronized void setPeerState(ServerState state) {
          super.setPeerState(state);
          if (state != ServerState.LOOKING) {
            finishedElectionCount.incrementAndGet();
          }
        }

        @Override
        protected Election makeLEStrategy() {
          while (isRunning() && !electionStart.hasPassed()) {
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
          }
          return super.makeLEStrategy();
        }

        @Override
        public synchronized void start() {
          restoreEnsemble(this);
          peer = this;
          super.start();
          started.complete(true);
        }
      };
    }
  }
}
