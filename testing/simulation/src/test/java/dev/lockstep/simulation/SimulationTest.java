package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.AtomicLongMap;
import dev.lockstep.common.Futures;
import dev.lockstep.simulation.check.Promise;
import dev.lockstep.simulation.cluster.NodeAdapter;
import dev.lockstep.simulation.runtime.FaultInjector.Fault;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
  private static final int SEED_COUNT = 250;
  private static final long MIN_COUNT_PER_FAULT = 75;
  private static final long MIN_DELETION_COUNT = 500;
  private static final int MAX_SEEDS_PER_BUG = 200;

  @Test
  void keepsAllPromisesUnderEveryKindOfFault() {
    AtomicLongMap<String> totals = AtomicLongMap.create();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(seed, NodeAdapter.NONE).forEach(totals::addAndGet);
    }

    assertThat(Fault.values()).allMatch(fault -> totals.get(fault.name()) >= MIN_COUNT_PER_FAULT);
    assertThat(totals.get("commits")).isGreaterThan(5L * SEED_COUNT);
    assertThat(totals.get("deletions")).isGreaterThan(MIN_DELETION_COUNT);
    assertThat(totals.get("entry_groups")).isGreaterThan(SEED_COUNT);
    assertThat(totals.get("file_indexes")).isPositive();
    assertThat(totals.get("deletion_vectors")).isGreaterThan(SEED_COUNT);
  }

  @Test
  void repeatsRunExactly() {
    for (long seed = 0; seed < 10; seed++) {
      assertThat(runSeed(seed, NodeAdapter.NONE)).isEqualTo(runSeed(seed, NodeAdapter.NONE));
    }
  }

  @ParameterizedTest
  @EnumSource
  void catchesDeliberateBug(ProtocolBug bug) {
    assertBreaksPromise(bug, bug.getBrokenPromise());
  }

  @ParameterizedTest
  @EnumSource
  void catchesDeliberateWitnessBug(WitnessBug bug) {
    assertBreaksPromise(bug, bug.getBrokenPromise());
  }

  private static void assertBreaksPromise(NodeAdapter bug, Promise promise) {
    OptionalLong firstSeed =
        LongStream.range(0, MAX_SEEDS_PER_BUG)
            .filter(seed -> breaksPromise(bug, promise, seed))
            .findFirst();

    System.out.println(bug + ": " + firstSeed);
    assertThat(firstSeed).isPresent();
  }

  private static boolean breaksPromise(NodeAdapter bug, Promise promise, long seed) {
    try {
      runSeed(seed, bug);
      return false;
    } catch (AssertionError e) {
      return e instanceof Promise.Violation violation && violation.getPromise() == promise;
    }
  }

  /** Switching between two virtual threads is several times faster than to a platform thread. */
  private static Map<String, Long> runSeed(long seed, NodeAdapter adapter) {
    try {
      return CompletableFuture.supplyAsync(
              () -> Simulation.runSeed(seed, adapter), Futures.VIRTUAL_THREADS)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Promise.Violation violation
          ? violation
          : new AssertionError("seed=" + seed + " failed", e.getCause());
    }
  }
}
