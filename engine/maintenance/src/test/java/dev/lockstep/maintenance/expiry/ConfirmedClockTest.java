package dev.lockstep.maintenance.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.storage.InMemoryObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConfirmedClockTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final Duration YEAR = Duration.ofDays(365);
  private static final Duration REBOOT_DURATION = Duration.ofMinutes(10);

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private Catalog catalog = new InMemoryCatalog();
  private Instant latestVersionTime = START;
  private Instant trueTime = START;
  private Duration clockError = Duration.ZERO;
  private long monotonicNanos;
  private int bootCount;

  @BeforeEach
  void storeInitialTime() {
    assertThat(readTimeAfterRestart()).isEqualTo(START);
  }

  @Test
  void countsADowntimeWithinOneBootExactly() {
    runMachine(Duration.ofDays(30));
    clockError = YEAR;

    assertThat(readTimeAfterRestart()).isEqualTo(trueTime);
  }

  @Test
  void accumulatesNoDelayOverShortReboots() {
    assertTrueTimeAcrossReboots();
  }

  @Test
  void ignoresAClockThatStaysAheadAcrossReboots() {
    clockError = YEAR;
    rebootMachine(Duration.ZERO);

    assertThat(readTimeAfterRestart()).isEqualTo(START);
    assertTrueTimeAcrossReboots();
  }

  @Test
  void countsALongShutdownOnlyOnceConfirmed() {
    rebootMachine(Duration.ofMinutes(16));
    assertThat(readTimeAfterRestart()).isEqualTo(START);
    runMachine(YEAR);
    assertThat(readTimeAfterRestart()).isEqualTo(START.plus(YEAR));

    assertThat(createClock().advanceTime(trueTime, /* isConfirmed= */ true)).isEqualTo(trueTime);
    assertTrueTimeAcrossReboots();
  }

  @Test
  void needsNoConfirmationAfterASlowClockIsCorrected() {
    clockError = YEAR.negated();
    rebootMachine(REBOOT_DURATION);
    assertThat(readTimeAfterRestart()).isEqualTo(trueTime.minus(YEAR));

    runMachine(Duration.ofDays(1));
    clockError = Duration.ZERO;

    assertThat(readTimeAfterRestart()).isEqualTo(trueTime);
  }

  @Test
  void acceptsNoShortJumpsWithinOneBoot() {
    for (int index = 0; index < 3; index++) {
      clockError = clockError.plusMinutes(14);

      assertThat(readTimeAfterRestart()).isEqualTo(START);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/clock-jump-during-reboot-counts.md",
      withExceptions = AssertionError.class)
  void acceptsNoShortJumpDuringAReboot() {
    clockError = Duration.ofMinutes(14);
    rebootMachine(Duration.ZERO);

    assertThat(readTimeAfterRestart()).isEqualTo(START);
  }

  @Test
  void ignoresAWrongClockAfterACatalogRestoreUntilItIsConfirmed() {
    clockError = YEAR;
    assertThat(readTimeAfterRestart()).isEqualTo(START);
    latestVersionTime = START.plus(YEAR);

    catalog = new InMemoryCatalog();

    assertThat(readTimeAfterRestart()).isEqualTo(START);
    assertThat(createClock().advanceTime(latestVersionTime, /* isConfirmed= */ true))
        .isEqualTo(latestVersionTime);
    assertThat(store.streamObjects("")).isEmpty();
  }

  private void assertTrueTimeAcrossReboots() {
    for (int index = 0; index < 20; index++) {
      rebootMachine(REBOOT_DURATION);
      assertThat(readTimeAfterRestart()).isEqualTo(trueTime);
      runMachine(Duration.ofHours(1));
      assertThat(readTimeAfterRestart()).isEqualTo(trueTime);
    }
  }

  private void runMachine(Duration uptime) {
    trueTime = trueTime.plus(uptime);
    monotonicNanos += uptime.toNanos();
  }

  private void rebootMachine(Duration downtime) {
    trueTime = trueTime.plus(downtime);
    monotonicNanos = 0;
    bootCount++;
  }

  private Instant readTimeAfterRestart() {
    return createClock().advanceTime(trueTime.plus(clockError), /* isConfirmed= */ false);
  }

  private ConfirmedClock createClock() {
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getNanos" -> monotonicNanos;
                  case "getWallTime" -> trueTime.plus(clockError);
                  case "findBootId" -> Optional.of("boot-" + bootCount);
                  default -> method.invoke(SystemScheduler.INSTANCE, arguments);
                });
    return new ConfirmedClock(catalog, store, scheduler, () -> latestVersionTime);
  }
}
