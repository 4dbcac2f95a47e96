package dev.lockstep.catalogserver;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.catalogserver.MemberStatus.InQuorum;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Lists and changes the members of a running embedded catalog. Not thread-safe. */
public final class CatalogMembers implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A voting member. The {@code zone} of an unreachable one is unknown. */
  public record MemberInfo(MemberAddress address, MemberRole role, String zone) {}

  private final ZooKeeperCatalog catalog;
  private final MemberAuthentication authentication;
  private final GuardClient guards;

  /** {@code config} names the warehouse whose witnesses a change waits for. */
  public CatalogMembers(ZooKeeperCatalogConfig config) throws IOException {
    this.authentication = new MemberAuthentication(Objects.requireNonNullElse(config.secret(), ""));
    this.guards = new GuardClient(GuardClient.createSocketSource(config), authentication);
    this.catalog = ZooKeeperCatalog.connect(config);
  }

  public List<MemberInfo> listMembers() {
    List<MemberAddress> members = readMembers().listAddresses();
    return Futures.mapConcurrently(
        members,
        member -> describeMember(member, guards.fetchReport(member, Ensemble.fromOptions(members))),
        Futures.VIRTUAL_THREADS);
  }

  /**
   * Returns once the {@code added} members, which must be running, vote and are witnesses, and the
   * {@code removed} ones may be stopped. It is idempotent.
   */
  public void changeMembers(List<MemberAddress> added, List<MemberAddress> removed)
      throws IOException {
    MemberRegistry registry = readRegistry();
    for (MemberAddress member : removed) {
      if (registry.known().findId(member).isEmpty() || added.contains(member)) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST,
            "%s is also added, or is not among the members %s"
                .formatted(member, registry.members().listAddresses()));
      }
    }
    for (MemberAddress member : added) {
      changeMember(/* isAddition= */ true, member);
    }
    for (MemberAddress member : removed) {
      changeMember(/* isAddition= */ false, member);
    }
  }

  private void changeMember(boolean isAddition, MemberAddress member) throws IOException {
    // Otherwise two changes could let the operator stop a majority of the witnesses. Removing a
    // member that has never become a witness is how such a change is undone.
    if (isAddition || isWitness(member)) {
      waitForWitnesses();
    }
    String refusal = guards.requestChange(findLeader(), isAddition, member);
    if (!refusal.isEmpty()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, refusal);
    }
    if (!MemberChanges.waitUntil(
        () -> readMembers().findId(member).isPresent() == isAddition, TIMEOUT)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the leader has not recorded the change; repeat the command");
    }
    waitForWitnesses();
  }

  private MemberAddress findLeader() {
    var _ = MemberChanges.waitUntil(() -> findRunningLeader().isPresent(), TIMEOUT);
    return findRunningLeader()
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.UNAVAILABLE, "no member reports that it is the leader"));
  }

  private Optional<MemberAddress> findRunningLeader() {
    return listMembers().stream()
        .filter(member -> member.role == MemberRole.LEADER)
        .map(MemberInfo::address)
        .findFirst();
  }

  private boolean isWitness(MemberAddress member) {
    int id = readRegistry().known().findId(member).orElseThrow();
    return findWitnesses().filter(witnesses -> witnesses.ids().contains(id)).isPresent();
  }

  private void waitForWitnesses() {
    if (!MemberChanges.waitUntil(this::haveWitnessesFollowed, TIMEOUT)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the witnesses are not yet those of the members %s; stop no member, check that a sequencer runs and reaches PORT+3 of each, and repeat the command"
              .formatted(readMembers().listAddresses()));
    }
  }

  private boolean haveWitnessesFollowed() {
    return findWitnesses()
        .map(
            witnesses ->
                witnesses.previousIds().isEmpty()
                    && witnesses.ids().equals(readMembers().listIds()))
        .orElse(true);
  }

  private Optional<WitnessSet> findWitnesses() {
    return catalog.read(RootEntry.PATH).map(_ -> RootEntry.readLatest(catalog).witnesses());
  }

  private MemberList readMembers() {
    return readRegistry().members();
  }

  private MemberRegistry readRegistry() {
    // This linearizable read makes the next one current.
    var _ = catalog.read(RootEntry.PATH);
    MemberRegistry registry =
        MemberRegistry.readStale(catalog)
            .orElseThrow(
                () ->
                    new LockstepException(
                        ErrorCode.INVALID_REQUEST,
                        "the catalog is an external ZooKeeper, or its leader runs an earlier release"));
    catalog.setServers(registry.members().listClientAddresses());
    return registry;
  }

  private static MemberInfo describeMember(MemberAddress member, MemberReport report) {
    MemberRole followerRole =
        report.status() instanceof InQuorum ? MemberRole.FOLLOWER : MemberRole.UNAVAILABLE;
    return new MemberInfo(
        member, report.isLeader() ? MemberRole.LEADER : followerRole, report.zone());
  }

  @Override
  public void close() {
    catalog.close();
    authentication.close();
  }
}
