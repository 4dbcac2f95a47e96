package dev.lockstep.catalogserver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalogserver.SlowMemberPolicy.Action;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SlowMemberPolicyTest {
  private long nanos;
  private final SlowMemberPolicy policy = new SlowMemberPolicy(() -> nanos);

  @Test
  void givesUpItsRoleAndClientsOnlyToAHealthyMajority() {
    assertThat(policy.chooseAction(false, true, true)).isEqualTo(Action.NONE);
    nanos += Duration.ofMinutes(1).toNanos();

    assertThat(policy.chooseAction(true, true, false)).isEqualTo(Action.NONE);
    assertThat(policy.chooseAction(true, true, true)).isEqualTo(Action.RESIGN);
    assertThat(policy.chooseAction(true, false, false)).isEqualTo(Action.NONE);
    assertThat(policy.chooseAction(true, false, true)).isEqualTo(Action.DISCONNECT_CLIENTS);
    // The others have elected it again.
    assertThat(policy.chooseAction(true, true, true)).isEqualTo(Action.NONE);
  }
}
