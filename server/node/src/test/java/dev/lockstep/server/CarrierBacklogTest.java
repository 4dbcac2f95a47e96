package dev.lockstep.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Futures;
import dev.lockstep.server.service.Admission;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierBacklogTest extends SingleNodeTest {
  private static final int QUEUED_COUNT = 200;

  @Test
  void refusesAQueryWhoseConnectionWaitsForACarrier() {
    checkRefusalWithoutCarrier(() -> client.query("SELECT 1").getStatus());
  }

  @Test
  void refusesACommitWhoseConnectionWaitsForACarrier() {
    checkRefusalWithoutCarrier(
        () -> client.commitSql("INSERT INTO %s VALUES (1, 1)".formatted(events)).getStatus());
  }

  @Test
  void refusesAKeyLookupWhoseConnectionWaitsForACarrier() {
    checkRefusalWithoutCarrier(() -> client.get("/v1/commits/unused-key").getStatus());
  }

  private void checkRefusalWithoutCarrier(IntSupplier request) {
    IntUnaryOperator usleep = findUsleep();
    int carrierCount =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class))
            .getParallelism();
    AtomicBoolean isReleased = new AtomicBoolean();
    AtomicInteger blockedCarrierCount = new AtomicInteger();
    // A native call keeps its carrier without using a core.
    Runnable blocker =
        () -> {
          blockedCarrierCount.incrementAndGet();
          while (!isReleased.get()) {
            var _ = usleep.applyAsInt(10_000);
          }
        };
    List<CompletableFuture<Void>> blockers =
        Stream.generate(() -> CompletableFuture.runAsync(blocker, Futures.VIRTUAL_THREADS))
            .limit(carrierCount + QUEUED_COUNT)
            .toList();
    CompletableFuture<Integer> status =
        CompletableFuture.supplyAsync(
            () -> {
              TestCluster.waitUntil(() -> blockedCarrierCount.get() >= carrierCount);
              return request.getAsInt();
            });

    try {
      assertThat(status).succeedsWithin(Duration.ofSeconds(5)).isEqualTo(429);
      // The carriers are still blocked, so the refusal itself must release the request's permit.
      Admission admission = cluster.getNode(0).getServices().admission();
      TestCluster.waitUntil(() -> admission.getActiveRequestCount() == 0);
    } finally {
      isReleased.set(true);
      blockers.forEach(CompletableFuture::join);
      status.exceptionally(_ -> 0).join();
    }
  }

  @SuppressWarnings("restricted")
  private static IntUnaryOperator findUsleep() {
    Linker linker = Linker.nativeLinker();
    return MethodHandleProxies.asInterfaceInstance(
        IntUnaryOperator.class,
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("usleep"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT)));
  }
}
