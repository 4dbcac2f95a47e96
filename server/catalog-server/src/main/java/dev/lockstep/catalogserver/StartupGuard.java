package dev.lockstep.catalogserver;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalogserver.MemberStatus.OutOfQuorum;
import dev.lockstep.catalogserver.StartupPlan.Adopt;
import dev.lockstep.catalogserver.StartupPlan.Bootstrap;
import dev.lockstep.catalogserver.StartupPlan.Rejoin;
import dev.lockstep.catalogserver.StartupPlan.Wait;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a member's disk safe to vote with. ZooKeeper assumes that a disk keeps what it
 * acknowledged, and a member cannot tell that its own disk is old, so this runs on every start,
 * while the member's server is stopped. See journal/catalog.md.
 */
final class StartupGuard {
  private static final Logger LOG = LoggerFactory.getLogger(StartupGuard.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(2);
  static final String CHROOT = "/lockstep-guard";
  private static final String CATALOG_ID_PATH = "/catalog-id";

  private final CatalogServerConfig config;
  private final DataDirectory dataDirectory;
  private final GuardClient guardClient;
  private volatile String waitReason = "starting";

  StartupGuard(CatalogServerConfig config, DataDirectory dataDirectory, GuardClient guardClient) {
    this.config = config;
    this.dataDirectory = dataDirectory;
    this.guardClient = guardClient;
  }

  String getWaitReason() {
    return waitReason;
  }

  /** Blocks until the member's server may start. */
  void prepareDisk() throws IOException, InterruptedException {
    while (true) {
      List<MemberStatus> statuses = collectStatuses();
      StartupPlan plan = choosePlan(statuses);
      // The first round shows that every leader that counted this member's acknowledgements has
      // stopped. Only a later round is sure to show all that those leaders committed.
      boolean needsConfirmation = plan instanceof Adopt || plan instanceof Bootstrap;
      if ((!needsConfirmation || statuses.equals(collectStatuses())) && executePlan(plan)) {
        LOG.info("start-up guard passed: plan={}", plan);
        waitReason = "waiting for a leader";
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Blocks until the running server has caught up, then registers its witness and records which
   * catalog it belongs to.
   */
  void completeStartup() throws IOException, InterruptedException {
    try (Catalog catalog = connect(List.of(config.getOwnAddress()))) {
      Optional<Entry> catalogId = Optional.empty();
      boolean isRegistered = false;
      while (catalogId.isEmpty() || !isRegistered) {
        try {
          isRegistered = WitnessRegistry.registerMember(catalog, config);
          catalogId = catalog.read(CATALOG_ID_PATH);
          if (catalogId.isEmpty()) {
            // Members race for this; the next read returns the winner's value.
            ByteString newId = ByteString.copyFromUtf8(UUID.randomUUID().toString());
            catalog.transact(new Operation.Create(CATALOG_ID_PATH, newId));
          }
        } catch (LockstepException e) {
          reportWait("waiting for a leader");
          Thread.sleep(POLL_INTERVAL);
        }
      }
      dataDirectory.completeStartup(
          catalogId.get().value().toStringUtf8(), config.members().size());
    }
  }

  private List<MemberStatus> collectStatuses() throws IOException {
    List<MemberStatus> statuses =
        new ArrayList<>(
            Futures.mapConcurrently(
                getOtherIndexes(), guardClient::fetchStatus, Futures.VIRTUAL_THREADS));
    statuses.add(config.memberIndex(), dataDirectory.readStatus());
    return statuses;
  }

  /** A history of an earlier release counts as an empty disk if a majority contradicts it. */
  private StartupPlan choosePlan(List<MemberStatus> statuses) throws IOException {
    StartupPlan plan = StartupPlan.choosePlan(statuses, config.memberIndex());
    if (!(plan instanceof Adopt)
        || statuses.size() == 1
        || statuses.stream().noneMatch(status -> ((OutOfQuorum) status).mayHaveUndetectedGap())) {
      return plan;
    }
    List<MemberStatus> checkedStatuses = new ArrayList<>(statuses);
    try {
      for (int index : findDivergentMembers(statuses)) {
        LOG.error(
            "the history of member {} differs from the majority's and counts as an empty disk",
            index);
        checkedStatuses.set(index, new OutOfQuorum(Optional.empty(), false, false));
      }
    } catch (HistoryDownloadException e) {
      return new Wait("cannot compare the histories of the members: " + e.getCause());
    }
    return StartupPlan.choosePlan(checkedStatuses, config.memberIndex());
  }

  private Set<Integer> findDivergentMembers(List<MemberStatus> statuses) throws IOException {
    Path root = dataDirectory.createScratchDirectory().root();
    try {
      Map<Integer, HistoryFiles> copies = new HashMap<>();
      Map<Integer, Long> lastZxids = new HashMap<>();
      for (int index = 0; index < statuses.size(); index++) {
        Optional<History> history = ((OutOfQuorum) statuses.get(index)).history();
        if (history.isPresent()) {
          copies.put(index, copyHistory(index, root.resolve(Integer.toString(index))));
          lastZxids.put(index, history.get().lastZxid());
        }
      }
      return HistoryComparison.findDivergentMembers(copies, lastZxids, statuses.size());
    } finally {
      DataDirectory.deleteRecursively(root);
    }
  }

  private HistoryFiles copyHistory(int memberIndex, Path target) throws HistoryDownloadException {
    HistoryFiles copy = new HistoryFiles(target);
    try {
      if (memberIndex == config.memberIndex()) {
        dataDirectory.linkHistoryInto(copy);
      } else {
        guardClient.downloadHistory(memberIndex, copy);
      }
      return copy;
    } catch (IOException e) {
      throw new HistoryDownloadException(e);
    }
  }

  private boolean executePlan(StartupPlan plan) throws IOException {
    return switch (plan) {
      case Rejoin _ -> prepareRejoin();
      case Bootstrap _ -> writeInitialHistory();
      case Adopt adopt -> adoptHistory(adopt);
      case Wait(String reason) -> {
        reportWait(reason);
        yield false;
      }
    };
  }

  private boolean prepareRejoin() throws IOException {
    // A linearizable read commits a write. This member is stopped, so a majority without it then
    // holds everything that it may have forgotten.
    try (Catalog others = connect(getOtherIndexes().stream().map(config.members()::get).toList())) {
      others.read(CATALOG_ID_PATH);
    } catch (LockstepException e) {
      reportWait("the other members have not committed a write: " + e.getMessage());
      return false;
    }
    dataDirectory.retireHistory();
    return true;
  }

  private boolean writeInitialHistory() throws IOException {
    if (dataDirectory.readHistory().isEmpty()) {
      dataDirectory.replaceHistory(
          target -> {
            target.writeInitialSnapshot(config.secret());
            target.syncAll();
          });
    }
    return true;
  }

  private boolean adoptHistory(Adopt plan) throws IOException {
    if (plan.sourceIndex() != config.memberIndex()) {
      try {
        dataDirectory.replaceHistory(target -> downloadHistory(plan, target));
      } catch (HistoryDownloadException e) {
        reportWait("cannot copy from member %d: %s".formatted(plan.sourceIndex(), e.getCause()));
        return false;
      }
    }
    dataDirectory.getCurrent().writeEpochs(plan.history().currentEpoch(), plan.acceptedEpoch());
    return true;
  }

  private void downloadHistory(Adopt plan, HistoryFiles target) throws IOException {
    try {
      guardClient.downloadHistory(plan.sourceIndex(), target);
      Optional<History> history = target.loadHistory();
      if (history.isEmpty() || History.ELECTION_ORDER.compare(history.get(), plan.history()) != 0) {
        throw new IOException("received %s, expected %s".formatted(history, plan.history()));
      }
    } catch (IOException e) {
      throw new HistoryDownloadException(e);
    }
    target.writeEpochs(plan.history().currentEpoch(), plan.acceptedEpoch());
    target.syncAll();
  }

  private Catalog connect(List<MemberAddress> servers) {
    return ZooKeeperCatalog.connect(
        config
            .createClientConfig(servers, CHROOT)
            .withTimeouts(BARRIER_TIMEOUT.multipliedBy(2), BARRIER_TIMEOUT));
  }

  private List<Integer> getOtherIndexes() {
    return IntStream.range(0, config.members().size())
        .filter(index -> index != config.memberIndex())
        .boxed()
        .toList();
  }

  private void reportWait(String reason) {
    if (!reason.equals(waitReason)) {
      LOG.warn("start-up guard is waiting: {}", reason);
      waitReason = reason;
    }
  }

  /** A failure before any local history changed, so the guard can try again. */
  private static final class HistoryDownloadException extends IOException {
    HistoryDownloadException(IOException cause) {
      super(cause);
    }
  }
}
