package dev.lockstep.benchmark.workload;

/** The kinds of dashboard query. */
public enum QueryClass {
  PANEL,
  RECENT,
  RECONCILE,
  HISTORICAL
}
