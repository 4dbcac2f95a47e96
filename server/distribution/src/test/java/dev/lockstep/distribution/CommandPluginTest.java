package dev.lockstep.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.LockstepCommand;
import org.junit.jupiter.api.Test;

class CommandPluginTest {
  @Test
  void offersCommandsOfTestingModules() {
    assertThat(LockstepCommand.createCommandLine().getSubcommands())
        .containsKeys("demo", "bench", "chaos");
  }
}
