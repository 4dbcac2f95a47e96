package dev.lockstep.storeserver.s3;

import com.google.common.primitives.Ints;
import dev.lockstep.common.HeldShards;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.replication.LocalMember;
import dev.lockstep.storeserver.request.S3Error;
import dev.lockstep.storeserver.request.S3Error.Code;
import dev.lockstep.storeserver.request.S3Request;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.server.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes this store in responses, and refuses a client that sends back another description. */
public final class StoreMatcher {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMatcher.class);
  private static final String MEMBER_COUNT_HEADER = "x-lockstep-member-count";

  private final Disk disk;
  private final LocalMember member;

  public StoreMatcher(Disk disk, LocalMember member) {
    this.disk = disk;
    this.member = member;
  }

  void checkRequest(S3Request request) {
    int memberCount = getMemberCount();
    Integer expectedCount = Ints.tryParse(String.valueOf(request.findHeader(MEMBER_COUNT_HEADER)));
    if (expectedCount != null && expectedCount > memberCount) {
      throw createRefusal(
          Code.SERVICE_UNAVAILABLE,
          "the client uses a store of %d members, but this process has %d; correct its `members`"
              .formatted(expectedCount, memberCount));
    }
    String positions = String.valueOf(request.findHeader(WritePosition.HEADER));
    if (!WritePosition.parseList(positions).stream().allMatch(this::containsWrites)) {
      throw createRefusal(
          Code.MISSING_WRITES,
          "the store has restarted on another data directory or an older copy; restart it on its own, or restart this client if the store was replaced");
    }
  }

  /**
   * Clients take a denial as final, so only a member whose peers have accepted its credentials may
   * send one. Catching up proves that.
   */
  void checkMayDeny() {
    if (!member.isCaughtUp()) {
      throw new S3Error(
          Code.SERVICE_UNAVAILABLE,
          "this member cannot authenticate the request, and has not caught up; check that its access-key-id and secret-access-key are those of the client and the other members");
    }
  }

  void addHeaders(Response response) {
    response.getHeaders().put(MEMBER_COUNT_HEADER, getMemberCount());
    member
        .findHeldShards()
        .ifPresent(shards -> response.getHeaders().put(HeldShards.HEADER, shards.format()));
    findPosition()
        .map(position -> WritePosition.formatList(List.of(position)))
        .ifPresent(header -> response.getHeaders().put(WritePosition.HEADER, header));
  }

  private Optional<WritePosition> findPosition() {
    return isUnreplicated()
        ? disk.findWritePosition()
        : member.fetchStoreId().map(storeId -> new WritePosition(storeId, 0));
  }

  private boolean containsWrites(WritePosition position) {
    return isUnreplicated()
        ? disk.containsWrites(position)
        : member.fetchStoreId().map(position.processId()::equals).orElse(true);
  }

  /** The members of a replicated store check each other's disks. */
  private boolean isUnreplicated() {
    return !member.isReplicated();
  }

  /** Clients remember the greatest count, so it must not fall when members leave. */
  private int getMemberCount() {
    return member.getTopology().placement().getFoundingMemberCount();
  }

  private static S3Error createRefusal(Code code, String message) {
    LOG.warn("Refused a request: {}", message);
    return new S3Error(code, message);
  }
}
