package dev.lockstep.storeserver.replication;

import com.google.common.collect.Queues;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.storeserver.placement.Shard;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import dev.lockstep.storeserver.proto.ReplicaResponse.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to all replicas of one shard and waits for the fastest majority. */
final class Quorum {
  private static final Logger LOG = LoggerFactory.getLogger(Quorum.class);
  private static final Duration LAST_RESPONSE_TIMEOUT = Duration.ofMillis(100);

  /** The outcome of one broadcast. */
  sealed interface Result {}

  /**
   * The fastest majority agreed.
   *
   * @param withLateResponse waits briefly for one more replica, and returns all responses
   */
  record Majority(List<ReplicaResponse> responses, Supplier<List<ReplicaResponse>> withLateResponse)
      implements Result {}

  /** No majority agreed. A retry needs a round above {@code promisedRound}. */
  record NoMajority(long promisedRound) implements Result {}

  private final Shard shard;
  private final List<Member> members;
  private final Map<Member, Long> sessionIds = new ConcurrentHashMap<>();
  private final Set<Member> laggingMembers = Sets.newConcurrentHashSet();
  private final AtomicLong minRound = new AtomicLong();

  Quorum(Shard shard, List<Member> members) {
    this.shard = shard;
    this.members = members;
  }

  Shard getShard() {
    return shard;
  }

  List<Member> getMembers() {
    return members;
  }

  /** Returns the sessions seen so far. Both phases of a proposal must use one snapshot. */
  Map<Member, Long> snapshotSessions() {
    return Map.copyOf(sessionIds);
  }

  /** Returns the lowest round that no replica is known to refuse for every key. */
  long getMinRound() {
    return minRound.get();
  }

  int getMajoritySize() {
    return members.size() / 2 + 1;
  }

  Result broadcastRequest(ReplicaRequest.Builder request, Map<Member, Long> sessions) {
    BlockingQueue<ReplicaResponse> responses = new LinkedBlockingQueue<>();
    for (Member member : members) {
      ReplicaRequest memberRequest =
          shard.addressRequest(request.setSessionId(sessions.getOrDefault(member, 0L)));
      Thread.startVirtualThread(() -> responses.add(sendRequest(member, memberRequest)));
    }
    int majoritySize = getMajoritySize();
    List<ReplicaResponse> successes = new ArrayList<>();
    int failureCount = 0;
    while (successes.size() < majoritySize) {
      ReplicaResponse response = Uninterruptibles.takeUninterruptibly(responses);
      if (response.getStatus() == Status.OK) {
        successes.add(response);
      } else if (response.getStatus() == Status.PREEMPTED
          || response.getStatus() == Status.STALE_SESSION
          || ++failureCount > members.size() - majoritySize) {
        // A refusal ends the wait: the remaining replica may be frozen, and a retry is cheap.
        return new NoMajority(response.getRegister().getPromised().getRound());
      }
    }
    boolean isComplete = successes.size() + failureCount == members.size();
    return new Majority(
        successes, () -> isComplete ? successes : addLateResponse(successes, responses));
  }

  private static List<ReplicaResponse> addLateResponse(
      List<ReplicaResponse> successes, BlockingQueue<ReplicaResponse> pending) {
    List<ReplicaResponse> responses = new ArrayList<>(successes);
    Queues.drainUninterruptibly(pending, responses, 1, LAST_RESPONSE_TIMEOUT);
    responses.removeIf(response -> response.getStatus() != Status.OK);
    return responses;
  }

  /** Asks the members that have missed writes to repair themselves, if they are reachable. */
  void notifyLaggingMembers() {
    for (Member member : members) {
      if (laggingMembers.remove(member)) {
        var request = shard.addressRequest(ReplicaRequest.newBuilder().setRepair(true));
        Thread.startVirtualThread(() -> sendRequest(member, request));
      }
    }
  }

  private ReplicaResponse sendRequest(Member member, ReplicaRequest request) {
    ReplicaResponse response;
    try {
      response = member.sendRequest(request);
      sessionIds.put(member, response.getSessionId());
      minRound.accumulateAndGet(response.getWatermarks().getMinRound(), Math::max);
    } catch (IOException | RuntimeException e) {
      LOG.debug("{} to {} failed", request.getOperationCase(), member, e);
      response = ReplicaResponse.newBuilder().setStatus(Status.UNAVAILABLE).build();
    }
    boolean isDelivered =
        response.getStatus() == Status.OK || response.getStatus() == Status.PREEMPTED;
    if (!isDelivered && (request.hasAccept() || request.hasRepair())) {
      laggingMembers.add(member);
    }
    return response;
  }
}
