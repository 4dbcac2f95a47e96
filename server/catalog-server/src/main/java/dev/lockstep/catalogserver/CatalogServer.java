package dev.lockstep.catalogserver;

import static java.util.function.Predicate.not;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.SlownessDetector;
import dev.lockstep.commit.runtime.SlownessMonitor;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of an embedded ZooKeeper ensemble, behind the {@link StartupGuard}. */
public final class CatalogServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogServer.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
  private static final Duration PURGE_INTERVAL = Duration.ofSeconds(10);

  static {
    EmbeddedPeer.setSystemProperties();
  }

  private final CatalogServerConfig config;
  private final DataDirectory dataDirectory;
  private final MemberSecurity security;
  private final StartupGuard guard;
  private final WitnessServer witnessServer;
  private final MemberProbes probes;
  private final MemberChanges changes;
  private final SlownessDetector detector = new SlownessDetector(MonotonicClock.SYSTEM);
  private final SlowMemberPolicy slowMemberPolicy = new SlowMemberPolicy(MonotonicClock.SYSTEM);
  private final Closer resources;
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final Thread thread = Thread.ofPlatform().name("catalog-member").unstarted(this::run);
  private final EmbeddedPeer peer = new EmbeddedPeer();
  private volatile boolean startupCompleted;
  private volatile boolean closed;

  /** The running members, if they would have no quorum without this one. */
  private volatile List<MemberAddress> dependentMembers = List.of();

  private CatalogServer(
      CatalogServerConfig config, DataDirectory.StepListener stepListener, Closer resources)
      throws IOException {
    this.config = config;
    this.resources = resources;
    DataDirectory.createRoot(config.dataDirectory());
    lockDirectory(config.dataDirectory(), resources);
    dataDirectory = new DataDirectory(config.dataDirectory(), stepListener);
    security = new MemberSecurity(config);
    resources.register(security::close);
    GuardClient guardClient = new GuardClient(security::createSocket, security.getAuthentication());
    guard = new StartupGuard(config, dataDirectory, guardClient);
    probes = new MemberProbes(guardClient, detector, this::isReady);
    resources.register(probes::close);
    changes = new MemberChanges(config, peer);
    witnessServer = new WitnessServer(config);
    GuardServer guardServer =
        new GuardServer(config, security, dataDirectory, peer, witnessServer, probes, changes);
    resources.register(guardServer::close);
    dataDirectory.recover();
    guardServer.start();
  }

  /** Returns once the guard is listening. The member then catches up in the background. */
  public static CatalogServer start(CatalogServerConfig config) {
    return start(config, _ -> {});
  }

  static CatalogServer start(CatalogServerConfig config, DataDirectory.StepListener stepListener) {
    Closer resources = Closer.create();
    try {
      CatalogServer server = new CatalogServer(config, stepListener, resources);
      server.thread.start();
      return server;
    } catch (IOException e) {
      closeResources(resources);
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "cannot start the catalog member: " + e.getMessage(), e);
    } catch (RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  /**
   * Allows the member that uses {@code dataDirectory}, running or not, to create a new catalog. The
   * request takes effect only if every member is reachable and none has data, and is used once.
   */
  public static void requestBootstrap(Path dataDirectory) {
    try {
      DataDirectory.requestBootstrap(dataDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether this member has caught up and answers clients. */
  public boolean isReady() {
    return startupCompleted && !termination.isDone() && peer.isServing();
  }

  /** Blocks until {@link #isReady}, or throws with the reason why the member is waiting. */
  public void awaitReady(Duration timeout) throws InterruptedException {
    long startNanos = MonotonicClock.SYSTEM.getNanos();
    while (!isReady()) {
      if (termination.isCompletedExceptionally()) {
        awaitTermination();
      }
      if (MonotonicClock.SYSTEM.hasElapsed(startNanos, timeout)) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "catalog member %d is not ready: %s"
                .formatted(config.memberIndex(), guard.getWaitReason()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Blocks until the member is closed, and throws if it failed instead. A failed member, as after a
   * write to a full disk, recovers only by a restart.
   */
  public void awaitTermination() {
    Futures.await(termination);
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  @VisibleForTesting
  EmbeddedPeer getPeer() {
    return peer;
  }

  private void run() {
    try {
      startPeer();
      guard.completeStartup(peer.getEnsemble().committed().listIds().size());
      changes.updateRegistryIfDue();
      // A start begins a new log in a new epoch, so no zxid would reveal a truncation of the
      // previous log. After this snapshot, no replay needs that log.
      while (!peer.takeSnapshot()) {
        Thread.sleep(POLL_INTERVAL);
      }
      startupCompleted = true;
      LOG.info("catalog member is ready: address={}", config.getOwnAddress());
      try (SlownessMonitor monitor = new SlownessMonitor(detector, SystemScheduler.INSTANCE)) {
        monitor.start(this::compareWithOtherMembers);
        runMaintenanceUntilFailure();
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      reportFailure(e);
    } finally {
      // A pending interrupt would abort the flush of the transaction log.
      Thread.interrupted();
      // Closed first, so that its sessions end while the peer still serves.
      resources.register(witnessServer::close);
      closeResources(resources);
      termination.complete(true);
    }
  }

  private void reportFailure(Throwable cause) {
    if (!closed) {
      termination.completeExceptionally(
          new LockstepException(ErrorCode.INTERNAL, "the catalog member failed: " + cause, cause));
    }
  }

  private void startPeer() throws IOException, InterruptedException {
    StartupGuard.Start start = guard.prepareDisk();
    witnessServer.start(start.id(), start.ensemble().committed());
    var _ = peer.getLogFailure().thenAccept(this::reportFailure);
    resources.register(this::leaveShutdownNotes);
    resources.register(peer::close);
    peer.start(
        config,
        start,
        dataDirectory.getCurrent().root(),
        security.getAuthentication().getLoginContext());
    while (peer.isAlive() && !peer.isServing()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void leaveShutdownNotes() throws IOException {
    if (closed && !termination.isDone() && !dependentMembers.isEmpty()) {
      guard.leaveShutdownNotes(dependentMembers);
    }
  }

  @VisibleForTesting
  List<MemberAddress> getDependentMembers() {
    return dependentMembers;
  }

  private void compareWithOtherMembers() {
    List<MemberAddress> members = peer.getEnsemble().committed().listAddresses();
    List<MemberAddress> others =
        members.stream().filter(not(config.getOwnAddress()::equals)).toList();
    others.forEach(probes::startProbe);
    List<MemberAddress> healthy = others.stream().filter(probes::isHealthy).toList();
    boolean haveOthersMajority = 2 * healthy.size() > members.size();
    dependentMembers = haveOthersMajority ? List.of() : healthy;
    switch (slowMemberPolicy.chooseAction(detector.isSlow(), peer.isLeader(), haveOthersMajority)) {
      case NONE -> {}
      case RESIGN -> {
        LOG.warn("resigning as the leader, because this member is much slower than the others");
        peer.resignLeadership();
      }
      case DISCONNECT_CLIENTS -> peer.disconnectClients();
    }
  }

  private void runMaintenanceUntilFailure() throws IOException, InterruptedException {
    Deadline nextPurge = Deadline.createAfter(MonotonicClock.SYSTEM, PURGE_INTERVAL);
    // The catalog client can consume the interrupt of close().
    while (peer.isAlive() && !closed) {
      Thread.sleep(MAINTENANCE_INTERVAL);
      changes.updateRegistryIfDue();
      witnessServer.setMembers(peer.getEnsemble().committed());
      if (nextPurge.hasPassed()) {
        dataDirectory.getCurrent().purgeOldFiles();
        nextPurge = Deadline.createAfter(MonotonicClock.SYSTEM, PURGE_INTERVAL);
      }
    }
    throw new IOException("the ZooKeeper peer stopped");
  }

  private static void lockDirectory(Path directory, Closer resources) throws IOException {
    FileChannel channel =
        resources.register(
            FileChannel.open(
                directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    String message = "dataDirectory=%s is in use by another member".formatted(directory);
    try {
      if (channel.tryLock() == null) {
        throw new IOException(message);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(message, e);
    }
  }

  private static void closeResources(Closer resources) {
    try {
      resources.close();
    } catch (IOException e) {
      LOG.warn("catalog member did not stop cleanly", e);
    }
  }
}
