package dev.lockstep.commit.election;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.SystemScheduler;
import org.junit.jupiter.api.Test;

class StandbySlotTest {
  private static final NodeIdentity IDENTITY = new NodeIdentity("standby", "address");

  private final InMemoryCatalog catalog = new InMemoryCatalog();

  @Test
  void keepsSlotOfPreviousProcessAfterItsSessionExpires() {
    InMemoryCatalog previousSession = catalog.openSession();
    new StandbySlot(previousSession, IDENTITY, SystemScheduler.INSTANCE).refreshSlot();
    StandbySlot slot = new StandbySlot(catalog.openSession(), IDENTITY, SystemScheduler.INSTANCE);
    slot.refreshSlot();

    previousSession.expireSession();

    assertThat(slot.listHolders()).containsExactly(IDENTITY);
  }

  @Test
  void takesSlotAgainInNewSession() {
    InMemoryCatalog session = catalog.openSession();
    StandbySlot slot = new StandbySlot(session, IDENTITY, SystemScheduler.INSTANCE);
    slot.refreshSlot();

    session.expireSession();
    slot.refreshSlot();

    assertThat(slot.listHolders()).containsExactly(IDENTITY);
  }
}
