package dev.lockstep.commit.election;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.SystemScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbySlotTest {
  private static final NodeIdentity IDENTITY = new NodeIdentity("standby", "address");

  private final InMemoryCatalog catalog = new InMemoryCatalog();

  @Test
  void keepsSlotOfPreviousProcessAfterItsSessionExpires() {
    InMemoryCatalog previousSession = catalog.openSession();
    new StandbySlot(previousSession, IDENTITY, "a", SystemScheduler.INSTANCE).refreshSlot();
    StandbySlot slot =
        new StandbySlot(catalog.openSession(), IDENTITY, "a", SystemScheduler.INSTANCE);
    slot.refreshSlot();

    previousSession.expireSession();

    assertThat(slot.listHolders()).containsExactly(IDENTITY);
  }

  @Test
  void takesSlotAgainInNewSession() {
    InMemoryCatalog session = catalog.openSession();
    StandbySlot slot = new StandbySlot(session, IDENTITY, "a", SystemScheduler.INSTANCE);
    slot.refreshSlot();

    session.expireSession();
    slot.refreshSlot();

    assertThat(slot.listHolders()).containsExactly(IDENTITY);
  }

  @Test
  void spreadsSlotsOverZonesThatStartOneAfterAnother() {
    List<StandbySlot> slots = new ArrayList<>();
    for (String name : List.of("a0", "a1", "a2", "a3", "a4", "b0", "b1", "b2", "c0", "c1")) {
      NodeIdentity identity = new NodeIdentity(name, "address-" + name);
      slots.add(
          new StandbySlot(
              catalog.openSession(), identity, name.substring(0, 1), SystemScheduler.INSTANCE));
      slots.getLast().refreshSlot();
    }

    assertThat(slots.getFirst().listHolders())
        .extracting(NodeIdentity::name)
        .containsExactlyInAnyOrder("a0", "c0", "b0", "b1");
  }
}
