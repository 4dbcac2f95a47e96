package dev.lockstep.storeserver.replication;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.Ballot;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Register;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import dev.lockstep.storeserver.replication.Quorum.Majority;
import dev.lockstep.storeserver.replication.Quorum.NoMajority;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates requests with CASPaxos: each key is a register that changes by one prepare and one
 * accept on a majority. There is no leader, so losing a member needs no failover. Each attempt uses
 * the placement of its time.
 */
final class ReplicatedRegisters implements Registers {
  /** Shorter than a client's socket timeout, so that the client gets a 503 and fails over. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);

  private static final int MIN_ATTEMPT_COUNT = 3;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(1), Duration.ofMillis(200));
  private static final int MAX_CONCURRENT_REPAIRS = 32;

  private final Supplier<ShardTable> tables;
  private final MonotonicClock clock;
  private final InstantSource wallClock;
  private final RandomGenerator random;
  private final Map<ByteString, CompletableFuture<ObjectVersion>> repairsByKey =
      new ConcurrentHashMap<>();

  ReplicatedRegisters(
      Supplier<ShardTable> tables,
      MonotonicClock clock,
      InstantSource wallClock,
      RandomGenerator random) {
    this.tables = tables;
    this.clock = clock;
    this.wallClock = wallClock;
    this.random = random;
  }

  @Override
  public ObjectVersion readVersion(ByteString key) {
    var read = ReplicaRequest.newBuilder().setRead(ReplicaRequest.Read.newBuilder().setKey(key));
    while (true) {
      Majority majority = retryRead(table -> readMajority(table.getQuorum(key), read));
      Optional<ObjectVersion> chosen =
          findChosenVersion(getRegisters(majority.responses()))
              .or(() -> findChosenVersion(getRegisters(majority.withLateResponse().get())));
      if (chosen.isPresent()) {
        return chosen.get();
      }
      // Repairs of one key preempt each other, so many readers of a new object would never finish.
      CompletableFuture<ObjectVersion> repair = new CompletableFuture<>();
      CompletableFuture<ObjectVersion> earlierRepair = repairsByKey.putIfAbsent(key, repair);
      if (earlierRepair == null) {
        return runRepair(key, repair);
      }
      // It may have started before this read, so its result may be stale.
      var _ = Futures.await(earlierRepair);
    }
  }

  @Override
  public boolean applyWrite(Write write) {
    WriteProposal proposal = new WriteProposal(write);
    return proposal.isAppliedIn(changeRegister(write.key(), proposal));
  }

  @Override
  public MergedPages scanEntries(ByteString prefix, ByteString startKey, int limit) {
    var scan =
        ReplicaRequest.Scan.newBuilder()
            .setPrefix(prefix)
            .setStartKey(startKey)
            .setLimit(limit)
            .build();
    MergedPages merged = MergedPages.merge(retryRead(table -> scanShards(table, scan)));
    List<ByteString> unsettledKeys =
        merged.registersByKey().entrySet().stream()
            .filter(entry -> !isSettled(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    for (List<ByteString> keys : Lists.partition(unsettledKeys, MAX_CONCURRENT_REPAIRS)) {
      List<ObjectVersion> versions =
          Futures.mapConcurrently(keys, this::readVersion, Futures.VIRTUAL_THREADS);
      for (int index = 0; index < keys.size(); index++) {
        Register register = Register.newBuilder().setVersion(versions.get(index)).build();
        merged.registersByKey().put(keys.get(index), List.of(register));
      }
    }
    return merged;
  }

  /** Returns the {@link StoreIdentity} that a majority of a shard's replicas reports. */
  Optional<String> fetchStoreId(int shardIndex) {
    var read = ReplicaRequest.newBuilder().setRead(ReplicaRequest.Read.getDefaultInstance());
    return retryRead(table -> readMajority(table.quorums().get(shardIndex), read))
        .responses()
        .stream()
        .map(ReplicaResponse::getStoreId)
        .filter(storeId -> !storeId.isEmpty())
        .findAny();
  }

  /** Has a majority accept the current version of {@code key} with a new ballot. */
  ObjectVersion rewriteVersion(ByteString key) {
    return changeRegister(key, null);
  }

  /** Makes the newest version durable on a majority, so that no later read can miss it. */
  private ObjectVersion runRepair(ByteString key, CompletableFuture<ObjectVersion> repair) {
    var _ =
        repair.completeAsync(
            () -> {
              try {
                return rewriteVersion(key);
              } finally {
                repairsByKey.remove(key);
              }
            },
            Runnable::run);
    return Futures.await(repair);
  }

  /** Returns the version that a majority has accepted with one ballot, if there is one. */
  private Optional<ObjectVersion> findChosenVersion(List<Register> registers) {
    // All shards have the same number of replicas, in every epoch.
    int majoritySize = tables.get().quorums().getFirst().getMajoritySize();
    return Multimaps.index(registers, Register::getAccepted).asMap().values().stream()
        .filter(group -> group.size() >= majoritySize)
        .findAny()
        .map(group -> Iterables.getLast(group).getVersion());
  }

  private ObjectVersion changeRegister(ByteString key, @Nullable WriteProposal proposal) {
    long startNanos = clock.getNanos();
    long promisedRound = 0;
    for (int attemptCount = 1; ; attemptCount++) {
      ShardTable table = tables.get();
      // The wall clock only makes the first round likely to win; any value is safe.
      Ballot ballot =
          Ballot.newBuilder()
              .setRound(
                  Longs.max(
                      promisedRound + 1, table.getQuorum(key).getMinRound(), wallClock.millis()))
              .setProposerId(random.nextLong())
              .build();
      long roundStartNanos = clock.getNanos();
      Duration minDelay = Duration.ZERO;
      switch (runRound(table, key, ballot, proposal)) {
        case Majority majority -> {
          return majority.responses().getFirst().getRegister().getVersion();
        }
        case NoMajority(long round) -> {
          promisedRound = Math.max(promisedRound, round);
          if (round > 0) {
            // Preempted. The winner needs two syncs, and this round has waited for at least one.
            minDelay =
                Comparators.min(
                    RETRY_TIMEOUT, clock.getElapsedSince(roundStartNanos).multipliedBy(2));
          }
        }
      }
      sleepBeforeRetry(startNanos, attemptCount, minDelay);
    }
  }

  /** On success, every response holds the chosen version. */
  private static Quorum.Result runRound(
      ShardTable table, ByteString key, Ballot ballot, @Nullable WriteProposal proposal) {
    Quorum quorum = table.getQuorum(key);
    Map<Member, Long> sessions = quorum.snapshotSessions();
    var prepare = ReplicaRequest.Prepare.newBuilder().setKey(key).setBallot(ballot);
    Quorum.Result promises =
        quorum.broadcastRequest(ReplicaRequest.newBuilder().setPrepare(prepare), sessions);
    if (!(promises instanceof Majority majority)) {
      return promises;
    }
    List<Register> registers = getRegisters(majority.responses());
    ObjectVersion current =
        Collections.max(registers, Comparator.comparing(Register::getAccepted, Ballots.ORDER))
            .getVersion();
    long purgedRound =
        Collections.max(
            Lists.transform(
                majority.responses(), response -> response.getWatermarks().getPurgedRound()));
    ObjectVersion next =
        proposal == null
            ? current
            : proposal.chooseVersion(current, ballot.getRound(), purgedRound);
    var accept =
        ReplicaRequest.Accept.newBuilder()
            .setKey(key)
            .setBallot(ballot)
            .setVersion(next)
            .setCoordinatorId(table.selfId());
    if (proposal != null
        && next.getId().equals(proposal.getWrite().version().getId())
        && proposal.getWrite().content() instanceof StagedContent.Inline(ByteString bytes)) {
      accept.setInlineContent(bytes);
    }
    // An unchanged version is accepted too. That supersedes an earlier round of this write that
    // only the third replica holds, which could otherwise be chosen after a refusal was reported.
    return quorum.broadcastRequest(ReplicaRequest.newBuilder().setAccept(accept), sessions);
  }

  private static Optional<Majority> readMajority(Quorum quorum, ReplicaRequest.Builder request) {
    return quorum.broadcastRequest(request, Map.of()) instanceof Majority majority
        ? Optional.of(majority)
        : Optional.empty();
  }

  /** Returns the pages of a majority of each shard. */
  private static Optional<List<EntryPage>> scanShards(ShardTable table, ReplicaRequest.Scan scan) {
    List<Optional<Majority>> majorities =
        Futures.mapConcurrently(
            table.quorums(),
            quorum -> readMajority(quorum, ReplicaRequest.newBuilder().setScan(scan)),
            Futures.VIRTUAL_THREADS);
    return majorities.stream().anyMatch(Optional::isEmpty)
        ? Optional.empty()
        : Optional.of(
            majorities.stream()
                .flatMap(majority -> majority.orElseThrow().responses().stream())
                .map(ReplicaResponse::getPage)
                .toList());
  }

  private <T> T retryRead(Function<ShardTable, Optional<T>> attempt) {
    long startNanos = clock.getNanos();
    for (int attemptCount = 1; ; attemptCount++) {
      Optional<T> result = attempt.apply(tables.get());
      if (result.isPresent()) {
        return result.get();
      }
      sleepBeforeRetry(startNanos, attemptCount, Duration.ZERO);
    }
  }

  private void sleepBeforeRetry(long startNanos, int attemptCount, Duration minDelay) {
    if (attemptCount >= MIN_ATTEMPT_COUNT && clock.hasElapsed(startNanos, RETRY_TIMEOUT)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "no majority of a shard's replicas has caught up and answered; see `lockstep store-members`");
    }
    Uninterruptibles.sleepUninterruptibly(
        minDelay.plus(BACKOFF.getDelay(attemptCount - 1, random)));
  }

  /**
   * Returns whether a scanned key can be reported without a read; a missing row accepted nothing.
   */
  private boolean isSettled(List<Register> registers) {
    return registers.stream().noneMatch(Register::hasAccepted)
        || findChosenVersion(registers).isPresent();
  }

  private static List<Register> getRegisters(List<ReplicaResponse> responses) {
    return Lists.transform(responses, ReplicaResponse::getRegister);
  }
}
