package dev.lockstep.storeserver.replication;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.lockstep.storeserver.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storeserver.disk.ContentFiles;
import dev.lockstep.storeserver.disk.StagedContent;
import dev.lockstep.storeserver.proto.ObjectVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Clients that increment a counter by compare-and-swap. Linearizability requires that no value is
 * acknowledged twice and that no read is below a value that was seen before the read began.
 */
final class CounterClients implements AutoCloseable {
  private final FaultyNetwork network;
  private final ByteString key;
  private final Set<Long> acknowledgedValues = Sets.newConcurrentHashSet();
  private final AtomicLong maxSeenValue = new AtomicLong();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final List<Future<Boolean>> clients;

  CounterClients(FaultyNetwork network, ByteString key, int memberCount, Random random) {
    this.network = network;
    this.key = key;
    Callable<Boolean> client =
        () -> {
          while (!isStopped.get()) {
            incrementCounter(random.nextInt(memberCount));
          }
          return true;
        };
    clients = IntStream.range(0, 4).mapToObj(_ -> runAsync(client)).toList();
  }

  void waitForIncrements() {
    int targetCount = acknowledgedValues.size() + 5;
    waitUntil(
        "more increments are acknowledged",
        () ->
            acknowledgedValues.size() >= targetCount || clients.stream().anyMatch(Future::isDone));
  }

  void stopAndCheck(int readerIndex) throws IOException {
    close();
    clients.forEach(client -> assertThat(Futures.await(client)).isTrue());
    assertThat(getCounter(network.getMember(readerIndex).getKeyspace().readVersion(key)))
        .isGreaterThanOrEqualTo(maxSeenValue.get());
  }

  @Override
  public void close() {
    isStopped.set(true);
  }

  private void incrementCounter(int index) {
    try {
      long lowerBound = maxSeenValue.get();
      ObjectVersion current = network.getMember(index).getKeyspace().readVersion(key);
      long value = getCounter(current);
      assertThat(value).isGreaterThanOrEqualTo(lowerBound);
      maxSeenValue.accumulateAndGet(value, Math::max);
      if (swapCounter(network.getMember(index), key, current.getId(), value + 1)) {
        assertThat(acknowledgedValues.add(value + 1)).as("%d is new", value + 1).isTrue();
        maxSeenValue.accumulateAndGet(value + 1, Math::max);
      }
    } catch (IOException | LockstepException unknownOutcome) {
      sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  static boolean swapCounter(LocalMember member, ByteString key, String expectedId, long value)
      throws IOException {
    ByteString content = ByteString.copyFromUtf8(Long.toString(value));
    ObjectVersion version =
        ObjectVersion.newBuilder()
            .setId(ContentFiles.generateId())
            .setExists(true)
            .setSize(content.size())
            .setEtagBytes(content)
            .build();
    Write write =
        new Write(
            key,
            version,
            new StagedContent.Inline(content),
            current -> current.getId().equals(expectedId));
    return member.getKeyspace().applyWrite(write);
  }

  static long getCounter(ObjectVersion version) {
    return version.getExists() ? Long.parseLong(version.getEtag()) : 0;
  }

  static <T> Future<T> runAsync(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    Thread.startVirtualThread(future);
    return future;
  }
}
