package dev.lockstep.storeserver;

import dev.lockstep.common.Futures;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A closed-loop load generator that writes objects, then reads and verifies them. The figures in
 * journal/store-replication.md come from it.
 */
public final class StoreLoad {
  private StoreLoad() {}

  /** Arguments: access key id, secret, object count, object size, concurrency, endpoints. */
  public static void main(String[] arguments) {
    S3Credentials credentials = new S3Credentials(arguments[0], arguments[1]);
    int objectCount = Integer.parseInt(arguments[2]);
    byte[] template = TestData.createContent(Integer.parseInt(arguments[3]), 1);
    int concurrency = Integer.parseInt(arguments[4]);
    List<URI> endpoints = Arrays.stream(arguments).skip(5).map(URI::create).toList();
    String location = "s3://load/" + UUID.randomUUID();
    try (ObjectStore store =
        S3ObjectStore.open(S3Config.forEndpoints(location, endpoints, credentials))) {
      measurePhase(
          "PUT",
          objectCount,
          concurrency,
          index -> store.putIfAbsent("key-" + index, createContent(template, index)));
      measurePhase(
          "GET",
          objectCount,
          concurrency,
          index -> {
            if (!Arrays.equals(store.getObject("key-" + index), createContent(template, index))) {
              throw new AssertionError("wrong content for index=" + index);
            }
          });
    }
  }

  private static void measurePhase(String name, int count, int concurrency, IntConsumer request) {
    long[] latencyNanos = new long[count];
    AtomicInteger nextIndex = new AtomicInteger();
    Duration startCpu = getCpuTime();
    long startNanos = System.nanoTime();
    Futures.mapConcurrently(
        IntStream.range(0, concurrency).boxed().toList(),
        worker -> {
          for (int index; (index = nextIndex.getAndIncrement()) < count; ) {
            long requestNanos = System.nanoTime();
            request.accept(index);
            latencyNanos[index] = System.nanoTime() - requestNanos;
          }
          return worker;
        },
        Futures.VIRTUAL_THREADS);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    // The first tenth includes class loading and the opening of connections.
    long[] sorted = Arrays.stream(latencyNanos).skip(count / 10).sorted().toArray();
    System.out.printf(
        "%s %.0f/s p50=%.1f ms p99=%.1f ms max=%.1f ms client CPU=%.0f us/request%n",
        name,
        count / seconds,
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[sorted.length - 1] / 1e6,
        getCpuTime().minus(startCpu).toNanos() / 1e3 / count);
  }

  private static byte[] createContent(byte[] template, int index) {
    return ByteBuffer.wrap(template.clone()).putInt(index).array();
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
