package dev.lockstep.commit.sequencer.intent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.commit.proto.CommitProtos.OpenTicket;
import dev.lockstep.commit.sequencer.intent.UsedAttemptIds.Use;
import org.junit.jupiter.api.Test;

class UsedAttemptIdsTest {
  private final UsedAttemptIds ids = new UsedAttemptIds(/* epoch= */ 3);

  @Test
  void acceptsTicketExactlyWhileItRemembersEveryLaterId() {
    ids.add("earlier", Use.CLOSED);
    OpenTicket ticket = ids.createTicket();
    ids.add("own", Use.CLOSED);

    for (int count = 0; count < UsedAttemptIds.MAX_COUNT + 2; count++) {
      assertThat(ids.isValid(ticket)).isEqualTo(ids.contains("own", Use.CLOSED));
      ids.add("other" + count, Use.SUBMIT_DECLINED);
    }

    assertThat(ids.isValid(ticket)).isFalse();
    assertThat(ids.isValid(ids.createTicket())).isTrue();
  }

  @Test
  void refusesTicketOfAnotherEpoch() {
    assertThat(ids.isValid(new UsedAttemptIds(/* epoch= */ 2).createTicket())).isFalse();
  }
}
