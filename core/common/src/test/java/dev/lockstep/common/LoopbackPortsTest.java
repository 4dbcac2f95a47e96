package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LoopbackPortsTest {
  @Test
  void choosesNoPortTwiceBeforeItIsBound() {
    int firstPort = LoopbackPorts.findBasePort(List.of(0), new Random(1));
    int secondPort = LoopbackPorts.findBasePort(List.of(0), new Random(1));

    assertThat(List.of(firstPort, secondPort))
        .doesNotHaveDuplicates()
        .allMatch(LoopbackPorts::isFree);
  }
}
