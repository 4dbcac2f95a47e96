package dev.lockstep.server;

import dev.lockstep.cluster.feed.FilePusher;
import dev.lockstep.cluster.feed.LookupColumnClient;
import dev.lockstep.cluster.membership.Duty;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.membership.Membership;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.format.table.Table;
import dev.lockstep.maintenance.MaintenanceDuties;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** Derives this node's share of maintenance from the cluster view. */
record ClusterDuties(Membership membership, FilePusher filePusher, RpcClient rpcClient)
    implements MaintenanceDuties {
  /** Longer than a busy node's pauses, because two compactors of a dataset waste their work. */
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
    return isSelf(membership.getView().findCompactor(dataset, this::isAvailable));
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
  public void offerFiles(String dataset, Map<FileLocation, byte[]> files) {
    filePusher.pushFiles(dataset, files);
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
}
