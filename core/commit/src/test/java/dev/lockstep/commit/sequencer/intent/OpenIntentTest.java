package dev.lockstep.commit.sequencer.intent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.intent.Intent;
import dev.lockstep.format.data.StagingPrefix;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class OpenIntentTest {
  @Test
  void countsLeaseAgeFromCreationWhileIntentIsBeingWritten() {
    Intent intent =
        new Intent(
            "key",
            new StagingPrefix("00000000"),
            "node",
            0,
            null,
            Instant.EPOCH,
            0,
            null,
            false,
            false,
            0);

    OpenIntent open = new OpenIntent(intent, () -> Duration.ofHours(1).toNanos());

    assertThat(open.getLeaseAge().getTotal()).isZero();
  }
}
