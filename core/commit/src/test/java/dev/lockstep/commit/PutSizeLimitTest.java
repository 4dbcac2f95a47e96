package dev.lockstep.commit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.testing.TestCommits;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store that refuses the large PUTs of every node with an error that is not retryable. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PutSizeLimitTest {
  private static final int MAX_PUT_BYTES = 64 << 10;
  private static final int WRITER_COUNT = 20;
  private static final String UNLIMITED_NODE = "unlimited";

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final Map<String, CommitService> nodes = new ConcurrentHashMap<>();
  private final AtomicInteger refusedPackCount = new AtomicInteger();
  private volatile BiPredicate<String, Integer> refusesPut = (_, size) -> size > MAX_PUT_BYTES;

  @BeforeEach
  void createTables() {
    startNode("first");
    while (!getNode("first").isSequencer()) {
      SystemScheduler.INSTANCE.sleep(Duration.ofMillis(20));
    }
    var _ =
        new TestCommits(store)
            .commitChanges(getNode("first"), "tables", TestCommits.createTables(2));
  }

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(CommitService::close);
  }

  @Test
  void failsOnlyTheCommitsThatAreTooLarge() {
    startNode("standby");
    checkRefused(startAppend("large", MAX_PUT_BYTES));
    long epoch = Lease.readLatest(catalog).epoch();
    int refusedCount = refusedPackCount.get();

    CompletableFuture<Outcome> largeCommit = startAppend("larger", 2 * MAX_PUT_BYTES);
    List<Outcome> outcomes = appendConcurrently();

    checkRefused(largeCommit);
    assertThat(outcomes).containsExactlyInAnyOrderElementsOf(listOutcomesAfterTables());
    assertThat(refusedPackCount).hasValue(refusedCount);
    assertThat(Lease.readLatest(catalog).epoch()).isEqualTo(epoch);
  }

  @Test
  void separatesCommitsThatFitOnlyAlone() {
    assertThat(appendConcurrently()).containsExactlyInAnyOrderElementsOf(listOutcomesAfterTables());

    // Only the first term forms batches.
    assertThat(Lease.readLatest(catalog).epoch()).isLessThanOrEqualTo(2);
  }

  /** Sealing adds bytes, so a probe of the commit's own size can pass although its pack fails. */
  @Test
  void failsACommitThatFitsOnlyBeforeItsPackIsSealed() {
    checkRefused(startAppend("large", MAX_PUT_BYTES));
    AtomicInteger limit = new AtomicInteger();
    refusesPut =
        (_, size) -> {
          if (size > MAX_PUT_BYTES / 2) {
            limit.compareAndSet(0, size);
          }
          return limit.get() > 0 && size > limit.get();
        };

    checkRefused(startAppend("medium", MAX_PUT_BYTES / 2));

    assertThat(startAppend("small", 8).join()).isEqualTo(new Outcome.Committed(2));
  }

  @Test
  void acceptsALargeCommitAsSoonAsTheLimitIsRaised() {
    checkRefused(startAppend("large", MAX_PUT_BYTES));

    refusesPut = (_, _) -> false;

    assertThat(startAppend("large", MAX_PUT_BYTES).join()).isEqualTo(new Outcome.Committed(2));
  }

  @Test
  void failsNoCommitAfterARefusalThatDoesNotRecur() {
    refusesPut = (key, _) -> isPack(key) && refusedPackCount.get() == 0;

    assertThat(startAppend("large", MAX_PUT_BYTES).join()).isEqualTo(new Outcome.Committed(2));
    assertThat(refusedPackCount).hasPositiveValue();
  }

  @Test
  void doesNotTakeADenialOfAllPutsForASizeLimit() {
    checkRefused(startAppend("large", MAX_PUT_BYTES));
    int refusedCount = refusedPackCount.get();
    // The denial ends once it has ended a term.
    refusesPut = (_, _) -> refusedPackCount.get() == refusedCount;

    assertThat(startAppend("small", 8).join()).isEqualTo(new Outcome.Committed(2));
  }

  @Test
  void yieldsToAStandbyWithoutTheLimit() {
    checkRefused(startAppend("large", MAX_PUT_BYTES));

    startNode(UNLIMITED_NODE);
    while (!getNode(UNLIMITED_NODE).isSequencer()) {
      SystemScheduler.INSTANCE.sleep(Duration.ofMillis(20));
    }

    assertThat(startAppend("large", MAX_PUT_BYTES).join()).isEqualTo(new Outcome.Committed(2));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/outcomes-exceed-put-size-limit.md",
      withExceptions = LockstepException.class)
  void commitsWhenTheMergedOutcomesExceedTheLimit() {
    refusesPut = (_, size) -> size > 16 << 10;

    for (int index = 0; index < 600; index++) {
      var _ = Futures.await(startAppend("key" + index, 8));
    }

    assertThat(startAppend("last", 8).join()).isEqualTo(new Outcome.Committed(602));
  }

  private static void checkRefused(CompletableFuture<Outcome> commit) {
    assertThatThrownBy(() -> Futures.await(commit))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContaining("the object store refuses a PUT");
  }

  private List<Outcome> appendConcurrently() {
    List<CompletableFuture<Outcome>> commits =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(index -> startAppend("key" + index, MAX_PUT_BYTES / 2))
            .toList();
    return commits.stream().map(CompletableFuture::join).toList();
  }

  private static List<Outcome> listOutcomesAfterTables() {
    return IntStream.range(0, WRITER_COUNT)
        .<Outcome>mapToObj(index -> new Outcome.Committed(2 + index))
        .toList();
  }

  /** The end of a term can discard an attempt, so this resends the commit as a client would. */
  private CompletableFuture<Outcome> startAppend(String key, int fileBytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          while (true) {
            try {
              return new TestCommits(store)
                  .commitChanges(
                      getNode("first"),
                      key,
                      pack -> ChangeSet.of(TestCommits.createAppend(pack, 0, fileBytes)));
            } catch (LockstepException e) {
              if (!e.getCode().isRetryable()) {
                throw e;
              }
            }
          }
        },
        Futures.VIRTUAL_THREADS);
  }

  private static boolean isPack(String key) {
    return key.startsWith(PackId.ROOT) && key.endsWith(".pack");
  }

  private void startNode(String name) {
    ObjectStore nodeStore =
        new ForwardingObjectStore(store) {
          @Override
          public void putIfAbsent(String key, byte[] content) {
            if (!name.equals(UNLIMITED_NODE) && refusesPut.test(key, content.length)) {
              refusedPackCount.addAndGet(isPack(key) ? 1 : 0);
              throw new LockstepException(ErrorCode.INTERNAL, "the PUT got status 413");
            }
            super.putIfAbsent(key, content);
          }
        };
    CommitConfig config =
        CommitConfig.of(
            new NodeIdentity(name, name),
            (address, request) -> getNode(address).getSequencerService().handleRequest(request));
    nodes.put(
        name,
        CommitService.start(
            config, catalog.openSession(), nodeStore, new NodeCache(store::getRange, 1 << 20)));
  }

  private CommitService getNode(String name) {
    return requireNonNull(nodes.get(name));
  }
}
