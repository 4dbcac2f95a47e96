package dev.lockstep.query.engine;

import static dev.lockstep.query.engine.TestWarehouse.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.MachineMemory;
import dev.lockstep.duckdb.process.Supervisor;
import dev.lockstep.scan.resident.ResidentLimits;
import dev.lockstep.scan.service.ScanService;
import org.junit.jupiter.api.Test;

final class NativeMemoryBalancerTest extends EngineTestBase {
  private static final long MIB = 1 << 20;

  @Test
  void evictsResidentRowsUntilAMinuteAfterDuckDbHasShrunk() throws InterruptedException {
    engine =
        openEngine(
            config -> config.setResidentLimits(new ResidentLimits(MIB, /* isEager= */ true)));
    // The engine's own balancer would report the real processes.
    Supervisor.getInstance().removeSizeListener(engine.memoryBalancer);
    ScanService scanner = (ScanService) engine.getShardCache();
    MachineMemory machine = new MachineMemory(4096 * MIB, 1536 * MIB);
    NativeMemoryBalancer balancer = new NativeMemoryBalancer(machine, scanner, clock);
    warehouse.createTable("f.t", "id BIGINT");
    warehouse.insert("f.t", row(1L), row(2L));
    assertThat(query("SELECT sum(id) FROM f.t")).isEqualTo("3");

    balancer.accept(128 * MIB);
    awaitBackgroundWork(engine);
    assertThat(scanner.getResidentBytes()).isPositive();

    balancer.accept(machine.getSharedBytes());
    balancer.accept(128 * MIB);
    awaitBackgroundWork(engine);
    assertThat(query("SELECT sum(id) FROM f.t")).isEqualTo("3");
    awaitBackgroundWork(engine);
    assertThat(scanner.getResidentBytes()).isZero();

    clockNanos.addAndGet(2 * NativeMemoryBalancer.PEAK_LIFETIME.toNanos());
    balancer.accept(128 * MIB);
    assertThat(query("SELECT sum(id) FROM f.t")).isEqualTo("3");
    assertThat(scanner.getResidentBytes()).isPositive();
  }
}
