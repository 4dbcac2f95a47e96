package dev.lockstep.commit.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.catalog.Operation;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.commit.warehouse.WitnessSet;
import dev.lockstep.common.Futures;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.storage.InMemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads that arrive while the responses of the witness are delayed. */
class ConcurrentReadTest implements WitnessTransport {
  private static final int READ_COUNT = 1000;

  private final InMemoryCatalog catalog = new InMemoryCatalog();
  private final Witness witness = new Witness(catalog, /* startId= */ 1, MonotonicClock.SYSTEM);
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicInteger maxRequestBytes = new AtomicInteger();
  private final Semaphore startedWaits = new Semaphore(0);
  private final WitnessQuorum node =
      new WitnessQuorum(this, _ -> List.of(), new InMemoryObjectStore(), createScheduler());

  private volatile CompletableFuture<Boolean> delivery = CompletableFuture.completedFuture(true);
  private volatile Duration waitTimeout = Duration.ofMillis(10);

  @BeforeEach
  void admitWitness() {
    catalog.transact(
        new Operation.Create(RootEntry.PATH, WitnessQuorumTest.createPointer(1).toBytes()));
    publishVersion(2);
    var _ = node.readLatest(List.of());
    waitTimeout = Duration.ofMinutes(1);
  }

  @Test
  void answersABacklogWithOneRoundThatBeginsAfterIt() {
    CompletableFuture<Boolean> delay = delayResponses();
    // One at a time, so that each occupies a round.
    var earlierReads =
        IntStream.range(0, SharedReads.MAX_ROUNDS_IN_FLIGHT)
            .mapToObj(_ -> startReads(1, 1).getFirst())
            .toList();
    delivery = CompletableFuture.completedFuture(true);
    publishVersion(3);
    requestCount.set(0);

    var backlog = startReads(READ_COUNT, 10);
    delay.complete(true);

    assertThat(earlierReads).map(CompletableFuture::join).containsOnly(2L);
    assertThat(backlog).map(CompletableFuture::join).containsOnly(3L);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void splitsABacklogWithManyDatasetsIntoSmallRequests() {
    CompletableFuture<Boolean> delay = delayResponses();
    var backlog = startReads(READ_COUNT, READ_COUNT);
    delay.complete(true);

    assertThat(backlog).map(CompletableFuture::join).containsOnly(2L);
    assertThat(maxRequestBytes).hasValueLessThan(4096);
  }

  @Test
  void continuesAfterRoundsThatNeverEnd() {
    waitTimeout = Duration.ofMillis(10);
    var _ = delayResponses();
    var reads = startReads(2 * SharedReads.MAX_ROUNDS_IN_FLIGHT, 1);
    delivery = CompletableFuture.completedFuture(true);

    assertThat(reads).map(CompletableFuture::join).containsOnly(2L);
  }

  @Test
  void continuesAfterLostRoundsThatNobodyAwaits() {
    waitTimeout = Duration.ofMillis(10);
    var _ = delayResponses();
    for (int index = 0; index < SharedReads.MAX_ROUNDS_IN_FLIGHT; index++) {
      var _ = node.startLatestRead(List.of());
    }
    delivery = CompletableFuture.completedFuture(true);

    assertThat(readVersion("dataset")).isEqualTo(2);
  }

  @Override
  public List<Integer> discoverWitnesses(List<Integer> currentIds) {
    return List.of(0);
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(int witnessIndex, byte[] request) {
    requestCount.incrementAndGet();
    maxRequestBytes.accumulateAndGet(request.length, Math::max);
    byte[] response = witness.handleRequest(request);
    return delivery.thenApply(_ -> response);
  }

  private CompletableFuture<Boolean> delayResponses() {
    delivery = new CompletableFuture<>();
    return delivery;
  }

  private void publishVersion(long version) {
    catalog.transact(
        RootEntry.readLatest(catalog)
            .createSwap(WitnessQuorumTest.createPointer(version), new WitnessSet(1, 1)));
    var _ = node.revealPointer(RootEntry.readLatest(catalog));
  }

  /** Returns the future versions, once every read waits for its round. */
  private List<CompletableFuture<Long>> startReads(int readCount, int datasetCount) {
    startedWaits.drainPermits();
    var reads =
        IntStream.range(0, readCount)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> readVersion("dataset_" + index % datasetCount),
                        Futures.VIRTUAL_THREADS))
            .toList();
    startedWaits.acquireUninterruptibly(readCount);
    return reads;
  }

  private long readVersion(String dataset) {
    return node.readLatest(List.of(dataset)).orElseThrow().pointer().version();
  }

  private Scheduler createScheduler() {
    return Reflection.newProxy(
        Scheduler.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("waitFor")) {
            return method.invoke(SystemScheduler.INSTANCE, arguments);
          }
          startedWaits.release();
          return method.invoke(SystemScheduler.INSTANCE, arguments[0], waitTimeout);
        });
  }
}
