package dev.lockstep.catalogserver;

import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalogserver.MemberStatus.InQuorum;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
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
  private static final Duration NOTE_TIMEOUT = Duration.ofSeconds(2);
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

  /** The id and the members with which a server starts. */
  record Start(int id, Ensemble ensemble) {}

  /** Blocks until the member's server may start. */
  Start prepareDisk() throws IOException, InterruptedException {
    Optional<Start> intact = claimShutdownNotes();
    if (intact.isPresent()) {
      LOG.info(
          "start-up guard passed: other members confirm that the disk is that of the shutdown");
      waitReason = "waiting for a leader";
      return intact.get();
    }
    while (true) {
      MemberSurvey survey = collectReports();
      StartupPlan plan = choosePlan(survey);
      // The first round shows that every leader that counted this member's acknowledgements has
      // stopped. Only a later round is sure to show all that those leaders committed.
      boolean needsConfirmation = plan instanceof Adopt || plan instanceof Bootstrap;
      Optional<Start> start =
          !needsConfirmation || survey.equals(collectReports())
              ? executePlan(plan, survey)
              : Optional.empty();
      if (start.isPresent()) {
        LOG.info("start-up guard passed: plan={}", plan);
        waitReason = "waiting for a leader";
        return start.get();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Blocks until the running server has caught up, then records which catalog it belongs to. */
  void completeStartup(int memberCount) throws IOException, InterruptedException {
    try (Catalog catalog = connect(config, List.of(config.getOwnAddress()))) {
      Optional<Entry> catalogId = Optional.empty();
      while (catalogId.isEmpty()) {
        try {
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
      dataDirectory.completeStartup(catalogId.get().value().toStringUtf8(), memberCount);
    }
  }

  /** Tells {@code members} with which disk this member stops. Its server must have stopped. */
  void leaveShutdownNotes(List<MemberAddress> members) throws IOException {
    String disk = describeDisk(dataDirectory.readReport(config));
    var _ =
        Futures.mapConcurrently(
            members,
            // A member accepts the note once it has noticed the loss of its quorum.
            member ->
                MemberChanges.waitUntil(
                    () ->
                        guardClient.exchangeNote(
                            member, GuardProtocol.ADD_NOTE, config.getOwnAddress(), disk),
                    NOTE_TIMEOUT),
            Futures.VIRTUAL_THREADS);
  }

  /** Needs enough notes that every quorum of the other members includes one of their holders. */
  private Optional<Start> claimShutdownNotes() throws IOException {
    MemberReport own = dataDirectory.readReport(config);
    Ensemble ensemble = own.ensemble();
    List<MemberAddress> others = new ArrayList<>(ensemble.committed().listAddresses());
    int memberCount = others.size();
    if (!others.remove(config.getOwnAddress())
        || others.isEmpty()
        || !ensemble.committed().equals(ensemble.latest())
        || ((OutOfQuorum) own.status()).history().isEmpty()) {
      return Optional.empty();
    }
    List<Boolean> answers =
        Futures.mapConcurrently(
            others,
            member ->
                guardClient.exchangeNote(
                    member, GuardProtocol.CLAIM_NOTE, config.getOwnAddress(), describeDisk(own)),
            Futures.VIRTUAL_THREADS);
    return Collections.frequency(answers, true) >= memberCount / 2
        ? createStart(ensemble.committed(), ensemble)
        : Optional.empty();
  }

  private static String describeDisk(MemberReport own) {
    return own.status() + " " + own.ensemble();
  }

  private MemberSurvey collectReports() throws IOException {
    MemberReport own = dataDirectory.readReport(config);
    return MemberSurvey.collectReports(
        config, own, member -> guardClient.fetchReport(member, own.ensemble()));
  }

  private StartupPlan choosePlan(MemberSurvey survey) throws IOException {
    if (survey.statuses().contains(new InQuorum())) {
      return new Rejoin();
    }
    int ownIndex = survey.members().indexOf(config.getOwnAddress());
    if (ownIndex < 0) {
      return new Wait(
          "this address is not among the members %s, which have no quorum"
              .formatted(survey.members()));
    }
    int memberCount = survey.members().size();
    int previousCount = dataDirectory.findMemberCount().orElse(memberCount);
    if (!survey.ensemble().isChanged() && previousCount != memberCount) {
      return new Wait(
          "the data directory belongs to a catalog of %d members, not %d; 'lockstep catalog-members' changes that number"
              .formatted(previousCount, memberCount));
    }
    StartupPlan plan = chooseCheckedPlan(survey, ownIndex);
    return plan instanceof Bootstrap && !CatalogServerConfig.MEMBER_COUNTS.contains(memberCount)
        ? new Wait("a new catalog has 1, 3 or 5 members, not " + memberCount)
        : plan;
  }

  /** A history of an earlier release counts as an empty disk if a majority contradicts it. */
  private StartupPlan chooseCheckedPlan(MemberSurvey survey, int ownIndex) throws IOException {
    List<MemberStatus> statuses = survey.statuses();
    StartupPlan plan = StartupPlan.choosePlan(statuses, ownIndex);
    if (!(plan instanceof Adopt)
        || statuses.size() == 1
        || statuses.stream().noneMatch(status -> ((OutOfQuorum) status).mayHaveUndetectedGap())) {
      return plan;
    }
    List<MemberStatus> checkedStatuses = new ArrayList<>(statuses);
    try {
      for (int index : findDivergentMembers(survey)) {
        LOG.error(
            "the history of member {} differs from the majority's and counts as an empty disk",
            index);
        checkedStatuses.set(index, new OutOfQuorum(Optional.empty(), false, false));
      }
    } catch (HistoryDownloadException e) {
      return new Wait("cannot compare the histories of the members: " + e.getCause());
    }
    return StartupPlan.choosePlan(checkedStatuses, ownIndex);
  }

  private Set<Integer> findDivergentMembers(MemberSurvey survey) throws IOException {
    List<MemberStatus> statuses = survey.statuses();
    Path root = dataDirectory.createScratchDirectory().root();
    try {
      Map<Integer, HistoryFiles> copies = new HashMap<>();
      Map<Integer, Long> lastZxids = new HashMap<>();
      for (int index = 0; index < statuses.size(); index++) {
        Optional<History> history = ((OutOfQuorum) statuses.get(index)).history();
        if (history.isPresent()) {
          copies.put(
              index,
              copyHistory(survey.members().get(index), root.resolve(Integer.toString(index))));
          lastZxids.put(index, history.get().lastZxid());
        }
      }
      return HistoryComparison.findDivergentMembers(copies, lastZxids, statuses.size());
    } finally {
      DataDirectory.deleteRecursively(root);
    }
  }

  private HistoryFiles copyHistory(MemberAddress member, Path target)
      throws HistoryDownloadException {
    HistoryFiles copy = new HistoryFiles(target);
    try {
      if (member.equals(config.getOwnAddress())) {
        dataDirectory.linkHistoryInto(copy);
      } else {
        guardClient.downloadHistory(member, copy);
      }
      return copy;
    } catch (IOException e) {
      throw new HistoryDownloadException(e);
    }
  }

  private Optional<Start> executePlan(StartupPlan plan, MemberSurvey survey) throws IOException {
    return switch (plan) {
      case Rejoin _ -> prepareRejoin(survey);
      case Bootstrap _ -> {
        writeInitialHistory();
        yield Optional.of(new Start(config.memberIndex(), survey.ensemble()));
      }
      case Adopt adopt -> {
        if (!adoptHistory(adopt, survey.members().get(adopt.sourceIndex()))) {
          yield Optional.empty();
        }
        // An equally advanced history may not have seen the commit of the last change.
        if (survey.ensemble().isChanged()) {
          dataDirectory.getCurrent().writeEnsemble(survey.ensemble());
        }
        yield createStart(survey.ensemble().listPossibleVoters(), survey.ensemble());
      }
      case Wait(String reason) -> {
        reportWait(reason);
        yield Optional.empty();
      }
    };
  }

  private Optional<Start> createStart(MemberList known, Ensemble ensemble) {
    return known.findId(config.getOwnAddress()).map(id -> new Start(id, ensemble));
  }

  private Optional<Start> prepareRejoin(MemberSurvey survey) throws IOException {
    List<MemberAddress> others = new ArrayList<>(survey.members());
    others.remove(config.getOwnAddress());
    MemberList voters = survey.ensemble().listPossibleVoters();
    Optional<MemberRegistry> registry;
    // A linearizable read commits a write. This member is stopped, so a majority without it then
    // holds everything that it may have forgotten.
    try (Catalog catalog = connect(config, others)) {
      registry = MemberRegistry.readLatest(catalog);
    } catch (LockstepException e) {
      reportWait("the other members have not committed a write: " + e.getMessage());
      return Optional.empty();
    }
    Optional<Start> start =
        createStart(voters, survey.ensemble())
            .or(() -> registry.flatMap(found -> createStart(found.known(), survey.ensemble())));
    if (start.isEmpty()) {
      reportWait(
          "this address is not among the members %s; run 'lockstep catalog-members --add %s'"
              .formatted(others, config.getOwnAddress()));
      return Optional.empty();
    }
    dataDirectory.retireHistory();
    return start;
  }

  private void writeInitialHistory() throws IOException {
    if (dataDirectory.readHistory().isEmpty()) {
      dataDirectory.replaceHistory(
          target -> {
            target.writeInitialSnapshot(config.secret());
            target.syncAll();
          });
    }
  }

  private boolean adoptHistory(Adopt plan, MemberAddress source) throws IOException {
    if (!source.equals(config.getOwnAddress())) {
      try {
        dataDirectory.replaceHistory(target -> downloadHistory(plan, source, target));
      } catch (HistoryDownloadException e) {
        reportWait("cannot copy from member %d: %s".formatted(plan.sourceIndex(), e.getCause()));
        return false;
      }
    }
    dataDirectory.getCurrent().writeEpochs(plan.history().currentEpoch(), plan.acceptedEpoch());
    return true;
  }

  private void downloadHistory(Adopt plan, MemberAddress source, HistoryFiles target)
      throws IOException {
    try {
      guardClient.downloadHistory(source, target);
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

  static Catalog connect(CatalogServerConfig config, List<MemberAddress> servers) {
    return ZooKeeperCatalog.connect(
        config
            .createClientConfig(servers, CHROOT)
            .withTimeouts(BARRIER_TIMEOUT.multipliedBy(2), BARRIER_TIMEOUT));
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
