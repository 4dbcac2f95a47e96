package dev.lockstep.server.query;

import static dev.lockstep.server.query.RunningStatement.MAX_LIMITED_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.auth.Grants;
import dev.lockstep.server.auth.Principal;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RunningStatementTest {
  @Test
  void limitsAStatementWithoutTimeoutOnlyForALimitedToken() {
    RunningStatement limited = createStatement("fleet");

    assertThat(limited.findExceededTimeout(MAX_LIMITED_TIME)).isEmpty();
    assertThat(limited.findExceededTimeout(MAX_LIMITED_TIME.plusSeconds(1)))
        .contains(MAX_LIMITED_TIME);
    assertThat(createStatement("*").findExceededTimeout(MAX_LIMITED_TIME.plusSeconds(1))).isEmpty();
  }

  private static RunningStatement createStatement(String dataset) {
    Principal principal = new Principal("id", new Grants(false, Set.of(dataset), Set.of()));
    Caller caller = new Caller(principal, ClientConnection.ALWAYS_OPEN, new Cancellation());
    return new RunningStatement(1, caller, List.of("SELECT 1"), null, "node", _ -> {});
  }
}
