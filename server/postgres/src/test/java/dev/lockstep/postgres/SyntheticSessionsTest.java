package dev.lockstep.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyntheticSessionsTest extends EndpointTestBase {
  @Test
  void runsAQueryByItselfAndInATransaction() {
    ByteArrayOutputStream responses = new ByteArrayOutputStream();

    new SyntheticSessions(endpoint.node().getServices(), responses)
        .sendQuery("SELECT $2 || ($1 + 1)", List.of(41, "answer="));

    assertThat(responses.toString(UTF_8))
        .containsSubsequence("answer=42", "BEGIN", "answer=42", "COMMIT")
        .doesNotContain("ERROR");
  }
}
