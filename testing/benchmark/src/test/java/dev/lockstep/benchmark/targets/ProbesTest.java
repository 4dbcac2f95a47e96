package dev.lockstep.benchmark.targets;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProbesTest {
  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @ValueSource(strings = {"(%s; echo; read line); true", "(%s); echo; read line"})
  void countsCpuTimeOfRunningAndExitedChildren(String script) throws Exception {
    String loop = "i=0; while [ $i -lt 200000 ]; do i=$((i + 1)); done";
    Process parent = new ProcessBuilder("sh", "-c", script.formatted(loop)).start();
    try {
      assertThat(parent.getInputStream().read()).isEqualTo('\n');

      Map<String, Double> values =
          Probes.createProcessProbe("node", () -> Stream.of(parent.toHandle())).readValues();

      assertThat(values.get("cpu_seconds_total{node}"))
          .isGreaterThan(parent.info().totalCpuDuration().orElseThrow().toNanos() / 1e9);
    } finally {
      parent.getOutputStream().close();
      parent.waitFor();
    }
  }
}
