package dev.lockstep.commit.retention;

import java.util.ArrayList;
import java.util.List;

/**
 * The versions that were recently the latest, or were read or pinned with the right to read all
 * their datasets. Any other caller can select only these. See journal/pins-of-limited-tokens.md.
 *
 * @param expiring the versions of the period before {@code periods}, which can no longer be pinned,
 *     but stay readable for their last pins
 * @param periods the versions of each retention period, oldest first; the last one is open
 */
record RecentUses(VersionSet expiring, List<VersionSet> periods) {
  /** A use allows pins for this many retention periods, and for the rest of its own. */
  static final int PIN_PERIOD_COUNT = 4;

  static final int READ_PERIOD_COUNT = PIN_PERIOD_COUNT + 1;

  RecentUses {
    periods = List.copyOf(periods);
  }

  static RecentUses of(VersionSet versions) {
    return new RecentUses(versions, List.of(versions));
  }

  /** Searches the open period and the {@code closedPeriodCount} periods before it. */
  boolean containsAll(VersionSet versions, int closedPeriodCount) {
    if (isRecorded(versions)) {
      return true;
    }
    List<VersionSet> used = listNewest(closedPeriodCount + 1);
    if (closedPeriodCount >= READ_PERIOD_COUNT) {
      used.add(expiring);
    }
    return VersionSet.union(used).containsAll(versions);
  }

  boolean isRecorded(VersionSet versions) {
    return periods.getLast().containsAll(versions);
  }

  RecentUses recordUse(VersionSet versions) {
    List<VersionSet> changed = new ArrayList<>(periods);
    changed.add(changed.removeLast().addCoarsely(versions));
    return new RecentUses(expiring, changed);
  }

  RecentUses openPeriod(VersionSet versions) {
    List<VersionSet> kept = listNewest(PIN_PERIOD_COUNT);
    kept.add(versions);
    return new RecentUses(periods.size() > PIN_PERIOD_COUNT ? periods.getFirst() : expiring, kept);
  }

  private List<VersionSet> listNewest(int count) {
    return new ArrayList<>(periods.subList(Math.max(0, periods.size() - count), periods.size()));
  }
}
