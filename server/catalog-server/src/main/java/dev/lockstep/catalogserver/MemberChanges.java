package dev.lockstep.catalogserver;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader, adds or removes one member at a time, and keeps the registry current. Thread-safe.
 */
final class MemberChanges {
  private static final Logger LOG = LoggerFactory.getLogger(MemberChanges.class);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** ZooKeeper puts the server id into one byte of each session id. */
  private static final int MAX_ID = 250;

  private final CatalogServerConfig config;
  private final EmbeddedPeer peer;
  private volatile @Nullable MemberList registeredMembers;

  MemberChanges(CatalogServerConfig config, EmbeddedPeer peer) {
    this.config = config;
    this.peer = peer;
  }

  /** Writes the registry if this member has become the leader, or the members have changed. */
  void updateRegistryIfDue() {
    if (!peer.isLeader()) {
      registeredMembers = null;
      return;
    }
    MemberList members = peer.getEnsemble().committed();
    try {
      if (!members.equals(registeredMembers)) {
        var _ = updateRegistry(UnaryOperator.identity());
        registeredMembers = members;
      }
    } catch (LockstepException e) {
      LOG.debug("cannot register the members", e);
    }
  }

  /** Returns the reason for a refusal, or an empty string once the change has been committed. */
  synchronized String tryChange(boolean isAddition, MemberAddress member) {
    try {
      checkCondition(peer.isLeader(), "the leader has changed; repeat the command");
      MemberList members = peer.getEnsemble().committed();
      if (members.findId(member).isPresent() != isAddition) {
        commitMembers(
            members, isAddition ? waitForJoin(members, member) : planRemoval(members, member));
      }
      return "";
    } catch (LockstepException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** The new member catches up first, so no write waits for it. */
  private MemberList waitForJoin(MemberList members, MemberAddress member) {
    checkCondition(
        members.listIds().size() < CatalogServerConfig.MAX_MEMBER_COUNT,
        "a catalog has at most %d members".formatted(CatalogServerConfig.MAX_MEMBER_COUNT));
    int id = updateRegistry(known -> assignId(known, member)).known().findId(member).orElseThrow();
    checkCondition(
        waitUntil(() -> peer.isFollowerSynced(id) || !peer.isLeader(), JOIN_TIMEOUT),
        "%s has not caught up within %d s; start it first, and see its log"
            .formatted(member, JOIN_TIMEOUT.toSeconds()));
    return members.addMembers(Map.of(id, member));
  }

  private static MemberList assignId(MemberList known, MemberAddress member) {
    if (known.findId(member).isPresent()) {
      return known;
    }
    int id = known.listIds().getLast() + 1;
    checkCondition(
        id <= MAX_ID,
        "the catalog has used %d addresses; add one of those again".formatted(MAX_ID));
    return known.addMembers(Map.of(id, member));
  }

  private static MemberList planRemoval(MemberList members, MemberAddress member) {
    checkCondition(members.listIds().size() > 1, "the only member cannot be removed");
    return members.removeMember(members.findId(member).orElseThrow());
  }

  private void commitMembers(MemberList previous, MemberList members) {
    List<Integer> ids = members.listIds();
    int ownId = previous.findId(config.getOwnAddress()).orElseThrow();
    long liveCount = ids.stream().filter(id -> id == ownId || peer.isFollowerSynced(id)).count();
    checkCondition(
        2 * liveCount > ids.size(),
        "only %d of the members %s are running, which is no majority"
            .formatted(liveCount, members.listAddresses()));
    LOG.info(
        "changing the members from {} to {}", previous.listAddresses(), members.listAddresses());
    peer.proposeMembers(previous, members);
    checkCondition(
        waitUntil(() -> peer.getEnsemble().committed().listIds().equals(ids), COMMIT_TIMEOUT),
        "the change has not been committed yet; repeat the command");
  }

  private MemberRegistry updateRegistry(UnaryOperator<MemberList> change) {
    try (Catalog catalog = StartupGuard.connect(config, List.of(config.getOwnAddress()))) {
      return MemberRegistry.tryUpdate(catalog, peer.getEnsemble(), change)
          .orElseThrow(
              () ->
                  new LockstepException(
                      ErrorCode.UNAVAILABLE,
                      "the catalog did not confirm the write; repeat the command"));
    }
  }

  static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    Deadline deadline = Deadline.createAfter(SystemScheduler.INSTANCE, timeout);
    while (!condition.getAsBoolean()) {
      if (deadline.hasPassed()) {
        return false;
      }
      SystemScheduler.INSTANCE.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private static void checkCondition(boolean condition, String message) {
    if (!condition) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, message);
    }
  }
}
