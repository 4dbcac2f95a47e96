package dev.lockstep.commit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.election.ClusterPeers;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sequencer that still writes heartbeats, in a cluster with a single standby. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreachableSequencerTest {
  private static final String FIRST = "first";
  private static final String STANDBY = "standby";
  private static final int MAX_PUT_BYTES = 32 << 10;

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final Map<String, CommitService> nodes = new ConcurrentHashMap<>();

  /** The nodes whose requests to {@link #FIRST} fail. */
  private final Set<String> cutOffNames = ConcurrentHashMap.newKeySet();

  private final Multiset<String> requestCountsByTarget = ConcurrentHashMultiset.create();
  private final Set<String> namesWithPutLimit = ConcurrentHashMap.newKeySet();
  private final Multiset<String> failedPutCountsByName = ConcurrentHashMultiset.create();
  private final Multiset<String> reachabilityChecksByName = ConcurrentHashMultiset.create();
  private final Set<String> slowNames = ConcurrentHashMap.newKeySet();
  private final Set<String> namesWithoutStore = ConcurrentHashMap.newKeySet();
  private volatile ErrorCode putErrorCode = ErrorCode.UNAVAILABLE;
  private volatile Duration standbyPutLatency = Duration.ZERO;
  private volatile long lastFirstProbeNanos;
  private volatile boolean isFirstSelfUnreachable;
  private volatile boolean isFirstUnreachableForPeers;
  private volatile boolean isStandbyCutOff;

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(CommitService::close);
  }

  @Test
  void replacesSequencerThatMostMembersCannotReach() {
    startNodes(Set.of(STANDBY, "a", "b"), "a", "b", "c");

    waitUntil(getNode(STANDBY)::isSequencer);
  }

  @Test
  void keepsSequencerThatMostMembersReach() {
    startNodes(Set.of(STANDBY, "a"), "a", "b", "c");

    // Each request is a round of votes.
    waitUntil(() -> requestCountsByTarget.count("a") >= 15);

    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(FIRST);
  }

  @Test
  void resignsOnceItFindsItselfUnreachable() {
    startNodes(Set.of(STANDBY));

    isFirstSelfUnreachable = true;

    waitUntil(getNode(STANDBY)::isSequencer);
    requireNonNull(nodes.remove(STANDBY)).close();
    // An unreachable sequencer still serves its own clients, so it is better than none.
    waitUntil(getNode(FIRST)::isSequencer);
  }

  /** A firewall that spares the node's own traffic lets it reach itself. */
  @Test
  void resignsOnceItsOnlyPeerCannotReachIt() {
    startNodes(Set.of(STANDBY));

    isFirstUnreachableForPeers = true;

    waitUntil(getNode(STANDBY)::isSequencer);
    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(STANDBY);
  }

  @Test
  void resignsForSlownessOnlyToAStandbyThatIsNotSlow() {
    slowNames.addAll(Set.of(FIRST, STANDBY));
    startNodes(Set.of());
    waitUntil(() -> requestCountsByTarget.count(STANDBY) >= 5);
    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(FIRST);

    slowNames.remove(STANDBY);

    waitUntil(getNode(STANDBY)::isSequencer);
  }

  @Test
  void doesNotResignToUnreachableStandby() {
    isStandbyCutOff = true;
    startNodes(Set.of(STANDBY));

    isFirstSelfUnreachable = true;

    checkStandbyTakesOverOnlyOnceReachable();
  }

  @Test
  void doesNotResignToStandbyWithoutStore() {
    startNodes(Set.of(STANDBY));
    namesWithoutStore.add(STANDBY);
    long epoch = Lease.readLatest(catalog).epoch();

    isFirstUnreachableForPeers = true;

    waitUntil(() -> failedPutCountsByName.count(STANDBY) >= 5);
    assertThat(Lease.readLatest(catalog).epoch()).isEqualTo(epoch);
    namesWithoutStore.clear();
    waitUntil(getNode(STANDBY)::isSequencer);
  }

  @Test
  void doesNotResignAgainAfterItsSuccessorHasFailed() {
    startNodes(Set.of(STANDBY));
    isFirstUnreachableForPeers = true;
    waitUntil(getNode(STANDBY)::isSequencer);
    namesWithPutLimit.add(STANDBY);

    // Only the first node can store this commit, and it needs a term that lasts.
    assertThat(startLargeCommit(FIRST)).succeedsWithin(Duration.ofSeconds(60));

    Lease lease = Lease.readLatest(catalog);
    int checkCount = reachabilityChecksByName.count(FIRST);
    waitUntil(() -> reachabilityChecksByName.count(FIRST) >= checkCount + 5);
    assertThat(lease.holder().name()).isEqualTo(FIRST);
    assertThat(Lease.readLatest(catalog)).isEqualTo(lease);
  }

  @Test
  void membersDoNotVoteForUnreachableStandby() {
    isStandbyCutOff = true;
    startNodes(Set.of(STANDBY, "a"), "a");

    checkStandbyTakesOverOnlyOnceReachable();
  }

  private void checkStandbyTakesOverOnlyOnceReachable() {
    waitUntil(() -> requestCountsByTarget.count(STANDBY) >= 10 || getNode(STANDBY).isSequencer());
    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(FIRST);

    isStandbyCutOff = false;

    waitUntil(getNode(STANDBY)::isSequencer);
  }

  @Test
  void replacesSequencerWhoseLargePutsAloneFail() {
    startNodes(Set.of());
    namesWithPutLimit.add(FIRST);

    CompletableFuture<?> commit = startLargeCommit();

    assertThat(commit).succeedsWithin(Duration.ofSeconds(60));
    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(STANDBY);
  }

  @Test
  void resignsAfterAPutErrorThatIsNotRetryable() {
    startNodes(Set.of());
    putErrorCode = ErrorCode.INTERNAL;
    namesWithPutLimit.add(FIRST);

    // The end of a term can discard the attempt, which a client then resends.
    waitUntil(() -> startLargeCommit().handle((_, failure) -> failure == null).join());

    assertThat(failedPutCountsByName.count(FIRST)).isPositive();
    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(STANDBY);
  }

  @Test
  void resignsToAStandbyWhoseWritesAreSlow() {
    startNodes(Set.of());
    standbyPutLatency = Duration.ofMillis(1_100);

    isFirstUnreachableForPeers = true;

    waitUntil(getNode(STANDBY)::isSequencer);
    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(STANDBY);
  }

  @Test
  void replacesSequencerWithoutStoreAlthoughTheStandbysWritesAreSlow() {
    startNodes(Set.of());
    standbyPutLatency = Duration.ofMillis(600);
    namesWithoutStore.add(FIRST);

    assertThat(startLargeCommit()).succeedsWithin(Duration.ofSeconds(60));
    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(STANDBY);
  }

  @Test
  void givesOtherStandbysTimeToReplaceItsFaultySuccessor() {
    startNodes(Set.of());
    isFirstUnreachableForPeers = true;
    waitUntil(getNode(STANDBY)::isSequencer);
    isFirstUnreachableForPeers = false;
    namesWithoutStore.add(STANDBY);

    CompletableFuture<?> commit = startLargeCommit();
    waitUntil(() -> Lease.readLatest(catalog).holder().name().equals(FIRST));

    // A standby's last step before it decides on a takeover is a probe of the store.
    assertThat(lastFirstProbeNanos).isNotZero();
    assertThat(Duration.ofNanos(System.nanoTime() - lastFirstProbeNanos))
        .isGreaterThan(Duration.ofSeconds(1));
    assertThat(commit).succeedsWithin(Duration.ofSeconds(60));
  }

  @Test
  void keepsSequencerWhileLargePutsOfAllNodesFail() {
    startNodes(Set.of());
    namesWithPutLimit.addAll(List.of(FIRST, STANDBY));

    CompletableFuture<?> commit = startLargeCommit();
    // The standby tries once for each vote.
    waitUntil(() -> failedPutCountsByName.count(STANDBY) >= 10);

    assertThat(Lease.readLatest(catalog).holder().name()).isEqualTo(FIRST);
    namesWithPutLimit.clear();
    assertThat(commit).succeedsWithin(Duration.ofSeconds(60));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/two-nodes-keep-sequencer.md",
      withExceptions = AssertionError.class)
  void commitsThroughBothOfTwoNodesThatAreCutOffFromEachOther() {
    isStandbyCutOff = true;
    startNodes(Set.of(STANDBY));

    CompletableFuture<?> commit = startLargeCommit();

    assertThat(commit).succeedsWithin(Duration.ofSeconds(10));
  }

  private CompletableFuture<?> startLargeCommit() {
    return startLargeCommit(STANDBY);
  }

  private CompletableFuture<?> startLargeCommit(String nodeName) {
    return CompletableFuture.supplyAsync(
        () ->
            new TestCommits(store)
                .commitChanges(getNode(nodeName), "key", TestCommits.createTables(2_000)),
        Futures.VIRTUAL_THREADS);
  }

  private void startNodes(Set<String> newCutOffNames, String... otherNames) {
    cutOffNames.addAll(newCutOffNames);
    startNode(FIRST, /* hasSequencerDuty= */ true);
    waitUntil(getNode(FIRST)::isSequencer);
    for (String name : otherNames) {
      startNode(name, /* hasSequencerDuty= */ false);
    }
    startNode(STANDBY, /* hasSequencerDuty= */ true);
  }

  private void startNode(String name, boolean hasSequencerDuty) {
    ClusterPeers peers =
        new ClusterPeers() {
          @Override
          public List<NodeIdentity> listMembers() {
            return nodes.keySet().stream().map(key -> new NodeIdentity(key, key)).toList();
          }

          @Override
          public boolean isSelfUnreachable() {
            return name.equals(FIRST) && isFirstSelfUnreachable;
          }

          @Override
          public boolean isSelfSlow() {
            return slowNames.contains(name);
          }

          @Override
          public boolean isUnreachableForPeers() {
            reachabilityChecksByName.add(name);
            return isSelfUnreachable() || (name.equals(FIRST) && isFirstUnreachableForPeers);
          }
        };
    CommitConfig config =
        CommitConfig.of(
                new NodeIdentity(name, name),
                (address, request) -> {
                  requestCountsByTarget.add(address);
                  if ((address.equals(FIRST) && cutOffNames.contains(name))
                      || (address.equals(STANDBY) && isStandbyCutOff)) {
                    throw new LockstepException(
                        ErrorCode.UNAVAILABLE, "the connection was refused");
                  }
                  return getNode(address).getSequencerService().handleRequest(request);
                })
            .withPeers(peers)
            .withSequencerDuty(hasSequencerDuty);
    ObjectStore nodeStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            if (namesWithoutStore.contains(name)
                || (namesWithPutLimit.contains(name) && content.length > MAX_PUT_BYTES)) {
              failedPutCountsByName.add(name);
              throw new LockstepException(putErrorCode, "the PUT failed");
            }
            if (name.equals(STANDBY)) {
              SystemScheduler.INSTANCE.sleep(standbyPutLatency);
            } else if (name.equals(FIRST) && key.endsWith("probe.bin")) {
              lastFirstProbeNanos = System.nanoTime();
            }
            super.putIfAbsent(key, content);
          }
        };
    nodes.put(
        name,
        CommitService.start(
            config, catalog.openSession(), nodeStore, new NodeCache(store::getRange, 1 << 20)));
  }

  private CommitService getNode(String name) {
    return requireNonNull(nodes.get(name));
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      SystemScheduler.INSTANCE.sleep(Duration.ofMillis(20));
    }
  }
}
