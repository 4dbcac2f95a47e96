package dev.lockstep.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProcessConfigsTest {
  @ParameterizedTest
  @CsvSource({"32, 0, 32", "32, 1, 32", "32, 2, 12", "32, 8, 4", "2, 3, 2"})
  void dividesTheCoresAmongSeveralNodes(int coreCount, int nodeCount, int expectedShare) {
    assertThat(ProcessConfigs.computeCoreShare(coreCount, nodeCount)).isEqualTo(expectedShare);
  }
}
