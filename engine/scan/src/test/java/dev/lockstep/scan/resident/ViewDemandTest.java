package dev.lockstep.scan.resident;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ViewDemandTest {
  private long appliedRowCount = 1_000_000;
  private long nodeRowCount;
  private final ViewDemand demand = new ViewDemand(() -> appliedRowCount, () -> nodeRowCount);

  private void runBusyTick() {
    nodeRowCount += 10 * ViewDemand.MAX_CHEAP_NODE_ROWS_PER_TICK;
    demand.runTick();
  }

  @Test
  void keepsAnyViewOfNodeWithFewRows() {
    for (int tick = 0; tick < 10; tick++) {
      appliedRowCount += ViewDemand.MAX_CHEAP_NODE_ROWS_PER_TICK;
      nodeRowCount += ViewDemand.MAX_CHEAP_NODE_ROWS_PER_TICK;
      demand.runTick();
    }
    assertThat(demand.isWorthUpdating(/* isLoaded= */ false)).isTrue();
  }

  @Test
  void keepsLoadedViewUntilTwiceTheRowsPerScan() {
    runBusyTick();
    demand.recordScan();
    appliedRowCount += ViewDemand.MAX_ROWS_PER_SCAN;
    assertThat(demand.isWorthUpdating(/* isLoaded= */ false)).isTrue();

    appliedRowCount += ViewDemand.MAX_ROWS_PER_SCAN;
    assertThat(demand.isWorthUpdating(/* isLoaded= */ false)).isFalse();
    assertThat(demand.isWorthUpdating(/* isLoaded= */ true)).isTrue();

    appliedRowCount++;
    assertThat(demand.isWorthUpdating(/* isLoaded= */ true)).isFalse();
  }

  @Test
  void forgetsBackfill() {
    appliedRowCount += 1_000_000_000;
    for (int tick = 0; tick < 1_000; tick++) {
      demand.recordScan();
      runBusyTick();
      if (tick == 100) {
        assertThat(demand.isWorthUpdating(/* isLoaded= */ false)).isFalse();
      }
    }
    assertThat(demand.isWorthUpdating(/* isLoaded= */ false)).isTrue();
  }
}
