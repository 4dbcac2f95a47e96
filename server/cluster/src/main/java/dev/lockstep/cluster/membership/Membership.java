package dev.lockstep.cluster.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.cluster.proto.DatasetLoadsMessage;
import dev.lockstep.cluster.proto.LoadReportMessage;
import dev.lockstep.cluster.proto.MemberMessage;
import dev.lockstep.cluster.rpc.PeerUnavailableException;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.format.FeatureSet;
import dev.lockstep.format.FormatVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node registered, and its {@link ClusterView} current.
 *
 * <p>Each node owns one ephemeral catalog entry and watches one other, the view. The coordinator,
 * which is the current sequencer, writes the view. Thread-safe.
 */
public final class Membership implements AutoCloseable {
  static final String MEMBERS_DIRECTORY = "/members";
  static final String VIEW_PATH = "/cluster/view";

  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /**
   * Spreads the reads of a new view, whose burst would delay the witnesses on the catalog's hosts.
   */
  private static final Duration VIEW_CHECK_INTERVAL_PER_MEMBER = Duration.ofMillis(1);

  private static final Duration MAX_VIEW_DELAY = Duration.ofSeconds(4);
  private static final Duration REGISTRATION_CHECK_INTERVAL = Duration.ofSeconds(4);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final RpcMethod<LoadReportMessage, Empty> REPORT_LOAD =
      new RpcMethod<>("ReportLoad", Codec.forMessage(LoadReportMessage.parser()), Codec.EMPTY);
  private static final RpcMethod<Empty, DatasetLoadsMessage> READ_LOADS =
      new RpcMethod<>("ReadLoads", Codec.EMPTY, Codec.forMessage(DatasetLoadsMessage.parser()));
  private static final RpcMethod<Empty, MemberMessage> READ_MEMBER =
      new RpcMethod<>("ReadMember", Codec.EMPTY, Codec.forMessage(MemberMessage.parser()));

  private final Member self;
  private final Catalog catalog;
  private final RpcClient rpcClient;
  private final MonotonicClock clock;
  private final LoadEstimator loads;
  private final CompactorPlanner compactors;
  private final LinkKeeper links;
  private final LoadReporter loadReporter;
  private final ShardReporter shardReporter;
  private final ShardPlanner shardPlanner;
  private final AtomicBoolean needsRegistration = new AtomicBoolean(true);
  private final AtomicBoolean hasViewChanged = new AtomicBoolean(true);
  private final List<Catalog.Subscription> subscriptions;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("membership").factory());

  private final List<Consumer<ClusterView>> viewListeners = new CopyOnWriteArrayList<>();
  private volatile ClusterView view = ClusterView.EMPTY;
  private volatile boolean isStandby;
  private volatile boolean isImpaired;
  private volatile boolean isSlow;
  private volatile long standbyStartNanos;
  private @Nullable ViewPublisher publisher;
  private @Nullable Revision registration;
  private long lastViewCheckNanos;
  private long lastRegistrationCheckNanos;

  public Membership(
      Member self,
      Catalog catalog,
      RpcServer rpcServer,
      RpcClient rpcClient,
      MonotonicClock clock) {
    this.self = self;
    this.catalog = catalog;
    this.rpcClient = rpcClient;
    this.clock = clock;
    this.loads = new LoadEstimator(clock);
    this.compactors = new CompactorPlanner(clock);
    this.links = new LinkKeeper(rpcClient::keepConnected);
    this.loadReporter = new LoadReporter(clock);
    this.shardReporter = new ShardReporter(self.name());
    this.shardPlanner = new ShardPlanner(clock, shardReporter::getOptions);
    this.lastViewCheckNanos = clock.getNanos();
    this.lastRegistrationCheckNanos = clock.getNanos();
    this.subscriptions =
        List.of(
            catalog.watch(VIEW_PATH, () -> hasViewChanged.set(true)),
            catalog.watchSession(() -> needsRegistration.set(true)));
    rpcServer.registerMethod(REPORT_LOAD, this::receiveLoadReport);
    rpcServer.registerMethod(READ_MEMBER, _ -> self.toMessage(isStandby));
    rpcServer.registerMethod(
        READ_LOADS,
        _ -> DatasetLoadsMessage.newBuilder().putAllCoresByDataset(loads.getLoads()).build());
  }

  /** Returns the address of the last known sequencer, for a node that has not joined yet. */
  public static Optional<String> readCoordinatorAddress(Catalog catalog) {
    return catalog
        .readStale(VIEW_PATH)
        .map(entry -> ClusterView.parse(entry.value()).getCoordinatorAddress())
        .filter(address -> !address.isEmpty());
  }

  /** Returns the registered nodes. A killed one remains until its catalog session expires. */
  public static List<Member> listRegisteredMembers(Catalog catalog) {
    return ViewPublisher.listMembers(catalog).stream().map(Member::fromMessage).toList();
  }

  /** Returns the registered nodes that write another storage format than this release. */
  public static List<Member> listIncompatibleMembers(Catalog catalog) {
    return ViewPublisher.listMembers(catalog).stream()
        .filter(message -> message.getFormatVersion() != FormatVersion.CURRENT)
        .map(Member::fromMessage)
        .toList();
  }

  /** Throws {@code UNAVAILABLE} if another node with this name answers within {@code timeout}. */
  public void checkNameUnused(Duration timeout) {
    Optional<Member> holder =
        catalog
            .read(getMemberPath())
            .map(entry -> Member.fromMessage(ViewPublisher.parseMember(entry)))
            .filter(member -> !member.rpcAddress().equals(self.rpcAddress()));
    if (holder.isEmpty() || !isRunning(holder.get(), timeout)) {
      return;
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "name=%s belongs to the running node at %s; stop that node, or give this one another name"
            .formatted(self.name(), holder.get().url()));
  }

  /** The address of a killed node can reach another node, or this one under a new host name. */
  private boolean isRunning(Member member, Duration timeout) {
    try {
      MemberMessage response =
          rpcClient.call(
              member.rpcAddress(), READ_MEMBER, Empty.getDefaultInstance(), timeout, timeout);
      return Member.fromMessage(response).equals(member);
    } catch (PeerUnavailableException e) {
      LOG.debug("the registered node with name={} does not answer", member.name(), e);
      return false;
    }
  }

  /** Throws {@code INVALID_REQUEST} if a registered node lacks one of {@code features}. */
  public void checkMembersSupport(FeatureSet features) {
    for (MemberMessage member : ViewPublisher.listUsableMembers(catalog)) {
      FeatureSet missing = features.minus(new FeatureSet(member.getSupportedFeatures()));
      if (!missing.isEmpty()) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "the commit requires features=%s, which node %s does not support; upgrade all nodes"
                .formatted(missing, member.getName()));
      }
    }
  }

  /** Joins the cluster. Call it once the node can serve other nodes. */
  public void start(BooleanSupplier isCoordinator) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> runTick(isCoordinator.getAsBoolean()),
            0,
            TICK_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /**
   * Makes this node join on standby, if other nodes are answering queries. Call it before {@link
   * #start}.
   */
  public void requestStandby() {
    loadView();
    isStandby = view.hasRoutes();
    standbyStartNanos = clock.getNanos();
  }

  /** Returns whether this node is warming up, while others answer its share of the queries. */
  public boolean isOnStandby() {
    // After a quick restart, the view still describes the previous process.
    return isStandby
        && (view.isStandby(self)
            || (!clock.hasElapsed(standbyStartNanos, MAX_VIEW_DELAY)
                && ClusterView.filterQueryMembers(view.getMembers()).size() > 1));
  }

  /** Ends the standby, so that this node receives its share of the queries. */
  public void endStandby() {
    if (isStandby) {
      isStandby = false;
      needsRegistration.set(true);
    }
  }

  /** While {@code newIsImpaired}, other nodes take over this node's maintenance. */
  public void setImpaired(boolean newIsImpaired) {
    if (isImpaired != newIsImpaired) {
      isImpaired = newIsImpaired;
      needsRegistration.set(true);
    }
  }

  /** Like {@link #setImpaired}, for a node that is much slower than its peers. */
  public void setSlow(boolean newIsSlow) {
    if (isSlow != newIsSlow) {
      isSlow = newIsSlow;
      needsRegistration.set(true);
    }
  }

  /** Returns whether this node is impaired, and enough others are not to take all its clients. */
  public boolean hasOwnFault() {
    return (isImpaired || isSlow) && view.isInImpairedMinority(self);
  }

  /** Calls {@code listener}, which must not block, for each new view after the standby. */
  public void addViewListener(Consumer<ClusterView> listener) {
    viewListeners.add(listener);
  }

  /** Counts files and deletes that this node's sequencer has admitted, to plan their compaction. */
  public void recordWrittenEntries(String dataset, int entryCount, long byteCount) {
    compactors.addEntries(dataset, entryCount);
    compactors.addBytes(dataset, byteCount);
  }

  public ShardReporter getShardReporter() {
    return shardReporter;
  }

  public Member getSelf() {
    return self;
  }

  public ClusterView getView() {
    return view;
  }

  /** Returns the address of the sequencer, as of the view, unless that is this node. */
  public Optional<String> findRemoteSequencer() {
    return Optional.of(view.getCoordinatorAddress())
        .filter(address -> !address.isEmpty() && !address.equals(self.rpcAddress()));
  }

  /** Counts {@code busyTime} toward the load that decides how many owners the dataset has. */
  public void recordQueryTime(String dataset, Duration busyTime) {
    // A standby node repeats the queries of other nodes.
    if (!view.isStandby(self)) {
      loadReporter.recordQueryTime(dataset, busyTime);
    }
  }

  /** Counts a page of a client of this node that no replica of {@code dataset} had room for. */
  public void recordRefusal(String dataset) {
    loadReporter.recordRefusal(dataset);
  }

  /** Has the owners of {@code dataset} follow {@code joinedDataset}, which its queries read. */
  public void recordJoin(String dataset, String joinedDataset) {
    loadReporter.recordJoin(dataset, joinedDataset);
  }

  /** Returns the cores that queries recently used on all nodes, by lower-case dataset name. */
  public Map<String, Double> readLoads() {
    String address = view.getCoordinatorAddress();
    if (address.isEmpty()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the cluster has no sequencer yet");
    }
    return rpcClient
        .call(address, READ_LOADS, Empty.getDefaultInstance(), CALL_TIMEOUT, CALL_TIMEOUT)
        .getCoresByDatasetMap();
  }

  /** Leaves the cluster, so that other nodes stop routing to this one. */
  @Override
  public void close() {
    executor.close();
    subscriptions.forEach(Catalog.Subscription::close);
    try {
      if (registration != null) {
        catalog.transact(new Operation.Delete(getMemberPath(), registration));
      }
      // The next coordinator starts only after this node's drain.
      if (publisher != null && view.getMembers().size() > 1) {
        publisher.publishMembers();
      }
    } finally {
      stopPublisher();
    }
  }

  /** Does the periodic work once. Only one thread may call it. */
  void runTick(boolean isCoordinator) {
    try {
      runIfRequested(needsRegistration, this::registerSelf);
      if (isCoordinator) {
        if (publisher == null) {
          publisher =
              new ViewPublisher(catalog, self.rpcAddress(), loads, compactors, shardPlanner, clock);
        }
        publisher.publishIfDue();
      } else {
        stopPublisher();
      }
      if (clock.hasElapsed(
          lastViewCheckNanos,
          VIEW_CHECK_INTERVAL_PER_MEMBER.multipliedBy(view.getMembers().size()))) {
        lastViewCheckNanos = clock.getNanos();
        runIfRequested(hasViewChanged, this::loadView);
      }
      // Otherwise, after a restart of all nodes, the slower half would later lose its datasets.
      if (view.getMembers().contains(self)
          && !isOnStandby()
          && clock.hasElapsed(standbyStartNanos, MAX_VIEW_DELAY)) {
        endStandby();
      }
      checkRegistrationIfDue();
      reportLoadIfDue();
      links.runTick(view, self);
    } catch (RuntimeException e) {
      LOG.warn("membership update failed, and will be retried: {}", e.toString());
    }
  }

  private static void runIfRequested(AtomicBoolean isRequested, BooleanSupplier task) {
    if (isRequested.getAndSet(false)) {
      boolean hasSucceeded = false;
      try {
        hasSucceeded = task.getAsBoolean();
      } finally {
        if (!hasSucceeded) {
          isRequested.set(true);
        }
      }
    }
  }

  private boolean registerSelf() {
    // After a restart, the entry of the previous session can still exist; Update takes it over.
    String path = getMemberPath();
    ByteString value =
        self.toMessage(isStandby).toBuilder()
            .setImpaired(isImpaired || isSlow)
            .setShardBytes(shardReporter.getOptions().shardBytes())
            .setFormatVersion(FormatVersion.CURRENT)
            .setSupportedFeatures(FeatureSet.SUPPORTED.bits())
            .build()
            .toByteString();
    Optional<Entry> entry = catalog.read(path);
    Operation operation =
        entry.isPresent()
            ? new Operation.Update(path, entry.get().revision(), value)
            : new Operation.CreateEphemeral(path, value);
    if (catalog.transact(operation) instanceof TransactionResult.Applied applied) {
      registration = applied.getRevision(path);
      return true;
    }
    return false;
  }

  /** A process with this node's name may have taken the entry over, and left since. */
  private void checkRegistrationIfDue() {
    if (!clock.hasElapsed(lastRegistrationCheckNanos, REGISTRATION_CHECK_INTERVAL)) {
      return;
    }
    lastRegistrationCheckNanos = clock.getNanos();
    if (!view.getMembers().contains(self) && catalog.readStale(getMemberPath()).isEmpty()) {
      needsRegistration.set(true);
    }
  }

  private boolean loadView() {
    catalog.readStale(VIEW_PATH).ifPresent(entry -> view = ClusterView.parse(entry.value()));
    if (!isStandby) {
      viewListeners.forEach(listener -> listener.accept(view));
    }
    return true;
  }

  private void reportLoadIfDue() {
    String coordinatorAddress = view.getCoordinatorAddress();
    if (!coordinatorAddress.isEmpty()) {
      // A lost report only delays rebalancing.
      var _ =
          loadReporter
              .pollReport(view.getMembers().size(), shardReporter.hasNews(view))
              .map(report -> report.toBuilder().setShards(shardReporter.pollReport()).build())
              .map(
                  report ->
                      rpcClient.startCall(coordinatorAddress, REPORT_LOAD, report, CALL_TIMEOUT));
    }
  }

  private Empty receiveLoadReport(LoadReportMessage report) {
    report
        .getBusyMicrosByDatasetMap()
        .forEach((dataset, micros) -> loads.addBusyTime(dataset, Duration.ofNanos(micros * 1000)));
    report.getRefusalCountsByDatasetMap().forEach(loads::addRefusals);
    shardPlanner.addReport(report);
    report.getJoinsList().forEach(join -> loads.addJoin(DatasetJoin.fromMessage(join)));
    return Empty.getDefaultInstance();
  }

  private void stopPublisher() {
    if (publisher != null) {
      publisher.close();
      publisher = null;
    }
  }

  private String getMemberPath() {
    return MEMBERS_DIRECTORY + "/" + self.name();
  }
}
