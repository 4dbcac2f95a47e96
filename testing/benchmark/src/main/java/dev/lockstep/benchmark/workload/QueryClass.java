package dev.lockstep.benchmark.workload;

import java.util.Locale;

/** The kinds of dashboard query. */
public enum QueryClass {
  PANEL,
  RECENT,
  RECONCILE,
  HISTORICAL;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
