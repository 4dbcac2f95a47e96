package dev.lockstep.postgres.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.MemoryBudget;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NamedObjectsTest {
  private static final long HEAP_BYTES = 64 << 20;

  @Test
  void keepsNoClosedPortalForASavepoint() {
    NamedObjects objects = new NamedObjects(new MemoryBudget(HEAP_BYTES).openSessionLease());
    objects.addPortal("kept", new Portal(null, List.of(), null, null, null), 1);
    objects.addPortal("closed", new Portal(null, List.of(), null, null, null), 1);
    WeakReference<Portal> closedPortal = new WeakReference<>(objects.getPortal("closed"));
    Runnable restorer = objects.createPortalRestorer();

    objects.removePortal("closed");
    objects.addPortal("closed", new Portal(null, List.of(), null, null, null), 1);
    System.gc();

    assertThat(closedPortal.get()).isNull();
    restorer.run();
    assertThat(objects.listPortals()).containsExactly(objects.getPortal("kept"));
  }

  @Test
  void chargesShortStatementsForTheirObjects() {
    MemoryBudget budget = new MemoryBudget(HEAP_BYTES);
    NamedObjects objects = new NamedObjects(budget.openSessionLease());

    for (int index = 0; index < 1_000; index++) {
      objects.addStatement("s" + index, null, 20, /* freesMemory= */ index % 2 == 0);
    }

    assertThat(budget.getUsedBytes()).isGreaterThan(1_000 * 200);
  }

  @Test
  void refusesManySmallStatementsBeforeTheyFillTheHeap() {
    MemoryBudget budget = new MemoryBudget(HEAP_BYTES);
    NamedObjects objects = new NamedObjects(budget.openSessionLease());

    assertThatThrownBy(
            () ->
                IntStream.range(0, 2_000)
                    .forEach(
                        index ->
                            objects.addStatement(
                                "s" + index, null, 60_000, /* freesMemory= */ false)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);

    long usedBytes = budget.getUsedBytes();
    assertThat(usedBytes).isBetween(HEAP_BYTES / 16, HEAP_BYTES / 2);
    objects.removeStatement("s0");
    assertThat(budget.getUsedBytes())
        .isEqualTo(usedBytes - 60_000 - NamedObjects.STATEMENT_OVERHEAD_BYTES);
    objects.removeAllStatements();
    assertThat(budget.getUsedBytes()).isZero();
  }
}
