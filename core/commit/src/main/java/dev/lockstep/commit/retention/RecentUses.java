package dev.lockstep.commit.retention;

import java.util.ArrayList;
import java.util.List;

/**
 * The versions that were recently the latest, read, or pinned with the right to read all their
 * datasets. Any other pin is granted only for these. See journal/pins-of-limited-tokens.md.
 *
 * @param periods the versions of each retention period, oldest first; the last one is open
 */
record RecentUses(List<VersionSet> periods) {
  /** A use counts for this many retention periods, and for the rest of its own. */
  static final int PERIOD_COUNT = 4;

  RecentUses {
    periods = List.copyOf(periods);
  }

  static RecentUses of(VersionSet versions) {
    return new RecentUses(List.of(versions));
  }

  boolean containsVersion(long version) {
    return periods.stream().anyMatch(versions -> versions.contains(version));
  }

  boolean isRecorded(VersionSet versions) {
    return periods.getLast().containsAll(versions);
  }

  RecentUses recordUse(VersionSet versions) {
    List<VersionSet> changed = new ArrayList<>(periods);
    changed.add(changed.removeLast().addCoarsely(versions));
    return new RecentUses(changed);
  }

  RecentUses openPeriod(VersionSet versions) {
    List<VersionSet> kept =
        new ArrayList<>(
            periods.subList(Math.max(0, periods.size() - PERIOD_COUNT), periods.size()));
    kept.add(versions);
    return new RecentUses(kept);
  }
}
