package dev.lockstep.benchmark.data;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@code tenants} whose time is in [{@code fromTime}, {@code toTime}).
 *
 * @param member the only member to include; null for all
 */
public record Scope(List<Integer> tenants, long fromTime, long toTime, @Nullable Integer member) {
  public Scope {
    tenants = List.copyOf(tenants);
  }

  public Scope(List<Integer> tenants, long fromTime, long toTime) {
    this(tenants, fromTime, toTime, null);
  }

  /** Returns the scope of all rows of one tenant. */
  public static Scope ofTenant(int tenant) {
    return new Scope(List.of(tenant), 0, Long.MAX_VALUE);
  }

  /** Returns {@code unitCount} whole units of time, the last of which contains {@code time}. */
  public static Scope ofWindow(List<Integer> tenants, long time, long unit, int unitCount) {
    long end = Timeline.roundDown(time, unit) + unit;
    return new Scope(tenants, end - unitCount * unit, end);
  }

  public boolean hasTimeRange() {
    return toTime != Long.MAX_VALUE;
  }

  public String formatPredicate(TableShape shape) {
    String tenantPredicate = shape.getColumn(Row.Field.TENANT).formatInList(tenants);
    if (member != null) {
      Column memberColumn = shape.getColumn(Row.Field.MEMBER);
      tenantPredicate += " AND " + memberColumn.name() + " = " + memberColumn.formatLiteral(member);
    }
    if (!hasTimeRange()) {
      return tenantPredicate;
    }
    Column time = shape.getColumn(Row.Field.TIME);
    return "%s AND %s >= %s AND %s < %s"
        .formatted(
            tenantPredicate,
            time.name(),
            time.formatLiteral(fromTime),
            time.name(),
            time.formatLiteral(toTime));
  }
}
