package dev.lockstep.storeserver.replication;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.disk.Disk;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.placement.ReplicaRole;
import dev.lockstep.storeserver.placement.Shard;
import dev.lockstep.storeserver.proto.Ballot;
import dev.lockstep.storeserver.proto.Entry;
import dev.lockstep.storeserver.proto.EntryPage;
import dev.lockstep.storeserver.proto.ObjectVersion;
import dev.lockstep.storeserver.proto.Register;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import dev.lockstep.storeserver.proto.ReplicaResponse.Status;
import dev.lockstep.storeserver.proto.Watermarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This member's copy of one shard: a Paxos acceptor for each key.
 *
 * <p>Paxos assumes that acceptors never forget, but this disk may be old or empty. So a replica
 * starts unavailable, until {@link ReplicaSynchronizer} has fenced and copied every other replica.
 * A fence starts a new session, and a proposal counts only in the sessions that existed when it
 * began. A proposal that had this replica's vote before the restart is therefore either in the copy
 * or can no longer complete.
 */
final class Replica {
  static final int PAGE_SIZE = 2048;

  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int KEY_LOCK_COUNT = 1 << 14;
  private static final int MAX_CONCURRENT_REMOVALS = 64;
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMinutes(1);

  private final Shard shard;
  private final ReplicaRole role;
  private final Disk disk;
  private final StoreIdentity identity;
  private final List<Member> peers;
  private final IntFunction<Optional<Member>> memberLookup;
  private final RandomGenerator random;
  private final Striped<Lock> keyLocks = Striped.lazyWeakLock(KEY_LOCK_COUNT);
  private final Semaphore repairRequests = new Semaphore(0);

  /** Limits the checks of a version, because each read of a damaged object reports it again. */
  private final Cache<String, Boolean> recentlyCheckedVersions =
      CacheBuilder.newBuilder().expireAfterWrite(MIN_CHECK_INTERVAL).build();

  /** Held for reading from a vote's session check until it is durable, so a fence waits for it. */
  private final ReadWriteLock sessionLock = new ReentrantReadWriteLock();

  private volatile long sessionId;
  private volatile boolean isCaughtUp;
  private volatile boolean isCopied;

  /** Changes only under the write lock of {@link #sessionLock}, like {@link #watermarks}. */
  private volatile boolean isRetired;

  private volatile Watermarks watermarks;

  Replica(
      Shard shard,
      ReplicaRole role,
      Disk disk,
      StoreIdentity identity,
      List<Member> peers,
      IntFunction<Optional<Member>> memberLookup,
      RandomGenerator random) {
    this.shard = shard;
    this.role = role;
    this.disk = disk;
    this.identity = identity;
    this.peers = peers;
    this.memberLookup = memberLookup;
    this.random = random;
    this.sessionId = random.nextLong();
    this.watermarks = disk.getWatermarks(shard.index());
  }

  Shard getShard() {
    return shard;
  }

  ReplicaRole getRole() {
    return role;
  }

  StoreIdentity getIdentity() {
    return identity;
  }

  List<Member> getPeers() {
    return peers;
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  void markCaughtUp() {
    isCaughtUp = true;
  }

  /** Returns whether this learner has copied its peers once. */
  boolean isCopied() {
    return isCopied;
  }

  void markCopied() {
    isCopied = true;
  }

  boolean isRetired() {
    return isRetired;
  }

  /** Waits for the changes in progress, and refuses all later ones. */
  void retire() {
    sessionLock.writeLock().lock();
    try {
      isRetired = true;
    } finally {
      sessionLock.writeLock().unlock();
    }
  }

  void requestRepair() {
    repairRequests.release();
  }

  Watermarks getWatermarks() {
    return watermarks;
  }

  void raiseWatermarks(long minRound, long purgedRound) {
    sessionLock.writeLock().lock();
    try {
      checkNotRetired();
      Watermarks raised =
          Watermarks.newBuilder()
              .setMinRound(Longs.max(watermarks.getMinRound(), minRound, purgedRound))
              .setPurgedRound(Math.max(watermarks.getPurgedRound(), purgedRound))
              .build();
      if (!raised.equals(watermarks)) {
        disk.putWatermarks(shard.index(), raised);
        watermarks = raised;
      }
    } finally {
      sessionLock.writeLock().unlock();
    }
  }

  /** Returns whether {@code register} counts as missing, and only waits for its removal. */
  boolean isPurged(Register register) {
    return !register.getVersion().getExists()
        && register.getPromised().getRound() < watermarks.getPurgedRound();
  }

  Stream<Entry> streamEntries() {
    return EntryPages.streamEntries(startKey -> identity.scanOwnDisk(startKey, PAGE_SIZE));
  }

  /** Removes the versions of {@code entries}, except those that have been replaced since. */
  void removeVersions(Stream<Entry> entries) {
    Iterators.partition(entries.iterator(), MAX_CONCURRENT_REMOVALS)
        .forEachRemaining(
            batch -> Futures.mapConcurrently(batch, this::removeVersion, Futures.VIRTUAL_THREADS));
  }

  private Register removeVersion(Entry entry) {
    try {
      return updateRegister(
          entry.getKey(),
          current -> {
            if (!current.getAccepted().equals(entry.getRegister().getAccepted())) {
              return current;
            }
            Register promise = Register.newBuilder().setPromised(current.getPromised()).build();
            return isPurged(promise) ? Register.getDefaultInstance() : promise;
          },
          null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends a request about this shard, and throws unless it succeeds. */
  ReplicaResponse sendRequest(Member member, ReplicaRequest.Builder request) throws IOException {
    ReplicaResponse response = member.sendRequest(shard.addressRequest(request));
    if (response.getStatus() != Status.OK) {
      throw new IOException("status=" + response.getStatus());
    }
    return response;
  }

  /** Waits until a coordinator reports missed writes, or for {@code timeout}. */
  void awaitRepairRequest(Duration timeout) throws InterruptedException {
    if (repairRequests.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      repairRequests.drainPermits();
    }
  }

  ReplicaResponse handleRequest(ReplicaRequest request) throws IOException {
    boolean isAllowedBeforeCatchUp =
        request.hasFence() || request.hasRepair() || request.getScan().getForCatchUp();
    if (!isCaughtUp && (!isAllowedBeforeCatchUp || role == ReplicaRole.SUCCESSOR)) {
      return createResponse(Status.UNAVAILABLE).build();
    }
    ReplicaResponse response = runOperation(request);
    // A read takes no lock, and the shard's rows are deleted once this member has left it.
    checkNotRetired();
    return response;
  }

  private ReplicaResponse runOperation(ReplicaRequest request) throws IOException {
    return switch (request.getOperationCase()) {
      case READ ->
          createResponse(Status.OK)
              .setRegister(disk.getRegister(shard.diskIndex(), request.getRead().getKey()))
              .build();
      case SCAN -> handleScan(request.getScan());
      case PREPARE -> handlePrepare(request.getSessionId(), request.getPrepare());
      case ACCEPT -> handleAccept(request.getSessionId(), request.getAccept());
      case FENCE -> startSession();
      case RAISE_MIN_ROUND -> {
        raiseWatermarks(request.getRaiseMinRound(), 0);
        yield createResponse(Status.OK).build();
      }
      case RAISE_PURGED_ROUND ->
          raisePurgedRound(request.getSessionId(), request.getRaisePurgedRound());
      case REPAIR -> {
        requestRepair();
        yield createResponse(Status.OK).build();
      }
      case CHECK_CONTENT -> {
        checkContent(request.getCheckContent());
        yield createResponse(Status.OK).build();
      }
      case OPERATION_NOT_SET -> throw new IOException("the replica request has no operation");
    };
  }

  /** Returns whether {@link #mergeEntry} would change this replica. */
  boolean isBehind(Entry entry) {
    Register local = disk.getRegister(shard.diskIndex(), entry.getKey());
    return !mergeRegisters(local, entry.getRegister()).equals(local);
  }

  /** Adopts whatever is newer in a peer's entry, fetching the content if needed. */
  void mergeEntry(Entry entry) throws IOException {
    Register local = disk.getRegister(shard.diskIndex(), entry.getKey());
    ObjectVersion version = mergeRegisters(local, entry.getRegister()).getVersion();
    try (StagedContent content =
        Disk.needsContent(local.getVersion(), version)
            ? copyContent(entry.getKey(), version)
            : null) {
      updateRegister(
          entry.getKey(), current -> mergeRegisters(current, entry.getRegister()), content);
    }
  }

  private StagedContent copyContent(ByteString key, ObjectVersion version) throws IOException {
    ContentSources sources = new ContentSources(peers, shard, key, version);
    try {
      return sources.fetchContent(disk.getFiles());
    } catch (DamagedContentException e) {
      // One lost block must not keep this replica out. The checksums still reveal the damage.
      LOG.error("Copying damaged object {}", key.toStringUtf8(), e);
      return sources.fetchUnverifiedContent(disk.getFiles());
    }
  }

  /** Repairs this replica's copy if it is missing or damaged. */
  private void checkContent(ReplicaRequest.CheckContent request) throws IOException {
    ByteString key = request.getKey();
    ObjectVersion version = disk.getRegister(shard.diskIndex(), key).getVersion();
    if (!version.getId().equals(request.getVersionId())
        || recentlyCheckedVersions.asMap().putIfAbsent(version.getId(), true) != null
        || disk.hasIntactContent(version)) {
      return;
    }
    repairContent(key, version);
  }

  /** Replaces this replica's copy of {@code version} with an intact one of a peer. */
  void repairContent(ByteString key, ObjectVersion version) throws IOException {
    ContentSources sources = new ContentSources(peers, shard, key, version);
    Optional<StagedContent> fetched = sources.fetchIntactContent(disk.getFiles());
    if (fetched.isEmpty()) {
      // A peer that reports the damage during its catch-up has its own copy only later.
      fetched = sources.fetchIntactContent(disk.getFiles());
    }
    try (StagedContent content = fetched.orElse(null)) {
      Lock lock = keyLocks.get(key);
      sessionLock.readLock().lock();
      lock.lock();
      try {
        checkNotRetired();
        if (content != null
            && disk.getRegister(shard.diskIndex(), key).getVersion().equals(version)) {
          disk.replaceContent(version, content);
          LOG.warn("Replaced the damaged copy of {}; check the disk", key.toStringUtf8());
        }
      } finally {
        lock.unlock();
        sessionLock.readLock().unlock();
      }
    }
  }

  private Register mergeRegisters(Register local, Register remote) {
    Register.Builder merged = local.toBuilder();
    // Once caught up, a replica keeps its promises: a copy is then just a late accept.
    if (Ballots.isBelow(local.getAccepted(), remote.getAccepted())
        && !(isCaughtUp && Ballots.isBelow(remote.getAccepted(), getPromise(local)))) {
      merged
          .setAccepted(remote.getAccepted())
          .setVersion(remote.getVersion())
          .setPromised(Ballots.getMax(local.getPromised(), remote.getAccepted()));
    }
    if (!isCaughtUp) {
      merged.setPromised(Ballots.getMax(local.getPromised(), remote.getPromised()));
    }
    return merged.build();
  }

  private Ballot getPromise(Register register) {
    long minRound = watermarks.getMinRound();
    return register.getPromised().getRound() >= minRound
        ? register.getPromised()
        : Ballot.newBuilder().setRound(minRound).setProposerId(Long.MIN_VALUE).build();
  }

  private ReplicaResponse handleScan(ReplicaRequest.Scan scan) {
    // The watermarks must not be newer than the page.
    ReplicaResponse.Builder response = createResponse(Status.OK);
    EntryPage page =
        disk.scanRegisters(shard, scan.getPrefix(), scan.getStartKey(), scan.getLimit());
    // A listing would otherwise write back each tombstone that another replica has removed.
    return response.setPage(EntryPages.hideVersions(page, this::isPurged)).build();
  }

  private ReplicaResponse handlePrepare(long expectedSessionId, ReplicaRequest.Prepare prepare)
      throws IOException {
    Ballot ballot = prepare.getBallot();
    return castVote(
        expectedSessionId,
        prepare.getKey(),
        ballot,
        current -> current.toBuilder().setPromised(ballot).build(),
        null);
  }

  private ReplicaResponse handleAccept(long expectedSessionId, ReplicaRequest.Accept accept)
      throws IOException {
    Register accepted =
        Register.newBuilder()
            .setPromised(accept.getBallot())
            .setAccepted(accept.getBallot())
            .setVersion(accept.getVersion())
            .build();
    try (StagedContent content = obtainContent(accept)) {
      return castVote(
          expectedSessionId, accept.getKey(), accept.getBallot(), _ -> accepted, content);
    }
  }

  private @Nullable StagedContent obtainContent(ReplicaRequest.Accept accept) throws IOException {
    if (accept.hasInlineContent()) {
      return new StagedContent.Inline(accept.getInlineContent());
    }
    Register current = disk.getRegister(shard.diskIndex(), accept.getKey());
    if (Ballots.isBelow(accept.getBallot(), getPromise(current))) {
      return null;
    }
    // The other replica probably lacks the content too, and must not delay this one if it is slow.
    Optional<Member> coordinator = memberLookup.apply(accept.getCoordinatorId());
    return Disk.needsContent(current.getVersion(), accept.getVersion())
        ? new ContentSources(coordinator, peers, shard, accept.getKey(), accept.getVersion())
            .fetchContent(disk.getFiles())
        : null;
  }

  private ReplicaResponse castVote(
      long expectedSessionId,
      ByteString key,
      Ballot ballot,
      UnaryOperator<Register> vote,
      @Nullable StagedContent content)
      throws IOException {
    sessionLock.readLock().lock();
    try {
      if (expectedSessionId != sessionId) {
        return createResponse(Status.STALE_SESSION).build();
      }
      Register register =
          updateRegister(
              key,
              current ->
                  Ballots.isBelow(ballot, getPromise(current)) ? current : vote.apply(current),
              content);
      Ballot promise = getPromise(register);
      return createResponse(promise.equals(ballot) ? Status.OK : Status.PREEMPTED)
          .setRegister(register.toBuilder().setPromised(promise))
          .build();
    } finally {
      sessionLock.readLock().unlock();
    }
  }

  private Register updateRegister(
      ByteString key, UnaryOperator<Register> update, @Nullable StagedContent content)
      throws IOException {
    Lock lock = keyLocks.get(key);
    sessionLock.readLock().lock();
    lock.lock();
    try {
      checkNotRetired();
      Register current = disk.getRegister(shard.diskIndex(), key);
      Register next = update.apply(current);
      if (!next.equals(current)) {
        disk.replaceRegister(shard.diskIndex(), key, current, next, content);
      }
      return next;
    } finally {
      lock.unlock();
      sessionLock.readLock().unlock();
    }
  }

  private void checkNotRetired() {
    if (isRetired) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, shard + " has a new placement");
    }
  }

  /** After a fence, the restarted replica may already have copied the former watermarks. */
  private ReplicaResponse raisePurgedRound(long expectedSessionId, long round) {
    sessionLock.writeLock().lock();
    try {
      if (expectedSessionId != sessionId) {
        return createResponse(Status.STALE_SESSION).build();
      }
      raiseWatermarks(round, round);
      return createResponse(Status.OK).build();
    } finally {
      sessionLock.writeLock().unlock();
    }
  }

  private ReplicaResponse startSession() {
    sessionLock.writeLock().lock();
    try {
      sessionId = random.nextLong();
      return createResponse(Status.OK).build();
    } finally {
      sessionLock.writeLock().unlock();
    }
  }

  private ReplicaResponse.Builder createResponse(Status status) {
    return ReplicaResponse.newBuilder()
        .setStatus(status)
        .setSessionId(sessionId)
        .setWatermarks(watermarks)
        .setStoreId(identity.getStoreId());
  }
}
