package dev.lockstep.postgres;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.common.Futures;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SessionBacklogTest extends EndpointTestBase {
  private static final int QUEUED_COUNT = 200;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/cold-cluster-starves-pages.md",
      withExceptions = AssertionError.class)
  @SuppressWarnings("restricted")
  void refusesAStatementWhoseSessionWaitsForACarrier() throws Exception {
    Linker linker = Linker.nativeLinker();
    IntUnaryOperator usleep =
        MethodHandleProxies.asInterfaceInstance(
            IntUnaryOperator.class,
            linker.downcallHandle(
                linker.defaultLookup().findOrThrow("usleep"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT)));
    int carrierCount =
        requireNonNull(ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class))
            .getParallelism();
    CountDownLatch blockedCarriers = new CountDownLatch(carrierCount);
    AtomicBoolean isReleased = new AtomicBoolean();
    // A native call keeps its carrier without using a core.
    Runnable blocker =
        () -> {
          blockedCarriers.countDown();
          while (!isReleased.get()) {
            var _ = usleep.applyAsInt(10_000);
          }
        };
    List<CompletableFuture<Void>> blockers =
        Stream.generate(() -> CompletableFuture.runAsync(blocker, Futures.VIRTUAL_THREADS))
            .limit(carrierCount + QUEUED_COUNT)
            .toList();
    blockedCarriers.await();
    CompletableFuture<Throwable> error =
        CompletableFuture.supplyAsync(() -> catchThrowable(() -> execute("SELECT 1")));

    try {
      assertThat(error)
          .succeedsWithin(Duration.ofSeconds(5))
          .hasFieldOrPropertyWithValue("SQLState", "53000");
    } finally {
      isReleased.set(true);
      blockers.forEach(CompletableFuture::join);
      error.join();
    }
  }
}
