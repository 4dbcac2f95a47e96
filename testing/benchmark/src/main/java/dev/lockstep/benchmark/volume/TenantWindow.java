package dev.lockstep.benchmark.volume;

import java.time.LocalDate;
import java.util.random.RandomGenerator;

/** The events of one tenant from {@code firstDay} to before {@code endDay}, which count from 0. */
record TenantWindow(int tenant, int firstDay, int endDay) {
  /** Picks a tenant in proportion to its rows, and up to {@code dayCount} days. */
  static TenantWindow generateWindow(EventHistory history, int dayCount, RandomGenerator random) {
    int length = Math.min(dayCount, history.getDayCount());
    int firstDay = random.nextInt(history.getDayCount() - length + 1);
    return new TenantWindow(
        history.getTenant(random.nextInt(history.getVehicleCount())), firstDay, firstDay + length);
  }

  LocalDate getStart() {
    return EventHistory.FIRST_DAY.plusDays(firstDay);
  }

  LocalDate getEnd() {
    return EventHistory.FIRST_DAY.plusDays(endDay);
  }

  String formatSql(String template) {
    return template
        .replace("{period}", "event_time >= TIMESTAMP '{start}' AND event_time < TIMESTAMP '{end}'")
        .replace("{tenant}", Integer.toString(tenant))
        .replace("{start}", getStart().toString())
        .replace("{last}", getEnd().minusDays(1).toString())
        .replace("{end}", getEnd().toString());
  }
}
