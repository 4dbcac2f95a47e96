package dev.lockstep.server;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.cluster.feed.FilePusher;
import dev.lockstep.cluster.feed.LookupColumnClient;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.sequencer.WriteThrottle;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EncodedContent;
import dev.lockstep.format.table.EncodedContents;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.Maintenance;
import dev.lockstep.maintenance.MaintenanceDuties;
import dev.lockstep.maintenance.MergeHelper;
import dev.lockstep.transaction.branch.BranchMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;

/** Derives this node's share of maintenance from the cluster view. */
record ClusterDuties(Membership membership, FilePusher filePusher, RpcClient rpcClient)
    implements MaintenanceDuties {
  /** Longer than a busy node's pauses, because two compactors of a table waste their work. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(3);

  @Override
  public boolean isCollector() {
    return isSelf(membership.getView().findCollector());
  }

  @Override
  public boolean mayOwnDatasets() {
    return membership.getSelf().duties().contains(Duty.MAINTENANCE);
  }

  @Override
  public boolean ownsDataset(String dataset) {
    return membership
        .getView()
        .listCompactors(dataset, this::isAvailable)
        .contains(membership.getSelf());
  }

  @Override
  public Predicate<String> createTableFilter(String dataset) {
    return membership
        .getView()
        .createCompactorPredicate(membership.getSelf(), dataset, this::isAvailable);
  }

  @Override
  public Optional<Predicate<String>> createSubstituteFilter(String dataset) {
    return membership
        .getView()
        .createSubstitutePredicate(membership.getSelf(), dataset, this::isAvailable);
  }

  boolean compactsTable(TableName table) {
    return mayOwnDatasets()
        && createTableFilter(Identifiers.normalize(table.dataset())).test(table.name());
  }

  @Override
  public List<MergeHelper> listMergeHelpers() {
    List<Member> members = new ArrayList<>(membership.getView().getMembers());
    Collections.shuffle(members);
    return members.stream()
        .filter(
            member ->
                member.duties().contains(Duty.MAINTENANCE) && !member.equals(membership.getSelf()))
        .filter(this::isAvailable)
        .sorted(Comparator.comparing(member -> member.duties().contains(Duty.QUERY)))
        .<MergeHelper>map(member -> new RemoteMergeHelper(rpcClient, member.rpcAddress()))
        .toList();
  }

  @Override
  public boolean isOnlyDuty() {
    return membership.getSelf().duties().equals(Set.of(Duty.MAINTENANCE));
  }

  /** Returns a throttle that admits everything, and counts it toward the number of compactors. */
  static WriteThrottle createWriteCounter(Membership membership) {
    return (_, changeSet) -> {
      Multimaps.index(changeSet.listWrites(), write -> write.target().name().dataset())
          .asMap()
          .forEach((dataset, writes) -> recordWrites(membership, dataset, writes));
    };
  }

  private static void recordWrites(
      Membership membership, String dataset, Collection<Change.WriteRows> writes) {
    int entryCount = 0;
    long fileBytes = 0;
    for (Change.WriteRows write : writes) {
      for (EncodedContent content : EncodedContents.listEncoded(write.contents())) {
        entryCount++;
        fileBytes += FileLocation.isImported(content.getObjectKey()) ? 0 : content.getFileBytes();
      }
    }
    membership.recordWrittenEntries(dataset, entryCount, fileBytes);
  }

  /** A dead node stays in the view until its catalog session expires, while backlogs grow. */
  private boolean isAvailable(Member member) {
    if (member.equals(membership.getSelf())) {
      return true;
    }
    rpcClient.keepConnected(member.rpcAddress());
    return rpcClient.isResponsive(member.rpcAddress(), SILENCE_TIMEOUT);
  }

  @Override
  public void offerFiles(
      Multimap<TableName, FileLocation> outputs, Map<FileLocation, byte[]> contents) {
    filePusher.pushOutputs(
        outputs, Maps.transformValues(contents, UnsafeByteOperations::unsafeWrap)::get);
  }

  @Override
  public void preloadFiles(TableName table, List<DataFile> files) {
    filePusher.preloadFiles(table, files);
  }

  @Override
  public OptionalInt findLookupColumn(Table table) {
    return new LookupColumnClient(membership::getView, rpcClient).findColumn(table);
  }

  private boolean isSelf(Optional<Member> member) {
    return member.filter(membership.getSelf()::equals).isPresent();
  }

  /**
   * The collector checks the branches. It drops one only when every clock has passed its expiry.
   */
  void startBranchChecks(Maintenance maintenance, BranchMonitor monitor, CommitService commits) {
    maintenance.startTask(
        "branch check",
        BranchMonitor.STEP_INTERVAL,
        this::isCollector,
        () -> monitor.runStep(commits.getEarliestClockTime()));
  }
}
